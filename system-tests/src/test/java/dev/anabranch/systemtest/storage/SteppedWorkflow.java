package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A workflow with its own worker, which makes the calls of the Java SDK. Blocking. */
final class SteppedWorkflow {
  static final int EVENTS_PER_STEP = 10;
  private static final int PAYLOAD_BYTES = 256;
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final SiteClient client;
  private final WorkflowExecution execution;
  private final TaskQueue normalQueue;
  private final TaskQueue stickyQueue;

  SteppedWorkflow(SiteClient client, String workflowId) {
    this.client = client;
    normalQueue = TaskQueue.newBuilder().setName(workflowId).build();
    stickyQueue =
        TaskQueue.newBuilder()
            .setName(workflowId + "-sticky")
            .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
            .setNormalName(workflowId)
            .build();
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowId(workflowId)
            .setWorkflowType(WorkflowType.newBuilder().setName("Stepped"))
            .setTaskQueue(normalQueue)
            .setWorkflowTaskTimeout(Durations.fromSeconds(60))
            .setRequestId(UUID.randomUUID().toString());
    String runId =
        callWithRetries(
                () -> client.getUncompressedService().startWorkflowExecution(request.build()))
            .getRunId();
    execution = WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
    var _ = completeTask(Futures.getUnchecked(startPoll(normalQueue)), List.of());
  }

  /** Signals the workflow, which runs one activity. An uncached worker reads the history first. */
  void runStep(boolean isCached) {
    Future<PollWorkflowTaskQueueResponse> poll = startPoll(stickyQueue);
    sendSignal();
    PollWorkflowTaskQueueResponse task = Futures.getUnchecked(poll);
    if (!isCached) {
      assertThat(readEventIds())
          .isEqualTo(LongStream.rangeClosed(1, task.getStartedEventId()).toArray());
    }
    ByteString activityToken =
        completeTask(task, List.of(createActivity())).getActivityTasks(0).getTaskToken();
    poll = startPoll(stickyQueue);
    client
        .getUncompressedService()
        .respondActivityTaskCompleted(
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setTaskToken(activityToken)
                .setResult(createPayloads(PAYLOAD_BYTES))
                .build());
    var _ = completeTask(Futures.getUnchecked(poll), List.of());
  }

  /** Repeats a signal that admission control has refused. */
  private void sendSignal() {
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setWorkflowExecution(execution)
            .setSignalName("step")
            .setInput(createPayloads(PAYLOAD_BYTES))
            .setRequestId(UUID.randomUUID().toString())
            .build();
    var _ = callWithRetries(() -> client.getUncompressedService().signalWorkflowExecution(request));
  }

  private static <R> R callWithRetries(Supplier<R> call) {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.get();
      } catch (StatusRuntimeException failure) {
        if (failure.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED
            || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  long[] readEventIds() {
    return client.readHistory(execution.getWorkflowId(), execution.getRunId()).stream()
        .mapToLong(HistoryEvent::getEventId)
        .toArray();
  }

  private Future<PollWorkflowTaskQueueResponse> startPoll(TaskQueue queue) {
    return client
        .getFutureService()
        .pollWorkflowTaskQueue(
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setTaskQueue(queue)
                .setIdentity("worker")
                .build());
  }

  private RespondWorkflowTaskCompletedResponse completeTask(
      PollWorkflowTaskQueueResponse task, List<Command> commands) {
    return client
        .getUncompressedService()
        .respondWorkflowTaskCompleted(
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(client.getNamespace())
                .setIdentity("worker")
                .setTaskToken(task.getTaskToken())
                .addAllCommands(commands)
                .setStickyAttributes(
                    StickyExecutionAttributes.newBuilder()
                        .setWorkerTaskQueue(stickyQueue)
                        .setScheduleToStartTimeout(Durations.fromSeconds(60)))
                .build());
  }

  private Command createActivity() {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(
            ScheduleActivityTaskCommandAttributes.newBuilder()
                .setActivityId(UUID.randomUUID().toString())
                .setActivityType(ActivityType.newBuilder().setName("Step"))
                .setTaskQueue(normalQueue)
                .setInput(createPayloads(PAYLOAD_BYTES))
                .setStartToCloseTimeout(Durations.fromSeconds(60))
                .setRequestEagerExecution(true))
        .build();
  }

  private static Payloads createPayloads(int byteCount) {
    byte[] bytes = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Payloads.newBuilder()
        .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(bytes)))
        .build();
  }
}
