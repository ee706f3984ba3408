package dev.anabranch.server.partition.retention;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.GarbageCollectionWatermarks;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Reclaims what a purge leaves, once the tombstone retention has passed: the whole tree if the
 * workflow ID is unused, and otherwise the input IDs of its deleted runs.
 *
 * <p>Each site decides for itself, and only for a transition that has settled at all sites. Then no
 * tail can arrive that needs those IDs (R7), and whatever else arrives follows the tombstone. Roots
 * carry the {@link GarbageCollectionWatermarks garbage-collection watermark}, so a site that still
 * has the tombstone takes no new start for a rival. The {@link SettlementBarrier} waits for the
 * tails of other partitions, which can repeat a message or orphan an ancestor.
 */
final class TombstoneQueue implements RowSweep.RowHandler {
  /**
   * Purges within one such fraction of the retention share a row, and so one scan of the inputs.
   */
  private static final int INTERVALS_PER_RETENTION = 8;

  private static final int VISIT_COST = 8;

  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final SettlementBarrier barrier;
  private final RowSweep sweep;
  private final long retentionMillis;

  private enum Outcome {
    FINISHED,
    /** A site must catch up first, so later rows have to wait too. */
    UNSETTLED,
    /** The workflow is in use, and is visited again after another retention. */
    POSTPONED
  }

  TombstoneQueue(
      WorkflowStore store,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      SettlementBarrier barrier) {
    this.barrier = barrier;
    this.store = store;
    this.settlements = settlements;
    this.sweep = new RowSweep(store, PartitionTable.TOMBSTONE, this);
    this.retentionMillis = store.getContext().getOptions().tombstoneRetention().toMillis();
  }

  /** Schedules a visit of a workflow whose rows before {@code boundaryId} have been freed. */
  void addTombstone(WorkflowKey key, TransitionId boundaryId) {
    long intervalMillis = Math.max(1, retentionMillis / INTERVALS_PER_RETENTION);
    long nowMillis = store.getContext().getWallClockMillis();
    // The hash spreads the ends of intervals over time.
    long timeMillis =
        nowMillis + Math.floorMod(key.workflowId().hashCode() - nowMillis, intervalMillis);
    sweep.addRow(key.namespaceId(), getRowKey(key, timeMillis), boundaryId.toByteArray());
  }

  /** A tree can also be left without a run by a switch, or only record a refused input. */
  void handleStateChange(StateChange change, KeyValueWriter writer) {
    if (change.after().hasTipId() && !change.after().hasRun()) {
      addTombstone(change.key(), TransitionIds.NONE);
    }
  }

  List<String> listPendingNamespaceIds() {
    return sweep.listPendingNamespaceIds();
  }

  void sweepNamespace(String namespaceId) {
    sweep.sweepNamespace(namespaceId);
  }

  @Override
  public boolean isDue(String namespaceId, KeyParser fields) {
    return hasExpired(fields.readLong());
  }

  @Override
  public CompletableFuture<Boolean> processRow(String namespaceId, KeyParser fields) {
    long timeMillis = fields.readLong();
    WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
    return barrier
        .tryAdvanceTo(namespaceId, timeMillis)
        .thenCompose(
            hasPassed ->
                hasPassed ? visitRow(key, getRowKey(key, timeMillis)) : completedFuture(false));
  }

  private CompletableFuture<Boolean> visitRow(WorkflowKey key, byte[] rowKey) {
    return store
        .getPacer()
        .acquirePermit(VISIT_COST)
        .thenCompose(_ -> store.getCache().useEntry(key, entry -> visitWorkflow(entry, rowKey)))
        .thenCompose(
            outcome ->
                store.getCache().useEntry(key, entry -> finishVisit(entry, rowKey, outcome)));
  }

  private CompletableFuture<Boolean> finishVisit(
      WorkflowEntry entry, byte[] rowKey, Outcome outcome) {
    if (outcome != Outcome.UNSETTLED) {
      store.getSession().delete(rowKey);
    }
    if (outcome == Outcome.POSTPONED) {
      addTombstone(entry.getKey(), entry.getHead().getPurgeBoundaryId());
    }
    return completedFuture(outcome != Outcome.UNSETTLED);
  }

  private CompletableFuture<Outcome> visitWorkflow(WorkflowEntry entry, byte[] rowKey) {
    WorkflowState state = entry.getState();
    if (entry.getTree().isEmpty()) {
      return completedFuture(Outcome.FINISHED);
    }
    if (mayReceiveCommand(state)) {
      return completedFuture(Outcome.POSTPONED);
    }
    if (state.hasRun() || entry.isRebuilding()) {
      return expireInputs(entry.getKey(), rowKey, Outcome.FINISHED);
    }
    if (!isIdle(entry)) {
      return expireInputs(entry.getKey(), rowKey, Outcome.POSTPONED);
    }
    return isSettled(entry.getKey(), state.getTipId())
        ? reclaimTree(entry, state.getTipId())
        : completedFuture(Outcome.UNSETTLED);
  }

  private CompletableFuture<Outcome> reclaimTree(WorkflowEntry entry, TransitionId tipId) {
    String namespaceId = entry.getKey().namespaceId();
    return TreeTruncation.tryCut(
            store,
            entry,
            tipId,
            (current, cut) -> {
              boolean isUnused =
                  current.getState().getTipId().equals(tipId)
                      && isIdle(current)
                      && !cut.removesVisibleData(current);
              if (isUnused) {
                store.getWriteLease().getGcWatermarks().raiseGcWatermark(namespaceId, tipId);
                store.getContext().getMetrics().reclaimedTrees().increment();
              }
              return isUnused;
            })
        .thenApply(isReclaimed -> isReclaimed ? Outcome.FINISHED : Outcome.POSTPONED);
  }

  private boolean isIdle(WorkflowEntry entry) {
    WorkflowState state = entry.getState();
    return !isReconciling(entry)
        && state.getOutboxCount() == 0
        && state.getOrphanedChildrenCount() == 0
        && state.getSuspendedStartIdsCount() == 0
        && hasExpired(state.getTimestampMillis())
        && barrier.hasPassed(entry.getKey().namespaceId(), state.getTimestampMillis());
  }

  /** The command that ended a suspension can roll back until its report has left the outbox. */
  private static boolean mayReceiveCommand(WorkflowState state) {
    return state.getSuspendedStartIdsCount() > 0
        || state.getOutboxList().stream().anyMatch(WorkflowMessage::hasChildModeReport);
  }

  /** Completes with {@code outcome}, unless the inputs are still needed. */
  private CompletableFuture<Outcome> expireInputs(WorkflowKey key, byte[] rowKey, Outcome outcome) {
    return store
        .getSession()
        .read(
            reader ->
                StoredRows.parseRow(
                    TransitionId.parser(), requireNonNullElse(reader.get(rowKey), new byte[0])))
        .thenCompose(
            boundaryId ->
                store.getCache().useEntry(key, entry -> expireInputs(entry, boundaryId, outcome)));
  }

  private CompletableFuture<Outcome> expireInputs(
      WorkflowEntry entry, TransitionId earlierBoundaryId, Outcome outcome) {
    WorkflowKey key = entry.getKey();
    // The boundary moves back if its branch loses.
    TransitionId boundaryId =
        Collections.min(
            List.of(earlierBoundaryId, entry.getHead().getPurgeBoundaryId()), TransitionIds.ORDER);
    Branch winner = entry.getTree().getWinningBranch();
    if (!TransitionIds.isNone(boundaryId) && !isSettled(key, boundaryId)) {
      return completedFuture(Outcome.UNSETTLED);
    }
    if (isReconciling(entry)
        || !winner.contains(boundaryId)
        || hasEarlyFork(entry.getTree(), boundaryId)) {
      return completedFuture(Outcome.POSTPONED);
    }
    return new TransitionPurge(store, key, winner, boundaryId, /* keepsInputs= */ false)
        .deleteRows(TransitionIds.NONE)
        .thenCompose(_ -> new InputExpiry(store, key, boundaryId).deleteInputs())
        .thenApply(_ -> outcome);
  }

  /**
   * A site whose snapshot has such a branch must still find its inputs on the purged part of the
   * winner.
   */
  private static boolean hasEarlyFork(HistoryTree tree, TransitionId boundaryId) {
    return tree.getLosingBranches().stream()
        .anyMatch(
            branch ->
                !branch.contains(boundaryId)
                    && TransitionIds.isAfter(branch.getTipId(), boundaryId));
  }

  private static boolean isReconciling(WorkflowEntry entry) {
    return entry.isRebuilding() || entry.getHead().getReconciling();
  }

  private boolean isSettled(WorkflowKey key, TransitionId id) {
    return settlements.apply(key.namespaceId(), id) == AcknowledgementState.ALL_SITES;
  }

  private boolean hasExpired(long timeMillis) {
    return timeMillis + retentionMillis <= store.getContext().getWitnessedTimeMillis();
  }

  private static byte[] getRowKey(WorkflowKey key, long timeMillis) {
    return PartitionTable.TOMBSTONE
        .startKey()
        .addString(key.namespaceId())
        .addLong(timeMillis)
        .addString(key.workflowId())
        .build();
  }
}
