package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.child.ChildRestarts;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.leader.outbox.LostMessageFinder.LostMessage;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the messages of one workflow whose removal from the outbox has outlived their effect.
 * Confined to the partition's loop.
 */
final class LostMessageScan {
  private final Partition partition;
  private final WorkflowKey key;
  private final LostEffects effects;

  private final LostMessageFinder finder;

  LostMessageScan(Partition partition, WorkflowKey key, LostEffects effects) {
    this.partition = partition;
    this.key = key;
    this.effects = effects;
    this.finder = new LostMessageFinder(key.namespaceId(), effects);
  }

  /** Returns the messages in the order in which they were enqueued. Call it once. */
  CompletableFuture<List<LostMessage>> listLostMessages() {
    return partition
        .getPacer()
        .acquirePermit(1)
        .thenCompose(
            _ ->
                partition
                    .getSession()
                    .read(reader -> hasRecentConfirmation(new WorkflowRows(reader, key))))
        .thenCompose(
            isCandidate ->
                isCandidate
                    ? BranchScan.scanBranch(partition, key, this::visitPage)
                    : completedFuture(null))
        .thenApply(_ -> finder.listLostMessages());
  }

  /** Returns {@code lost} to the outbox. */
  CompletableFuture<Void> repeatMessage(LostMessage lost) {
    return partition
        .readRows(key, rows -> readMessages(rows, lost))
        .thenCompose(
            messages ->
                partition.updateWorkflow(
                    key,
                    update -> {
                      if (!update.isOnWinningBranch(lost.enqueuedId())) {
                        throw Failures.createBranchChangedError(key);
                      }
                      if (!isLeftToChildCheck(lost, update.getDecision().getState())) {
                        messages.forEach(
                            message -> Outbox.repeatMessage(update.getDecision(), message));
                      }
                      return true;
                    }))
        .thenApply(_ -> null);
  }

  /** {@link PendingChildCheck} asks each child that a parent still awaits, which writes nothing. */
  private boolean isLeftToChildCheck(LostMessage lost, WorkflowState state) {
    return finder.isLossUncertain(lost)
        && ChildRestarts.listConfirmedChildren(state).stream()
            .anyMatch(child -> child.getMessageId().equals(lost.messageId()));
  }

  /** The result is empty if the transition has been purged since the scan. */
  private static List<WorkflowMessage> readMessages(WorkflowRows rows, LostMessage lost) {
    Transition transition = rows.findTransition(lost.enqueuedId());
    if (transition == null) {
      return List.of();
    }
    return transition.getRecordsList().stream()
        .map(TransitionRecord::getMessageEnqueued)
        .filter(message -> message.getId().equals(lost.messageId()))
        .toList();
  }

  /** Reads backwards, so that most workflows need no scan of their whole history. */
  private boolean hasRecentConfirmation(WorkflowRows rows) {
    boolean[] isFound = {false};
    rows.scanTransitionRows(
        rows.readTree().getWinningBranch().ranges(),
        /* reverse= */ true,
        row -> {
          Transition transition = StoredRows.parseRow(Transition.parser(), row);
          isFound[0] =
              transition.getRecordsList().stream()
                  .anyMatch(
                      record ->
                          record.hasMessageConfirmed()
                              && effects.mayBeLost(transition, record.getMessageConfirmed()));
          return !isFound[0] && transition.getTimestampMillis() >= effects.getEarliestMillis();
        });
    return isFound[0];
  }

  private CompletableFuture<Void> visitPage(List<Transition> page) {
    page.forEach(finder::visitTransition);
    return completedFuture(null);
  }
}
