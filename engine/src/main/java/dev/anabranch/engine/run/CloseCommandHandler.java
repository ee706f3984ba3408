package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_FAILED;

import dev.anabranch.engine.run.Successors.Succession;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.task.CommandContext;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;

/** Handles the commands with which a workflow completes, fails or cancels its run. */
public final class CloseCommandHandler {
  private CloseCommandHandler() {}

  public static void completeRun(CommandContext context) {
    Decision decision = context.decision();
    Payloads result = context.command().getCompleteWorkflowExecutionCommandAttributes().getResult();
    decision
        .getLimits()
        .checkPayloadSize("CompleteWorkflowExecutionCommandAttributes.Result", result);
    HistoryEvent.Builder event = context.createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
    var attributes =
        event
            .getWorkflowExecutionCompletedEventAttributesBuilder()
            .setWorkflowTaskCompletedEventId(context.completedEventId());
    Fields.copyIfSet(result, attributes::setResult);
    var nextStart = Successors.createCronStart(decision);
    if (nextStart == null) {
      RunCloser.closeRun(decision, event);
    } else {
      attributes.setNewExecutionRunId(decision.generateUuid());
      Fields.copyIfSet(result, nextStart.clearLastCompletionResult()::setLastCompletionResult);
      RunCloser.replaceRun(decision, event, nextStart);
    }
  }

  public static void failRun(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getFailWorkflowExecutionCommandAttributes();
    if (!command.hasFailure()) {
      throw Errors.createInvalidArgument("Failure is not set on FailWorkflowExecutionCommand.");
    }
    Failure failure = decision.getLimits().limitFailure(command.getFailure());
    Succession succession = Successors.decideAfterFailure(decision, failure);
    HistoryEvent.Builder event = context.createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_FAILED);
    var attributes =
        event
            .getWorkflowExecutionFailedEventAttributesBuilder()
            .setFailure(failure)
            .setRetryState(succession.retryState())
            .setWorkflowTaskCompletedEventId(context.completedEventId());
    RunCloser.closeOrReplaceRun(
        decision, event, succession.nextStart(), attributes::setNewExecutionRunId);
  }

  public static void cancelRun(CommandContext context) {
    Payloads details = context.command().getCancelWorkflowExecutionCommandAttributes().getDetails();
    context
        .decision()
        .getLimits()
        .checkPayloadSize("CancelWorkflowExecutionCommandAttributes.Details", details);
    HistoryEvent.Builder event = context.createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED);
    var attributes =
        event
            .getWorkflowExecutionCanceledEventAttributesBuilder()
            .setWorkflowTaskCompletedEventId(context.completedEventId());
    Fields.copyIfSet(details, attributes::setDetails);
    RunCloser.closeRun(context.decision(), event);
  }
}
