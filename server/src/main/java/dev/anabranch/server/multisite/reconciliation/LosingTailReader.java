package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Reads the transitions that a branch switch is about to roll back, in bounded memory.
 *
 * <p>The pending inputs and lost runs of a long tail commit page by page, before the switch. Until
 * the switch they count for nothing, because their transitions are on the winning branch. A
 * reconciliation pass can therefore delete such a row, and the tail is then read again.
 */
final class LosingTailReader {
  /** The reads for many switches start together. */
  private static final int MAX_PREFETCHED_BYTES = 64 << 10;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** The switch follows the read at once, and its commit is among these. */
  private static final int RESERVED_COMMIT_COUNT = 3;

  private final WorkflowKey key;
  private final Branch branch;
  private final PurgedInputScan purgedInputs;
  private final RolledBackRecords records;
  private TransitionId lastId;
  private boolean isComplete;
  private BooleanSupplier hasStagedRows = () -> true;

  LosingTailReader(
      WorkflowKey key,
      Branch branch,
      TransitionId forkId,
      TransitionId purgeBoundaryId,
      OmittedResults omittedResults) {
    this.records = new RolledBackRecords(omittedResults);
    this.purgedInputs = new PurgedInputScan(branch, forkId, purgeBoundaryId);
    this.key = key;
    this.branch = branch;
    this.lastId = forkId;
  }

  RolledBackRecords getRecords() {
    return records;
  }

  /** Returns whether the records and the staged rows together hold the whole tail. */
  boolean isComplete() {
    return isComplete && hasStagedRows.getAsBoolean();
  }

  /** Reads a short tail. Blocking. */
  void prefetchTail(WorkflowRows rows) {
    readPage(rows, MAX_PREFETCHED_BYTES, /* isReserved= */ false);
  }

  /**
   * Reads a tail of any size. {@code rowWriter} stages the inputs and runs of each page but the
   * last.
   */
  CompletableFuture<Void> readTail(
      WorkflowStore store,
      PendingInputs pendingInputs,
      BiConsumer<WorkflowEntry, RolledBackRecords> rowWriter) {
    return store
        .readRows(key, rows -> readPage(rows, MAX_PAGE_BYTES, /* isReserved= */ false))
        .thenCompose(
            isLast ->
                isLast ? completedFuture(null) : readLongTail(store, pendingInputs, rowWriter));
  }

  private CompletableFuture<Void> readLongTail(
      WorkflowStore store,
      PendingInputs pendingInputs,
      BiConsumer<WorkflowEntry, RolledBackRecords> rowWriter) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Futures.forwardResult(
        store.runLargeSwitch(
            () -> {
              hasStagedRows = pendingInputs.watchRows(key);
              stagePages(store, rowWriter, result);
              CompletableFuture<Void> commits = result;
              for (int index = 0; index < RESERVED_COMMIT_COUNT; index++) {
                commits = commits.thenCompose(_ -> store.getSession().confirmLeadership());
              }
              return commits;
            }),
        result);
    return result;
  }

  private void stagePages(
      WorkflowStore store,
      BiConsumer<WorkflowEntry, RolledBackRecords> rowWriter,
      CompletableFuture<Void> result) {
    Function<WorkflowEntry, CompletableFuture<Void>> stagePage =
        entry -> {
          rowWriter.accept(entry, records);
          records.clearInputsAndRuns();
          return store.getSession().awaitCommit();
        };
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        store
            .getCache()
            .useEntry(key, stagePage)
            .thenCompose(
                _ ->
                    store.readRows(
                        key, rows -> readPage(rows, MAX_PAGE_BYTES, /* isReserved= */ true))),
        isLast -> {
          if (isLast || !hasStagedRows.getAsBoolean()) {
            result.complete(null);
          } else {
            stagePages(store, rowWriter, result);
          }
        },
        result::completeExceptionally);
  }

  /**
   * Returns whether the tail has ended. Only with reserved memory can one row exceed {@code
   * maxBytes}.
   */
  private boolean readPage(WorkflowRows rows, int maxBytes, boolean isReserved) {
    long[] byteCount = {0};
    isComplete = purgedInputs.readPage(rows, maxBytes, records.getParts());
    if (!isComplete) {
      return false;
    }
    rows.scanTransitionRows(
        branch.getRangesAfter(lastId),
        false,
        row -> {
          isComplete = byteCount[0] + row.length <= maxBytes || (isReserved && byteCount[0] == 0);
          if (isComplete) {
            Transition transition = StoredRows.parseRow(Transition.parser(), row);
            records.addTransition(transition);
            lastId = transition.getId();
            byteCount[0] += row.length;
          }
          return isComplete;
        });
    return isComplete;
  }
}
