package dev.anabranch.engine.run;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;

import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCancelRequestedEventAttributes;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import java.util.List;

/** Asks a run to cancel itself. */
public final class CancelHandler {
  private CancelHandler() {}

  /** Returns the keys under which the request table can have the request {@code requestId}. */
  public static List<String> listInputIds(String requestId) {
    String inputId = InputIds.forCancel(requestId);
    return List.of(inputId, InputIds.forStopMarker(inputId));
  }

  public static boolean isDuplicate(RequestTable table, String requestId) {
    return listInputIds(requestId).stream().anyMatch(table::hasInput);
  }

  /**
   * Adds no event if the run has already been asked, and only records the request if it is closed.
   *
   * @param isDuplicate the result of {@link #isDuplicate}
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
    if (!Runs.isOpen(run)) {
      recordCancelOfClosedRun(decision, request, run);
      return;
    }
    InputReceipt receipt = createReceipt(decision, request, run);
    if (isCancelable(run)) {
      deliverCancel(decision, createEvent(decision, request), receipt);
      StopMarkers.recordStop(decision);
    } else {
      // A second request covers the signals since the first, and keeps a stranded successor from
      // winning.
      StopMarkers.recordStopWithReceipt(decision, receipt.getInputId());
    }
  }

  /** Returns whether the start of {@code run} rolled back, and the current run has its chain. */
  public static boolean isLostRunOfCurrentChain(Decision decision, RunState run) {
    return isLostRun(run)
        && decision.hasRun()
        && InputIds.isForRun(InputIds.createChainReceipt("", run), decision.getRun());
  }

  /** Returns whether the start of {@code run} rolled back. */
  public static boolean isLostRun(RunState run) {
    return RollbackTermination.LOST_START.matchesEvent(run.getCloseEvent());
  }

  /**
   * Records {@code request}, so that no signal reopens {@code run} and no retry cancels a later
   * one.
   */
  public static void recordCancelOfClosedRun(
      Decision decision, RequestCancelWorkflowExecutionRequest request, RunState run) {
    InputReceipt.Builder receipt =
        createReceipt(decision, request, run).toBuilder()
            .setDisposition(INPUT_DISPOSITION_REFUSED)
            .setFoundClosedRun(true);
    if (request.getFirstExecutionRunId().isEmpty()
        && !request.getWorkflowExecution().getRunId().isEmpty()) {
      receipt.setRunId(run.getRunId());
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(createEvent(decision, request))
            .setInput(receipt));
  }

  private static HistoryEvent.Builder createEvent(
      Decision decision, RequestCancelWorkflowExecutionRequest request) {
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)
        .addAllLinks(request.getLinksList())
        .setWorkflowExecutionCancelRequestedEventAttributes(
            WorkflowExecutionCancelRequestedEventAttributes.newBuilder()
                .setCause(request.getReason())
                .setIdentity(request.getIdentity()));
  }

  private static InputReceipt createReceipt(
      Decision decision, RequestCancelWorkflowExecutionRequest request, RunState run) {
    String requestId =
        request.getRequestId().isEmpty() ? decision.generateUuid() : request.getRequestId();
    return InputIds.createChainReceipt(InputIds.forCancel(requestId), run);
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
