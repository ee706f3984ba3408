package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.index.RequestRows;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.packing.BlockRemoval;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the transitions and checkpoints before a purge boundary, in paced slices. A later one
 * finishes an interrupted one. Each row is deleted by itself, because thousands of range tombstones
 * slow every read of the store.
 *
 * @param keepsInputs whether the transitions of {@code winner} that accept an input stay
 */
record TransitionPurge(
    WorkflowStore store,
    WorkflowKey key,
    Branch winner,
    TransitionId boundaryId,
    boolean keepsInputs) {
  private static final int SLICE_SIZE = 256;

  private static final class Page {
    final List<byte[]> rowKeys = new ArrayList<>();
    @Nullable BlockRemoval removal;
    int rowCount;
    boolean hasDroppedInput;
    TransitionId nextId = TransitionIds.NONE;
    boolean hasMore;
  }

  /** Deletes the rows from the transition {@code firstId} on. */
  CompletableFuture<Void> deleteRows(TransitionId firstId) {
    return store
        .getPacker()
        .runExclusively(
            key,
            () ->
                store
                    .getSession()
                    .read(reader -> readPage(reader, firstId))
                    .thenCompose(
                        page ->
                            store
                                .getCache()
                                .useEntry(key, entry -> completedFuture(deletePage(entry, page)))))
        .thenCompose(
            page ->
                page.hasMore
                    ? store
                        .getPacer()
                        .acquirePermit(SLICE_SIZE / 4)
                        .thenCompose(_ -> deleteRows(page.nextId))
                    : completedFuture(null));
  }

  private Page deletePage(WorkflowEntry entry, Page page) {
    // A winning fork before the boundary brings these rows back, and requests another purge.
    if (!entry.getTree().getWinningBranch().contains(boundaryId)) {
      return new Page();
    }
    if (page.removal != null) {
      store.getPacker().stageRemoval(key, page.removal);
    }
    page.rowKeys.forEach(store.getSession()::delete);
    if (page.hasDroppedInput) {
      DroppedInputDeletions.recordDeletion(
          store.getSession(), key.namespaceId(), store.getContext().getWallClockMillis());
    }
    return page;
  }

  /** A page ends with the first block, so that it removes at most one. */
  private Page readPage(GroupReader reader, TransitionId firstId) {
    Page page = new Page();
    page.rowKeys.addAll(
        RowSweep.readKeys(
            reader,
            PartitionTable.CHECKPOINT.startKey(key).build(),
            WorkflowRows.getCheckpointKey(key, boundaryId),
            SLICE_SIZE));
    page.rowCount = page.rowKeys.size();
    page.nextId = firstId;
    page.hasMore = page.rowCount == SLICE_SIZE;
    if (page.hasMore || !TransitionIds.isAfter(boundaryId, firstId)) {
      return page;
    }
    WorkflowRows rows = new WorkflowRows(reader, key);
    TransitionId lastId = addToSequence(boundaryId, -1);
    HistoryBlock block = rows.getBlocks().findBlock(firstId);
    if (block != null && !TransitionIds.isAfter(firstId, block.getLastId())) {
      page.removal = BlockRemoval.readTransitions(rows, block, lastId);
      page.hasMore = TransitionIds.isAfter(lastId, block.getLastId());
      lastId = page.hasMore ? block.getLastId() : lastId;
    }
    page.nextId = addToSequence(lastId, 1);
    rows.visitAllBranches(firstId, lastId, row -> addTransition(rows, row.parseTransition(), page));
    return page;
  }

  /** Returns whether the page has room for another transition. */
  private boolean addTransition(WorkflowRows rows, Transition transition, Page page) {
    TransitionId id = transition.getId();
    boolean isKept =
        keepsInputs && winner.contains(id) && !Transitions.getInputIds(transition).isEmpty();
    boolean isPacked = page.removal != null && page.removal.hasTransition(id);
    if (!isKept && page.removal != null && isPacked) {
      page.removal.discardTransition(id);
    } else if (!isKept) {
      page.rowKeys.add(WorkflowRows.getTransitionKey(key, id));
    }
    addInputKeys(rows, transition, page);
    if (isPacked || ++page.rowCount < SLICE_SIZE) {
      return true;
    }
    page.hasMore = true;
    page.nextId = addToSequence(id, 1);
    return false;
  }

  private static TransitionId addToSequence(TransitionId id, int difference) {
    return TransitionIds.createId(id.getFailoverVersion(), id.getOriginSequence() + difference);
  }

  private void addInputKeys(WorkflowRows rows, Transition transition, Page page) {
    boolean isWinning = winner.contains(transition.getId());
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      String inputId = input.getReceipt().getInputId();
      if (!isWinning && !isOnlyRecordOfRollback(rows, inputId)) {
        page.rowKeys.add(
            WorkflowRows.getInputKey(
                key, inputId, RequestRows.createOccurrence(transition, input)));
      }
      // The delivery of a late signal is a copy, and leaves the signal's row.
      boolean mayHaveRow =
          input.getReceipt().getDisposition() != InputDisposition.INPUT_DISPOSITION_DELIVERED
              || RequestRows.createOccurrence(transition, input).getReinjected();
      if (isWinning
          && mayHaveRow
          && !LateSignals.outlivesPurge(rows, inputId, winner, boundaryId)) {
        page.rowKeys.add(WorkflowRows.getLateSignalKey(key, inputId));
        WorkflowInput row = rows.findLateSignal(inputId);
        page.hasDroppedInput |= row != null && DroppedInputDeletions.isDropped(rows, row);
      }
    }
  }

  /** See {@link InputExpiry}. A retry that the winner has accepted does not show the rollback. */
  private boolean isOnlyRecordOfRollback(WorkflowRows rows, String inputId) {
    return InputIds.isSignalOrMessage(inputId)
        && rows.readInputOccurrences(inputId).stream()
            .noneMatch(other -> other.getReinjected() && winner.contains(other.getTransitionId()));
  }
}
