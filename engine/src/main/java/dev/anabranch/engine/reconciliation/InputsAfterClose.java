package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;

/** Keeps what a closed run has refused, for as long as a stranded signal can reopen it. */
public final class InputsAfterClose {
  private static final int MAX_COUNT = 128;
  private static final int MAX_BYTES = 2 << 20;

  private InputsAfterClose() {}

  /** An input beyond the limits stays dropped. */
  public static void applyUndelivered(WorkflowState.Builder state, TransitionRecord record) {
    RunStateOrBuilder run = state.getRunOrBuilder();
    InputReceipt receipt = record.getInput();
    if (!run.getReopenable()
        || receipt.getDisposition() != INPUT_DISPOSITION_REFUSED
        || !(InputIds.isChainRequest(receipt.getInputId())
            || record.getUndeliveredEvent().hasWorkflowExecutionCancelRequestedEventAttributes())
        || !InputIds.isForRun(receipt, run)) {
      return;
    }
    if (record.getUndeliveredEvent().hasWorkflowExecutionTerminatedEventAttributes()) {
      if (receipt.getFoundClosedRun()) {
        state.getRunBuilder().clearReopenable().clearInputsAfterClose();
      }
      return;
    }
    // The reopened run has another run ID.
    InputReceipt.Builder copy = receipt.toBuilder().clearRunId();
    if (!receipt.hasOriginId()) {
      copy.setOriginId(state.getTipId());
      if (!InputIds.isChainRequest(receipt.getInputId())) {
        // A record from before format version 3 lacks the field.
        copy.setFoundClosedRun(true);
      }
    }
    WorkflowInput input =
        WorkflowInput.newBuilder().setReceipt(copy).setEvent(record.getUndeliveredEvent()).build();
    long byteCount =
        run.getInputsAfterCloseList().stream().mapToLong(WorkflowInput::getSerializedSize).sum();
    if (run.getInputsAfterCloseCount() < MAX_COUNT
        && byteCount + input.getSerializedSize() <= MAX_BYTES) {
      state.getRunBuilder().addInputsAfterClose(input);
    }
  }
}
