package dev.anabranch.systemtest.signals;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.LateSignal;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every input that a losing branch accepted ends in exactly one record on the winner (R7). */
class InputCasesTest extends ThreeSiteFixture {
  private static final int LARGE_PAYLOAD_BYTES = 1 << 20;

  @Test
  void signalBufferedBehindAWorkflowTaskIsDeliveredOnce() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    pollWorkflowTask(east);
    String buffered = sendSignal(east, "release");
    assertThat(getSignals(east)).isEmpty();
    east.killNodes();
    String rival = forkAt(central);
    scenario.healFaults();
    central.startWorker();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(rival + "," + buffered);
    finishScenario();
    assertThat(listInputOutcomes(east)).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientRetryAtTheNewSiteIsDeliveredOnce(boolean precedesReinjection) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var request = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");
    String rival = forkAt(central);
    if (!precedesReinjection) {
      finishScenario();
    }
    central.getClient().sendSignal(request);
    finishScenario();

    assertThat(getSignals(central)).containsExactly(rival, request.getRequestId());
    assertThat(listInputOutcomes(west))
        .containsExactly(
            precedesReinjection
                ? InputOutcome.INPUT_OUTCOME_ACCEPTED
                : InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void signalIsDeliveredOnceIfItsCopyIsStrandedToo(String lastSiteName) {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = holdReplication(east, central);
    holdReplication(east, west);
    central.holdReplication();
    String stranded = sendSignal(east, "stranded");
    String rival = forkAt(central);
    hold.heal();
    awaitEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 2);
    // At east the original wins again. At west both the original and the copy lose.
    SimulatedSite lastSite = scenario.getSite(lastSiteName);
    String last = forkAt(lastSite);
    finishScenario();

    assertThat(getSignals(lastSite)).containsExactlyInAnyOrder(stranded, rival, last);
  }

  @Test
  void reinjectionKeepsTheOriginalOrderAcrossACrash() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    List<String> stranded =
        IntStream.range(0, 300).mapToObj(_ -> sendSignal(east, "stranded")).toList();
    forkAt(central);
    hold.heal();
    scenario
        .getScheduler()
        .runUntil("the first re-injection", Scheduler.DEFAULT_TIMEOUT, () -> countReinjected() > 0);
    central.cutPower();
    assertThat(countReinjected()).isLessThan(stranded.size());
    finishScenario();

    assertThat(getSignals(central).subList(1, stranded.size() + 1)).isEqualTo(stranded);
  }

  @Test
  void signalReachesTheRunThatTheWinnerContinuedAs() {
    String firstRunId = startReplicated(new Step.ContinueAsNew(), AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "release");
    central.getClient().failOverByForce();
    central.startWorker();
    central
        .getClient()
        .pollUntil("a new run", () -> getCurrentRunId(central), id -> !id.equals(firstRunId));
    scenario.healFaults();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(stranded);
    finishScenario();
  }

  @Test
  void signalReopensARunThatCompletedOnTheWinner() {
    String firstRunId = startReplicated(Step.runActivity());
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.startWorker();
    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEmpty();
    finishScenario();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(stranded);
    assertThat(getCurrentRunId(central)).isNotEqualTo(firstRunId);
    assertThat(getEvents(central, EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)).hasSize(1);
  }

  @Test
  void lateSignalIsDeliveredToARunThatWasTerminatedDuringItsStartDelay() {
    Payloads script = scenario.getScripts().registerScript(List.of(AWAIT_RELEASE));
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, script).toBuilder()
            .setWorkflowStartDelay(Durations.fromSeconds(60));
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    scenario.awaitReplication();
    Timestamp executionTime = describeRun(east, "").getExecutionTime();
    east.holdReplication();
    String stranded = sendSignal(east, "release");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();

    central
        .getClient()
        .call(
            AdminServiceGrpc.getDeliverLateSignalMethod(),
            DeliverLateSignalRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowId(WORKFLOW_ID)
                .setInputId(InputIds.forSignal(stranded))
                .setOverrideStop(true)
                .build());
    central.startWorker();

    assertThat(describeRun(central, "").getExecutionTime()).isEqualTo(executionTime);
    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(stranded);
    finishScenario();
  }

  @Test
  void signalToATerminatedRunIsLateUntilAnOperatorDeliversIt() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "release");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    assertThat(listInputOutcomes(east)).containsExactly(InputOutcome.INPUT_OUTCOME_LATE);
    assertThat(central.getCounterTotal("anabranch.reconciliation.signals.late")).isOne();
    // The alert on rollbacks cannot rely on the old site, which counts them right after its start.
    assertThat(central.getCounterTotal("anabranch.reconciliation.tails")).isPositive();

    var delivery =
        DeliverLateSignalRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setInputId(listLateSignals(west).getFirst().getInput().getReceipt().getInputId())
            .setOverrideStop(true)
            .build();
    central.getClient().call(AdminServiceGrpc.getDeliverLateSignalMethod(), delivery);
    central.startWorker();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(stranded);
    assertThat(listLateSignals(central)).isEmpty();
    assertThat(
            catchApiException(
                    () ->
                        central
                            .getClient()
                            .call(AdminServiceGrpc.getDeliverLateSignalMethod(), delivery))
                .getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void signalToARunTerminatedBeforeItsFirstTaskIsLate() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();

    HistoryEvent event = listLateSignals(east).getFirst().getInput().getEvent();
    assertThat(
            TextPayloads.decodeText(event.getWorkflowExecutionSignaledEventAttributes().getInput()))
        .isEqualTo(stranded);
    assertThat(getStatus(west).getLateSignalCount()).isOne();
  }

  @Test
  void signalWithStartStartsARunIfTheWinnerHasNoneOpen() {
    String firstRunId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var request =
        scenario
            .getRequests()
            .createSignalWithStart(
                WORKFLOW_ID,
                scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)),
                "stranded");
    east.getClient().call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), request);
    central.getClient().failOverByForce();
    PaymentFixture.completeWorkflowTask(central, PaymentFixture.createCompletion().toBuilder());

    finishScenario();

    assertThat(getCurrentRunId(central)).isNotEqualTo(firstRunId);
    assertThat(getSignals(central)).containsExactly(request.getRequestId());
  }

  @Test
  void reinjectionIgnoresTheSignalLimit() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    ApiChannel channel = central.getClient().getChannel();
    var calls =
        IntStream.range(0, WorkflowLimits.DEFAULTS.maxSignalCount())
            .mapToObj(
                _ ->
                    channel.callWithRetries(
                        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                        scenario.getRequests().createSignal(WORKFLOW_ID, "filler")))
            .toArray(CompletableFuture<?>[]::new);
    scenario.getScheduler().awaitResult(CompletableFuture.allOf(calls));
    assertThat(catchApiException(() -> sendSignal(central, "excess")).getCode())
        .isEqualTo(Code.INVALID_ARGUMENT);
    scenario.healFaults();
    scenario.waitUntil("the re-injection", () -> countReinjected() == 1);

    assertThat(getSignals(central)).hasSize(calls.length + 1).last().isEqualTo(stranded);
  }

  @Test
  void reinjectionIgnoresTheHistorySizeLimit() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    int signalCount =
        (int) (WorkflowLimits.DEFAULTS.maxHistoryBytes() / LARGE_PAYLOAD_BYTES / 2) + 1;
    IntStream.range(0, signalCount).forEach(_ -> sendLargeSignal(east));
    central.getClient().failOverByForce();
    IntStream.range(0, signalCount).forEach(_ -> sendLargeSignal(central));
    scenario.healFaults();
    scenario.waitUntil("the re-injection", () -> countReinjected() == signalCount);

    assertThat(getSignals(central)).hasSize(2 * signalCount);
    assertThat(describeRun(central, "").getHistorySizeBytes())
        .isGreaterThan(WorkflowLimits.DEFAULTS.maxHistoryBytes());
  }

  @Test
  void signalToAStrandedStartIsUnavailableAndNamesTheLagWindow() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(2));

    ApiException error = catchApiException(() -> sendSignal(central, "early"));

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(error).hasMessageContaining("window");
    finishScenario();
  }

  /** Fails over to {@code site} and writes a signal there, whose payload it returns. */
  private static String forkAt(SimulatedSite site) {
    site.getClient().failOverByForce();
    return sendSignal(site, "rival");
  }

  private void sendLargeSignal(SimulatedSite site) {
    var request = scenario.getRequests().createSignal(WORKFLOW_ID, "large").toBuilder();
    request
        .getInputBuilder()
        .addPayloadsBuilder()
        .setData(ByteString.copyFrom(new byte[LARGE_PAYLOAD_BYTES]));
    site.getClient().sendSignal(request.build());
  }

  private long countReinjected() {
    return central.getCounterTotal("anabranch.reconciliation.inputs.reinjected");
  }

  private static List<LateSignal> listLateSignals(SimulatedSite site) {
    return site.getClient()
        .call(
            AdminServiceGrpc.getListLateSignalsMethod(),
            ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build())
        .getSignalsList();
  }
}
