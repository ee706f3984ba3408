package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.IndexUpdater;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.packing.BlockRemoval;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The removal of a workflow's transitions up to a garbage-collection watermark, with the rows that
 * derive from them.
 *
 * <p>It is read off the loop and staged in one task, so no reader sees a part of it. Usually it
 * removes the whole tree. If a later start has continued the tombstone, that start becomes a root.
 */
public final class TreeTruncation {
  /** More rows of one table are deleted as a range. Frequent ranges would slow every read. */
  private static final int MAX_KEY_COUNT = 256;

  private final WorkflowKey key;
  private final HistoryTree tree;
  private final HistoryTree remainder;
  private final TransitionId gcWatermarkId;
  private final List<BlockRemoval> blockRemovals = new ArrayList<>();
  private final List<Consumer<KeyValueWriter>> writes = new ArrayList<>();

  /** The run rows up to the watermark, without payloads. */
  private final List<RunRecord> runRecords = new ArrayList<>();

  private final boolean hasLateSignal;
  private final boolean hasDroppedInput;

  private TreeTruncation(
      GroupReader reader, WorkflowKey key, HistoryTree tree, TransitionId gcWatermarkId) {
    this.key = key;
    this.tree = tree;
    this.remainder = tree.removeThrough(gcWatermarkId);
    this.gcWatermarkId = gcWatermarkId;
    WorkflowRows rows = new WorkflowRows(reader, key);
    rows.scanRunRecords(
        null,
        records -> {
          records.stream()
              .filter(record -> !TransitionIds.isAfter(record.getTransitionId(), gcWatermarkId))
              .forEach(
                  record ->
                      runRecords.add(RunRecords.removePayloads(record, /* keepsMemo= */ false)));
          return true;
        });
    hasLateSignal = rows.hasLateSignal(input -> LateSignals.isLate(rows, input));
    hasDroppedInput = rows.hasLateSignal(input -> DroppedInputDeletions.isDropped(rows, input));
    planBlockRemovals(rows);
    planDeletions(reader);
    planNewRoots(rows);
  }

  /**
   * Removes the transitions of {@code key} up to {@code gcWatermarkId}, which another site has
   * reclaimed.
   */
  public static CompletableFuture<Void> truncateTree(
      WorkflowStore store, WorkflowKey key, TransitionId gcWatermarkId) {
    return store
        .getQueues()
        .submitOperation(
            key,
            List.of(),
            (entry, _) ->
                !entry.getTree().startsBy(gcWatermarkId)
                    ? completedFuture(null)
                    : tryCut(store, entry, gcWatermarkId, (_, _) -> true)
                        .thenCompose(
                            _ ->
                                IndexUpdater.finishUpdate(
                                    store, key, store.getPacer()::acquirePermit))
                        .thenCompose(_ -> truncateTree(store, key, gcWatermarkId)));
  }

  /**
   * Stages the cut unless the tree changes during the read or {@code condition} fails, and
   * completes with whether it did. {@code condition} runs in the task that stages it.
   */
  static CompletableFuture<Boolean> tryCut(
      WorkflowStore store,
      WorkflowEntry entry,
      TransitionId gcWatermarkId,
      BiPredicate<WorkflowEntry, TreeTruncation> condition) {
    WorkflowKey key = entry.getKey();
    HistoryTree tree = entry.getTree();
    TransitionId boundaryId = entry.getHead().getPurgeBoundaryId();
    return store
        .getPacker()
        .runExclusively(
            key,
            () ->
                store
                    .getSession()
                    .read(reader -> new TreeTruncation(reader, key, tree, gcWatermarkId))
                    .thenCompose(
                        cut ->
                            store
                                .getQueues()
                                .submitOperation(
                                    key,
                                    List.of(),
                                    (current, _) -> {
                                      boolean isAllowed =
                                          cut.isCurrent(current.getTree())
                                              && !current.getHead().hasIndexUpdate()
                                              && current
                                                  .getHead()
                                                  .getPurgeBoundaryId()
                                                  .equals(boundaryId)
                                              && condition.test(current, cut);
                                      if (isAllowed) {
                                        cut.stageWrites(store, current);
                                        cut.recordDroppedInputs(store);
                                      }
                                      return completedFuture(isAllowed);
                                    })));
  }

  private void recordDroppedInputs(WorkflowStore store) {
    if (hasDroppedInput) {
      DroppedInputDeletions.recordDeletion(
          store.getSession(), key.namespaceId(), store.getContext().getWallClockMillis());
    }
  }

  /** Returns whether the cut removes a run or a late signal that clients can read. */
  boolean removesVisibleData(WorkflowEntry entry) {
    return hasLateSignal || !getVisibleRuns(entry).isEmpty();
  }

  /** Only the growth of a segment that remains does not affect the cut. */
  private boolean isCurrent(HistoryTree currentTree) {
    return currentTree
            .truncateAfter(gcWatermarkId)
            .getSegments()
            .equals(tree.truncateAfter(gcWatermarkId).getSegments())
        && currentTree.removeThrough(gcWatermarkId).getSegments().size()
            == remainder.getSegments().size();
  }

  private void planBlockRemovals(WorkflowRows rows) {
    HistoryBlocks blocks = rows.getBlocks();
    HistoryBlock block = blocks.findBlock(TransitionIds.NONE);
    while (block != null && !TransitionIds.isAfter(block.getLastId(), gcWatermarkId)) {
      blockRemovals.add(BlockRemoval.discardTransitions(key, block));
      if (!block.getClosed()) {
        byte[] rowKey = HistoryBlocks.getRowKey(key, block);
        writes.add(writer -> writer.delete(rowKey));
      }
      block = blocks.findNextBlock(block);
    }
    BlockRemoval partialRemoval =
        block == null ? null : BlockRemoval.readTransitions(rows, block, gcWatermarkId);
    if (partialRemoval != null) {
      partialRemoval.discardTransitionsThrough(gcWatermarkId);
      blockRemovals.add(partialRemoval);
    }
  }

  private void planDeletions(GroupReader reader) {
    planRange(
        reader,
        PartitionTable.TRANSITION,
        KeyBuilder.getSuccessor(WorkflowRows.getTransitionKey(key, gcWatermarkId)));
    planRange(
        reader,
        PartitionTable.CHECKPOINT,
        KeyBuilder.getSuccessor(WorkflowRows.getCheckpointKey(key, gcWatermarkId)));
    for (RunRecord record : runRecords) {
      writes.add(writer -> writer.delete(WorkflowRows.getRunKey(key, record)));
    }
    // These keys name no transition. Their rows count for nothing once it has left the tree.
    if (remainder.isEmpty()) {
      for (PartitionTable table :
          List.of(
              PartitionTable.INPUT, PartitionTable.LATE_SIGNAL, PartitionTable.SALVAGEABLE_STEP)) {
        planRange(reader, table, table.startKey(key).buildPrefixEnd());
      }
    }
  }

  private void planRange(GroupReader reader, PartitionTable table, byte[] endKey) {
    byte[] startKey = table.startKey(key).build();
    List<byte[]> rowKeys = RowSweep.readKeys(reader, startKey, endKey, MAX_KEY_COUNT);
    writes.add(
        rowKeys.size() < MAX_KEY_COUNT
            ? writer -> rowKeys.forEach(writer::delete)
            : writer -> writer.deleteRange(startKey, endKey));
  }

  private void planNewRoots(WorkflowRows rows) {
    for (HistorySegment segment : remainder.getSegments()) {
      var range =
          new TransitionRange(
              segment.getFailoverVersion(), segment.getFirstSequence(), segment.getLastSequence());
      rows.scanTransitions(
          List.of(range),
          first -> {
            if (first.hasParentId() && !TransitionIds.isAfter(first.getParentId(), gcWatermarkId)) {
              byte[] root = Transitions.convertToRoot(first).toByteArray();
              writes.add(
                  writer -> writer.put(WorkflowRows.getTransitionKey(key, first.getId()), root));
            }
            return false;
          });
    }
  }

  private void stageWrites(WorkflowStore store, WorkflowEntry entry) {
    blockRemovals.forEach(removal -> store.getPacker().stageRemoval(key, removal));
    writes.forEach(write -> write.accept(store.getSession()));
    store.getHeads().truncateTree(entry, gcWatermarkId, getVisibleRuns(entry));
  }

  private List<RunState> getVisibleRuns(WorkflowEntry entry) {
    WorkflowState state = entry.getState();
    Branch branch = entry.getTree().getBranch(state.getTipId());
    List<RunState> runs =
        new ArrayList<>(
            RunRecords.selectSupersededRuns(
                    runRecords, branch, entry.getHead().getPurgeBoundaryId())
                .values());
    if (state.hasRun()) {
      runs.add(state.getRun());
    }
    return runs;
  }
}
