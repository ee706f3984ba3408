package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.archive.BatchBuilder;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.SpoolDirectory.SpoolFile;
import dev.anabranch.server.objectstore.ByteSources;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.HistoryScan;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the runs of a page of rows into one batch. Confined to the session's loop. */
final class BatchCollector {
  static final long MAX_BATCH_BYTES = 8 << 20;

  private static final int PAGE_BYTES = 2 << 20;
  private static final int EVENTS_PER_COST_UNIT = 32;

  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final List<RunRow> rows;
  private final SpoolFile spoolFile;
  private final BatchBuilder batch = new BatchBuilder();
  private final List<RunRow> deferredRows = new ArrayList<>();
  private final CompletableFuture<BatchCollector> result = new CompletableFuture<>();
  private int rowCount;
  private boolean isFull;
  private boolean isSpoolUsed;
  private @Nullable Throwable spoolFailure;

  /** {@code spoolFile} takes a history that exceeds {@link #MAX_BATCH_BYTES}. */
  BatchCollector(
      WorkflowStore store,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      List<RunRow> rows,
      SpoolFile spoolFile) {
    this.store = store;
    this.settlements = settlements;
    this.rows = rows;
    this.spoolFile = spoolFile;
  }

  /** Call it once. Completes when all rows are read, or the next run does not fit. */
  CompletableFuture<BatchCollector> collectRuns() {
    readNextRow();
    return result;
  }

  BatchBuilder getBatch() {
    return batch;
  }

  /** Returns how many of the rows have been read. */
  int getRowCount() {
    return rowCount;
  }

  /** Returns the rows whose runs can still roll back, or cannot be read now. */
  List<RunRow> getDeferredRows() {
    return deferredRows;
  }

  /**
   * Returns why a history above {@link #MAX_BATCH_BYTES} is deferred, if it could not be copied.
   */
  @Nullable Throwable findSpoolFailure() {
    return spoolFailure;
  }

  private void readNextRow() {
    if (rowCount == rows.size() || isFull || isSpoolUsed) {
      result.complete(this);
      return;
    }
    RunRow row = rows.get(rowCount);
    Futures.handleOutcome(
        store.getBackgroundLoads().useEntry(row.workflow(), entry -> readRow(row, entry)),
        store.getSession().getLoop(),
        (isSettled, failure) -> {
          if (failure != null) {
            ApiException error = Failures.reportFailure(row.workflow(), failure);
            spoolFailure = isSpoolUsed ? error : null;
          }
          if (!isFull) {
            rowCount++;
            // The next round omits a row that has been deleted meanwhile.
            if (failure != null || !isSettled) {
              deferredRows.add(row);
            }
          }
          readNextRow();
        });
  }

  /** Completes with whether the batch has the row's run or supersession. */
  private CompletableFuture<Boolean> readRow(RunRow row, WorkflowEntry entry) {
    if (entry.isRebuilding()) {
      return completedFuture(false);
    }
    WorkflowSnapshot snapshot = entry.createSnapshot();
    return entry
        .awaitCommit()
        .thenCompose(_ -> store.resolveRun(snapshot, row.runId()))
        .thenCompose(
            record -> {
              RunState run = record.getRun();
              TransitionId id =
                  run.hasCloseEvent() ? run.getLastEventTransitionId() : run.getFirstTransitionId();
              if (record.getFate() == RunFate.RUN_FATE_LOST || !row.matchesRun(run)) {
                return completedFuture(false);
              }
              if (isConfirmed(row, id)) {
                return addRun(snapshot, run, id);
              }
              return checkSettled(row, id)
                  .thenCompose(
                      isSettled -> isSettled ? addRun(snapshot, run, id) : completedFuture(false));
            });
  }

  /**
   * The branch is checked in the same task, because a rival of {@code id} can just have arrived.
   */
  private CompletableFuture<Boolean> checkSettled(RunRow row, TransitionId id) {
    return store
        .getCache()
        .useEntry(
            row.workflow(),
            entry -> {
              Branch winner = entry.getTree().getWinningBranch();
              return completedFuture(
                  winner.contains(id) && (isFinal(row, id) || isFinal(row, winner.getTipId())));
            });
  }

  private boolean isConfirmed(RunRow row, TransitionId id) {
    return store.getConfirmations().isConfirmed(row.workflow().namespaceId(), id);
  }

  /** A stranded transition is never confirmed. It is final once no rival of it can arrive. */
  private boolean isFinal(RunRow row, TransitionId winningId) {
    return isConfirmed(row, winningId)
        || settlements.apply(row.workflow().namespaceId(), winningId)
            == AcknowledgementState.ALL_SITES;
  }

  private CompletableFuture<Boolean> addRun(
      WorkflowSnapshot snapshot, RunState run, TransitionId id) {
    String workflowId = snapshot.key().workflowId();
    if (!run.hasCloseEvent()) {
      addSupersession(workflowId, run, id);
      return completedFuture(true);
    }
    if (batch.getByteCount() > 0
        && batch.getByteCount() + run.getHistorySizeBytes() > MAX_BATCH_BYTES) {
      isFull = true;
      return completedFuture(false);
    }
    isSpoolUsed = run.getHistorySizeBytes() > MAX_BATCH_BYTES;
    CompletableFuture<ByteSource> content;
    if (isSpoolUsed) {
      content =
          readHistory(snapshot, run, spoolFile::appendBytes).thenApply(_ -> spoolFile.getContent());
    } else {
      List<ByteString> pages = new ArrayList<>();
      content =
          readHistory(snapshot, run, pages::add)
              .thenApply(_ -> ByteSources.wrapBytes(ByteString.copyFrom(pages)));
    }
    return content.thenApply(
        history -> {
          batch.addRun(RunDescriptions.describeRun(workflowId, run), history, id);
          addSupersession(workflowId, run, id);
          return true;
        });
  }

  /** Passes each page to {@code consumer}, on a thread that can block. */
  private CompletableFuture<Void> readHistory(
      WorkflowSnapshot snapshot, RunState run, Consumer<ByteString> consumer) {
    HistoryCopy copy = new HistoryCopy(snapshot, run, consumer);
    return store
        .getPacer()
        .acquirePermit(1 + (int) (run.getNextEventId() / EVENTS_PER_COST_UNIT))
        .thenCompose(
            _ ->
                AsyncLoop.repeatStep(
                    store.getSession().getLoop(),
                    () -> store.readRows(snapshot.key(), copy::copyPage)));
  }

  private void addSupersession(String workflowId, RunState run, TransitionId id) {
    String baseRunId = run.getOrigin().getBaseRunId();
    if (!baseRunId.isEmpty()) {
      batch.addSupersession(
          new Manifest.Supersession(
              workflowId, baseRunId, run.getRunId(), run.getResetTimeMillis()),
          id);
    }
  }

  /** The position in one history. Its pages are read one at a time. */
  private static final class HistoryCopy {
    private final Branch branch;
    private final RunState run;
    private final Consumer<ByteString> consumer;
    private TransitionId positionId;
    private long nextEventId = 1;

    HistoryCopy(WorkflowSnapshot snapshot, RunState run, Consumer<ByteString> consumer) {
      this.branch = snapshot.getBranch();
      this.run = run;
      this.consumer = consumer;
      this.positionId = run.getFirstTransitionId();
    }

    /** Returns whether another page follows. */
    boolean copyPage(WorkflowRows storedRows) {
      HistoryScan scan =
          new HistoryScan(
              run,
              positionId,
              nextEventId,
              run.getNextEventId() - 1,
              Integer.MAX_VALUE,
              PAGE_BYTES);
      consumer.accept(scan.readEvents(storedRows, branch).copyEvents().events().bytes());
      positionId = scan.getPositionId();
      nextEventId = scan.getNextEventId();
      return scan.hasMore();
    }
  }
}
