package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The answer to a repeated request, and its rollback report, agree with the workflow's state. */
class RetryOutcomeTest extends ThreeSiteFixture {
  private static final Acceptance ACCEPTANCE = Acceptance.getDefaultInstance();
  private static final Rejection REJECTION =
      Rejection.newBuilder().setFailure(Failure.newBuilder().setMessage("locked")).build();

  private final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "pay");
  private final String updateId = update.getRequest().getMeta().getUpdateId();
  private final Outcome success =
      Outcome.newBuilder().setSuccess(update.getRequest().getInput().getArgs()).build();
  private final Response result = Response.newBuilder().setOutcome(success).build();

  @BeforeEach
  void startWorkflow() {
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    completeTask(east);
    scenario.awaitReplication();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void repeatGetsTheOutcomeOfTheResetRun(boolean isAcceptanceInherited, boolean isResetAgain) {
    var _ = startUpdate(east);
    completeTask(east, ACCEPTANCE);
    if (isAcceptanceInherited) {
      sendSignal(east, "adds a workflow task");
      completeTask(east);
      resetToLastTask();
      completeTask(east, result);
    } else {
      resetToLastTask();
      completeTask(east, ACCEPTANCE, result);
    }
    continueAsNew(east);
    if (isResetAgain) {
      completeTask(east);
      resetToLastTask();
    }

    assertThat(awaitOutcome(startUpdate(east))).isEqualTo(success);
    assertThat(pollOutcome()).isEqualTo(success);
  }

  @Test
  void repeatFailsIfTheResetRunHasRejectedTheUpdate() {
    assertThat(runUpdate(east, ACCEPTANCE, result)).isEqualTo(success);
    resetToLastTask();
    completeTask(east, REJECTION);
    assertThat(awaitOutcome(startUpdate(east)).getFailure()).isEqualTo(REJECTION.getFailure());

    continueAsNew(east);

    Outcome outcome = awaitOutcome(startUpdate(east));
    assertThat(outcome.getFailure().getMessage()).contains("did not accept");
    assertThat(pollOutcome()).isEqualTo(outcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedUpdateIsDroppedAfterTheRejectionOfItsRetry(boolean continuesAsNew) {
    east.holdReplication();
    runUpdate(east, ACCEPTANCE, result);
    central.getClient().failOverByForce();
    assertThat(runUpdate(central, REJECTION).getFailure()).isEqualTo(REJECTION.getFailure());
    if (continuesAsNew) {
      continueAsNew(central);
    }
    central.startWorker();
    sendSignal(central, "unlock");

    finishScenario();

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @Test
  @ExpectedToFail(value = "The reopened run receives it", withExceptions = AssertionError.class)
  void rejectedUpdateStaysDroppedIfAStrandedSignalReopensTheRun() {
    east.holdReplication();
    runUpdate(east, ACCEPTANCE, result);
    sendSignal(east, "reopens the run");
    central.getClient().failOverByForce();
    runUpdate(central, REJECTION);
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);

    finishScenario();

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @Test
  void strandedUpdateIsReinjectedIfItsRejectionPrecededIt() {
    runUpdate(east, REJECTION);
    scenario.awaitReplication();
    east.holdReplication();
    runUpdate(east, ACCEPTANCE, result);
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "fork");

    finishScenario();

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @ParameterizedTest
  @CsvSource({"incident, 0", "another reason, 1"})
  void strandedTerminationIsNotDroppedIfItsRetryEndedTheNextRun(
      String secondReason, int expectedDroppedCount) {
    terminateAtBothSites(secondReason);

    finishScenario();

    assertThat(getStatus(west).getDroppedInputCount()).isEqualTo(expectedDroppedCount);
  }

  @Test
  @ExpectedToFail(value = "Only the last run is compared", withExceptions = AssertionError.class)
  void retriedTerminationIsNotDroppedAfterAnotherChainHasBegun() {
    terminateAtBothSites("incident");
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    finishScenario();

    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }

  @Test
  void retryOfAnUpdateWithStartDoesNotUpdateALaterChain() {
    east.startWorker();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = createUpdateWithStart();
    var expected = east.getClient().call(method, request.build());
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    assertThat(east.getClient().call(method, request.build())).isEqualTo(expected);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @Test
  void retryOfAnUpdateWithStartGetsTheOutcomeOfTheChainThatItStarted() {
    var request = createUpdateWithStart().build();
    sendUntilTimeout(request);
    completeTask(east, REJECTION);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    sendUntilTimeout(request);
    completeTask(east, ACCEPTANCE, result);

    var response =
        east.getClient().call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request);

    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
  }

  @Test
  void retryOfAWithdrawnUpdateWithStartUpdatesALaterChain() {
    var request = createUpdateWithStart().build();
    sendUntilTimeout(request);
    scenario.awaitReplication();
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    var response =
        central.getClient().call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request);

    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
  }

  @Test
  void retryOfAnUpdateWithStartIsUnavailableWhileAStrandedSignalCanReopenTheRun() {
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = createUpdateWithStart();
    request
        .getOperationsBuilder(0)
        .getStartWorkflowBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);
    east.holdReplication();
    east.startWorker();
    east.getClient().call(method, request.build());
    sendSignal(east, "reopens the run");
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);

    var error = catchApiException(() -> central.getClient().callOnce(method, request.build()));

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    finishScenario();
    var response = central.getClient().call(method, request.build());
    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
  }

  private void sendUntilTimeout(ExecuteMultiOperationRequest request) {
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var _ = east.getClient().getChannel().call(method, request, Duration.ofSeconds(2));
    scenario.runFor(Duration.ofSeconds(3));
  }

  private ExecuteMultiOperationRequest.Builder createUpdateWithStart() {
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(update.getNamespace());
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            scenario
                .getRequests()
                .createStart(WORKFLOW_ID, Payloads.getDefaultInstance())
                .toBuilder()
                .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING));
    request.addOperationsBuilder().setUpdateWorkflow(update);
    return request;
  }

  private void terminateAtBothSites(String secondReason) {
    var method = WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod();
    var request =
        TerminateWorkflowExecutionRequest.newBuilder()
            .setNamespace(update.getNamespace())
            .setWorkflowExecution(update.getWorkflowExecution());
    east.holdReplication();
    east.getClient().call(method, request.setReason("incident").build());
    central.getClient().failOverByForce();
    continueAsNew(central);
    central.getClient().call(method, request.setReason(secondReason).build());
  }

  private CompletableFuture<UpdateWorkflowExecutionResponse> startUpdate(SimulatedSite site) {
    var response =
        site.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                update,
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(100));
    return response;
  }

  private Outcome awaitOutcome(CompletableFuture<UpdateWorkflowExecutionResponse> response) {
    return scenario.getScheduler().awaitResult(response).getOutcome();
  }

  private Outcome runUpdate(SimulatedSite site, Message... replies) {
    var response = startUpdate(site);
    completeTask(site, replies);
    return awaitOutcome(response);
  }

  private Outcome pollOutcome() {
    var poll = PollWorkflowExecutionUpdateRequest.newBuilder().setNamespace(update.getNamespace());
    poll.getUpdateRefBuilder()
        .setUpdateId(updateId)
        .setWorkflowExecution(update.getWorkflowExecution());
    return east.getClient()
        .call(WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), poll.build())
        .getOutcome();
  }

  private RespondWorkflowTaskCompletedRequest.Builder startTask(SimulatedSite site) {
    return RespondWorkflowTaskCompletedRequest.newBuilder()
        .setNamespace(update.getNamespace())
        .setTaskToken(pollWorkflowTask(site).getTaskToken());
  }

  private void completeTask(SimulatedSite site, Message... replies) {
    var completion = startTask(site);
    for (Message reply : replies) {
      completion
          .addMessagesBuilder()
          .setId(reply.getDescriptorForType().getName())
          .setProtocolInstanceId(updateId)
          .setBody(Any.pack(reply));
    }
    site.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private void continueAsNew(SimulatedSite site) {
    sendSignal(site, "adds a workflow task");
    var completion = startTask(site);
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setInput(scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)));
    site.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
  }

  private void resetToLastTask() {
    long eventId = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getLast().getEventId();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), eventId));
  }
}
