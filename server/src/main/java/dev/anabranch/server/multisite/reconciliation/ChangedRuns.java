package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.protocol.partition.IndexUpdate;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.IndexView;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows, without payloads, of the runs whose index entries a {@link Rebuild} can change. It
 * starts from a scan of all rows, and then follows the fold. One thread uses it at a time.
 */
final class ChangedRuns {
  private final IndexView oldView;
  private final IndexView scannedView;
  private final long maxIndexBytes;
  private final Map<String, List<RunRecord>> recordsByRunId = new TreeMap<>();
  private long indexBytes;
  private boolean omitsEarlierRuns;

  ChangedRuns(WorkflowEntry entry, WorkflowState foldedState, long maxIndexBytes) {
    this.maxIndexBytes = maxIndexBytes;
    oldView = IndexView.createIndexedView(entry);
    scannedView = IndexView.createView(entry, foldedState, entry.getHead().getPurgeBoundaryId());
  }

  /** Returns false if the scan must be repeated. */
  boolean isValid(WorkflowEntry entry) {
    return oldView.equals(IndexView.createIndexedView(entry))
        && scannedView.boundaryId().equals(entry.getHead().getPurgeBoundaryId())
        && entry.getTree().getWinningBranch().contains(scannedView.branch().getTipId());
  }

  /** Returns whether the changes must be committed before the fold continues. */
  boolean isFull() {
    return indexBytes > maxIndexBytes;
  }

  /** Takes all rows of one run ID. A scan that finds too many keeps only the current runs. */
  void addScannedRun(List<RunRecord> records) {
    String runId = records.getFirst().getRun().getRunId();
    Map<String, RunState> newRuns = scannedView.selectSupersededRuns(records);
    if (isCurrentRun(runId)
        || (!omitsEarlierRuns && !newRuns.equals(oldView.selectSupersededRuns(records)))) {
      addRecords(records, /* keepsMemo= */ !newRuns.isEmpty());
    }
    if (isFull()) {
      omitsEarlierRuns = true;
      recordsByRunId.keySet().removeIf(id -> !isCurrentRun(id));
    }
  }

  /**
   * Reads the rows of the runs that {@code fold}, which continues the scan, has ended. Blocking.
   */
  void readRuns(WorkflowRows rows, BranchFold fold) {
    for (RunRecord record : fold.getRunRecords()) {
      String runId = record.getRun().getRunId();
      if (!recordsByRunId.containsKey(runId)) {
        // The fold has the memo of each run that it adds to the index.
        addRecords(rows.readRunRecords(runId), /* keepsMemo= */ false);
      }
    }
  }

  /** Takes the rows of transitions after the scan. */
  void addFoldedRecords(List<RunRecord> records) {
    addRecords(records, /* keepsMemo= */ true);
  }

  /** Returns the work that {@link #listChanges} omits, if any. */
  @Nullable IndexUpdate findRemainingUpdate() {
    return omitsEarlierRuns
        ? IndexUpdate.newBuilder()
            .setOldTipId(oldView.branch().getTipId())
            .setOldBoundaryId(oldView.boundaryId())
            .setOldRunId(oldView.currentRunId())
            .build()
        : null;
  }

  /** Returns the changes from the entry's state to {@code newState}. */
  List<RunChange> listChanges(WorkflowEntry entry, WorkflowState newState) {
    Map<String, RunState> oldRuns = getVisibleRuns(oldView, entry.getState());
    List<RunChange> changes = new ArrayList<>();
    getVisibleRuns(IndexView.createView(entry, newState, scannedView.boundaryId()), newState)
        .forEach(
            (runId, run) -> {
              RunState oldRun = oldRuns.remove(runId);
              if (oldRun == null || !run.equals(oldRun)) {
                changes.add(new RunChange(oldRun, run));
              }
            });
    oldRuns.values().forEach(run -> changes.add(new RunChange(run, null)));
    return changes;
  }

  private Map<String, RunState> getVisibleRuns(IndexView view, WorkflowState state) {
    Map<String, RunState> runs =
        view.selectSupersededRuns(recordsByRunId.values().stream().flatMap(List::stream).toList());
    if (state.hasRun()) {
      runs.put(state.getRun().getRunId(), state.getRun());
    }
    return runs;
  }

  private boolean isCurrentRun(String runId) {
    return runId.equals(oldView.currentRunId()) || runId.equals(scannedView.currentRunId());
  }

  private void addRecords(List<RunRecord> records, boolean keepsMemo) {
    for (RunRecord record : records) {
      if (record.getFate() != RunFate.RUN_FATE_LOST) {
        RunRecord indexedFields = RunRecords.removePayloads(record, keepsMemo);
        indexBytes += IndexView.estimateIndexBytes(indexedFields.getRun());
        recordsByRunId
            .computeIfAbsent(record.getRun().getRunId(), _ -> new ArrayList<>())
            .add(indexedFields);
      }
    }
  }
}
