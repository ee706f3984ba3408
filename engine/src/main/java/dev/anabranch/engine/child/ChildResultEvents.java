package dev.anabranch.engine.child;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT;

import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.history.v1.ChildWorkflowExecutionTerminatedEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;

/** Translates the close event of a child into the event that its parent sees. */
final class ChildResultEvents {
  private ChildResultEvents() {}

  /** Returns the event without its time and its references to the parent's events. */
  static HistoryEvent createResultEvent(String workflowId, RunState child) {
    HistoryEvent close = child.getCloseEvent();
    WorkflowExecution execution = Runs.toExecution(workflowId, child.getRunId());
    var start = child.getStart();
    HistoryEvent.Builder event = HistoryEvent.newBuilder();
    switch (child.getStatus()) {
      case WORKFLOW_EXECUTION_STATUS_COMPLETED -> {
        var attributes =
            event
                .setEventType(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
                .getChildWorkflowExecutionCompletedEventAttributesBuilder()
                .setNamespace(start.getParentWorkflowNamespace())
                .setNamespaceId(start.getParentWorkflowNamespaceId())
                .setWorkflowExecution(execution)
                .setWorkflowType(start.getWorkflowType());
        Fields.copyIfSet(
            close.getWorkflowExecutionCompletedEventAttributes().getResult(),
            attributes::setResult);
      }
      case WORKFLOW_EXECUTION_STATUS_FAILED ->
          event
              .setEventType(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED)
              .getChildWorkflowExecutionFailedEventAttributesBuilder()
              .setNamespace(start.getParentWorkflowNamespace())
              .setNamespaceId(start.getParentWorkflowNamespaceId())
              .setWorkflowExecution(execution)
              .setWorkflowType(start.getWorkflowType())
              .setFailure(close.getWorkflowExecutionFailedEventAttributes().getFailure())
              .setRetryState(close.getWorkflowExecutionFailedEventAttributes().getRetryState());
      case WORKFLOW_EXECUTION_STATUS_CANCELED -> {
        var attributes =
            event
                .setEventType(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED)
                .getChildWorkflowExecutionCanceledEventAttributesBuilder()
                .setNamespace(start.getParentWorkflowNamespace())
                .setNamespaceId(start.getParentWorkflowNamespaceId())
                .setWorkflowExecution(execution)
                .setWorkflowType(start.getWorkflowType());
        Fields.copyIfSet(
            close.getWorkflowExecutionCanceledEventAttributes().getDetails(),
            attributes::setDetails);
      }
      case WORKFLOW_EXECUTION_STATUS_TIMED_OUT ->
          event
              .setEventType(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT)
              .getChildWorkflowExecutionTimedOutEventAttributesBuilder()
              .setNamespace(start.getParentWorkflowNamespace())
              .setNamespaceId(start.getParentWorkflowNamespaceId())
              .setWorkflowExecution(execution)
              .setWorkflowType(start.getWorkflowType())
              .setRetryState(close.getWorkflowExecutionTimedOutEventAttributes().getRetryState());
      default -> {
        return createTerminatedEvent(
            start.getParentWorkflowNamespaceId(),
            start.getParentWorkflowNamespace(),
            execution,
            start.getWorkflowType());
      }
    }
    return event.build();
  }

  /** Returns the run of the child whose close has caused {@code result}. */
  static WorkflowExecution getExecution(HistoryEvent result) {
    return switch (result.getEventType()) {
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED ->
          result.getChildWorkflowExecutionCompletedEventAttributes().getWorkflowExecution();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED ->
          result.getChildWorkflowExecutionFailedEventAttributes().getWorkflowExecution();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED ->
          result.getChildWorkflowExecutionCanceledEventAttributes().getWorkflowExecution();
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT ->
          result.getChildWorkflowExecutionTimedOutEventAttributes().getWorkflowExecution();
      default -> result.getChildWorkflowExecutionTerminatedEventAttributes().getWorkflowExecution();
    };
  }

  static HistoryEvent createTerminatedEvent(
      String namespaceId, String namespaceName, WorkflowExecution execution, WorkflowType type) {
    return HistoryEvent.newBuilder()
        .setEventType(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED)
        .setChildWorkflowExecutionTerminatedEventAttributes(
            ChildWorkflowExecutionTerminatedEventAttributes.newBuilder()
                .setNamespace(namespaceName)
                .setNamespaceId(namespaceId)
                .setWorkflowExecution(execution)
                .setWorkflowType(type))
        .build();
  }
}
