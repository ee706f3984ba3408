package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import java.util.HashSet;
import java.util.Set;

/**
 * A losing branch affects no other workflow: each child start, result, signal and cancellation that
 * any branch has received was sent by a winning branch.
 */
final class ConfirmedMessageInvariant implements Invariant {
  private static final String MESSAGE_PREFIX = "message/";

  @Override
  public void checkFinalState(FinalState state) {
    Set<String> lostIds = new HashSet<>();
    Set<String> sentIds = new HashSet<>();
    for (WorkflowTree tree : state.trees()) {
      tree.getLosingTransitions().forEach(transition -> addSentIds(transition, lostIds));
      tree.getWinningTip().getBranch().forEach(transition -> addSentIds(transition, sentIds));
    }
    lostIds.removeAll(sentIds);
    for (WorkflowTree tree : state.trees()) {
      for (StoredTransition transition : tree.getTransitions()) {
        for (TransitionRecord record : transition.getRecords()) {
          verify(
              !lostIds.contains(record.getInput().getInputId()),
              "%s receives %s, which only a losing branch has sent",
              transition,
              record.getInput().getInputId());
        }
      }
    }
  }

  private static void addSentIds(StoredTransition transition, Set<String> inputIds) {
    transition.getRecords().stream()
        .filter(TransitionRecord::hasMessageEnqueued)
        .forEach(record -> inputIds.add(MESSAGE_PREFIX + record.getMessageEnqueued().getId()));
  }
}
