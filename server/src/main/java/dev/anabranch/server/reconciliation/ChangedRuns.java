package dev.anabranch.server.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.StateChange.RunChange;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The rows, without payloads, of the runs whose index entries a {@link Rebuild} can change. It
 * starts from a scan of all rows, and then follows the fold. One thread uses it at a time.
 */
final class ChangedRuns {
  private final View oldView;
  private final View scannedView;
  private final Map<String, List<RunRecord>> recordsByRunId = new TreeMap<>();

  /** What determines the visible runs. */
  private record View(Branch branch, TransitionId boundaryId, String currentRunId) {
    static View createView(WorkflowEntry entry, WorkflowState state, TransitionId boundaryId) {
      return new View(
          entry.getTree().getBranch(state.getTipId()), boundaryId, state.getRun().getRunId());
    }

    static View createIndexedView(WorkflowEntry entry) {
      WorkflowHeadOrBuilder head = entry.getHead();
      return createView(
          entry,
          entry.getState(),
          head.hasIndexedBoundaryId() ? head.getIndexedBoundaryId() : head.getPurgeBoundaryId());
    }

    Map<String, RunState> selectSupersededRuns(List<RunRecord> records) {
      return RunRecords.selectSupersededRuns(records, branch, boundaryId);
    }
  }

  ChangedRuns(WorkflowEntry entry, WorkflowState foldedState) {
    oldView = View.createIndexedView(entry);
    scannedView = View.createView(entry, foldedState, entry.getHead().getPurgeBoundaryId());
  }

  /** Returns false if the scan must be repeated. */
  boolean isValid(WorkflowEntry entry) {
    return oldView.equals(View.createIndexedView(entry))
        && scannedView.boundaryId().equals(entry.getHead().getPurgeBoundaryId())
        && entry.getTree().getWinningBranch().contains(scannedView.branch().getTipId());
  }

  /** Takes all rows of one run ID. */
  void addScannedRun(List<RunRecord> records) {
    String runId = records.getFirst().getRun().getRunId();
    Map<String, RunState> newRuns = scannedView.selectSupersededRuns(records);
    if (runId.equals(oldView.currentRunId())
        || runId.equals(scannedView.currentRunId())
        || !newRuns.equals(oldView.selectSupersededRuns(records))) {
      recordsByRunId.put(runId, removePayloads(records, /* keepsMemo= */ !newRuns.isEmpty()));
    }
  }

  /**
   * Reads the rows of the runs that {@code fold}, which continues the scan, has ended. Blocking.
   */
  void readRuns(WorkflowRows rows, BranchFold fold) {
    for (RunRecord record : fold.getRunRecords()) {
      recordsByRunId.computeIfAbsent(
          record.getRun().getRunId(),
          runId -> removePayloads(rows.readRunRecords(runId), /* keepsMemo= */ true));
    }
  }

  /** Takes the rows of transitions after the scan. */
  void addFoldedRecords(List<RunRecord> records) {
    for (RunRecord record : removePayloads(records, /* keepsMemo= */ true)) {
      recordsByRunId
          .computeIfAbsent(record.getRun().getRunId(), _ -> new ArrayList<>())
          .add(record);
    }
  }

  /** Returns the changes from the entry's state to {@code newState}. */
  List<RunChange> listChanges(WorkflowEntry entry, WorkflowState newState) {
    Map<String, RunState> oldRuns = getVisibleRuns(oldView, entry.getState());
    List<RunChange> changes = new ArrayList<>();
    getVisibleRuns(View.createView(entry, newState, scannedView.boundaryId()), newState)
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

  private Map<String, RunState> getVisibleRuns(View view, WorkflowState state) {
    Map<String, RunState> runs =
        view.selectSupersededRuns(recordsByRunId.values().stream().flatMap(List::stream).toList());
    if (state.hasRun()) {
      runs.put(state.getRun().getRunId(), state.getRun());
    }
    return runs;
  }

  private static List<RunRecord> removePayloads(List<RunRecord> records, boolean keepsMemo) {
    return records.stream()
        .filter(record -> record.getFate() != RunFate.RUN_FATE_LOST)
        .map(record -> RunRecords.removePayloads(record, keepsMemo))
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
