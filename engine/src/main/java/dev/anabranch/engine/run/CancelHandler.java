package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCancelRequestedEventAttributes;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;

/** Asks a run to cancel itself. */
public final class CancelHandler {
  private CancelHandler() {}

  /**
   * Does nothing if the run is closed or has already been asked.
   *
   * @param isDuplicate whether the branch has {@link InputIds#forCancel} of the request ID
   */
  public static void requestCancel(
      Decision decision, RequestCancelWorkflowExecutionRequest request, boolean isDuplicate) {
    if (isDuplicate) {
      return;
    }
    decision.getLimits().checkIdLength("RequestId", request.getRequestId());
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    RunState run =
        decision.requireRunOfChain(
            request.getWorkflowExecution().getRunId(), request.getFirstExecutionRunId());
    if (!isCancelable(run)) {
      return;
    }
    String requestId =
        request.getRequestId().isEmpty() ? decision.generateUuid() : request.getRequestId();
    deliverCancel(
        decision,
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)
            .addAllLinks(request.getLinksList())
            .setWorkflowExecutionCancelRequestedEventAttributes(
                WorkflowExecutionCancelRequestedEventAttributes.newBuilder()
                    .setCause(request.getReason())
                    .setIdentity(request.getIdentity())),
        InputIds.createChainReceipt(InputIds.forCancel(requestId), run));
  }

  public static boolean isCancelable(RunState run) {
    return Runs.isOpen(run) && !run.getCancelRequested();
  }

  /** Adds a CancelRequested event. The run sees it at once, even during a start delay. */
  public static void deliverCancel(
      Decision decision, HistoryEvent.Builder event, InputReceipt receipt) {
    EventBuffer.deliverInput(decision, event, receipt);
    WorkflowTaskScheduler.skipFirstTaskBackoff(decision);
  }
}
