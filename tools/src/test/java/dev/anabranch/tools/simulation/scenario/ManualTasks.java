package dev.anabranch.tools.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.Runs;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;

/** Completes workflow tasks without a worker. Each workflow type has its own task queue. */
final class ManualTasks {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private ManualTasks() {}

  static void completeTask(ScenarioClient client, String type, List<Command> commands) {
    var task = client.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), createPoll(type));
    client.call(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .addAllCommands(commands)
            .build());
  }

  static void assertNoTask(Scenario scenario, ScenarioClient client, String type) {
    var poll =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
                createPoll(type),
                POLL_TIMEOUT);
    scenario.waitUntil("the end of the poll", poll::isDone);
    assertThat(poll.join().getWorkflowExecution().getWorkflowId()).isEmpty();
  }

  private static PollWorkflowTaskQueueRequest createPoll(String type) {
    return PollWorkflowTaskQueueRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setTaskQueue(Runs.toNormalQueue(type))
        .build();
  }

  static Command createChildStart(String workflowId, String type) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
    command
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId)
        .setTaskQueue(Runs.toNormalQueue(type))
        .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON)
        .getWorkflowTypeBuilder()
        .setName(type);
    return command.build();
  }

  static Command createSignal(String workflowId, String signalName) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setSignalName(signalName)
        .getExecutionBuilder()
        .setWorkflowId(workflowId);
    return command.build();
  }

  static Command createCancellation(String workflowId) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId);
    return command.build();
  }

  static Command createCompletion() {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .setCompleteWorkflowExecutionCommandAttributes(
            CompleteWorkflowExecutionCommandAttributes.getDefaultInstance())
        .build();
  }

  static Command createContinueAsNew() {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .setContinueAsNewWorkflowExecutionCommandAttributes(
            ContinueAsNewWorkflowExecutionCommandAttributes.getDefaultInstance())
        .build();
  }

  static void startWorkflow(Scenario scenario, String workflowId, String queueName) {
    var request =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
            .setTaskQueue(Runs.toNormalQueue(queueName));
    ScenarioClient east = scenario.getSite("east").getClient();
    east.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
  }
}
