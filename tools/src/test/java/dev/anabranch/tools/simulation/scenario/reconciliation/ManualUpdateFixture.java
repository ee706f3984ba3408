package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** A replicated workflow, one update, and a worker whose verdicts the test chooses. */
abstract class ManualUpdateFixture extends ThreeSiteFixture {
  static final Acceptance ACCEPTANCE = Acceptance.getDefaultInstance();
  static final Rejection REJECTION =
      Rejection.newBuilder().setFailure(Failure.newBuilder().setMessage("locked")).build();

  final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "pay");
  final String updateId = update.getRequest().getMeta().getUpdateId();
  final Outcome success =
      Outcome.newBuilder().setSuccess(update.getRequest().getInput().getArgs()).build();
  final Response result = Response.newBuilder().setOutcome(success).build();

  @BeforeEach
  void startWorkflow() {
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    completeTask(east);
    scenario.awaitReplication();
  }

  ExecuteMultiOperationRequest.Builder createUpdateWithStart() {
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(update.getNamespace());
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            scenario
                .getRequests()
                .createStart(
                    WORKFLOW_ID, scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)))
                .toBuilder()
                .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING));
    request.addOperationsBuilder().setUpdateWorkflow(update);
    return request;
  }

  CompletableFuture<UpdateWorkflowExecutionResponse> startUpdate(SimulatedSite site) {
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

  Outcome awaitOutcome(CompletableFuture<UpdateWorkflowExecutionResponse> response) {
    return scenario.getScheduler().awaitResult(response).getOutcome();
  }

  Outcome runUpdate(SimulatedSite site, Message... replies) {
    var response = startUpdate(site);
    completeTask(site, replies);
    return awaitOutcome(response);
  }

  PollWorkflowExecutionUpdateRequest createPoll() {
    var poll = PollWorkflowExecutionUpdateRequest.newBuilder().setNamespace(update.getNamespace());
    poll.getUpdateRefBuilder()
        .setUpdateId(updateId)
        .setWorkflowExecution(update.getWorkflowExecution());
    return poll.build();
  }

  Outcome pollOutcome() {
    return east.getClient()
        .call(WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), createPoll())
        .getOutcome();
  }

  RespondWorkflowTaskCompletedRequest.Builder startTask(SimulatedSite site) {
    return RespondWorkflowTaskCompletedRequest.newBuilder()
        .setNamespace(update.getNamespace())
        .setTaskToken(pollWorkflowTask(site).getTaskToken());
  }

  void completeTask(SimulatedSite site, Message... replies) {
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

  void continueAsNew(SimulatedSite site) {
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

  void resetToLastTask() {
    long eventId = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getLast().getEventId();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), eventId));
  }
}
