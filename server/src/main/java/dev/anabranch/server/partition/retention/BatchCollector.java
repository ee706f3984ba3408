package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.archive.BatchBuilder;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.HistoryScan;
import dev.anabranch.server.partition.store.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads the runs of a page of rows into one batch. Confined to the session's loop. */
final class BatchCollector {
  private static final int EVENTS_PER_COST_UNIT = 32;

  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final List<RunRow> rows;
  private final long maxBytes;
  private final BatchBuilder batch = new BatchBuilder();
  private final List<RunRow> deferredRows = new ArrayList<>();
  private final CompletableFuture<BatchCollector> result = new CompletableFuture<>();
  private int rowCount;
  private long nextRunBytes;

  BatchCollector(
      WorkflowStore store,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      List<RunRow> rows,
      long maxBytes) {
    this.store = store;
    this.settlements = settlements;
    this.rows = rows;
    this.maxBytes = maxBytes;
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

  /** Returns the size of the history that did not fit, or 0. */
  long getNextRunBytes() {
    return nextRunBytes;
  }

  private void readNextRow() {
    if (rowCount == rows.size() || nextRunBytes > 0) {
      result.complete(this);
      return;
    }
    RunRow row = rows.get(rowCount);
    Futures.handleOutcome(
        store.getBackgroundLoads().useEntry(row.workflow(), entry -> readRow(row, entry)),
        store.getSession().getLoop(),
        (isSettled, failure) -> {
          if (failure != null) {
            Failures.reportFailure(row.workflow(), failure);
          }
          if (nextRunBytes == 0) {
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
    if (batch.getByteCount() + run.getHistorySizeBytes() > maxBytes) {
      nextRunBytes = Math.max(1, run.getHistorySizeBytes());
      return completedFuture(false);
    }
    long lastEventId = run.getNextEventId() - 1;
    HistoryScan scan =
        new HistoryScan(
            run, run.getFirstTransitionId(), 1, lastEventId, Integer.MAX_VALUE, Long.MAX_VALUE);
    Branch branch = snapshot.getBranch();
    return store
        .getPacer()
        .acquirePermit(1 + (int) (lastEventId / EVENTS_PER_COST_UNIT))
        .thenCompose(
            _ ->
                store.readRows(
                    snapshot.key(), stored -> scan.readEvents(stored, branch).copyEvents().bytes()))
        .thenApply(
            history -> {
              batch.addRun(RunDescriptions.describeRun(workflowId, run), history, id);
              addSupersession(workflowId, run, id);
              return true;
            });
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
}
