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
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Fills a namespace with open workflows that no workload touches. Each has five events and waits
 * for a six-week timer. It takes two calls: an eager start, and the completion of that task.
 */
final class OpenWorkflows {
  private static final int CONCURRENCY = 1024;
  private static final int SAMPLE_SIZE = 10_000;
  private static final Duration COUNT_TIMEOUT = Duration.ofMinutes(1);
  private static final Command START_TIMER =
      Command.newBuilder()
          .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
          .setStartTimerCommandAttributes(
              StartTimerCommandAttributes.newBuilder()
                  .setTimerId("arrival")
                  .setStartToFireTimeout(Durations.fromDays(42)))
          .build();

  private final List<SiteClient> clients;
  private final String name;
  private final int count;

  /** {@code name} is the workflows' task queue and the prefix of their IDs. */
  OpenWorkflows(List<SiteClient> clients, String name, int count) {
    this.clients = clients;
    this.name = name;
    this.count = count;
  }

  /** Keeps the workflows of an earlier run, which has started the lowest indexes. */
  void createWorkflows() throws IOException {
    int firstIndex = (int) Math.min(count, countRunningWorkflows());
    Parallel.runForRange(
        count - firstIndex,
        CONCURRENCY,
        offset -> createWorkflow(getClient(offset), name, name + "-" + (firstIndex + offset)));
  }

  /** Counts the workflows, and reads the histories of a random sample. */
  void checkWorkflows(Consumer<String> failureRecorder) throws IOException {
    long runningCount = countRunningWorkflows();
    if (runningCount < count) {
      failureRecorder.accept(
          "%s has %d running workflows, expected %d".formatted(name, runningCount, count));
      return;
    }
    Parallel.runForRange(
        Math.min(count, SAMPLE_SIZE),
        CONCURRENCY,
        sampleIndex -> {
          String workflowId = name + "-" + ThreadLocalRandom.current().nextInt(count);
          List<HistoryEvent> events =
              CallRetries.callWithRetries(() -> getClient(sampleIndex).readHistory(workflowId, ""));
          // A workflow whose first response was lost has a pending task instead of the timer.
          boolean isExpected =
              events.stream().anyMatch(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
                  == events.getLast().hasTimerStartedEventAttributes();
          if (!isExpected || events.getLast().getEventId() != events.size()) {
            failureRecorder.accept(
                "the history of %s ends with %s after %d events, expected a timer and no gaps"
                    .formatted(workflowId, events.getLast().getEventType(), events.size()));
          }
        });
  }

  private long countRunningWorkflows() {
    SiteClient client = clients.getFirst();
    var request =
        CountWorkflowExecutionsRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setQuery("TaskQueue = '" + name + "' AND ExecutionStatus = 'Running'")
            .build();
    return CallRetries.callWithRetries(
        () ->
            client
                .getUncompressedService()
                .withDeadlineAfter(COUNT_TIMEOUT)
                .countWorkflowExecutions(request)
                .getCount());
  }

  private SiteClient getClient(int index) {
    return clients.get(index % clients.size());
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
