package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetStickyTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only a start, or a termination or deletion by workflow ID, rolls back a stranded start. */
class UnknownWorkflowTest extends PaymentFixture {
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final RequestFactory requests = scenario.getRequests();

  enum Request {
    CANCEL_BY_WORKFLOW_ID,
    CANCEL_BY_RUN_ID,
    CANCEL_BY_FIRST_RUN_ID,
    TERMINATE_BY_RUN_ID,
    DELETE_BY_RUN_ID,
    RESET_STICKY_QUEUE
  }

  UnknownWorkflowTest() {
    super(
        OPTIONS.withSettings(
            SettingsUpdate.newBuilder()
                .setRetention(Durations.fromSeconds(RETENTION.toSeconds()))));
  }

  @ParameterizedTest
  @CsvSource({
    "CANCEL_BY_WORKFLOW_ID, UNAVAILABLE",
    "CANCEL_BY_RUN_ID, OK",
    "CANCEL_BY_FIRST_RUN_ID, OK",
    "TERMINATE_BY_RUN_ID, NOT_FOUND",
    "DELETE_BY_RUN_ID, UNAVAILABLE",
    "RESET_STICKY_QUEUE, OK"
  })
  void requestForAClosedRunSparesTheStrandedStart(Request request, Code expectedCode) {
    String closedRunId = startReplicatedWithWorker();
    String strandedRunId = strandStart();
    var execution = RequestFactory.createExecution(WORKFLOW_ID, closedRunId);
    var cancel = requests.createCancel(WORKFLOW_ID).toBuilder();

    Code code =
        switch (request) {
          case CANCEL_BY_WORKFLOW_ID -> sendCancel(cancel.build());
          case CANCEL_BY_RUN_ID -> sendCancel(cancel.setWorkflowExecution(execution).build());
          case CANCEL_BY_FIRST_RUN_ID ->
              sendCancel(cancel.setFirstExecutionRunId(closedRunId).build());
          case TERMINATE_BY_RUN_ID ->
              awaitCode(
                  getTerminateWorkflowExecutionMethod(),
                  requests.createTerminate(WORKFLOW_ID).toBuilder()
                      .setWorkflowExecution(execution)
                      .build());
          case DELETE_BY_RUN_ID ->
              awaitCode(getDeleteWorkflowExecutionMethod(), requests.createDelete(execution));
          case RESET_STICKY_QUEUE ->
              awaitCode(
                  getResetStickyTaskQueueMethod(),
                  ResetStickyTaskQueueRequest.newBuilder()
                      .setNamespace(Scenario.NAMESPACE)
                      .setExecution(execution)
                      .build());
        };

    assertThat(code).isEqualTo(expectedCode);
    assertRunSurvives(strandedRunId);
  }

  @Test
  void retentionPassesAnUnknownWorkflowAndReturnsToIt() {

    String closedRunId = startReplicatedWithWorker();
    String strandedRunId = strandStart();
    central.getClient().startWorkflow("other", AWAIT_RELEASE);
    central.getClient().terminateWorkflow("other");

    scenario.runFor(RETENTION.multipliedBy(2));

    assertThat(central.getClient().listRuns())
        .map(run -> run.getExecution().getRunId())
        .containsExactly(closedRunId);
    assertRunSurvives(strandedRunId);
    scenario.runFor(RETENTION);
    assertThat(central.getClient().listRuns())
        .map(run -> run.getExecution().getRunId())
        .containsExactly(strandedRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionOfAnEarlierRunSparesTheTailOfAnOpenOne(boolean isSignaledLater) {
    String closedRunId = startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String openRunId = startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();

    scenario.runFor(RETENTION.multipliedBy(2));

    assertThat(central.getClient().listRuns())
        .map(run -> run.getExecution().getRunId())
        .contains(closedRunId);
    if (isSignaledLater) {
      sendSignal(central, "live");
    } else {
      hold.heal();
    }
    scenario.runFor(Duration.ofMinutes(11));
    assertThat(listRollbacks(central)).isEmpty();
    assertThat(central.getClient().listRuns())
        .map(run -> run.getExecution().getRunId())
        .containsExactly(openRunId);
  }

  @Test
  void retentionReturnsToAWorkflowThatANewStartHasMadeKnown() {
    startReplicatedWithWorker();
    strandStart();
    scenario.runFor(RETENTION.multipliedBy(2));

    String newRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofMinutes(11));

    assertThat(central.getClient().listRuns())
        .map(run -> run.getExecution().getRunId())
        .containsExactly(newRunId);
  }

  @Test
  void lostChildStartOfAnEarlierTailSparesTheStrandedStart() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault firstHold = east.holdReplication();
    completeWorkflowTask(east, createChildStart("child", "x"));
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    central.holdReplication();
    String strandedRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();

    firstHold.heal();
    scenario.runFor(Duration.ofSeconds(10));
    finishScenario();

    assertThat(getCurrentRunId(west)).isEqualTo(strandedRunId);
  }

  @Test
  void retryOfACancellationSparesTheStrandedStart() {
    startReplicated(AWAIT_RELEASE);
    var cancel = requests.createCancel(WORKFLOW_ID);
    east.getClient().call(getRequestCancelWorkflowExecutionMethod(), cancel);
    completeWorkflow(east, WORKFLOW_ID);
    String strandedRunId = strandStart();

    assertThat(sendCancel(cancel)).isEqualTo(Code.OK);

    assertRunSurvives(strandedRunId);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).isEmpty();
  }

  @Test
  void cancellationReachesAStrandedStartOnceItArrives() {
    String strandedRunId = strandStart();
    var cancel = requests.createCancel(WORKFLOW_ID);

    assertThat(sendCancel(cancel)).isEqualTo(Code.UNAVAILABLE);

    assertRunSurvives(strandedRunId);
    assertThat(sendCancel(cancel)).isEqualTo(Code.OK);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void waitForTheResultOfAStrandedStartIsNotRefused() {
    String strandedRunId = strandStart();
    var request =
        requests
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, strandedRunId))
            .toBuilder()
            .setWaitNewEvent(true)
            .build();

    assertThat(awaitCode(getGetWorkflowExecutionHistoryMethod(), request))
        .isEqualTo(Code.UNAVAILABLE);

    assertRunSurvives(strandedRunId);
    assertThat(awaitCode(getGetWorkflowExecutionHistoryMethod(), request)).isEqualTo(Code.OK);
  }

  @Test
  void cancellationByAWorkflowWaitsForTheStrandedStart() {
    String strandedRunId = strandStart();
    central.getClient().startWorkflow("sender", AWAIT_RELEASE);

    issueCommand(central, "sender", ManualTasks.createCancellation(WORKFLOW_ID));

    assertRunSurvives(strandedRunId);
    central
        .getClient()
        .awaitEvents("sender", EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void resultOfAnAbandonedChildSparesTheStrandedStart() {
    startReplicated(AWAIT_RELEASE);
    issueCommand(
        east,
        WORKFLOW_ID,
        ManualTasks.createChildStart("child", RequestFactory.TASK_QUEUE.getName()));
    completeWorkflow(east, WORKFLOW_ID);
    String strandedRunId = strandStart();

    completeWorkflow(central, "child");

    assertThat(countRows(central, PartitionTable.OUTBOX)).isZero();
    assertRunSurvives(strandedRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedChildReportsItsResultAndSparesTheStrandedStart(boolean isRestarted) {
    east.getClient().startWorkflow("parent", AWAIT_RELEASE);
    startChild(east, "parent", WORKFLOW_ID, "input");
    // The close reaches central, and east does not learn that it is confirmed.
    holdReplication(east, west);
    NetworkFault replies = scenario.getNetwork().holdFrames(Route.matchOneWay("central", "east"));
    completeWorkflow(east, WORKFLOW_ID);
    east.holdReplication();
    String runId =
        isRestarted
            ? east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE)
            : getCurrentRunId(east);
    replies.heal();
    central.getClient().failOverByForce();

    central.getClient().awaitEvents("parent", EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);

    finishScenario();
    assertThat(getCurrentRunId(central)).isEqualTo(runId);
    scenario.waitUntil("an empty outbox", () -> countRows(central, PartitionTable.OUTBOX) == 0);
  }

  @Test
  void strandedSignalWaitsForTheStrandedStartInsteadOfReopeningARun() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault firstTail = east.holdReplication();
    String signalId = sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    central.isolate();
    String strandedRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();

    firstTail.heal();
    scenario.runFor(Duration.ofSeconds(5));
    finishScenario();

    assertThat(getCurrentRunId(west)).isEqualTo(strandedRunId);
    assertThat(getSignals(west)).containsExactly(signalId);
  }

  @Test
  @ExpectedToFail(
      value =
          "The later site fails before it has told the others that it wrote no rival of the tail",
      withExceptions = AssertionError.class)
  void runThatClosedInAnEarlierTailCanBeQueriedWhileASiteIsDown() {
    startReplicated();
    east.holdReplication();
    SimulatedWorker worker = east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);
    worker.kill();
    central.getClient().failOverByForce();
    finishScenario();
    central.killNodes();
    west.getClient().failOverByForce();
    west.startWorker(WorkerOptions.CORE);

    var code = sendAttempt(west, getQueryWorkflowMethod(), requests.createQuery(WORKFLOW_ID));

    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runThatClosedInASettledTailIsServedWhileASiteIsDown(boolean isMultiSite) {
    String runId = startReplicated();
    strandClose();
    finishScenario();
    scenario.runFor(Duration.ofSeconds(5));
    if (isMultiSite) {
      updateSettings(
          scenario,
          SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    }
    central.killNodes();
    west.getClient().failOverByForce();
    awaitDetachment(west);
    west.killNodes();
    west.startNodes();
    west.getClient().awaitActive();
    int transitionCount = scenario.getLedger().getTransitionCount();

    assertThat(cancelAtWest(runId)).isEqualTo(Code.OK);
    west.getClient().awaitResult(WORKFLOW_ID);
    west.startWorker(WorkerOptions.CORE);
    var code = sendAttempt(west, getQueryWorkflowMethod(), requests.createQuery(WORKFLOW_ID));
    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.OK);

    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void closeInAnEarlierTailIsNotFinalWhileALaterTailCanHaveARival() {
    String runId = startReplicated();
    NetworkFault eastTail = strandClose();
    central.holdReplication();
    sendSignal(central, "rival");
    eastTail.heal();
    scenario.runFor(Duration.ofSeconds(10));
    central.killNodes();
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();

    assertThat(cancelAtWest(runId)).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(describeRun(west, runId).hasCloseTime()).isFalse();
  }

  private NetworkFault strandClose() {
    NetworkFault tail = east.holdReplication();
    SimulatedWorker worker = east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);
    worker.kill();
    central.getClient().failOverByForce();
    return tail;
  }

  private Code cancelAtWest(String runId) {
    var request = requests.createCancel(WORKFLOW_ID).toBuilder();
    request.getWorkflowExecutionBuilder().setRunId(runId);
    return scenario
        .getScheduler()
        .awaitResult(sendAttempt(west, getRequestCancelWorkflowExecutionMethod(), request.build()));
  }

  private String strandStart() {
    scenario.awaitReplication();
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    return runId;
  }

  private void assertRunSurvives(String runId) {
    finishScenario();
    assertThat(getCurrentRunId(central)).isEqualTo(runId);
    assertThat(describeRun(central, runId).hasCloseTime()).isFalse();
  }

  private Code sendCancel(RequestCancelWorkflowExecutionRequest request) {
    return awaitCode(getRequestCancelWorkflowExecutionMethod(), request);
  }

  private <Q extends Message, R extends Message> Code awaitCode(
      MethodDescriptor<Q, R> method, Q request) {
    return scenario.getScheduler().awaitResult(sendAttempt(central, method, request));
  }
}
