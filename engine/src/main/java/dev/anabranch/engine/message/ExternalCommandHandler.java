package dev.anabranch.engine.message;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_PENDING_REQUEST_CANCEL_LIMIT_EXCEEDED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_PENDING_SIGNALS_LIMIT_EXCEEDED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.PendingExternalRequest;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.RequestCancelExternalWorkflowExecutionInitiatedEventAttributes;
import io.temporal.api.history.v1.SignalExternalWorkflowExecutionInitiatedEventAttributes;
import java.util.List;

/** Handles the commands that signal or cancel another workflow. */
public final class ExternalCommandHandler {
  private ExternalCommandHandler() {}

  public static void signalWorkflow(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getSignalExternalWorkflowExecutionCommandAttributes();
    checkTarget(decision, command.getNamespace(), command.getExecution().getWorkflowId());
    Runs.checkRunId(command.getExecution().getRunId());
    decision.getLimits().checkRequiredId("SignalName", command.getSignalName());
    decision.getLimits().checkPayloadSize("Input", command.getInput());
    CommandException.checkPendingCount(
        decision,
        countPendingRequests(decision.getRun(), /* isSignal= */ true),
        "signals to external workflows",
        WORKFLOW_TASK_FAILED_CAUSE_PENDING_SIGNALS_LIMIT_EXCEEDED);
    var attributes =
        SignalExternalWorkflowExecutionInitiatedEventAttributes.newBuilder()
            .setWorkflowTaskCompletedEventId(context.completedEventId())
            .setNamespace(command.getNamespace())
            .setNamespaceId(decision.getContext().namespaceId())
            .setWorkflowExecution(command.getExecution())
            .setSignalName(command.getSignalName())
            .setControl(command.getControl())
            .setChildWorkflowOnly(command.getChildWorkflowOnly());
    Fields.copyIfPresent(command.hasInput(), command.getInput(), attributes::setInput);
    Fields.copyIfPresent(command.hasHeader(), command.getHeader(), attributes::setHeader);
    initiateRequest(
        decision,
        context
            .createEvent(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED)
            .setSignalExternalWorkflowExecutionInitiatedEventAttributes(attributes));
  }

  public static void cancelWorkflow(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getRequestCancelExternalWorkflowExecutionCommandAttributes();
    checkTarget(decision, command.getNamespace(), command.getWorkflowId());
    Runs.checkRunId(command.getRunId());
    CommandException.checkPendingCount(
        decision,
        countPendingRequests(decision.getRun(), /* isSignal= */ false),
        "requests to cancel external workflows",
        WORKFLOW_TASK_FAILED_CAUSE_PENDING_REQUEST_CANCEL_LIMIT_EXCEEDED);
    initiateRequest(
        decision,
        context
            .createEvent(EVENT_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED)
            .setRequestCancelExternalWorkflowExecutionInitiatedEventAttributes(
                RequestCancelExternalWorkflowExecutionInitiatedEventAttributes.newBuilder()
                    .setWorkflowTaskCompletedEventId(context.completedEventId())
                    .setNamespace(command.getNamespace())
                    .setNamespaceId(decision.getContext().namespaceId())
                    .setWorkflowExecution(
                        Runs.toExecution(command.getWorkflowId(), command.getRunId()))
                    .setControl(command.getControl())
                    .setChildWorkflowOnly(command.getChildWorkflowOnly())
                    .setReason(command.getReason())));
  }

  /** Sends again the requests that were unanswered at the end of {@code events}, after a reset. */
  public static void resendPendingRequests(Decision decision, List<HistoryEvent> events) {
    for (PendingExternalRequest request : decision.getRun().getExternalRequestsList()) {
      HistoryEvent initiated = events.get((int) request.getInitiatedEventId() - 1);
      enqueueRequest(decision, decision.generateUuid(), initiated);
    }
  }

  /** Throws {@code INVALID_ARGUMENT} unless the target is a workflow ID of the same namespace. */
  public static void checkTarget(Decision decision, String namespaceName, String workflowId) {
    decision.getLimits().checkRequiredId("WorkflowId", workflowId);
    ReservedIds.checkNotReserved(workflowId);
    String ownName = decision.getContext().namespaceName();
    if (!namespaceName.isEmpty() && !namespaceName.equals(ownName)) {
      throw Errors.createInvalidArgument(
          "cross namespace commands are not allowed: from %s to %s", ownName, namespaceName);
    }
  }

  private static void initiateRequest(Decision decision, HistoryEvent.Builder event) {
    String messageId =
        MessageIds.getNextId(decision.getRun(), MessageIds.getFingerprint(event.build()));
    decision.appendEvent(event);
    enqueueRequest(decision, messageId, event.build());
  }

  private static void enqueueRequest(Decision decision, String messageId, HistoryEvent initiated) {
    WorkflowMessage.Builder message =
        WorkflowMessage.newBuilder().setId(messageId).setInitiatedEventId(initiated.getEventId());
    HistoryEvent.Builder request = message.getRequestEventBuilder();
    if (initiated.hasSignalExternalWorkflowExecutionInitiatedEventAttributes()) {
      var signal = initiated.getSignalExternalWorkflowExecutionInitiatedEventAttributes();
      message.setTarget(signal.getWorkflowExecution()).setChildOnly(signal.getChildWorkflowOnly());
      var attributes =
          request
              .setEventType(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)
              .setVersion(decision.getFailoverVersion())
              .getWorkflowExecutionSignaledEventAttributesBuilder()
              .setSignalName(signal.getSignalName())
              .setIdentity(Runs.SERVER_IDENTITY)
              .setExternalWorkflowExecution(decision.getExecution());
      Fields.copyIfPresent(signal.hasInput(), signal.getInput(), attributes::setInput);
      Fields.copyIfPresent(signal.hasHeader(), signal.getHeader(), attributes::setHeader);
    } else {
      var cancel = initiated.getRequestCancelExternalWorkflowExecutionInitiatedEventAttributes();
      message.setTarget(cancel.getWorkflowExecution()).setChildOnly(cancel.getChildWorkflowOnly());
      request
          .setEventType(EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)
          .getWorkflowExecutionCancelRequestedEventAttributesBuilder()
          .setCause(cancel.getReason())
          .setIdentity(Runs.SERVER_IDENTITY)
          .setExternalInitiatedEventId(initiated.getEventId())
          .setExternalWorkflowExecution(decision.getExecution());
    }
    message.setRootWorkflowId(Runs.getRootWorkflowId(decision.getRun(), decision.getWorkflowId()));
    String targetId = message.getTarget().getWorkflowId();
    PendingChild child =
        Runs.findFirst(
            decision.getRun().getChildrenList(), each -> each.getWorkflowId().equals(targetId));
    if (child != null) {
      message.setPendingChildMessageId(child.getMessageId());
    }
    Outbox.enqueueMessage(decision, message);
  }

  private static int countPendingRequests(RunState run, boolean isSignal) {
    return (int)
        run.getExternalRequestsList().stream()
            .filter(request -> request.getIsSignal() == isSignal)
            .count();
  }
}
