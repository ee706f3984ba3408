package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.TaskQueueKind.TASK_QUEUE_KIND_STICKY;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND;

import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.update.UpdateApplier;
import dev.anabranch.engine.versioning.VersioningApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskProblems;
import dev.anabranch.protocol.transition.StickyQueue;
import dev.anabranch.protocol.transition.TransientTaskDiscarded;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;

/** Applies the records of workflow tasks. */
public final class WorkflowTaskApplier {
  private WorkflowTaskApplier() {}

  public static void applyScheduled(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getWorkflowTaskScheduledEventAttributes();
    run.clearFirstTaskTimeMillis()
        .setTaskFailureCount(attributes.getAttempt() - 1)
        .setWorkflowTask(
            PendingWorkflowTask.newBuilder()
                .setScheduledEventId(event.getEventId())
                .setScheduledTimeMillis(Times.toMillis(event.getEventTime()))
                .setAttempt(attributes.getAttempt())
                .setStartToCloseTimeoutMillis(Times.toMillis(attributes.getStartToCloseTimeout()))
                .setSticky(
                    run.hasStickyQueue()
                        && attributes.getTaskQueue().getKind() == TASK_QUEUE_KIND_STICKY));
  }

  public static void applyStarted(
      RunState.Builder run, HistoryEvent event, TransitionId transitionId) {
    run.setWorkflowTask(
        run.getWorkflowTask().toBuilder()
            .setStartedEventId(event.getEventId())
            .setStartedTimeMillis(Times.toMillis(event.getEventTime()))
            .setStartTransitionId(transitionId)
            .setRequestId(event.getWorkflowTaskStartedEventAttributes().getRequestId()));
    UpdateApplier.markDelivered(run);
    VersioningApplier.applyTaskStarted(run, event.getWorkflowTaskStartedEventAttributes());
  }

  public static void applyTransientEvent(
      RunState.Builder run, HistoryEvent event, TransitionId transitionId) {
    if (event.hasWorkflowTaskScheduledEventAttributes()) {
      applyScheduled(run, event);
    } else {
      applyStarted(run, event, transitionId);
    }
    run.setWorkflowTask(run.getWorkflowTask().toBuilder().addTransientEvents(event));
  }

  public static void applyCompleted(
      RunState.Builder run, HistoryEvent event, TransitionId transitionId) {
    run.clearWorkflowTask()
        .clearTaskFailureCount()
        .clearTaskProblems()
        .clearCloseAttempted()
        .clearBufferOverflowed()
        .clearRejectedUpdates()
        .setPreviousStartedEventId(
            event.getWorkflowTaskCompletedEventAttributes().getStartedEventId())
        .setPreviousCompletionTransitionId(transitionId);
    VersioningApplier.applyTaskCompleted(run, event);
  }

  /** Applies a Failed or a TimedOut event. */
  public static void applyFailed(RunState.Builder run, HistoryEvent event) {
    WorkflowTaskFailedCause cause = event.getWorkflowTaskFailedEventAttributes().getCause();
    if (cause == WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW) {
      run.clearWorkflowTask()
          .clearTaskFailureCount()
          .clearTaskProblems()
          .clearCloseAttempted()
          .clearBufferOverflowed();
    } else {
      countFailure(run);
      run.setTaskProblems(
          run.getTaskProblems().toBuilder()
              .setTimedOut(event.hasWorkflowTaskTimedOutEventAttributes())
              .setCauseValue(event.getWorkflowTaskFailedEventAttributes().getCauseValue()));
      run.setCloseAttempted(cause == WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND)
          .setBufferOverflowed(cause == WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    }
  }

  public static void applyDiscarded(RunState.Builder run, TransientTaskDiscarded discarded) {
    if (discarded.getFailed()) {
      countFailure(run);
    } else {
      run.clearWorkflowTask().clearRejectedUpdates();
    }
  }

  public static void applyStickyQueue(RunState.Builder run, StickyQueue queue) {
    if (queue.getName().isEmpty()) {
      clearStickyQueue(run);
    } else {
      run.setStickyQueue(queue);
    }
  }

  public static void clearStickyQueue(RunState.Builder run) {
    run.clearStickyQueue();
    if (run.getWorkflowTask().getSticky()) {
      run.setWorkflowTask(run.getWorkflowTask().toBuilder().clearSticky());
    }
  }

  /** A failure on a sticky queue may be caused by a stale cache, so it is not counted. */
  private static void countFailure(RunState.Builder run) {
    if (!run.hasStickyQueue()) {
      run.setTaskFailureCount(run.getTaskFailureCount() + 1);
      TaskProblems problems = run.getTaskProblems();
      run.setTaskProblems(problems.toBuilder().setFailureCount(problems.getFailureCount() + 1));
    }
    run.clearWorkflowTask().clearStickyQueue().clearCloseAttempted().clearBufferOverflowed();
  }
}
