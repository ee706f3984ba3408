package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionTerminatedEventAttributes;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;

/** Closes a run without running workflow code. */
public final class TerminateHandler {
  private TerminateHandler() {}

  public static void terminateWorkflow(
      Decision decision, TerminateWorkflowExecutionRequest request) {
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    decision.getLimits().checkPayloadSize("Details", request.getDetails());
    if (RollbackTermination.isReservedIdentity(request.getIdentity())) {
      throw Errors.createInvalidArgument(
          "Identity %s is reserved for terminations by a rollback.", request.getIdentity());
    }
    RunState run =
        decision.requireRunOfChain(
            request.getWorkflowExecution().getRunId(), request.getFirstExecutionRunId());
    if (!Runs.isOpen(run)) {
      throw Errors.createRunClosed();
    }
    InputReceipt receipt =
        InputIds.createChainReceipt(InputIds.forTermination(run.getRunId()), run);
    TransitionRecord.Builder record = TransitionRecord.newBuilder().setInput(receipt);
    record.getCallBuilder().setCallId(InputIds.getCallId(InputIds.forChainTermination(receipt)));
    closeRun(decision, createRequestEvent(decision, request), record);
  }

  private static HistoryEvent.Builder createRequestEvent(
      Decision decision, TerminateWorkflowExecutionRequest request) {
    HistoryEvent.Builder event =
        createEvent(decision, request.getReason()).addAllLinks(request.getLinksList());
    var attributes =
        event
            .getWorkflowExecutionTerminatedEventAttributesBuilder()
            .setIdentity(request.getIdentity());
    Fields.copyIfSet(request.getDetails(), attributes::setDetails);
    return event;
  }

  /** Terminates the run with a Terminated event that is an input (R7). */
  public static void deliverTermination(
      Decision decision, HistoryEvent.Builder event, InputReceipt receipt) {
    closeRun(decision, event, TransitionRecord.newBuilder().setInput(receipt));
  }

  private static void closeRun(
      Decision decision, HistoryEvent.Builder event, TransitionRecord.Builder record) {
    WorkflowTaskFailures.failTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    RunCloser.closeRun(decision, event, record);
  }

  /** Terminates the run as a consequence of this branch, which no other branch takes over. */
  public static void terminateByServer(Decision decision, String reason) {
    terminateByServer(decision, reason, Runs.SERVER_IDENTITY);
  }

  public static void terminateByServer(Decision decision, String reason, String identity) {
    WorkflowTaskFailures.failTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    HistoryEvent.Builder event = createEvent(decision, reason);
    event.getWorkflowExecutionTerminatedEventAttributesBuilder().setIdentity(identity);
    RunCloser.closeRun(decision, event);
  }

  /** Returns a Terminated event with the server's identity. */
  public static HistoryEvent.Builder createEvent(Decision decision, String reason) {
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)
        .setWorkflowExecutionTerminatedEventAttributes(
            WorkflowExecutionTerminatedEventAttributes.newBuilder()
                .setReason(reason)
                .setIdentity(Runs.SERVER_IDENTITY));
  }
}
