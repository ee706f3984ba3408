package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the messages of one workflow whose removal from the outbox has outlived their effect.
 * Confined to the partition's loop.
 *
 * <p>Only the last record of each message counts, so a repeated scan finds none that was sent
 * again. The modes of children are omitted, because a later mode replaces an earlier one.
 */
final class LostMessageScan {
  /** A message, by the transition that has enqueued it. Its payload is not held in memory. */
  record LostMessage(String messageId, TransitionId enqueuedId, WorkflowKey target) {}

  private final Partition partition;
  private final WorkflowKey key;
  private final LostEffects effects;
  private final Map<String, LostMessage> candidatesById = new LinkedHashMap<>();
  private final Set<String> enqueuedIds = new HashSet<>();

  LostMessageScan(Partition partition, WorkflowKey key, LostEffects effects) {
    this.partition = partition;
    this.key = key;
    this.effects = effects;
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
        .thenApply(
            _ ->
                candidatesById.values().stream()
                    .filter(message -> !enqueuedIds.contains(message.messageId()))
                    .toList());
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
                      messages.forEach(
                          message -> Outbox.repeatMessage(update.getDecision(), message));
                      return true;
                    }))
        .thenApply(_ -> null);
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
                  .anyMatch(record -> effects.precedesLoss(record.getMessageConfirmed()));
          return !isFound[0] && transition.getTimestampMillis() >= effects.getEarliestMillis();
        });
    return isFound[0];
  }

  private CompletableFuture<Void> visitPage(List<Transition> page) {
    for (Transition transition : page) {
      transition.getRecordsList().forEach(record -> visitRecord(transition.getId(), record));
    }
    return completedFuture(null);
  }

  private void visitRecord(TransitionId transitionId, TransitionRecord record) {
    // A child whose result has arrived must not start again.
    candidatesById.remove(record.getInput().getChildMessageId());
    if (record.hasMessageEnqueued()) {
      WorkflowMessage message = record.getMessageEnqueued();
      candidatesById.remove(message.getId());
      if (!message.hasChildModeCommand() && !message.hasChildModeReport()) {
        WorkflowKey target =
            new WorkflowKey(key.namespaceId(), message.getTarget().getWorkflowId());
        candidatesById.put(message.getId(), new LostMessage(message.getId(), transitionId, target));
        enqueuedIds.add(message.getId());
      }
    } else if (record.hasMessageConfirmed()) {
      MessageConfirmed confirmed = record.getMessageConfirmed();
      enqueuedIds.remove(confirmed.getMessageId());
      LostMessage candidate = candidatesById.get(confirmed.getMessageId());
      if (candidate != null && !effects.isLost(candidate.target(), confirmed)) {
        candidatesById.remove(confirmed.getMessageId());
      }
    }
  }
}
