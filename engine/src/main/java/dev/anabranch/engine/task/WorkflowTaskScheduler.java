package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.TaskQueueKind.TASK_QUEUE_KIND_STICKY;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;

import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.StickyQueue;
import dev.anabranch.protocol.transition.TransientTaskDiscarded;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowTaskScheduledEventAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;

/**
 * Schedules workflow tasks.
 *
 * <p>A task is transient if it retries a failed task, or if it only carries queries, or updates
 * that the worker may reject. Its events are in the state, and enter the history only if its
 * outcome does.
 */
public final class WorkflowTaskScheduler {
  private static final int ATTEMPTS_WITHOUT_BACKOFF = 3;
  private static final long INITIAL_BACKOFF_MILLIS = 5_000;
  private static final long MAX_BACKOFF_MILLIS = 600_000;

  private WorkflowTaskScheduler() {}

  /** Ensures that a workflow task delivers the events that were just added or buffered. */
  public static void notifyWorkflow(Decision decision) {
    RunState run = decision.getRun();
    if (StandaloneActivityHandler.isStandalone(run)) {
      StandaloneActivityHandler.advanceRun(decision);
    } else if (EventBuffer.exceedsLimits(run.getBufferedEventsList())) {
      WorkflowTaskFailures.failTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
      scheduleTask(decision);
    } else if (Runs.isOpen(run) && !run.hasWorkflowTask() && run.getFirstTaskTimeMillis() == 0) {
      scheduleTask(decision);
    }
  }

  /** Schedules the first task now if it still waits for a start delay or a backoff. */
  public static void skipFirstTaskBackoff(Decision decision) {
    if (decision.getRun().getFirstTaskTimeMillis() != 0) {
      scheduleTask(decision);
    }
  }

  /** Schedules the first attempt of a task. */
  public static void scheduleTask(Decision decision) {
    decision.appendEvent(createScheduledEvent(decision, 1));
  }

  /**
   * Schedules a transient task for admitted updates, unless a task is pending. A run that still
   * waits for its first task gets a stored one, because discarding it would leave the run without
   * any.
   */
  public static void scheduleSpeculativeTask(Decision decision) {
    skipFirstTaskBackoff(decision);
    RunState run = decision.getRun();
    if (!run.hasWorkflowTask() && !StandaloneActivityHandler.isStandalone(run)) {
      scheduleTransientTask(decision, 1);
    }
  }

  /** Schedules the task that follows a failure. */
  static void scheduleRetry(Decision decision, boolean isFirstAttempt) {
    int failureCount = decision.getRun().getTaskFailureCount();
    if (isFirstAttempt || failureCount == 0) {
      scheduleTask(decision);
    } else {
      scheduleTransientTask(decision, failureCount + 1);
    }
  }

  static boolean isTransient(PendingWorkflowTask task) {
    return task.getTransientEventsCount() > 0;
  }

  /**
   * Returns whether the pending task only carries queries. It must not enter the history: SDKs
   * replay a Scheduled event that directly follows a Completed event as a heartbeat, which moves
   * the earlier task to the time of the later one.
   */
  static boolean isQueryTask(RunState run) {
    return isSpeculative(run.getWorkflowTask()) && !Updates.hasUnacceptedUpdate(run);
  }

  /** Returns whether the pending task enters the history only if an update is accepted. */
  static boolean isUpdateTask(RunState run) {
    return isSpeculative(run.getWorkflowTask()) && Updates.hasUnacceptedUpdate(run);
  }

  private static boolean isSpeculative(PendingWorkflowTask task) {
    return isTransient(task) && task.getAttempt() == 1;
  }

  /** Moves the events of a transient task into the history. */
  static void storeTransientEvents(Decision decision) {
    for (HistoryEvent event : decision.getRun().getWorkflowTask().getTransientEventsList()) {
      decision.appendEvent(event.toBuilder());
    }
  }

  static void discardTransientTask(Decision decision, boolean failed) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setTransientTaskDiscarded(TransientTaskDiscarded.newBuilder().setFailed(failed)));
  }

  /** Replaces a waiting transient task by a stored one if new events have taken its event ID. */
  static void replaceOutdatedTask(Decision decision) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    if (isTransient(task) && task.getScheduledEventId() != decision.getNextEventId()) {
      scheduleTask(decision);
    }
  }

  static void setStickyQueue(Decision decision, StickyQueue queue) {
    if (!queue.equals(decision.getRun().getStickyQueue())) {
      decision.appendRecord(TransitionRecord.newBuilder().setStickyQueueChanged(queue));
    }
  }

  private static void scheduleTransientTask(Decision decision, int attempt) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setTransientEvent(
                createScheduledEvent(decision, attempt).setEventId(decision.getNextEventId())));
  }

  private static HistoryEvent.Builder createScheduledEvent(Decision decision, int attempt) {
    RunState run = decision.getRun();
    TaskQueue queue = run.getStart().getTaskQueue();
    if (run.hasStickyQueue()) {
      queue =
          TaskQueue.newBuilder()
              .setName(run.getStickyQueue().getName())
              .setKind(TASK_QUEUE_KIND_STICKY)
              .setNormalName(queue.getName())
              .build();
    }
    long timeoutMillis = Times.toMillis(run.getStart().getWorkflowTaskTimeout());
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_TASK_SCHEDULED)
        .setWorkflowTaskScheduledEventAttributes(
            WorkflowTaskScheduledEventAttributes.newBuilder()
                .setTaskQueue(queue)
                .setStartToCloseTimeout(Times.toDuration(timeoutMillis + getBackoffMillis(attempt)))
                .setAttempt(attempt));
  }

  /** SDKs let a repeatedly failing task time out, so a longer timeout is the retry backoff. */
  private static long getBackoffMillis(int attempt) {
    if (attempt <= ATTEMPTS_WITHOUT_BACKOFF) {
      return 0;
    }
    double backoffMillis =
        Math.scalb((double) INITIAL_BACKOFF_MILLIS, attempt - ATTEMPTS_WITHOUT_BACKOFF - 1);
    return Math.min((long) backoffMillis, MAX_BACKOFF_MILLIS);
  }
}
