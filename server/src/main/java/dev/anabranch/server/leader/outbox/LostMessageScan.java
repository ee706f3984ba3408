package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.child.ChildRestarts;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.leader.outbox.LostMessageFinder.LostMessage;
import dev.anabranch.server.partition.BranchScan;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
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
  private TransitionId lastVisitedId = TransitionIds.NONE;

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
                    ? partition.readWorkflow(key).thenCompose(this::visitBranch)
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
                        throw createHistoryChangedError(key);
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

  /** A purge can pass the transition that has enqueued a lost message, but not its confirmation. */
  private CompletableFuture<Void> visitBranch(WorkflowSnapshot snapshot) {
    lastVisitedId = snapshot.purgeBoundaryId();
    return BranchScan.readBoundaryOutbox(partition, snapshot)
        .thenCompose(
            outbox -> {
              outbox.forEach(message -> finder.visitMessage(lastVisitedId, message));
              return BranchScan.scanBranchAfter(
                  partition, key, snapshot.getBranch(), lastVisitedId, this::visitPage);
            });
  }

  /** Returns the message, unless it has been sent again and purged since the scan. */
  private static List<WorkflowMessage> readMessages(WorkflowRows rows, LostMessage lost) {
    WorkflowHead head = rows.findHead();
    Transition transition = rows.findTransition(lost.enqueuedId());
    List<WorkflowMessage> messages = List.of();
    if (head != null && !TransitionIds.isAfter(lost.enqueuedId(), head.getPurgeBoundaryId())) {
      Branch purgedBranch = rows.readTree().getBranch(head.getPurgeBoundaryId());
      messages = rows.readLatestCheckpoint(purgedBranch).getOutboxList();
    } else if (transition != null) {
      messages =
          transition.getRecordsList().stream().map(TransitionRecord::getMessageEnqueued).toList();
    }
    return messages.stream().filter(message -> message.getId().equals(lost.messageId())).toList();
  }

  /** Returns an error that makes {@link PendingChildCheck} check {@code key} again. */
  static ApiException createHistoryChangedError(WorkflowKey key) {
    return new ApiException(
        Code.ABORTED, "The history of workflow %s has changed during its check.".formatted(key));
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
    return partition
        .readWorkflow(key)
        .thenAccept(
            current -> {
              if (TransitionIds.isAfter(current.purgeBoundaryId(), lastVisitedId)) {
                throw createHistoryChangedError(key);
              }
              page.forEach(finder::visitTransition);
              lastVisitedId = page.getLast().getId();
            });
  }
}
