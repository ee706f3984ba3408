package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.index.RequestRows;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
    int rowCount;
    boolean hasDroppedInput;
    byte[] nextKey = {};
  }

  /** Deletes the rows from the transition {@code firstId} on. */
  CompletableFuture<Void> deleteRows(TransitionId firstId) {
    return deleteFrom(WorkflowRows.getTransitionKey(key, firstId));
  }

  private CompletableFuture<Void> deleteFrom(byte[] startKey) {
    LeaderSession session = store.getSession();
    return session
        .awaitCommit()
        .thenCompose(_ -> session.read(reader -> readPage(reader, startKey)))
        .thenCompose(page -> store.getCache().useEntry(key, entry -> deletePage(entry, page)));
  }

  private CompletableFuture<Void> deletePage(WorkflowEntry entry, Page page) {
    // A winning fork before the boundary brings these rows back, and requests another purge.
    if (!entry.getTree().getWinningBranch().contains(boundaryId)) {
      return completedFuture(null);
    }
    page.rowKeys.forEach(store.getSession()::delete);
    if (page.hasDroppedInput) {
      DroppedInputDeletions.recordDeletion(
          store.getSession(), key.namespaceId(), store.getContext().getWallClockMillis());
    }
    return page.rowCount < SLICE_SIZE
        ? completedFuture(null)
        : store.getPacer().acquirePermit(SLICE_SIZE / 4).thenCompose(_ -> deleteFrom(page.nextKey));
  }

  private Page readPage(KeyValueReader reader, byte[] startKey) {
    Page page = new Page();
    page.nextKey = startKey;
    page.rowKeys.addAll(
        RowSweep.readKeys(
            reader,
            PartitionTable.CHECKPOINT.startKey(key).build(),
            WorkflowRows.getCheckpointKey(key, boundaryId),
            SLICE_SIZE));
    page.rowCount = page.rowKeys.size();
    reader.scan(
        startKey,
        WorkflowRows.getTransitionKey(key, boundaryId),
        (rowKey, value) -> {
          Transition transition = StoredRows.parseRow(Transition.parser(), value);
          if (!keepsInputs
              || !winner.contains(transition.getId())
              || Transitions.getInputIds(transition).isEmpty()) {
            page.rowKeys.add(rowKey);
          }
          addInputKeys(new WorkflowRows(reader, key), transition, page);
          page.nextKey = KeyBuilder.getSuccessor(rowKey);
          return ++page.rowCount < SLICE_SIZE;
        });
    return page;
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
              || !input.getReceipt().getOriginId().equals(transition.getId());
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
