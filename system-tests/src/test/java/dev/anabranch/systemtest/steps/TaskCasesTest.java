package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_FIRED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetryStepsRequest;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No task of a losing branch is dispatched (R4), and saved steps are not repeated. */
class TaskCasesTest extends PaymentFixture {
  private static final Step SIGNAL_DEPENDENT_ACTIVITY =
      new Step.RunActivities(1, Duration.ofMillis(10), 0, true);

  @Test
  void timerAndQueuedTaskOfALosingBranchAreNotDispatchedAfterFailback() {
    startReplicated(AWAIT_RELEASE, new Step.Sleep(Duration.ofSeconds(20)), Step.runActivity());
    east.holdReplication();
    SimulatedWorker worker = east.startWorker();
    sendSignal(east, "release");
    awaitEvents(east, EVENT_TYPE_TIMER_STARTED, 1);
    worker.kill();
    sendSignal(east, "queues a workflow task");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.healFaults();
    east.getClient().failOverGracefully();
    finishScenario();

    int transitionCount = scenario.getLedger().getTransitionCount();
    east.startWorker();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void retryOfALosingBranchIsNotDispatchedAfterFailback() {
    startReplicated(AWAIT_RELEASE, new Step.RunActivities(1, Duration.ofMillis(10), 20, false));
    east.holdReplication();
    SimulatedWorker worker = east.startWorker();
    sendSignal(east, "release");
    east.getClient()
        .pollUntil(
            "the third attempt",
            () -> east.getClient().describeRun(WORKFLOW_ID, "").getPendingActivitiesList(),
            activities -> !activities.isEmpty() && activities.getFirst().getAttempt() == 3);
    worker.kill();
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.healFaults();
    east.getClient().failOverGracefully();
    finishScenario();

    int transitionCount = scenario.getLedger().getTransitionCount();
    east.startWorker();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void tokenOfALosingBranchCannotCompleteTheWinnersStep() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    PollActivityTaskQueueResponse losingTask = startActivityManually(east, "hold payment");
    central.getClient().failOverByForce();
    startActivityManually(central, "file customs");
    int transitionCount = scenario.getLedger().getTransitionCount();

    var completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(losingTask.getTaskToken())
            .build();
    Runnable report =
        () ->
            central
                .getClient()
                .callOnce(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), completion);
    assertThat(catchApiException(report).getCode()).isEqualTo(Code.UNAVAILABLE);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(catchApiException(report).getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void stepThatSpansAGracefulFailoverIsRelayedAndNotRepeated() {
    startReplicatedWithWorker(Step.runActivity(Duration.ofSeconds(8)));
    central.startWorker();
    central.getClient().failOverGracefully();
    central.getClient().awaitResult(WORKFLOW_ID);
    finishScenario();

    assertThat(getStepResults(central)).singleElement().asString().endsWith("@east-worker-1#1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"central", "east"})
  void stepsSavedOnTheLoserAreSalvagedWhenTheWinnerReachesThem(String lastSiteName) {
    startReplicated(Step.runActivity(), Step.runActivity(), Step.runActivity(), AWAIT_RELEASE);
    List<String> savedResults = runStrandedSteps(3);
    central.getClient().failOverByForce();
    sendSignal(central, "release");
    finishScenario();
    SimulatedSite lastSite = scenario.getSite(lastSiteName);
    if (!lastSite.equals(central)) {
      lastSite.getClient().failOverGracefully();
    }
    lastSite.startWorker();
    lastSite.getClient().awaitResult(WORKFLOW_ID);
    finishScenario();

    assertThat(getStepResults(lastSite)).isEqualTo(savedResults);
    assertThat(listStepOutcomes(east)).hasSize(3).containsOnly(StepOutcome.STEP_OUTCOME_SALVAGED);
  }

  @Test
  void stepIsSalvagedAfterASwitchMakesItsSupersededRunCurrentAgain() {
    startReplicated(Step.runActivity(), AWAIT_RELEASE);
    scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
    NetworkFault eastHold = east.holdReplication();
    NetworkFault centralHold = central.holdReplication();
    List<String> savedResults = runStepsAtEast(1);
    central.getClient().failOverByForce();
    completeRun(central);
    String nextRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();
    eastHold.heal();
    centralHold.heal();
    east.getClient().pollUntil("the next run", () -> getCurrentRunId(east), nextRunId::equals);
    sendSignal(west, "third branch");
    finishScenario();
    east.getClient().failOverGracefully();
    east.startWorker();
    awaitEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);

    assertThat(getStepResults(east)).isEqualTo(savedResults);
  }

  @Test
  void siteKeepsASalvageableStepWhenItSupersedesTheStepsRun() {
    startReplicated(Step.runActivity(), AWAIT_RELEASE);
    scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
    NetworkFault eastHold = east.holdReplication();
    central.holdReplication();
    List<String> savedResults = runStepsAtEast(1);
    central.getClient().failOverByForce();
    completeRun(central);
    eastHold.heal();
    central
        .getClient()
        .pollUntil(
            "the stranded step", () -> listStepOutcomes(central), outcomes -> !outcomes.isEmpty());
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();
    sendSignal(west, "third branch");
    finishScenario();
    central.getClient().failOverGracefully();
    central.startWorker();
    awaitEvents(central, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);

    assertThat(getStepResults(central)).isEqualTo(savedResults);
  }

  @Test
  void pendingStepIsSalvagedAsSoonAsItsResultArrives() {
    startReplicatedWithWorker(Step.runActivity(Duration.ofMillis(900)), AWAIT_RELEASE);
    east.holdReplication();
    awaitEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);
    List<String> savedResults = getStepResults(east);
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();

    assertThat(getStepResults(central)).isEqualTo(savedResults);
  }

  @Test
  void nothingIsSalvagedPastTheFirstDifference() {
    startReplicated(
        Step.runActivity(), SIGNAL_DEPENDENT_ACTIVITY, Step.runActivity(), AWAIT_RELEASE);
    List<String> savedResults = runStrandedSteps(3);
    central.getClient().failOverByForce();
    sendSignal(central, "release");
    finishScenario();
    central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
    finishScenario();

    assertThat(getStepResults(central))
        .hasSize(3)
        .filteredOn(savedResults::contains)
        .containsExactly(savedResults.getFirst());
    assertThat(listStepOutcomes(east))
        .containsExactly(
            StepOutcome.STEP_OUTCOME_SALVAGED,
            StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED,
            StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED);
  }

  @Test
  void stepThatRanOnBothBranchesIsReportedAsRepeated() {
    startReplicated(Step.runActivity(), AWAIT_RELEASE);
    runStrandedSteps(1);
    central.getClient().failOverByForce();
    central.startWorker();
    awaitEvents(central, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);
    finishScenario();

    assertThat(listStepOutcomes(west)).containsExactly(StepOutcome.STEP_OUTCOME_REPEATED);
  }

  @Test
  void stepStartedAtADeadSiteIsRetriedAtItsHeartbeatTimeout() {
    startReplicatedWithWorker(Step.runActivity(Duration.ofSeconds(5)));
    east.killNodes();
    central.startWorker();
    central.getClient().failOverByForce();
    central.getClient().awaitResult(WORKFLOW_ID);

    var start =
        getEvents(central, EVENT_TYPE_ACTIVITY_TASK_STARTED)
            .getFirst()
            .getActivityTaskStartedEventAttributes();
    assertThat(start.getAttempt()).isEqualTo(2);
    assertThat(start.getLastFailure().hasTimeoutFailureInfo()).isTrue();
    finishScenario();
  }

  @Test
  void operatorRetriesStepsStartedAtADeadSiteBeforeTheirTimeout() {
    startReplicated(AWAIT_RELEASE);
    startActivityManually(east, "hold payment");
    scenario.awaitReplication();
    east.killNodes();
    central.getClient().failOverByForce();
    var request =
        RetryStepsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setStartedAtSite("east");

    assertThat(retrySteps(request.clone().setActivityType("another type"))).isZero();
    assertThat(retrySteps(request.clone().setDryRun(true))).isOne();
    assertThat(retrySteps(request)).isOne();
    assertThat(pollActivityTask(central).getAttempt()).isEqualTo(2);
    assertThat(retrySteps(request)).isZero();
  }

  @Test
  void workflowContinuesAfterAFailoverBetweenTwoTimers() {
    Duration delay = Duration.ofSeconds(20);
    startReplicatedWithWorker(new Step.Sleep(Duration.ofMillis(10)), new Step.Sleep(delay));
    HistoryEvent timerStart = awaitEvents(central, EVENT_TYPE_TIMER_STARTED, 2).getLast();
    east.killNodes();
    central.startWorker();
    central.getClient().failOverByForce();
    central.getClient().awaitResult(WORKFLOW_ID);

    HistoryEvent timerEnd = getEvents(central, EVENT_TYPE_TIMER_FIRED).getLast();
    assertThat(
            Durations.toMillis(
                Timestamps.between(timerStart.getEventTime(), timerEnd.getEventTime())))
        .isBetween(delay.toMillis(), delay.toMillis() + 100);
    finishScenario();
  }

  @Test
  void workflowContinuesAfterAFailoverDuringARetryBackoff() {
    startReplicatedWithWorker(new Step.RunActivities(1, Duration.ofMillis(10), 5, false));
    east.getClient()
        .pollUntil(
            "the fourth attempt",
            () -> east.getClient().describeRun(WORKFLOW_ID, "").getPendingActivities(0),
            activity -> activity.getAttempt() == 4);
    scenario.awaitReplication();
    east.killNodes();
    central.startWorker();
    central.getClient().failOverByForce();
    central.getClient().awaitResult(WORKFLOW_ID);

    assertThat(
            getEvents(central, EVENT_TYPE_ACTIVITY_TASK_STARTED)
                .getFirst()
                .getActivityTaskStartedEventAttributes()
                .getAttempt())
        .isEqualTo(6);
    finishScenario();
  }

  @Test
  void workflowContinuesAfterAFailoverWhileItsWorkflowTaskKeepsFailing() {
    startReplicated(Step.runActivity());
    for (int attempt = 1; attempt <= 3; attempt++) {
      assertThat(pollWorkflowTask(east).getAttempt()).isEqualTo(attempt);
    }
    scenario.awaitReplication();
    east.killNodes();
    central.startWorker();
    central.getClient().failOverByForce();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEmpty();
    finishScenario();
  }

  @ParameterizedTest
  @EnumSource(WorkerOptions.Sdk.class)
  void workerNeverUsesItsCacheOfALosingBranch(WorkerOptions.Sdk sdk) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.startWorker(new WorkerOptions(sdk, 2, 100, false));
    String stranded = sendSignal(east, "stranded");
    assertThat(east.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(stranded);
    central.getClient().failOverByForce();
    String rival = sendSignal(central, "rival");
    finishScenario();
    east.getClient().failOverGracefully();

    assertThat(east.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(rival + "," + stranded);
    String release = sendSignal(east, "release");
    assertThat(east.getClient().awaitResult(WORKFLOW_ID))
        .isEqualTo(String.join(",", rival, stranded, release));
    finishScenario();
  }

  @ParameterizedTest
  @EnumSource(names = {"CORE", "OLD_CORE"})
  void movedWorkersGetNoTaskUntilTheyConfirmAnEviction(WorkerOptions.Sdk sdk) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    WorkerOptions options = new WorkerOptions(sdk, 2, 100, false);
    List<SimulatedWorker> workers = List.of(east.startWorker(options), east.startWorker(options));
    String stranded = sendSignal(east, "stranded");
    assertThat(east.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(stranded);
    central.getClient().failOverByForce();
    String rival = sendSignal(central, "rival");
    int transitionCount = scenario.getLedger().getTransitionCount();

    central.getBalancer().setResponseLossProbability(1);
    workers.forEach(worker -> worker.moveToSite(central.getBalancer()));
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(central.getCounterTotal("anabranch.matching.evictions")).isGreaterThan(10);
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);

    central.getBalancer().setResponseLossProbability(0);
    assertThat(central.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(rival);
    finishScenario();
  }

  /** Holds east's replication, saves {@code stepCount} steps there, and returns their results. */
  private List<String> runStrandedSteps(int stepCount) {
    east.holdReplication();
    return runStepsAtEast(stepCount);
  }

  private List<String> runStepsAtEast(int stepCount) {
    SimulatedWorker worker = east.startWorker();
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, stepCount + 1);
    worker.kill();
    return getStepResults(east);
  }

  /** Schedules and starts an activity with a timeout of one day, which no worker runs. */
  private static PollActivityTaskQueueResponse startActivityManually(
      SimulatedSite site, String activityType) {
    var attributes =
        ScheduleActivityTaskCommandAttributes.newBuilder()
            .setActivityId("manual")
            .setActivityType(ActivityType.newBuilder().setName(activityType))
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setStartToCloseTimeout(Durations.fromDays(1));
    completeWorkflowTask(
        site,
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
            .setScheduleActivityTaskCommandAttributes(attributes));
    return pollActivityTask(site);
  }

  private static void completeRun(SimulatedSite site) {
    completeWorkflowTask(
        site,
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
            .setCompleteWorkflowExecutionCommandAttributes(
                CompleteWorkflowExecutionCommandAttributes.getDefaultInstance()));
  }

  private long retrySteps(RetryStepsRequest.Builder request) {
    return central
        .getClient()
        .call(AdminServiceGrpc.getRetryStepsMethod(), request.build())
        .getStepCount();
  }
}
