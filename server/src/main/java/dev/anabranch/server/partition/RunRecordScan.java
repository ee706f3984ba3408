package dev.anabranch.server.partition;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the run rows of one workflow ID in pages. Their total size grows with the workflow's age.
 */
public final class RunRecordScan {
  private static final int MAX_PAGE_RUN_COUNT = 256;
  private static final int MAX_PAGE_BYTES = 8 << 20;
  private static final int BYTES_PER_COST_UNIT = 64 << 10;
  private static final int RUNS_PER_COST_UNIT = 8;

  private final WorkflowStore store;
  private final WorkflowKey key;
  private final IntFunction<CompletableFuture<Void>> pacer;
  private final Consumer<List<RunRecord>> visitor;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private static final class Page {
    @Nullable String lastRunId;
    int runCount;
    long byteCount;

    boolean isFull() {
      return runCount >= MAX_PAGE_RUN_COUNT || byteCount >= MAX_PAGE_BYTES;
    }
  }

  private RunRecordScan(
      WorkflowStore store,
      WorkflowKey key,
      IntFunction<CompletableFuture<Void>> pacer,
      Consumer<List<RunRecord>> visitor) {
    this.store = store;
    this.key = key;
    this.pacer = pacer;
    this.visitor = visitor;
  }

  /**
   * Calls {@code visitor} with the committed rows of each run ID, off the loop and one call at a
   * time. {@code pacer} takes the cost of a page, and delays the next one.
   */
  public static CompletableFuture<Void> visitRuns(
      WorkflowStore store,
      WorkflowKey key,
      IntFunction<CompletableFuture<Void>> pacer,
      Consumer<List<RunRecord>> visitor) {
    RunRecordScan scan = new RunRecordScan(store, key, pacer, visitor);
    scan.visitPage(CompletableFuture.completedFuture(null), null);
    return scan.result;
  }

  private void visitPage(CompletableFuture<Void> permit, @Nullable String previousRunId) {
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        permit.thenCompose(_ -> store.readRows(key, rows -> readPage(rows, previousRunId))),
        page -> {
          if (page.isFull()) {
            int cost =
                page.runCount / RUNS_PER_COST_UNIT + (int) (page.byteCount / BYTES_PER_COST_UNIT);
            visitPage(pacer.apply(cost), page.lastRunId);
          } else {
            result.complete(null);
          }
        },
        result::completeExceptionally);
  }

  private Page readPage(WorkflowRows rows, @Nullable String previousRunId) {
    Page page = new Page();
    rows.scanRunRecords(
        previousRunId,
        records -> {
          visitor.accept(records);
          page.lastRunId = records.getFirst().getRun().getRunId();
          page.runCount++;
          page.byteCount += records.stream().mapToLong(RunRecord::getSerializedSize).sum();
          return !page.isFull();
        });
    return page;
  }
}
