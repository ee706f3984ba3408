package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new active site answers to the retry of a request that is stranded at the old one. */
class LagWindowRefusalTest extends ThreeSiteFixture {
  private final RequestFactory requests = scenario.getRequests();
  private final SignalWorkflowExecutionRequest signal =
      requests.createSignal(WORKFLOW_ID, "tracking");

  @Test
  void signalToAStrandedStartIsNeverRefused() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);
    scenario.runFor(Duration.ofMinutes(16));

    ApiException error = retrySignal();

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(error.getMessage())
        .contains("window of the failover from east", "--unknown-workflow-timeout");
    assertThat(west.getCounterTotal("anabranch.failover.unknown.workflow.calls")).isEqualTo(2);
    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
    assertThat(listRollbacks(west)).isEmpty();
  }

  @Test
  void unknownWorkflowIsNotFoundAfterTheNamespacesTimeout() {
    west.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(
                    SettingsUpdate.newBuilder().setUnknownWorkflowTimeout(Durations.fromMinutes(1)))
                .build());
    east.isolate();
    west.getClient().failOverByForce();
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    scenario.runFor(Duration.ofMinutes(1));

    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void resultOfAStrandedActivityIsRefusedOnlyOnceItsBranchHasLost(boolean isById, boolean forks) {
    ByteString token = startStrandedActivity();
    west.getClient().failOverByForce();
    if (forks) {
      west.getClient().startWorkflow(WORKFLOW_ID);
    }
    Runnable report = isById ? this::completeActivityById : () -> completeActivity(token);

    assertThat(catchApiException(report).getCode())
        .isEqualTo(forks ? Code.NOT_FOUND : Code.UNAVAILABLE);

    if (!forks) {
      scenario.healFaults();
      scenario.runFor(Duration.ofSeconds(5));
      report.run();
      assertThat(getEvents(west, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(1);
    }
  }

  @Test
  void resultOfAStrandedActivityIsNotRefusedIfTheTailArrivesDuringTheCall() {
    ByteString token = startStrandedActivity();
    west.getClient().failOverByForce();
    BackgroundTaskHold read =
        west.getNodes().getFirst().getMachine().holdBackgroundTask("ActivityHandlers");
    CompletableFuture<Code> code =
        sendAttempt(
            west,
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(token)
                .build());
    scenario.waitUntil("the search for a stored result", read::hasTask);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(2));
    read.releaseTask();

    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.UNAVAILABLE);
    completeActivity(token);
    assertThat(getEvents(west, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(1);
  }

  private <Q extends Message, R extends Message> Code awaitCode(
      MethodDescriptor<Q, R> method, Q request) {
    return scenario.getScheduler().awaitResult(sendAttempt(west, method, request));
  }

  private ByteString startStrandedActivity() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID);
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollWorkflowTask(east).getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("customs")
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromDays(3))
        .getActivityTypeBuilder()
        .setName("clear");
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    return pollActivityTask(east).getTaskToken();
  }

  private void completeActivity(ByteString token) {
    west.getClient()
        .callOnce(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(token)
                .build());
  }

  private void completeActivityById() {
    west.getClient()
        .callOnce(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
            RespondActivityTaskCompletedByIdRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowId(WORKFLOW_ID)
                .setActivityId("customs")
                .build());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true"})
  void strandedAttemptOfARefusedSignalIsLate(int laterRunCount, boolean isDeleted) {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    for (int index = 0; index < laterRunCount; index++) {
      west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
      west.getClient().terminateWorkflow(WORKFLOW_ID);
    }
    if (isDeleted) {
      deleteRun(west, runId);
    }

    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    assertThat(getSignals(west)).isEmpty();
    assertThat(listLateSignalIds(west)).containsExactly(InputIds.forSignal(signal.getRequestId()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedSignalIsDeliveredOnceIfItIsSentAgain(boolean hasTailArrived) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    if (hasTailArrived) {
      finishScenario();
    }

    west.getClient().sendSignal(signal);

    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
    assertThat(listLateSignalIds(west)).isEmpty();
  }

  /** A limit of the design: only the request ID tells a repeat from a new, equal signal. */
  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2"})
  void repeatedSignalIsDeliveredOncePerRequestId(boolean keepsRequestId, int expectedCount) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();

    west.getClient().sendSignal(keepsRequestId ? signal : createRepeatWithNewRequestId());

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(getSignals(west)).hasSize(expectedCount).containsOnly(signal.getRequestId());
  }

  @Test
  void refusalUnderANewRequestIdDoesNotCoverTheStrandedAttempt() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(awaitCode(getSignalWorkflowExecutionMethod(), createRepeatWithNewRequestId()))
        .isEqualTo(Code.NOT_FOUND);

    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
  }

  private SignalWorkflowExecutionRequest createRepeatWithNewRequestId() {
    return signal.toBuilder().setRequestId("repeat").build();
  }

  @Test
  void refusedSignalWithStartReopensNoRun() {
    var request =
        requests
            .createSignalWithStart(
                WORKFLOW_ID, scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)), "open")
            .toBuilder()
            .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)
            .build();
    east.holdReplication();
    east.getClient().call(getSignalWithStartWorkflowExecutionMethod(), request);
    west.getClient().failOverByForce();
    west.startWorker();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID);
    west.getClient().awaitResult(WORKFLOW_ID);

    assertThat(awaitCode(getSignalWithStartWorkflowExecutionMethod(), request))
        .isEqualTo(Code.ALREADY_EXISTS);

    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(runId);
    assertThat(getSignals(west)).isEmpty();
  }

  @Test
  void startIsNotRefusedForARivalThatCanRollBack() {
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    east.holdReplication();
    east.getClient().call(getStartWorkflowExecutionMethod(), start);
    west.getClient().failOverByForce();
    NetworkFault hold = west.holdReplication();
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    assertThat(awaitCode(getStartWorkflowExecutionMethod(), start)).isEqualTo(Code.UNAVAILABLE);
    hold.heal();
    assertThat(awaitCode(getStartWorkflowExecutionMethod(), start)).isEqualTo(Code.ALREADY_EXISTS);
  }

  @Test
  void startIsNotRefusedForAClosedRunThatTheTailCanHaveDeleted() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.holdReplication();
    var deletion = requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId));
    catchApiException(
        () ->
            east.getClient()
                .callOnce(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), deletion));
    var start =
        requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)
            .build();
    String strandedRunId =
        east.getClient().call(getStartWorkflowExecutionMethod(), start).getRunId();
    west.getClient().failOverByForce();

    assertThat(awaitCode(getStartWorkflowExecutionMethod(), start)).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(strandedRunId);
  }

  @Test
  void signalThatNamesARunWhichClosedBetweenTwoFailoversIsNotRefused() {
    String runId = startReplicated(AWAIT_RELEASE);
    var request =
        signal.toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .build();
    east.holdReplication();
    east.getClient().sendSignal(request);
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "release");
    west.getClient().awaitResult(WORKFLOW_ID);
    central.holdReplication();
    central.getClient().startWorkflow("other", AWAIT_RELEASE);
    central.isolate();
    west.getClient().failOverByForce();

    Code code = awaitCode(getSignalWorkflowExecutionMethod(), request);

    finishScenario();
    assertThat(getSignals(west)).contains(request.getRequestId());
    assertThat(code).isIn(Code.OK, Code.UNAVAILABLE);
  }

  @Test
  void signalIsNotRefusedForACloseThatCanRollBack() {
    startReplicated();
    NetworkFault hold = east.holdReplication();
    east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);

    Code code =
        scenario
            .getScheduler()
            .awaitResult(sendAttempt(east, getSignalWorkflowExecutionMethod(), signal));

    assertThat(code).isEqualTo(Code.UNAVAILABLE);
    hold.heal();
    assertThat(catchApiException(() -> east.getClient().sendSignal(signal)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationThatNamesARunWhichTheNewSiteHasClosedIsRefused(boolean isCompleted) {
    String runId = startReplicated(AWAIT_RELEASE);
    east.isolate();
    west.getClient().failOverByForce();
    if (isCompleted) {
      west.startWorker();
      sendSignal(west, "release");
      west.getClient().awaitResult(WORKFLOW_ID);
    } else {
      west.getClient().terminateWorkflow(WORKFLOW_ID);
    }
    var request =
        requests.createTerminate(WORKFLOW_ID).toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .build();

    assertThat(awaitCode(WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(), request))
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void refusalsDoNotWaitOutsideALagWindow() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    var otherSignal = requests.createSignal("missing", "tracking");

    assertThat(
            catchApiException(
                    () -> east.getClient().callOnce(getStartWorkflowExecutionMethod(), start))
                .getCode())
        .isEqualTo(Code.ALREADY_EXISTS);
    assertThat(
            catchApiException(
                    () ->
                        east.getClient().callOnce(getSignalWorkflowExecutionMethod(), otherSignal))
                .getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void signalToAClosedWorkflowIsRefusedOnceTheWindowHasClosed() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.isolate();
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void signalThatNamesARunWhichClosedBeforeTheFailoverIsRefusedAtOnce() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.holdReplication();
    String strandedRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();
    var request =
        signal.toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .build();

    assertThat(awaitCode(getSignalWorkflowExecutionMethod(), request)).isEqualTo(Code.NOT_FOUND);

    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(strandedRunId);
  }

  @Test
  void runThatAStartHasJoinedIsNotClosedByTheTail() {
    startReplicated();
    east.holdReplication();
    east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().failOverByForce();
    var start =
        requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowIdConflictPolicy(
                WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING);

    String runId =
        west.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build())
            .getRunId();
    finishScenario();

    assertThat(describeRun(west, runId).hasCloseTime()).isFalse();
  }

  @Test
  void strandedStartDoesNotRunAfterItsRetryWasRefused() {
    String runId = startReplicated();
    east.holdReplication();
    east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);
    var start =
        requests.createStart(
            WORKFLOW_ID, scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)));
    east.getClient().call(getStartWorkflowExecutionMethod(), start);
    west.getClient().failOverByForce();

    ApiException error =
        catchApiException(
            () -> west.getClient().callOnce(getStartWorkflowExecutionMethod(), start));

    assertThat(error.getCode()).isEqualTo(Code.ALREADY_EXISTS);
    finishScenario();
    assertThat(getCurrentRunId(west)).isEqualTo(runId);
  }

  private ApiException retrySignal() {
    return catchApiException(
        () -> west.getClient().callOnce(getSignalWorkflowExecutionMethod(), signal));
  }
}
