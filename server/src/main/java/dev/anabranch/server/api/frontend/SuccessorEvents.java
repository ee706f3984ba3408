package dev.anabranch.server.api.frontend;

import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionContinuedAsNewEventAttributes;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;

/**
 * Lets a client that awaits a result follow a workflow retry or cron run. The Java SDK moves on to
 * the next run only after a ContinuedAsNew event, so it is shown one, as Temporal does.
 */
public final class SuccessorEvents {
  private SuccessorEvents() {}

  /** Rewrites a response to a request for the close event, if that event names a next run. */
  public static GetWorkflowExecutionHistoryResponse presentAsContinuedAsNew(
      GetWorkflowExecutionHistoryResponse response) {
    if (response.getHistory().getEventsCount() != 1) {
      return response;
    }
    HistoryEvent event = response.getHistory().getEvents(0);
    WorkflowExecutionContinuedAsNewEventAttributes.Builder attributes = describeSuccessor(event);
    if (attributes.getNewExecutionRunId().isEmpty()) {
      return response;
    }
    HistoryEvent.Builder replacement =
        event.toBuilder()
            .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW)
            .setWorkflowExecutionContinuedAsNewEventAttributes(attributes);
    return response.toBuilder().setHistory(History.newBuilder().addEvents(replacement)).build();
  }

  private static WorkflowExecutionContinuedAsNewEventAttributes.Builder describeSuccessor(
      HistoryEvent event) {
    var attributes = WorkflowExecutionContinuedAsNewEventAttributes.newBuilder();
    if (event.hasWorkflowExecutionCompletedEventAttributes()) {
      var completion = event.getWorkflowExecutionCompletedEventAttributes();
      attributes
          .setNewExecutionRunId(completion.getNewExecutionRunId())
          .setLastCompletionResult(completion.getResult());
    } else if (event.hasWorkflowExecutionFailedEventAttributes()) {
      var failure = event.getWorkflowExecutionFailedEventAttributes();
      attributes
          .setNewExecutionRunId(failure.getNewExecutionRunId())
          .setFailure(failure.getFailure());
    } else {
      attributes.setNewExecutionRunId(
          event.getWorkflowExecutionTimedOutEventAttributes().getNewExecutionRunId());
    }
    return attributes;
  }
}
