package dev.anabranch.server.node.warmup;

import static dev.anabranch.server.node.warmup.SyntheticLoad.NAMESPACE;
import static dev.anabranch.server.node.warmup.SyntheticLoad.TASK_QUEUE;

import com.google.protobuf.util.Durations;
import io.grpc.StatusRuntimeException;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Makes the calls of an SDK worker for a workflow that runs one activity per signal. It varies
 * them, because the JIT compiler omits a branch that has never been taken.
 *
 * @param stubs returns the stub for one call
 * @param completions gets a permit for each signal whose last task has completed
 */
record SyntheticWorker(
    String identity, Supplier<WorkflowServiceBlockingStub> stubs, Semaphore completions) {
  static final String STEP_SIGNAL = "step";
  static final String FINAL_SIGNAL = "complete";

  /** Below the largest batch of signals, so that some tasks wait in the backlog. */
  private static final int POLLER_COUNT = 3;

  private static final double CACHE_MISS_PROBABILITY = 0.8;
  private static final double EAGER_ACTIVITY_PROBABILITY = 0.7;

  /** The pollers end when {@code executor} is shut down. */
  void startPollers(ExecutorService executor) {
    for (int index = 0; index < POLLER_COUNT; index++) {
      startPoller(executor, () -> runWorkflowTask(TASK_QUEUE));
      startPoller(executor, () -> runWorkflowTask(createStickyQueue()));
      startPoller(executor, this::runActivityTask);
    }
  }

  private static void startPoller(ExecutorService executor, Runnable poll) {
    executor.execute(
        () -> {
          while (!executor.isShutdown()) {
            try {
              poll.run();
            } catch (StatusRuntimeException _) {
              // The server retries the task, and SyntheticLoad reports one that never completes.
              LockSupport.parkNanos(SyntheticLoad.RETRY_DELAY.toNanos());
            }
          }
        });
  }

  private void runWorkflowTask(TaskQueue queue) {
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(queue)
            .setIdentity(identity);
    PollWorkflowTaskQueueResponse task = stubs.get().pollWorkflowTaskQueue(poll.build());
    if (!task.getTaskToken().isEmpty()) {
      completeWorkflowTask(task);
    }
  }

  private void completeWorkflowTask(PollWorkflowTaskQueueResponse task) {
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setIdentity(identity)
            .setTaskToken(task.getTaskToken())
            .setStickyAttributes(
                StickyExecutionAttributes.newBuilder()
                    .setWorkerTaskQueue(createStickyQueue())
                    .setScheduleToStartTimeout(Durations.fromSeconds(5)));
    int completedCount = 0;
    for (HistoryEvent event : task.getHistory().getEventsList()) {
      if (event.getEventId() <= task.getPreviousStartedEventId()) {
        continue;
      }
      String signalName = event.getWorkflowExecutionSignaledEventAttributes().getSignalName();
      if (signalName.equals(STEP_SIGNAL)) {
        simulateCacheMiss(task);
        completion.addCommands(createActivityCommand());
      } else if (signalName.equals(FINAL_SIGNAL)) {
        completion.addCommands(createCompletionCommand());
        completedCount++;
      } else if (event.hasActivityTaskCompletedEventAttributes()) {
        completedCount++;
      }
    }
    var response = stubs.get().respondWorkflowTaskCompleted(completion.build());
    completions.release(completedCount);
    response.getActivityTasksList().forEach(this::completeActivityTask);
  }

  private void simulateCacheMiss(PollWorkflowTaskQueueResponse task) {
    if (task.getHistory().getEvents(0).getEventId() > 1
        && ThreadLocalRandom.current().nextDouble() < CACHE_MISS_PROBABILITY) {
      var request =
          GetWorkflowExecutionHistoryRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setExecution(task.getWorkflowExecution());
      stubs.get().getWorkflowExecutionHistory(request.build());
    }
  }

  private void runActivityTask() {
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(TASK_QUEUE)
            .setIdentity(identity);
    PollActivityTaskQueueResponse task = stubs.get().pollActivityTaskQueue(poll.build());
    if (!task.getTaskToken().isEmpty()) {
      completeActivityTask(task);
    }
  }

  private void completeActivityTask(PollActivityTaskQueueResponse task) {
    var completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setIdentity(identity)
            .setTaskToken(task.getTaskToken())
            .setResult(SyntheticLoad.createPayloads());
    stubs.get().respondActivityTaskCompleted(completion.build());
  }

  private TaskQueue createStickyQueue() {
    return TaskQueue.newBuilder()
        .setName(identity)
        .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
        .setNormalName(TASK_QUEUE.getName())
        .build();
  }

  private static Command createActivityCommand() {
    boolean isEager = ThreadLocalRandom.current().nextDouble() < EAGER_ACTIVITY_PROBABILITY;
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(
            ScheduleActivityTaskCommandAttributes.newBuilder()
                .setActivityId(UUID.randomUUID().toString())
                .setActivityType(ActivityType.newBuilder().setName("WarmUpActivity"))
                .setTaskQueue(TASK_QUEUE)
                .setInput(SyntheticLoad.createPayloads())
                .setStartToCloseTimeout(Durations.fromSeconds(10))
                .setRequestEagerExecution(isEager))
        .build();
  }

  private static Command createCompletionCommand() {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .setCompleteWorkflowExecutionCommandAttributes(
            CompleteWorkflowExecutionCommandAttributes.newBuilder()
                .setResult(SyntheticLoad.createPayloads()))
        .build();
  }
}
