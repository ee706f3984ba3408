package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A site that has no open run of a workflow ID makes an acknowledged start lose only by another
 * start, by a termination or deletion, or by confirming a close that has messages to send.
 */
final class UnknownWorkflowInvariant implements Invariant {
  private final WriteLog writes;

  UnknownWorkflowInvariant(WriteLog writes) {
    this.writes = writes;
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    StoredTransition parent = transition.findParent();
    if (parent != null && (parent.isOpen() || parent.getVersion() == transition.getVersion())) {
      return;
    }
    StoredTransition earlierTip =
        transition.getTree().getTransitions().stream()
            .filter(other -> !other.equals(transition))
            .reduce((_, later) -> later)
            .orElse(null);
    if (earlierTip == null
        || !earlierTip.isOpen()
        || !transition.outranks(earlierTip)
        || isPermitted(transition)) {
      return;
    }
    for (ClientWrite write : writes.getWrites(transition.getTree())) {
      for (StoredTransition effect : writes.listEffects(write)) {
        verify(
            effect.getRecords().stream().noneMatch(WriteLog::opensRun)
                || !earlierTip.descendsFrom(effect)
                || transition.descendsFrom(effect)
                || writes.listSuccessfulAttempts(write).isEmpty(),
            "%s rolls back the acknowledged %s in %s",
            transition,
            write,
            effect);
      }
    }
  }

  private static boolean isPermitted(StoredTransition transition) {
    List<TransitionRecord> records = transition.getRecords();
    if (records.stream().anyMatch(TransitionRecord::hasRunStarted)) {
      return !isReopening(transition);
    }
    if (records.stream().anyMatch(TransitionRecord::hasWorkflowStopped)) {
      return records.stream().noneMatch(UnknownWorkflowInvariant::isCancellation);
    }
    StoredTransition parent = transition.findParent();
    return parent != null
        && records.stream().allMatch(TransitionRecord::hasVersionClaimed)
        && hasMessages(parent);
  }

  /** Returns whether a re-injected signal, and no client, has reset the run. */
  private static boolean isReopening(StoredTransition transition) {
    return transition.isReset()
        && transition.getTransition().getConfirmation() == Confirmation.CONFIRMATION_UNSPECIFIED
        && transition.getRecords().stream()
            .map(TransitionRecord::getInput)
            .anyMatch(
                input -> input.hasOriginId() && !input.getOriginId().equals(transition.getId()));
  }

  private static boolean isCancellation(TransitionRecord record) {
    return record.getCall().getCallId().startsWith("/stop/")
        || record.getUndeliveredEvent().hasWorkflowExecutionCancelRequestedEventAttributes();
  }

  private static boolean hasMessages(StoredTransition tip) {
    Set<String> messageIds = new HashSet<>();
    for (StoredTransition transition : tip.getBranch()) {
      for (TransitionRecord record : transition.getRecords()) {
        if (record.hasMessageEnqueued()) {
          messageIds.add(record.getMessageEnqueued().getId());
        }
        messageIds.remove(record.getMessageConfirmed().getMessageId());
      }
    }
    return !messageIds.isEmpty();
  }
}
