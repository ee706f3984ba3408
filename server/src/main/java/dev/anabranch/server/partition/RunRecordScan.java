package dev.anabranch.server.partition;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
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

  /** The next page starts after {@code cursorRunId}, which is null after the last page. */
  record Page(@Nullable String cursorRunId, int cost) {}

  private static final class PageCounter {
    @Nullable String cursorRunId;
    int runCount;
    long byteCount;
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

  /** Reads the runs after {@code previousRunId}. {@code visitor} returns false to end the page. */
  static Page readPage(
      WorkflowRows rows, @Nullable String previousRunId, Predicate<List<RunRecord>> visitor) {
    PageCounter counter = new PageCounter();
    rows.scanRunRecords(
        previousRunId,
        records -> {
          counter.runCount++;
          counter.byteCount += records.stream().mapToLong(RunRecord::getSerializedSize).sum();
          boolean continues =
              visitor.test(records)
                  && counter.runCount < MAX_PAGE_RUN_COUNT
                  && counter.byteCount < MAX_PAGE_BYTES;
          counter.cursorRunId = continues ? null : records.getFirst().getRun().getRunId();
          return continues;
        });
    return new Page(
        counter.cursorRunId,
        counter.runCount / RUNS_PER_COST_UNIT + (int) (counter.byteCount / BYTES_PER_COST_UNIT));
  }

  private void visitPage(CompletableFuture<Void> permit, @Nullable String previousRunId) {
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        permit.thenCompose(
            _ -> store.readRows(key, rows -> readPage(rows, previousRunId, this::visitRun))),
        page -> {
          if (page.cursorRunId() != null) {
            visitPage(pacer.apply(page.cost()), page.cursorRunId());
          } else {
            result.complete(null);
          }
        },
        result::completeExceptionally);
  }

  private boolean visitRun(List<RunRecord> records) {
    visitor.accept(records);
    return true;
  }
}
