package dev.anabranch.engine.state;

import dev.anabranch.engine.activity.ActivityApplier;
import dev.anabranch.engine.child.ChildApplier;
import dev.anabranch.engine.message.MessageApplier;
import dev.anabranch.engine.run.RunApplier;
import dev.anabranch.engine.task.WorkflowTaskApplier;
import dev.anabranch.engine.timer.TimerApplier;
import dev.anabranch.engine.update.UpdateApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * Routes a history event to the applier of its feature.
 *
 * <p>An event that was buffered is applied twice: first without an event ID, and again when it
 * enters the history. The appliers of such events are idempotent.
 */
final class EventApplier {
  private EventApplier() {}

  static void applyEvent(WorkflowState.Builder state, TimerApplier timers, HistoryEvent event) {
    RunState.Builder run = state.getRunBuilder();
    TransitionId transitionId = state.getTipId();
    switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_TASK_SCHEDULED -> WorkflowTaskApplier.applyScheduled(run, event);
      case EVENT_TYPE_WORKFLOW_TASK_STARTED ->
          WorkflowTaskApplier.applyStarted(run, event, transitionId);
      case EVENT_TYPE_WORKFLOW_TASK_COMPLETED ->
          WorkflowTaskApplier.applyCompleted(run, event, transitionId);
      case EVENT_TYPE_WORKFLOW_TASK_FAILED, EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT ->
          WorkflowTaskApplier.applyFailed(run, event);
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> ActivityApplier.applyScheduled(run, event);
      case EVENT_TYPE_ACTIVITY_TASK_CANCEL_REQUESTED ->
          ActivityApplier.applyCancelRequested(run, event);
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED,
          EVENT_TYPE_ACTIVITY_TASK_FAILED,
          EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT,
          EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          ActivityApplier.applyClosed(run, event);
      case EVENT_TYPE_TIMER_STARTED -> TimerApplier.applyStarted(run, event);
      case EVENT_TYPE_TIMER_FIRED -> timers.applyFired(event);
      case EVENT_TYPE_TIMER_CANCELED -> timers.applyCanceled(event);
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED ->
          ChildApplier.applyInitiated(state, event);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED -> ChildApplier.applyStarted(run, event);
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED ->
          ChildApplier.applyClosed(run, event);
      case EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED,
          EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED ->
          MessageApplier.applyRequestInitiated(run, event);
      case EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED,
          EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED,
          EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED ->
          MessageApplier.applyRequestAnswered(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED ->
          UpdateApplier.applyAdmittedEvent(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED -> UpdateApplier.applyAccepted(run, event);
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED ->
          UpdateApplier.applyCompleted(run, event, transitionId);
      case EVENT_TYPE_ACTIVITY_TASK_STARTED, EVENT_TYPE_MARKER_RECORDED -> {}
      default -> RunApplier.applyEvent(run, event);
    }
  }
}
