package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.partition.WorkflowStore;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a run back from the archive before retention deletes it. A mark only says where the run
 * was. Confined to the session's loop.
 */
final class ArchiveVerifier {
  /** One read covers many consecutive runs, which a sweep deletes one by one. */
  private static final long MAX_EVIDENCE_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  private final WorkflowStore store;
  private final PartitionArchive archive;
  private final ArchiveMarks marks;
  private Map<String, Manifest.Run> intactRunsById = Map.of();
  private long batchNumber;
  private long readNanos;

  ArchiveVerifier(WorkflowStore store, PartitionArchive archive, ArchiveMarks marks) {
    this.store = store;
    this.archive = archive;
    this.marks = marks;
  }

  /**
   * Completes with whether the archive has the stored version of the run of {@code row}. If it has
   * lost it, this clears the mark and fails with {@code DATA_LOSS}.
   */
  CompletableFuture<Boolean> verifyRun(RunRow row) {
    return marks
        .readMark(row)
        .thenCompose(mark -> mark.isEmpty() ? completedFuture(false) : verifyMark(row, mark.get()));
  }

  private CompletableFuture<Boolean> verifyMark(RunRow row, ArchiveMark mark) {
    return refreshEvidence(row, mark)
        .thenCompose(
            _ -> {
              Manifest.Run archivedRun = intactRunsById.get(row.runId());
              // An operator has removed the run from the archive, which an upload would undo.
              return archivedRun == null
                  ? completedFuture(true)
                  : marks.readRun(row).thenApply(run -> requireSameClose(row, run, archivedRun));
            })
        .exceptionallyCompose(
            failure ->
                BatchLog.isDamage(failure)
                    ? marks.clearMark(row).thenCompose(_ -> CompletableFuture.failedFuture(failure))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> refreshEvidence(RunRow row, ArchiveMark mark) {
    long nowNanos = store.getContext().getRuntime().getClock().getMonotonicNanos();
    if (batchNumber == mark.batchNumber()
        && intactRunsById.containsKey(row.runId())
        && nowNanos - readNanos < MAX_EVIDENCE_AGE_NANOS) {
      return completedFuture(null);
    }
    return archive
        .runTask((log, _) -> readIntactRuns(log, row.runId(), mark))
        .whenCompleteAsync((_, _) -> {}, store.getSession().getLoop())
        .thenAccept(
            runs -> {
              intactRunsById = new HashMap<>();
              runs.forEach(run -> intactRunsById.put(run.runId(), run));
              batchNumber = mark.batchNumber();
              readNanos = nowNanos;
            });
  }

  /** The result has the run {@code runId}, unless that has been removed. */
  private static List<Manifest.Run> readIntactRuns(BatchLog log, String runId, ArchiveMark mark) {
    try {
      log.requireMarker();
    } catch (ApiException failure) {
      // Another store, such as an empty mount point, is no evidence against the mark.
      throw new ApiException(Code.UNAVAILABLE, String.valueOf(failure.getMessage()));
    }
    BatchLog.Batch batch = log.readBatch(mark.batchNumber());
    if (ArchiveMark.hashBatch(batch.manifest()) != mark.batchHash()) {
      throw log.reportMissingRun(mark.batchNumber(), runId);
    }
    return batch.manifest().runs().stream()
        .filter(run -> run.runId().equals(runId))
        .findFirst()
        .map(run -> log.verifyRuns(batch, run))
        .orElse(List.of());
  }

  private static boolean requireSameClose(RunRow row, RunState run, Manifest.Run archivedRun) {
    WorkflowExecutionInfo info =
        RunDescriptions.describeRun(row.workflow().workflowId(), run).getWorkflowExecutionInfo();
    if (archivedRun.closeTimeMillis() != row.timeMillis()
        || archivedRun.status() != info.getStatus()
        || archivedRun.historyLength() != info.getHistoryLength()) {
      throw new ApiException(
          Code.DATA_LOSS, "The archive has another version of run %s.".formatted(row.runId()));
    }
    return true;
  }
}
