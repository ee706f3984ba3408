package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the IDs of one workflow's inputs before {@code boundaryId}, in paced slices. That of an
 * undelivered late signal stays. So does that of an input which has rolled back: a backup of any
 * age can hold it as late or stranded, and the restored site must learn that it is accounted for.
 */
record InputExpiry(WorkflowStore store, WorkflowKey key, TransitionId boundaryId) {
  private static final int SLICE_SIZE = 256;

  private static final class Slice {
    final List<byte[]> expiredKeys = new ArrayList<>();
    int rowCount;
    byte[] lastKey = {};
  }

  CompletableFuture<Void> deleteInputs() {
    return deleteFrom(PartitionTable.INPUT.startKey(key).build());
  }

  private CompletableFuture<Void> deleteFrom(byte[] startKey) {
    return store
        .getSession()
        .read(reader -> readSlice(reader, startKey))
        .thenCompose(
            slice -> {
              slice.expiredKeys.forEach(store.getSession()::delete);
              return slice.rowCount < SLICE_SIZE
                  ? completedFuture(null)
                  : store
                      .getPacer()
                      .acquirePermit(SLICE_SIZE / 8)
                      .thenCompose(_ -> deleteFrom(KeyBuilder.getSuccessor(slice.lastKey)));
            });
  }

  private Slice readSlice(GroupReader reader, byte[] startKey) {
    Slice slice = new Slice();
    WorkflowRows rows = new WorkflowRows(reader, key);
    Branch winner = rows.readTree().getWinningBranch();
    reader.scan(
        startKey,
        PartitionTable.INPUT.startKey(key).buildPrefixEnd(),
        (rowKey, value) -> {
          InputOccurrence occurrence = StoredRows.parseRow(InputOccurrence.parser(), value);
          if (TransitionIds.isAfter(boundaryId, occurrence.getTransitionId())) {
            addExpiredKeys(rows, winner, rowKey, occurrence, slice);
          }
          slice.lastKey = rowKey;
          return ++slice.rowCount < SLICE_SIZE;
        });
    return slice;
  }

  private void addExpiredKeys(
      WorkflowRows rows, Branch winner, byte[] rowKey, InputOccurrence occurrence, Slice slice) {
    String inputId = rows.parseInputId(rowKey);
    if (occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE) {
      if (LateSignals.outlivesPurge(rows, inputId, winner, boundaryId)) {
        return;
      }
      slice.expiredKeys.add(WorkflowRows.getLateSignalKey(key, inputId));
    }
    boolean hasRolledBack =
        rows.readInputOccurrences(inputId).stream()
            .anyMatch(other -> other.getReinjected() || !winner.contains(other.getTransitionId()));
    if (!hasRolledBack) {
      slice.expiredKeys.add(rowKey);
    }
  }
}
