package dev.anabranch.engine.message;

import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;

/** Applies a message whose effect has rolled back, and which its sender may not send again. */
public final class RolledBackMessages {
  private RolledBackMessages() {}

  /**
   * Returns whether it has appended a record with {@code receipt}.
   *
   * @param input any message but a signal, or the initiation of a child
   * @param canSenderHaveLost whether confirmed history of the sender can have rolled back
   */
  public static boolean reinjectMessage(
      Decision decision, WorkflowInput input, InputReceipt receipt, boolean canSenderHaveLost) {
    HistoryEvent event = input.getEvent();
    if (event.hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
      Orphans.recordOrphan(decision, input);
      return false;
    }
    if (event.hasWorkflowExecutionStartedEventAttributes()) {
      ChildResults.reportLostChild(decision, event.getWorkflowExecutionStartedEventAttributes());
      return false;
    }
    if (!receipt.getChildMessageId().isEmpty()) {
      if (canSenderHaveLost && !ChildResults.isLostChildReceipt(receipt)) {
        ChildResults.requestResult(decision, event, receipt);
        return false;
      }
      return ChildResults.deliverResult(decision, event, receipt);
    }
    RunState run = decision.getRun();
    if (!Runs.isOpen(run) || !InputIds.isForRun(receipt, run)) {
      return false;
    }
    HistoryEvent.Builder copy = decision.stampEvent(event.toBuilder().clearEventId());
    if (event.hasWorkflowExecutionTerminatedEventAttributes()) {
      TerminateHandler.deliverTermination(decision, copy, receipt);
      return true;
    }
    if (!CancelHandler.isCancelable(run)) {
      return false;
    }
    CancelHandler.deliverCancel(decision, copy, receipt);
    return true;
  }
}
