package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.BackgroundTaskHold;
import dev.anabranch.tools.simulation.scenario.Scenario;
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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a new active site answers to the retry of a request that is stranded at the old one. */
class LagWindowRefusalTest extends ThreeSiteFixture {
  private final RequestFactory requests = scenario.getRequests();
  private final SignalWorkflowExecutionRequest signal =
      requests.createSignal(WORKFLOW_ID, "tracking");

  @Test
  void signalToAStrandedStartIsNotRefusedWhileSdksRetry() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(100));
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    scenario.runFor(Duration.ofSeconds(20));
    ApiException error = retrySignal();

    assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(error.getMessage())
        .contains("window of the failover from east", "does not know", "can still take effect");
    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
  }

  @Test
  @ExpectedToFail(
      value = "The site cannot tell a late retry from a new signal",
      withExceptions = AssertionError.class)
  void lateRetryOfASignalToAStrandedStartIsNotRefused() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().sendSignal(signal);
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(3));

    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);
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
        sendCall(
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationOfARunThatAStrandedSignalStartsIsNotRefused(boolean hasTailArrived) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    // The input is too large for the cache of pending inputs, so their re-injection needs a read.
    east.getClient()
        .call(
            WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
            requests.createSignalWithStart(
                WORKFLOW_ID, TextPayloads.encodeText("x".repeat(4096)), "open"));
    var termination = requests.createTerminate(WORKFLOW_ID).toBuilder().setReason("recall").build();
    east.getClient().call(getTerminateWorkflowExecutionMethod(), termination);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    BackgroundTaskHold read =
        west.getNodes().getFirst().getMachine().holdBackgroundTask("PendingInputs");
    if (hasTailArrived) {
      scenario.healFaults();
      scenario.runFor(Duration.ofSeconds(5));
    }

    Code code =
        scenario
            .getScheduler()
            .awaitResult(sendCall(getTerminateWorkflowExecutionMethod(), termination));

    scenario.healFaults();
    scenario.waitUntil("the read of the pending inputs", read::hasTask);
    read.releaseTask();
    finishScenario();
    assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED))
        .extracting(event -> event.getWorkflowExecutionTerminatedEventAttributes().getReason())
        .containsExactly("recall");
    assertThat(code).isEqualTo(Code.UNAVAILABLE);
  }

  private <Q extends Message, R extends Message> CompletableFuture<Code> sendCall(
      MethodDescriptor<Q, R> method, Q request) {
    return west.getClient()
        .getChannel()
        .call(method, request, Duration.ofSeconds(30))
        .handle(
            (_, failure) ->
                failure == null ? Code.OK : ApiException.fromFailure(failure).getCode());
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

  @Test
  void terminationOfAStrandedStartIsNotRefused() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var termination = requests.createTerminate(WORKFLOW_ID);
    east.getClient().call(getTerminateWorkflowExecutionMethod(), termination);
    west.getClient().failOverByForce();

    ApiException error =
        catchApiException(
            () -> west.getClient().callOnce(getTerminateWorkflowExecutionMethod(), termination));

    finishScenario();
    assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)).hasSize(1);
    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true"})
  void signalToARunThatClosedAfterTheFailoverIsNotRefused(int laterRunCount, boolean isDeleted) {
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

    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
  }

  @Test
  void signalThatNoSiteStoredIsRefusedOnceTheWindowHasClosed() {
    startReplicated(AWAIT_RELEASE);
    east.isolate();
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void signalToAClosedRunIsNotFoundWithTheWindowAfterTheRetryPeriod() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    east.killNodes();
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofMinutes(14));
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    scenario.runFor(Duration.ofMinutes(1));
    ApiException error =
        catchApiException(
            () ->
                west.getClient()
                    .callOnce(
                        getSignalWorkflowExecutionMethod(),
                        requests.createSignal(WORKFLOW_ID, "tracking")));

    assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(error.getMessage())
        .contains("window of the failover from east", "can still take effect");
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    assertThat(getSignals(west)).containsExactly(signal.getRequestId());
  }

  @Test
  void signalToARunThatClosedBeforeTheFailoverIsNotFoundAfterTheRetriesOfSdks() {
    startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    east.isolate();
    west.getClient().failOverByForce();
    assertThat(retrySignal().getCode()).isEqualTo(Code.UNAVAILABLE);

    scenario.runFor(Duration.ofMinutes(2));

    assertThat(retrySignal().getCode()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void terminationOfARunThatAStrandedSignalReopensIsNotRefused() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().sendSignal(signal);
    var termination = requests.createTerminate(WORKFLOW_ID);
    east.getClient().call(getTerminateWorkflowExecutionMethod(), termination);
    west.getClient().failOverByForce();
    west.startWorker();
    sendSignal(west, "release");
    west.getClient().awaitResult(WORKFLOW_ID);

    ApiException error =
        catchApiException(
            () -> west.getClient().callOnce(getTerminateWorkflowExecutionMethod(), termination));

    finishScenario();
    assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)).hasSize(1);
    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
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
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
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
