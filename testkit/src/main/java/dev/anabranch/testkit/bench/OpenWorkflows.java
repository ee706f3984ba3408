package dev.anabranch.testkit.bench;

import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.io.IOException;
import java.util.List;

/**
 * Fills a namespace with open workflows that no workload touches. Each has five events and waits
 * for a six-week timer. It takes two calls: an eager start, and the completion of that task.
 */
final class OpenWorkflows {
  private static final int CONCURRENCY = 1024;
  private static final Command START_TIMER =
      Command.newBuilder()
          .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
          .setStartTimerCommandAttributes(
              StartTimerCommandAttributes.newBuilder()
                  .setTimerId("arrival")
                  .setStartToFireTimeout(Durations.fromDays(42)))
          .build();

  private OpenWorkflows() {}

  /** {@code name} is the workflows' task queue and the prefix of their IDs. */
  static void createWorkflows(List<SiteClient> clients, String name, int count) throws IOException {
    Parallel.runForRange(
        count,
        CONCURRENCY,
        index -> createWorkflow(clients.get(index % clients.size()), name, name + "-" + index));
  }

  private static void createWorkflow(SiteClient client, String taskQueue, String workflowId) {
    startAndCompleteFirstTask(
        client,
        createStart(workflowId, "OpenShipment", taskQueue),
        RespondWorkflowTaskCompletedRequest.newBuilder().addCommands(START_TIMER));
  }

  static StartWorkflowExecutionRequest.Builder createStart(
      String workflowId, String workflowType, String taskQueue) {
    return StartWorkflowExecutionRequest.newBuilder()
        .setWorkflowId(workflowId)
        .setRequestId(workflowId)
        .setWorkflowType(WorkflowType.newBuilder().setName(workflowType))
        .setTaskQueue(TaskQueue.newBuilder().setName(taskQueue));
  }

  /** Needs no worker. It adds the namespace and the task token to the requests. */
  static void startAndCompleteFirstTask(
      SiteClient client,
      StartWorkflowExecutionRequest.Builder startBuilder,
      RespondWorkflowTaskCompletedRequest.Builder completionBuilder) {
    StartWorkflowExecutionRequest start =
        startBuilder.setNamespace(client.getNamespace()).setRequestEagerExecution(true).build();
    StartWorkflowExecutionResponse started =
        CallRetries.callWithRetries(
            () -> client.getUncompressedService().startWorkflowExecution(start));
    if (!started.hasEagerWorkflowTask()) {
      // The response to the first attempt was lost. The workflow is open, with a pending task.
      return;
    }
    RespondWorkflowTaskCompletedRequest completion =
        completionBuilder
            .setNamespace(client.getNamespace())
            .setTaskToken(started.getEagerWorkflowTask().getTaskToken())
            .build();
    try {
      CallRetries.callWithRetries(
          () -> client.getUncompressedService().respondWorkflowTaskCompleted(completion));
    } catch (StatusRuntimeException exception) {
      // NOT_FOUND: an earlier attempt succeeded, or the task timed out. The workflow is open.
      if (exception.getStatus().getCode() != Status.Code.NOT_FOUND) {
        throw exception;
      }
    }
  }
}
