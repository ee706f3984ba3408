package dev.anabranch.engine.message;

import static io.temporal.api.enums.v1.CancelExternalWorkflowExecutionFailedCause.CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_EXTERNAL_WORKFLOW_EXECUTION_NOT_FOUND;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.SignalExternalWorkflowExecutionFailedCause.SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_EXTERNAL_WORKFLOW_EXECUTION_NOT_FOUND;
import static io.temporal.api.enums.v1.SignalExternalWorkflowExecutionFailedCause.SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_SIGNAL_COUNT_LIMIT_EXCEEDED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.PendingExternalRequest;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.ExternalWorkflowExecutionCancelRequestedEventAttributes;
import io.temporal.api.history.v1.ExternalWorkflowExecutionSignaledEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.RequestCancelExternalWorkflowExecutionFailedEventAttributes;
import io.temporal.api.history.v1.SignalExternalWorkflowExecutionFailedEventAttributes;

/** Tells a workflow the outcome of its signal to, or cancel of, another workflow. */
final class ExternalReplies {
  private ExternalReplies() {}

  /** Only the first reply counts: a message is delivered again after a failover. */
  static void recordReply(Decision decision, WorkflowMessage message, MessageReply reply) {
    PendingExternalRequest request =
        Runs.findFirst(
            decision.getRun().getExternalRequestsList(),
            pending -> pending.getInitiatedEventId() == message.getInitiatedEventId());
    if (request == null) {
      return;
    }
    EventBuffer.addEvent(
        decision,
        request.getIsSignal()
            ? createSignalEvent(decision, message, reply.getOutcome())
            : createCancelEvent(decision, message, reply.getOutcome()));
    WorkflowTaskScheduler.notifyWorkflow(decision);
  }

  private static HistoryEvent.Builder createSignalEvent(
      Decision decision, WorkflowMessage message, MessageReply.Outcome outcome) {
    DecisionContext context = decision.getContext();
    if (outcome == MessageReply.Outcome.OUTCOME_ACCEPTED) {
      return decision
          .createEvent(EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED)
          .setExternalWorkflowExecutionSignaledEventAttributes(
              ExternalWorkflowExecutionSignaledEventAttributes.newBuilder()
                  .setInitiatedEventId(message.getInitiatedEventId())
                  .setNamespace(context.namespaceName())
                  .setNamespaceId(context.namespaceId())
                  .setWorkflowExecution(message.getTarget()));
    }
    return decision
        .createEvent(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED)
        .setSignalExternalWorkflowExecutionFailedEventAttributes(
            SignalExternalWorkflowExecutionFailedEventAttributes.newBuilder()
                .setCause(
                    outcome == MessageReply.Outcome.OUTCOME_SIGNAL_LIMIT_EXCEEDED
                        ? SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_SIGNAL_COUNT_LIMIT_EXCEEDED
                        : SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_EXTERNAL_WORKFLOW_EXECUTION_NOT_FOUND)
                .setInitiatedEventId(message.getInitiatedEventId())
                .setNamespace(context.namespaceName())
                .setNamespaceId(context.namespaceId())
                .setWorkflowExecution(message.getTarget()));
  }

  private static HistoryEvent.Builder createCancelEvent(
      Decision decision, WorkflowMessage message, MessageReply.Outcome outcome) {
    DecisionContext context = decision.getContext();
    if (outcome == MessageReply.Outcome.OUTCOME_ACCEPTED) {
      return decision
          .createEvent(EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED)
          .setExternalWorkflowExecutionCancelRequestedEventAttributes(
              ExternalWorkflowExecutionCancelRequestedEventAttributes.newBuilder()
                  .setInitiatedEventId(message.getInitiatedEventId())
                  .setNamespace(context.namespaceName())
                  .setNamespaceId(context.namespaceId())
                  .setWorkflowExecution(message.getTarget()));
    }
    return decision
        .createEvent(EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED)
        .setRequestCancelExternalWorkflowExecutionFailedEventAttributes(
            RequestCancelExternalWorkflowExecutionFailedEventAttributes.newBuilder()
                .setCause(
                    CANCEL_EXTERNAL_WORKFLOW_EXECUTION_FAILED_CAUSE_EXTERNAL_WORKFLOW_EXECUTION_NOT_FOUND)
                .setInitiatedEventId(message.getInitiatedEventId())
                .setNamespace(context.namespaceName())
                .setNamespaceId(context.namespaceId())
                .setWorkflowExecution(message.getTarget()));
  }
}
