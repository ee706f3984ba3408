package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.SenderRelation;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * Takes back the inputs that a terminated orphan has received. They are on the winning branch of
 * its workflow ID, but the rollback has ended their chain, so they count as inputs of a losing
 * branch.
 */
public final class OrphanInputs {
  private OrphanInputs() {}

  /** Returns false if no input with {@code inputId} satisfies {@link #isRecoverable}. */
  public static boolean mayBeRecoverable(String inputId) {
    return InputIds.isSignalOrMessage(inputId) || InputIds.isChainRequest(inputId);
  }

  /**
   * The signals of the orphan's parent and children are not recovered: those of its replacement
   * send their own.
   */
  public static boolean isRecoverable(WorkflowInput input) {
    HistoryEvent event = input.getEvent();
    if (event.hasWorkflowExecutionSignaledEventAttributes()) {
      return input.getReceipt().getSenderRelation()
          != SenderRelation.SENDER_RELATION_PARENT_OR_CHILD;
    }
    return InputIds.isChainRequest(input.getReceipt().getInputId())
        && !event.hasWorkflowExecutionTerminatedEventAttributes();
  }

  /**
   * Passes a signal of the closed chain {@code startId} to the open run, or records it as late.
   * Records any other input as dropped.
   */
  public static void recoverInput(Decision decision, String startId, WorkflowInput input) {
    boolean isSignal = input.getEvent().hasWorkflowExecutionSignaledEventAttributes();
    if (isSignal && decision.hasOpenRun() && hasUnrelatedSender(input)) {
      ReinjectionHandler.deliverLateSignal(decision, input, ResetBase.NONE);
      return;
    }
    InputReceipt.Builder receipt = input.getReceipt().toBuilder();
    if (isSignal) {
      receipt.setDisposition(INPUT_DISPOSITION_LATE).setOrphanStartId(startId);
    } else {
      receipt.setDisposition(INPUT_DISPOSITION_REFUSED);
    }
    decision.appendRecord(
        TransitionRecord.newBuilder().setUndeliveredEvent(input.getEvent()).setInput(receipt));
  }

  /**
   * Returns whether the late {@code signal} goes to a child that replaces the last chain of {@code
   * state}.
   */
  public static boolean isForReplacement(WorkflowState state, WorkflowInput signal) {
    String startId = signal.getReceipt().getOrphanStartId();
    return hasUnrelatedSender(signal)
        && !startId.isEmpty()
        && startId.equals(
            ChainOrigins.getStartId(state.hasRun() ? state.getRun() : state.getDeletedRun()));
  }

  /**
   * Delivers the late {@code signals} of an orphan if {@code decision} has started its replacement.
   */
  public static void deliverToReplacement(Decision decision, List<WorkflowInput> signals) {
    WorkflowState before = decision.getParentState();
    if (!decision.hasOpenRun() || decision.getRun().getRunId().equals(before.getRun().getRunId())) {
      return;
    }
    signals.forEach(
        signal -> ReinjectionHandler.deliverLateSignal(decision, signal, ResetBase.NONE));
  }

  /**
   * Returns whether the last run of {@code state} is an orphan that accepted the late {@code
   * signal} in a stranded tail, which its termination has rolled back. It also goes to the
   * replacement.
   */
  public static boolean hasMissedOrphan(
      WorkflowState state, WorkflowInput signal, InputOccurrence occurrence) {
    return hasUnrelatedSender(signal)
        && Orphans.isClosedOrphan(state)
        && !StopMarkers.isStoppedAfter(state, signal.getReceipt().getOriginId())
        && TransitionIds.isAfter(
            occurrence.getTransitionId(), state.getRun().getLastEventTransitionId());
  }

  private static boolean hasUnrelatedSender(WorkflowInput signal) {
    return signal.getReceipt().getSenderRelation() == SenderRelation.SENDER_RELATION_UNRELATED;
  }
}
