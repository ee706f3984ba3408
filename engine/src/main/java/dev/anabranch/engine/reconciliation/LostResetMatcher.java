package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * Finds whether a reset on one losing branch has undone a client's termination or cancellation. If
 * the winner has reset the chain too, the input must not reach the run of that reset.
 */
public final class LostResetMatcher {
  private final InputReceipt receipt;
  private boolean hasSeenInput;
  private boolean isInputUndone;

  public LostResetMatcher(WorkflowInput input) {
    this.receipt = input.getReceipt();
  }

  /**
   * Returns whether {@code input} would terminate or cancel {@code run}, whose chain was reset
   * under a later failover version than that of the input.
   */
  public static boolean precedesReset(RunState run, WorkflowInput input) {
    InputReceipt receipt = input.getReceipt();
    RunStarted origin = run.getOrigin();
    // A reopening keeps the request ID of the start.
    boolean wasReset =
        !origin.getLineage().getOriginRunId().equals(Runs.getFirstRunId(run))
            && !origin.getRequestId().equals(origin.getFirstRequestId());
    return (InputIds.isTermination(receipt.getInputId()) || InputIds.isCancel(receipt.getInputId()))
        && Runs.isOpen(run)
        && InputIds.isForRun(receipt, run)
        && wasReset
        && origin.getRootVersion() > receipt.getOriginId().getFailoverVersion();
  }

  /** Call it for each record of the losing branch after its fork point, in order. */
  public void addLostRecord(TransitionRecord record) {
    HistoryEvent event = record.getInheritedEvent();
    if (record.getInput().getInputId().equals(receipt.getInputId())) {
      hasSeenInput = true;
      isInputUndone = false;
    } else if (hasSeenInput && event.hasWorkflowExecutionStartedEventAttributes()) {
      isInputUndone |=
          event
              .getWorkflowExecutionStartedEventAttributes()
              .getFirstExecutionRunId()
              .equals(receipt.getFirstRunId());
    } else if (event.hasWorkflowExecutionCancelRequestedEventAttributes()
        && InputIds.isCancel(receipt.getInputId())) {
      isInputUndone = false;
    }
  }

  public boolean isInputUndone() {
    return isInputUndone;
  }
}
