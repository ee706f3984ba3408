package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Request;
import java.util.stream.Stream;

/**
 * Records on the winning branch that a control operation has rolled back. Such operations do not
 * commute, so none is applied again.
 */
final class RolledBackOperations {
  private RolledBackOperations() {}

  /** Appends the record of {@code input}, whose sender has had no answer and repeats it. */
  static InputDisposition recordUnacknowledged(Decision decision, WorkflowInput input) {
    InputReceipt receipt = input.getReceipt();
    WorkflowInput withoutPayload =
        WorkflowInput.newBuilder()
            .setReceipt(
                InputReceipt.newBuilder()
                    .setInputId(receipt.getInputId())
                    .setOriginId(receipt.getOriginId())
                    .setAwaitedConfirmation(true))
            .setEvent(HistoryEvent.newBuilder().setEventType(input.getEvent().getEventType()))
            .build();
    return ReinjectionHandler.recordUndelivered(
        decision, withoutPayload, INPUT_DISPOSITION_DISCARDED);
  }

  /** Appends the record of {@code input}, which is dropped unless the winner has its effect. */
  static InputDisposition recordAcknowledged(
      Decision decision, WorkflowInput input, RequestTable inputs) {
    WorkflowInput.Builder copy = input.toBuilder();
    InputReceipt.Builder receipt = copy.getReceiptBuilder().clearAwaitedConfirmation();
    if (hasEffect(decision.getState(), input, inputs)) {

      return ReinjectionHandler.recordUndelivered(
          decision, copy.build(), INPUT_DISPOSITION_DELIVERED);
    }
    receipt.clearFoundClosedRun();
    return ReinjectionHandler.recordUndelivered(decision, copy.build(), INPUT_DISPOSITION_REFUSED);
  }

  /** Recognizes a repetition of {@code input} that has another input ID. */
  private static boolean hasEffect(WorkflowState state, WorkflowInput input, RequestTable inputs) {
    InputReceipt receipt = input.getReceipt();
    HistoryEvent event = input.getEvent();
    RunState run = state.getRun();
    String requestId = InputIds.findStartRequestId(receipt.getInputId()).orElse(null);
    if (requestId != null) {
      return inputs.hasInput(InputIds.forStart(requestId))
          || Stream.of(run, state.getDeletedRun())
              .anyMatch(each -> StartHandler.findEarlierResult(each, requestId) != null);
    }
    if (InputIds.isTermination(receipt.getInputId())) {
      InputOccurrence retry = inputs.findInput(InputIds.forChainTermination(receipt));
      // An earlier termination can precede a reset.
      if (retry != null && TransitionIds.isAfter(retry.getTransitionId(), receipt.getOriginId())) {
        return true;
      }
    }
    boolean isSameChain = state.hasRun() && InputIds.isForRun(receipt, run);
    if (receipt.getFoundClosedRun() && !(isSameChain && Runs.isOpen(run))) {
      return true;
    }
    Request update = Updates.findRequest(event);
    if (update != null) {
      return isSameChain && Updates.hasAccepted(run, update.getMeta().getUpdateId());
    }
    if (event.hasWorkflowExecutionCancelRequestedEventAttributes()) {
      return isSameChain && run.getCancelRequested();
    }
    if (event.hasWorkflowExecutionTerminatedEventAttributes() && isSameChain) {
      return run.getCloseEvent().hasWorkflowExecutionTerminatedEventAttributes();
    }
    return receipt.getInputId().equals(InputIds.forDeletion(state.getDeletedRun().getRunId()));
  }
}
