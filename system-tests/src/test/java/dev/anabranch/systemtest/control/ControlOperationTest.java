package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollActivityTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A control operation is answered only once a second site has it, and has no effect before. */
class ControlOperationTest extends ThreeSiteFixture {
  private static final Duration ROUND_TRIP = Duration.ofMillis(40);

  private final RequestFactory requests = scenario.getRequests();

  enum Operation {
    UPDATE,
    CANCEL,
    TERMINATE,
    RESET,
    DELETE,
    REPLACE
  }

  @ParameterizedTest
  @EnumSource
  void writesNothingWhileNoStandbyIsCurrent(Operation operation) {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().startWorkflow("other", AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(3));
    List<HistoryEvent> history = east.getClient().getHistory(WORKFLOW_ID, "");

    assertThat(awaitCode(sendOperation(east, operation, runId))).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(east.getClient().getHistory(WORKFLOW_ID, "")).isEqualTo(history);
  }

  @ParameterizedTest
  @EnumSource
  void isAnsweredWhenReplicationResumes(Operation operation) {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    CompletableFuture<Code> code = sendOperation(east, operation, runId);
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(code).isNotDone();

    hold.heal();

    assertThat(awaitCode(code)).isEqualTo(Code.OK);
    finishScenario();
  }

  @ParameterizedTest
  @EnumSource
  void survivesTheDeathOfItsSiteRightAfterItsAnswer(Operation operation) {
    setRoundTrips();
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    int eventCount = east.getClient().getHistory(WORKFLOW_ID, runId).size();
    holdReplication(east, west);
    assertThat(awaitCode(sendOperation(east, operation, runId))).isEqualTo(Code.OK);

    east.isolate();
    west.getClient().failOverByForce();

    if (operation == Operation.DELETE) {
      assertThat(catchApiException(() -> describeRun(west, runId)).getCode())
          .isEqualTo(Code.NOT_FOUND);
    } else {
      assertThat(west.getClient().getHistory(WORKFLOW_ID, runId)).hasSizeGreaterThan(eventCount);
    }
    finishScenario();
  }

  @ParameterizedTest
  @EnumSource
  void takesOneRoundTripWhileOneStandbyIsDown(Operation operation) {
    setRoundTrips();
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    central.killNodes();
    scenario.runFor(Duration.ofSeconds(30));

    CompletableFuture<Code> code = sendOperation(east, operation, runId);
    scenario.runFor(ROUND_TRIP.plusMillis(20));

    assertThat(code).isCompletedWithValue(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void errorSaysNoEffectOnlyIfTheCallHasNotWritten(int lagSeconds) {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().startWorkflow("other", AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(lagSeconds));
    var request = requests.createTerminate(WORKFLOW_ID);

    ApiException error =
        catchApiException(
            () -> east.getClient().callOnce(getTerminateWorkflowExecutionMethod(), request));

    boolean isTerminated = describeRun(east, runId).hasCloseTime();
    assertThat(isTerminated).isEqualTo(lagSeconds == 0);
    assertThat(error.getMessage().contains("had no effect")).isNotEqualTo(isTerminated);
  }

  @Test
  void isNotAppliedToARunWhoseStartIsUnconfirmed() {
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    assertThat(awaitCode(sendOperation(east, Operation.TERMINATE, runId)))
        .isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(describeRun(east, runId).hasCloseTime()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"TERMINATE", "DELETE"})
  void stopByWorkflowIdEndsAStrandedStart(Operation operation) {
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();

    assertThat(awaitCode(sendOperation(west, operation, runId))).isEqualTo(Code.OK);

    finishScenario();
    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
    assertThat(listRollbacks(west)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "RESET", "CANCEL"})
  void otherOperationLeavesAStrandedStartAlone(Operation operation) {
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();

    assertThat(awaitCode(sendOperation(west, operation, runId))).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(describeRun(west, runId).hasCloseTime()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "TERMINATE"})
  void strandedSignalOpensNoRunAfterAStopOfTheClosedWorkflow(Operation operation) {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient()
        .call(
            getSignalWithStartWorkflowExecutionMethod(),
            requests.createSignalWithStart(WORKFLOW_ID, createScript(), "tracking"));
    sendSignal(east, "tracking");
    west.getClient().failOverByForce();
    west.startWorker();
    sendSignal(west, "release");
    west.getClient().awaitResult(WORKFLOW_ID);

    assertThat(awaitCode(sendOperation(west, operation, runId))).isEqualTo(Code.OK);

    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(runId);
    assertThat(listLateSignalIds(west)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void activityWaitsForAnEarlierCancellation(boolean isEager) {
    String runId = startReplicated(AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(1));
    NetworkFault hold = east.holdReplication();
    CompletableFuture<Code> code = sendOperation(east, Operation.CANCEL, runId);
    var poll =
        east.getClient()
            .getChannel()
            .call(
                getPollActivityTaskQueueMethod(),
                PollActivityTaskQueueRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setTaskQueue(RequestFactory.TASK_QUEUE)
                    .build(),
                Duration.ofSeconds(60));
    scenario.runFor(Duration.ofMillis(100));

    assertThat(scheduleCompensation(isEager).getActivityTasksList()).isEmpty();
    scenario.runFor(Duration.ofSeconds(7));
    assertThat(poll).isNotDone();
    hold.heal();

    assertThat(awaitCode(code)).isEqualTo(Code.OK);
    scenario.runFor(Duration.ofMillis(100));
    assertThat(poll).isCompletedWithValueMatching(task -> task.getAttempt() == 1);
  }

  @Test
  void strandedSignalOpensNoRunAfterASecondCancellation() {
    String runId = startReplicated(AWAIT_RELEASE);
    assertThat(awaitCode(sendOperation(east, Operation.CANCEL, runId))).isEqualTo(Code.OK);
    east.holdReplication();
    east.getClient()
        .call(
            getSignalWithStartWorkflowExecutionMethod(),
            requests.createSignalWithStart(WORKFLOW_ID, createScript(), "tracking"));
    west.getClient().failOverByForce();

    assertThat(awaitCode(sendOperation(west, Operation.CANCEL, runId))).isEqualTo(Code.OK);

    west.startWorker();
    awaitEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED, 1);
    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(runId);
    assertThat(listLateSignalIds(west)).hasSize(1);
  }

  @Test
  void isAnsweredIfEachFrameOfReplicationTakesThreeSeconds() {
    String runId = startReplicated(AWAIT_RELEASE);
    scenario
        .getNetwork()
        .delayFrames(
            Route.matchReplication().and(route -> route.source().site().equals("east")),
            Duration.ofSeconds(3));
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(awaitCode(sendOperation(east, Operation.TERMINATE, runId))).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8, 25})
  void standbysLagByTheDelayOfEachFrame(int delaySeconds) {
    startReplicated(AWAIT_RELEASE);
    Duration delay = Duration.ofSeconds(delaySeconds);
    scenario.getNetwork().delayFrames(Route.matchReplication(), delay);
    scenario.runFor(delay.multipliedBy(5).plusSeconds(10));

    for (int index = 1; index <= 3; index++) {
      sendSignal(east, "signal-" + index);
      scenario.runFor(delay.plusSeconds(1));

      assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).hasSize(index);
    }
  }

  @Test
  void stepsContinueUnderLagOnceTheLastOperationIsConfirmed() {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE, Step.runActivity());
    assertThat(awaitCode(sendOperation(east, Operation.UPDATE, runId))).isEqualTo(Code.OK);
    east.holdReplication();

    sendSignal(east, "release");

    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(1);
  }

  @Test
  void hundredUpdatesPerSecondStarveNoActivity() {
    setRoundTrips();
    int activityCount = 10;
    List<Step> steps = new ArrayList<>(List.of(AWAIT_RELEASE));
    steps.addAll(
        Collections.nCopies(activityCount, new Step.RunActivities(1, Duration.ZERO, 0, false)));
    steps.add(new Step.AwaitSignal("end"));
    String runId = startReplicatedWithWorker(steps.toArray(Step[]::new));
    List<CompletableFuture<Code>> codes = new ArrayList<>();

    for (int index = 0; index < 120; index++) {
      codes.add(sendOperation(east, Operation.UPDATE, runId));
      scenario.runFor(Duration.ofMillis(10));
      if (index == 10) {
        sendSignal(east, "release");
      }
    }

    assertThat(getEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(activityCount);
    assertThat(codes).map(this::awaitCode).containsOnly(Code.OK);
  }

  private RespondWorkflowTaskCompletedResponse scheduleCompensation(boolean isEager) {
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollWorkflowTask(east).getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("refund")
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setRequestEagerExecution(isEager)
        .setStartToCloseTimeout(Durations.fromSeconds(1))
        .getActivityTypeBuilder()
        .setName("refund");
    return east.getClient().call(getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private void setRoundTrips() {
    scenario.getNetwork().setRoundTrip("east", "central", ROUND_TRIP);
    scenario.getNetwork().setRoundTrip("east", "west", ROUND_TRIP);
  }

  private Payloads createScript() {
    return scenario.getScripts().registerScript(List.of(AWAIT_RELEASE));
  }

  /** Only a reset names {@code runId}. */
  private CompletableFuture<Code> sendOperation(
      SimulatedSite site, Operation operation, String runId) {
    return switch (operation) {
      case UPDATE ->
          sendAttempt(
              site,
              getUpdateWorkflowExecutionMethod(),
              requests.createUpdate(WORKFLOW_ID, "reroute"));
      case CANCEL ->
          sendAttempt(
              site, getRequestCancelWorkflowExecutionMethod(), requests.createCancel(WORKFLOW_ID));
      case TERMINATE ->
          sendAttempt(
              site, getTerminateWorkflowExecutionMethod(), requests.createTerminate(WORKFLOW_ID));
      case RESET ->
          sendAttempt(
              site,
              getResetWorkflowExecutionMethod(),
              requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4));
      case DELETE ->
          sendAttempt(
              site,
              getDeleteWorkflowExecutionMethod(),
              requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, "")));
      case REPLACE ->
          sendAttempt(
              site,
              getStartWorkflowExecutionMethod(),
              requests.createStart(WORKFLOW_ID, createScript()).toBuilder()
                  .setWorkflowIdConflictPolicy(
                      WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING)
                  .build());
    };
  }

  private Code awaitCode(CompletableFuture<Code> code) {
    return scenario.getScheduler().awaitResult(code);
  }
}
