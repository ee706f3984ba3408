package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Multi-site steps and namespaces. {@code MultiSiteInvariant} also judges every call. */
class MultiSiteDurabilityTest extends PaymentFixture {
  private static final Duration LONG_OUTAGE = Duration.ofSeconds(30);
  private static final Duration SHORT_OUTAGE = Duration.ofSeconds(3);

  /** The ways in which a step reaches a worker. */
  enum DispatchPath {
    EAGER,
    IDLE_POLL,
    BACKLOG
  }

  @ParameterizedTest
  @EnumSource(DispatchPath.class)
  void stepWaitsForASecondSiteWithoutUsingAnAttempt(DispatchPath path) {
    markSteps(Step.ACTIVITY_TYPE);
    startReplicated(
        AWAIT_RELEASE,
        new Step.RunActivities(
            path == DispatchPath.BACKLOG ? 9 : 1, Duration.ofMillis(10), 0, false));
    east.startWorker(path == DispatchPath.EAGER ? WorkerOptions.CORE : WorkerOptions.JAVA);
    scenario.runFor(SHORT_OUTAGE);
    NetworkFault hold = east.holdReplication();

    sendSignal(east, "release");
    scenario.runFor(LONG_OUTAGE);
    assertThat(getStepResults(east)).isEmpty();
    assertThat(east.getClient().describeNamespace().getConfirmationStalledPartitionCount()).isOne();
    hold.heal();
    east.getClient().awaitResult(WORKFLOW_ID);

    assertThat(getEvents(east, EventType.EVENT_TYPE_ACTIVITY_TASK_STARTED))
        .extracting(event -> event.getActivityTaskStartedEventAttributes().getAttempt())
        .containsOnly(1);
    assertThat(east.getClient().describeNamespace().getConfirmationStalledPartitionCount())
        .isZero();
    finishScenario();
  }

  @Test
  void retryWaitsForASecondSite() {
    markSteps(ACTIVITY_TYPE);
    failCharge(east, startFirstCharge());
    NetworkFault hold = east.holdReplication();

    assertThat(startCharge(east).getTaskToken()).isEmpty();
    hold.heal();

    assertThat(startCharge(east).getAttempt()).isEqualTo(2);
    finishScenario();
  }

  @Test
  void otherStepsOvertakeAFullQueueOfWaitingSteps() {
    markSteps(ACTIVITY_TYPE);
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    scheduleCharges(
        east, IntStream.range(0, 200).mapToObj(Integer::toString).toArray(String[]::new));
    scenario.runFor(SHORT_OUTAGE);

    east.getClient()
        .startWorkflow("other", new Step.RunActivities(9, Duration.ofMillis(10), 0, false));
    east.startWorker();

    east.getClient().awaitResult("other");
    assertThat(east.getClient().describeRun(WORKFLOW_ID, "").getPendingActivitiesList())
        .hasSize(200);
  }

  @Test
  void stepsContinueWithOneDeadStandbyWithinTwoRoundTripsEach() {
    markSteps(ACTIVITY_TYPE);
    Duration twoRoundTrips = Duration.ofMillis(160);
    startReplicated(AWAIT_RELEASE);
    central.killNodes();

    for (int index = 0; index < 10; index++) {
      scheduleCharges(east, "payment-" + index);
      long startNanos = scenario.getScheduler().getNowNanos();
      completeCharge(east, startCharge(east));

      assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
          .isBetween(twoRoundTrips, twoRoundTrips.plusMillis(40));
    }
    finishScenario();
  }

  @Test
  void consecutiveStepsOverlapTheirConfirmations() {
    markSteps(Step.ACTIVITY_TYPE);
    Duration roundTrip = Duration.ofMillis(80);
    Step step = new Step.RunActivities(1, Duration.ofMillis(1), 0, false);
    startReplicated(AWAIT_RELEASE, step, step, step, step);
    central.killNodes();
    east.startWorker(WorkerOptions.JAVA);
    scenario.runFor(SHORT_OUTAGE);

    sendSignal(east, "release");
    east.getClient().awaitResult(WORKFLOW_ID);

    List<Long> completionMillis =
        getEvents(east, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED).stream()
            .map(event -> Timestamps.toMillis(event.getEventTime()))
            .toList();
    assertThat(completionMillis).hasSize(4);
    assertThat(Duration.ofMillis(completionMillis.getLast() - completionMillis.getFirst()))
        .isBetween(roundTrip.multipliedBy(3), roundTrip.multipliedBy(4));
    finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"east,false", "east,true", "west,false", "west,true"})
  void resultIsAcknowledgedOnlyOnceItIsConfirmed(String calledSite, boolean isById) {
    markSteps(ACTIVITY_TYPE);
    PollActivityTaskQueueResponse task = startFirstCharge();

    assertWaitsForSecondSite(() -> sendResult(scenario.getSite(calledSite), task, isById));
  }

  @Test
  void repeatedResultGetsNoDefiniteAnswerUntilTheFirstIsConfirmed() {
    markSteps(ACTIVITY_TYPE);
    PollActivityTaskQueueResponse task = startFirstCharge();
    east.holdReplication();

    for (int attempt = 0; attempt < 2; attempt++) {
      ApiException error =
          catchApiException(
              () -> scenario.getScheduler().awaitResult(sendResult(east, task, true)));
      assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    }
    finishScenario();
  }

  @Test
  void acknowledgedStepSurvivesASiteThatNeverReturns() {
    markSteps(ACTIVITY_TYPE);
    PollActivityTaskQueueResponse task = startFirstCharge();
    holdReplication(east, west);
    holdReplication(central, west);
    completeCharge(east, task);
    east.cutPower();

    west.getClient().failOverByForce();

    assertThat(getStepResults(west)).containsExactly("payment@east");
    assertThat(startCharge(west).getTaskToken()).isEmpty();
  }

  @Test
  void multiSiteNamespaceAcknowledgesOnlyConfirmedWrites() {
    updateSettings(
        scenario,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    RequestFactory requests = scenario.getRequests();
    Payloads script = scenario.getScripts().registerScript(List.of(AWAIT_RELEASE));

    assertWriteWaits(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
        requests.createUpdate(WORKFLOW_ID, "reroute"));
    assertWriteWaits(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        requests.createStart("other", script));
    assertWriteWaits(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
        requests.createSignal(WORKFLOW_ID, "departed"));
    assertWriteWaits(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        requests.createTerminate(WORKFLOW_ID));
    assertWriteWaits(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId)));
  }

  @Test
  void outcomeOfAnUpdateWaitsAlthoughItsAdmissionIsConfirmed() {
    updateSettings(
        scenario,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    startReplicated(AWAIT_RELEASE);
    CompletableFuture<?> update =
        sendCall(
            east,
            WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
            scenario.getRequests().createUpdate(WORKFLOW_ID, "reroute"));
    scenario.runFor(Duration.ofSeconds(1));

    // The first commit starts the workflow task, and the second completes the update.
    scenario.runAfterNextCommit(
        () -> scenario.getScheduler().schedule(Duration.ofMillis(10), east::holdReplication));
    east.startWorker();
    awaitEvents(east, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED, 1);
    scenario.runFor(SHORT_OUTAGE);

    assertThat(update).isNotDone();
    scenario.getNetwork().healAll();
    scenario.getScheduler().awaitResult(update);
  }

  @Test
  void namespaceOfOneSiteRefusesTheSetting() {
    var request =
        CreateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .addSites("east")
            .setSettings(createSettings(ACTIVITY_TYPE))
            .build();

    assertThat(
            catchApiException(
                () -> east.getClient().call(AdminServiceGrpc.getCreateNamespaceMethod(), request)))
        .hasMessageContaining("needs a second site");
  }

  @Test
  void invariantDetectsADispatchThatNoSecondSiteStores() {
    scenario.expectSettings(Scenario.NAMESPACE, createSettings(ACTIVITY_TYPE));

    assertThatThrownBy(() -> completeCharge(east, startFirstCharge()))
        .hasMessageContaining("MultiSiteInvariant: no second site stores the dispatch");
  }

  @Test
  void invariantDetectsAnAcknowledgedResultThatNoSecondSiteStores() {
    PollActivityTaskQueueResponse task = startFirstCharge();
    scenario.expectSettings(Scenario.NAMESPACE, createSettings(ACTIVITY_TYPE));

    assertThatThrownBy(() -> completeCharge(east, task))
        .hasMessageContaining("MultiSiteInvariant: no second site stores the acknowledged result");
  }

  @Test
  void invariantDetectsAnAcknowledgedWriteThatNoSecondSiteStores() {
    scenario.expectSettings(
        Scenario.NAMESPACE,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());

    assertThatThrownBy(() -> startReplicated(AWAIT_RELEASE))
        .hasMessageContaining("MultiSiteInvariant: no second site stores the acknowledged write");
  }

  /** The partition of a step replicates, and that of the command that causes it does not. */
  @Nested
  final class UnconfirmedSender extends ThreeSiteFixture {
    private static final int PARTITION_COUNT = 3;
    private static final Duration LEADER_BALANCING_DELAY = Duration.ofSeconds(15);

    private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);

    UnconfirmedSender() {
      super(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
    }

    @BeforeEach
    void markScriptedSteps() {
      updateSettings(scenario, createSettings(Step.ACTIVITY_TYPE));
      scenario.runFor(LEADER_BALANCING_DELAY);
      east.startWorker();
    }

    @Test
    void childRunsNoStepIfItsStartCommandLoses() {
      String parentId = startUnconfirmedParent();
      scenario.runFor(SHORT_OUTAGE);

      west.getClient().failOverByForce();
      west.getClient().startWorkflow(parentId, Step.runActivity());
      west.startWorker();
      west.getClient().awaitResult(parentId);
      finishScenario();

      assertThat(countStartedSteps(west)).isOne();
    }

    @Test
    void childWaitsForItsStartCommand() {
      String parentId = startUnconfirmedParent();

      assertStepWaitsForSender();
      east.getClient().awaitResult(parentId);
    }

    @Test
    void signaledWorkflowWaitsForTheSignalCommand() {
      startReplicated(AWAIT_RELEASE, Step.runActivity());
      String senderId = "sender-" + holdSender(index -> "sender-" + index, _ -> WORKFLOW_ID);

      east.getClient().startWorkflow(senderId, new Step.SendSignal(WORKFLOW_ID, "release"));

      assertStepWaitsForSender();
    }

    @Test
    void scheduledWorkflowWaitsForItsSchedule() {
      int epochSecond =
          holdSender(
              _ -> "temporal-sys-scheduler:nightly",
              index -> "nightly-" + Instant.ofEpochSecond(index));
      Payloads script = scenario.getScripts().registerScript(List.of(Step.runActivity()));
      var request =
          scenario
              .getRequests()
              .createSchedule("nightly", script, Duration.ofDays(1), 0)
              .toBuilder();
      request
          .getInitialPatchBuilder()
          .getTriggerImmediatelyBuilder()
          .setScheduledTime(Timestamps.fromSeconds(epochSecond));

      var creation = sendCall(east, WorkflowServiceGrpc.getCreateScheduleMethod(), request.build());
      scenario.runFor(Duration.ofSeconds(1));

      assertThat(creation).isNotDone();
      assertStepWaitsForSender();
    }

    private String startUnconfirmedParent() {
      String parentId =
          "parent-" + holdSender(index -> "parent-" + index, index -> "parent-" + index + "/0");
      east.getClient().startWorkflow(parentId, new Step.RunChild(List.of(Step.runActivity())));
      return parentId;
    }

    /** Holds the sender of the first index whose IDs have different leaders, and returns it. */
    private int holdSender(IntFunction<String> senderIds, IntFunction<String> targetIds) {
      int index =
          IntStream.range(1, 100)
              .filter(
                  each ->
                      !leaders
                          .findLeader(senderIds.apply(each))
                          .equals(leaders.findLeader(targetIds.apply(each))))
              .findFirst()
              .orElseThrow();
      leaders.holdReplicationOf(senderIds.apply(index));
      return index;
    }

    private void assertStepWaitsForSender() {
      scenario.runFor(LONG_OUTAGE);
      assertThat(countStartedSteps(east)).isZero();
      scenario.getNetwork().healAll();
      east.getClient().pollUntil("the step", () -> countStartedSteps(east), count -> count == 1);
      finishScenario();
    }

    private static long countStartedSteps(SimulatedSite site) {
      return site.getClient().listRuns().stream()
          .map(run -> site.getClient().getHistory(run.getExecution().getWorkflowId(), ""))
          .flatMap(List::stream)
          .filter(HistoryEvent::hasActivityTaskStartedEventAttributes)
          .count();
    }
  }

  private <Q extends Message, R extends Message> void assertWriteWaits(
      MethodDescriptor<Q, R> method, Q request) {
    assertWaitsForSecondSite(() -> sendCall(east, method, request));
  }

  private void assertWaitsForSecondSite(Supplier<CompletableFuture<?>> call) {
    NetworkFault hold = east.holdReplication();
    CompletableFuture<?> response = call.get();
    scenario.runFor(SHORT_OUTAGE);
    assertThat(response).isNotDone();
    hold.heal();
    scenario.getScheduler().awaitResult(response);
    finishScenario();
  }

  private PollActivityTaskQueueResponse startFirstCharge() {
    startReplicated(AWAIT_RELEASE);
    scheduleCharges(east, "payment");
    return startCharge(east);
  }

  private static CompletableFuture<?> sendResult(
      SimulatedSite site, PollActivityTaskQueueResponse task, boolean isById) {
    Payloads result = TextPayloads.encodeText("receipt");
    if (isById) {
      var request =
          RespondActivityTaskCompletedByIdRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setWorkflowId(WORKFLOW_ID)
              .setActivityId(task.getActivityId())
              .setResult(result);
      return sendCall(
          site, WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(), request.build());
    }
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setResult(result);
    return sendCall(
        site, WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request.build());
  }
}
