package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_WORKFLOW;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.history.v1.WorkflowExecutionContinuedAsNewEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;

/** Handles the command that closes a run and starts the next with an empty history. */
public final class ContinueAsNewHandler {
  private ContinueAsNewHandler() {}

  public static void continueAsNew(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getContinueAsNewWorkflowExecutionCommandAttributes();
    checkCommand(command, decision);
    SearchAttributes searchAttributes =
        AnnotationCommandHandler.validateCommandAttributes(decision, command.getSearchAttributes());
    var start = createNextStart(decision.getRun(), command);
    Fields.copyIfSet(searchAttributes, start::setSearchAttributes);
    var attributes =
        WorkflowExecutionContinuedAsNewEventAttributes.newBuilder()
            .setNewExecutionRunId(decision.generateUuid())
            .setWorkflowType(start.getWorkflowType())
            .setTaskQueue(start.getTaskQueue())
            .setWorkflowRunTimeout(start.getWorkflowRunTimeout())
            .setWorkflowTaskTimeout(start.getWorkflowTaskTimeout())
            .setWorkflowTaskCompletedEventId(context.completedEventId())
            .setInitialVersioningBehaviorValue(command.getInitialVersioningBehaviorValue())
            .setInitiatorValue(command.getInitiatorValue());
    Fields.copyIfSet(command.getBackoffStartInterval(), attributes::setBackoffStartInterval);
    Fields.copyIfPresent(command.hasInput(), command.getInput(), attributes::setInput);
    Fields.copyIfPresent(command.hasHeader(), command.getHeader(), attributes::setHeader);
    Fields.copyIfSet(command.getMemo(), attributes::setMemo);
    Fields.copyIfSet(searchAttributes, attributes::setSearchAttributes);
    Fields.copyIfSet(command.getLastCompletionResult(), attributes::setLastCompletionResult);
    RunCloser.replaceRun(
        decision,
        context
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW)
            .setWorkflowExecutionContinuedAsNewEventAttributes(attributes),
        start);
  }

  /** The next run keeps the parent, the execution timeout and the priority of its chain. */
  private static WorkflowExecutionStartedEventAttributes.Builder createNextStart(
      RunState run, ContinueAsNewWorkflowExecutionCommandAttributes command) {
    var start =
        run.getStart().toBuilder()
            .clearInput()
            .clearHeader()
            .clearMemo()
            .clearSearchAttributes()
            .clearRetryPolicy()
            .clearContinuedFailure()
            .clearLastCompletionResult()
            .setAttempt(1)
            // As in Temporal, an unset run timeout becomes zero here.
            .setWorkflowRunTimeout(run.getStart().getWorkflowRunTimeout())
            .setCronSchedule(command.getCronSchedule())
            .setFirstWorkflowTaskBackoff(command.getBackoffStartInterval())
            .setInitiator(CONTINUE_AS_NEW_INITIATOR_WORKFLOW);
    Fields.copyIfSet(command.getWorkflowType(), start::setWorkflowType);
    if (!command.getTaskQueue().getName().isEmpty()) {
      start.setTaskQueue(Runs.toNormalQueue(command.getTaskQueue().getName()));
    }
    if (command.hasRetryPolicy()) {
      start.setRetryPolicy(RetryPolicies.normalizePolicy(command.getRetryPolicy()));
    }
    Fields.copyIfSet(command.getWorkflowRunTimeout(), start::setWorkflowRunTimeout);
    Fields.copyIfSet(command.getWorkflowTaskTimeout(), start::setWorkflowTaskTimeout);
    StartRequests.setTimeouts(start, start.getWorkflowRunTimeout(), start.getWorkflowTaskTimeout());
    Fields.copyIfPresent(command.hasInput(), command.getInput(), start::setInput);
    Fields.copyIfPresent(command.hasHeader(), command.getHeader(), start::setHeader);
    Fields.copyIfSet(command.getMemo(), start::setMemo);

    Fields.copyIfSet(command.getFailure(), start::setContinuedFailure);
    Fields.copyIfSet(command.getLastCompletionResult(), start::setLastCompletionResult);
    return start;
  }

  private static void checkCommand(
      ContinueAsNewWorkflowExecutionCommandAttributes command, Decision decision) {
    WorkflowLimits limits = decision.getLimits();
    limits.checkIdLength("WorkflowType", command.getWorkflowType().getName());
    limits.checkIdLength("TaskQueue", command.getTaskQueue().getName());
    limits.checkPayloadSize("Input", command.getInput());
    limits.checkPayloadSize("Memo", command.getMemo());

    Times.checkNotNegative("WorkflowRunTimeout", command.getWorkflowRunTimeout());
    Times.checkNotNegative("WorkflowTaskTimeout", command.getWorkflowTaskTimeout());
    Times.checkNotNegative("BackoffStartInterval", command.getBackoffStartInterval());
    // The run's own schedule can have a syntax that only release 0.1.0 accepted.
    if (!command.getCronSchedule().isEmpty()
        && !command.getCronSchedule().equals(decision.getRun().getStart().getCronSchedule())) {
      CronSchedules.checkSchedule(command.getCronSchedule());
    }
  }
}
