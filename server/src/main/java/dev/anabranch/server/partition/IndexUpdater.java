package dev.anabranch.server.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.protocol.partition.IndexUpdate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Performs the {@link IndexUpdate} of a rebuilding workflow: changes the index rows of its earlier
 * runs in pages. Each page commits with the head's cursor, so the next leader continues after it.
 * The workflow's state must not change until the last one.
 */
public final class IndexUpdater {
  /** A commit of index rows ends with the run that reaches this size. */
  public static final int MAX_PAGE_INDEX_BYTES = 4 << 20;

  private final IndexUpdate update;
  private final IndexView oldView;
  private final IndexView newView;
  private final List<RunChange> changes = new ArrayList<>();
  private long indexBytes;

  private IndexUpdater(WorkflowEntry entry) {
    update = entry.getHead().getIndexUpdate();
    oldView =
        new IndexView(
            entry.getTree().getBranch(update.getOldTipId()),
            update.getOldBoundaryId(),
            update.getOldRunId());
    newView = IndexView.createIndexedView(entry);
  }

  /**
   * Completes when the workflow has no index update. Calls can overlap. {@code pacer} takes the
   * cost of a page, and delays the next one.
   */
  public static CompletableFuture<Void> finishUpdate(
      WorkflowStore store, WorkflowKey key, IntFunction<CompletableFuture<Void>> pacer) {
    return store
        .getCache()
        .useEntry(
            key,
            entry ->
                entry.getHead().hasIndexUpdate()
                    ? new IndexUpdater(entry)
                        .updatePage(store, key, entry.awaitCommit())
                        .thenCompose(pacer::apply)
                        .thenCompose(_ -> finishUpdate(store, key, pacer))
                    : completedFuture(null));
  }

  /** Completes with the cost of the page. */
  private CompletableFuture<Integer> updatePage(
      WorkflowStore store, WorkflowKey key, CompletableFuture<Void> lastCommit) {
    return lastCommit
        .thenCompose(_ -> store.readRows(key, this::readPage))
        .thenCompose(
            page ->
                store
                    .getCache()
                    .useEntry(
                        key,
                        entry -> {
                          if (entry.getHead().getIndexUpdate().equals(update)) {
                            store.getHeads().advanceIndexUpdate(entry, changes, page.cursorRunId());
                          }
                          return completedFuture(
                              page.cost() + BackgroundPacer.getCost(changes.size(), indexBytes));
                        }));
  }

  private RunRecordScan.Page readPage(WorkflowRows rows) {
    return RunRecordScan.readPage(
        rows,
        update.hasLastRunId() ? update.getLastRunId() : null,
        records -> {
          addRun(records);
          return indexBytes < MAX_PAGE_INDEX_BYTES;
        });
  }

  private void addRun(List<RunRecord> records) {
    String runId = records.getFirst().getRun().getRunId();
    if (runId.equals(oldView.currentRunId()) || runId.equals(newView.currentRunId())) {
      return;
    }
    List<RunRecord> indexedFields =
        records.stream()
            .map(record -> RunRecords.removePayloads(record, /* keepsMemo= */ true))
            .toList();
    RunState oldRun = oldView.selectSupersededRuns(indexedFields).get(runId);
    RunState newRun = newView.selectSupersededRuns(indexedFields).get(runId);
    if (!Objects.equals(oldRun, newRun)) {
      changes.add(new RunChange(oldRun, newRun));
      indexBytes += oldRun == null ? 0 : IndexView.estimateIndexBytes(oldRun);
      indexBytes += newRun == null ? 0 : IndexView.estimateIndexBytes(newRun);
    }
  }
}
