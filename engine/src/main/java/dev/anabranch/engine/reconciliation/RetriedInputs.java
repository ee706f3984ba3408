package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.InputIndex;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Request;
import java.util.Optional;

/** Recognizes a stranded input whose retry the winning branch has already answered. */
public final class RetriedInputs {
  private RetriedInputs() {}

  /**
   * Returns the index key for a rejection of {@code input} by the chain of {@code run}. It is empty
   * unless {@code input} is an update to that chain which {@code run} lacks.
   */
  public static Optional<String> findRejectionId(RunState run, WorkflowInput input) {
    Request update = Updates.findRequest(input.getEvent());
    if (update == null || !InputIds.isForRun(input.getReceipt(), run)) {
      return Optional.empty();
    }
    String updateId = update.getMeta().getUpdateId();
    return Updates.hasUpdate(run, updateId)
        ? Optional.empty()
        : Optional.of(InputIds.forCall(Updates.getRejectionCallId(run, updateId)));
  }

  /**
   * Returns whether the chain has rejected the update {@code input} after a losing branch accepted
   * it.
   *
   * @param inputs has the {@link #findRejectionId} of the run before {@code decision}
   */
  public static boolean hasRejectedRetry(
      Decision decision, WorkflowInput input, InputIndex inputs) {
    return findRejectionId(decision.getParentState().getRun(), input)
        .map(inputs::findInput)
        .map(InputOccurrence::getTransitionId)
        .filter(rejectionId -> TransitionIds.isAfter(rejectionId, input.getReceipt().getOriginId()))
        .isPresent();
  }

  /**
   * Accounts for a termination if an equal one has ended its chain at another run. Returns false
   * and appends nothing for any other input.
   */
  public static boolean tryRecordTermination(Decision decision, WorkflowInput input) {
    HistoryEvent event = input.getEvent();
    HistoryEvent closeEvent = decision.getRun().getCloseEvent();
    if (!InputIds.isTermination(input.getReceipt().getInputId())
        || !InputIds.isForRun(input.getReceipt(), decision.getRun())
        || input.getReceipt().getFoundClosedRun()
        || !closeEvent.hasWorkflowExecutionTerminatedEventAttributes()
        || !closeEvent
            .getWorkflowExecutionTerminatedEventAttributes()
            .equals(event.getWorkflowExecutionTerminatedEventAttributes())) {
      return false;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(input.getReceipt().toBuilder().clearDisposition().clearOriginId()));
    return true;
  }
}
