package dev.anabranch.engine.task;

import io.temporal.api.history.v1.HistoryEvent;

/** Reads and writes the references of an activity's or a child's events to its earlier events. */
public final class EventReferences {
  private EventReferences() {}

  /** Returns whether {@code event} ends an activity, or a child that has started. */
  public static boolean isOutcome(HistoryEvent event) {
    return getInitiatingEventId(event) != 0
        && !event.hasActivityTaskStartedEventAttributes()
        && !event.hasChildWorkflowExecutionStartedEventAttributes();
  }

  /** Returns whether {@code event} ends a child that has started. */
  public static boolean isChildOutcome(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED ->
          true;
      default -> false;
    };
  }

  /** Returns the Scheduled or Initiated event of a Started event or an outcome, or else 0. */
  public static long getInitiatingEventId(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_STARTED ->
          event.getActivityTaskStartedEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          event.getActivityTaskCompletedEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          event.getActivityTaskFailedEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          event.getActivityTaskTimedOutEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          event.getActivityTaskCanceledEventAttributes().getScheduledEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED ->
          event.getChildWorkflowExecutionStartedEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED ->
          event.getChildWorkflowExecutionCompletedEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED ->
          event.getChildWorkflowExecutionFailedEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED ->
          event.getChildWorkflowExecutionCanceledEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT ->
          event.getChildWorkflowExecutionTimedOutEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED ->
          event.getChildWorkflowExecutionTerminatedEventAttributes().getInitiatedEventId();
      default -> 0;
    };
  }

  /** Points {@code outcome} at its Scheduled or Initiated event and at its Started event. */
  public static void setReferences(
      HistoryEvent.Builder outcome, long initiatingEventId, long startedEventId) {
    switch (outcome.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          outcome
              .getActivityTaskCompletedEventAttributesBuilder()
              .setScheduledEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          outcome
              .getActivityTaskFailedEventAttributesBuilder()
              .setScheduledEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          outcome
              .getActivityTaskTimedOutEventAttributesBuilder()
              .setScheduledEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          outcome
              .getActivityTaskCanceledEventAttributesBuilder()
              .setScheduledEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED ->
          outcome
              .getChildWorkflowExecutionCompletedEventAttributesBuilder()
              .setInitiatedEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED ->
          outcome
              .getChildWorkflowExecutionFailedEventAttributesBuilder()
              .setInitiatedEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED ->
          outcome
              .getChildWorkflowExecutionCanceledEventAttributesBuilder()
              .setInitiatedEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT ->
          outcome
              .getChildWorkflowExecutionTimedOutEventAttributesBuilder()
              .setInitiatedEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED ->
          outcome
              .getChildWorkflowExecutionTerminatedEventAttributesBuilder()
              .setInitiatedEventId(initiatingEventId)
              .setStartedEventId(startedEventId);
      default ->
          throw new IllegalArgumentException(
              "Event type %s is not an outcome".formatted(outcome.getEventType()));
    }
  }
}
