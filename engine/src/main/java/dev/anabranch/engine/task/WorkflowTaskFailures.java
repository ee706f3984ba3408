package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.StickyQueue;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowTaskFailedEventAttributes;

/** Ends a started workflow task without a completion. */
public final class WorkflowTaskFailures {

  private WorkflowTaskFailures() {}

  /** Fails the started task, if any, and flushes the buffer. Schedules no other task. */
  public static void failTask(Decision decision, WorkflowTaskFailedCause cause) {
    if (Runs.hasStartedTask(decision.getRun())) {
      endTask(decision, createFailedEvent(decision, createServerAttributes(cause)));
    }
  }

  /**
   * Replaces a task that started no later than {@code losingVersion}, which has lost transitions. A
   * later task can have passed only graceful failovers, after which its completion still arrives.
   */
  public static void replaceTaskOfEarlierVersion(Decision decision, long losingVersion) {
    RunState run = decision.getRun();
    long startVersion = run.getWorkflowTask().getStartTransitionId().getFailoverVersion();
    if (Runs.hasStartedTask(run)
        && startVersion <= losingVersion
        && startVersion < decision.getFailoverVersion()) {
      restartTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND);
    }
  }

  /** Fails the started task, and schedules a first attempt unless it only carried queries. */
  public static void restartTask(Decision decision, WorkflowTaskFailedCause cause) {
    boolean isQueryTask = WorkflowTaskScheduler.isQueryTask(decision.getRun());
    if (endTask(decision, createFailedEvent(decision, createServerAttributes(cause)))
        || !isQueryTask) {
      WorkflowTaskScheduler.scheduleTask(decision);
    }
  }

  /** Returns the attributes of a failure that the server causes. */
  public static WorkflowTaskFailedEventAttributes.Builder createServerAttributes(
      WorkflowTaskFailedCause cause) {
    return WorkflowTaskFailedEventAttributes.newBuilder()
        .setCause(cause)
        .setIdentity(Runs.SERVER_IDENTITY);
  }

  /** Returns the Failed event of the pending task. */
  public static HistoryEvent.Builder createFailedEvent(
      Decision decision, WorkflowTaskFailedEventAttributes.Builder attributes) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_TASK_FAILED)
        .setWorkflowTaskFailedEventAttributes(
            attributes
                .setScheduledEventId(task.getScheduledEventId())
                .setStartedEventId(task.getStartedEventId()));
  }

  /**
   * Ends the task with {@code outcome}, a Failed or TimedOut event, and schedules a retry. After a
   * failover that is a first attempt, because updates and queries are refused from the third on.
   */
  static void retryTask(Decision decision, HistoryEvent.Builder outcome) {
    boolean isQueryTask = WorkflowTaskScheduler.isQueryTask(decision.getRun());
    boolean spansFailover =
        Runs.hasStartedTask(decision.getRun())
            && decision.getRun().getWorkflowTask().getStartTransitionId().getFailoverVersion()
                < decision.getFailoverVersion();
    boolean hasNewEvents = endTask(decision, outcome);
    // A query that still waits asks for another task itself.
    if (hasNewEvents || !isQueryTask) {
      WorkflowTaskScheduler.scheduleRetry(decision, hasNewEvents || spansFailover);
    }
  }

  /**
   * Replaces a speculative task by one on the normal queue, and leaves no event. A Go or Java
   * worker that has evicted the run fails such a task, because a history read omits its events.
   */
  static void repeatWithFullHistory(Decision decision) {
    discardSpeculativeTask(decision);
    if (EventBuffer.flushEvents(decision)) {
      WorkflowTaskScheduler.scheduleTask(decision);
    }
    WorkflowTaskScheduler.scheduleSpeculativeTask(decision);
  }

  static void discardSpeculativeTask(Decision decision) {
    WorkflowTaskScheduler.discardTransientTask(decision, /* failed= */ false);
    WorkflowTaskScheduler.setStickyQueue(decision, StickyQueue.getDefaultInstance());
  }

  /** Only the first failure in a row enters the history. Returns whether events were flushed. */
  private static boolean endTask(Decision decision, HistoryEvent.Builder outcome) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    if (WorkflowTaskScheduler.isQueryTask(decision.getRun())) {
      discardSpeculativeTask(decision);
    } else if (WorkflowTaskScheduler.isTransient(task) && task.getAttempt() > 1) {
      WorkflowTaskScheduler.discardTransientTask(decision, /* failed= */ true);
    } else {
      WorkflowTaskScheduler.storeTransientEvents(decision);
      decision.appendEvent(outcome);
    }
    return EventBuffer.flushEvents(decision);
  }
}
