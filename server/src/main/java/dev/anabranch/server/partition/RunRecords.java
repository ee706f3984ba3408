package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creates the rows of runs that are not current, and selects those that count on a branch. */
public final class RunRecords {
  private RunRecords() {}

  public static RunRecord createRecord(RunFate fate, TransitionId transitionId, RunState run) {
    return RunRecord.newBuilder().setFate(fate).setTransitionId(transitionId).setRun(run).build();
  }

  /** Returns the rows for the runs that transition {@code id} supersedes and deletes. */
  public static List<RunRecord> createRecords(
      TransitionId id, List<RunState> supersededRuns, List<String> deletedRunIds) {
    List<RunRecord> records = new ArrayList<>();
    for (RunState run : supersededRuns) {
      records.add(createRecord(RunFate.RUN_FATE_SUPERSEDED, id, run));
    }
    for (String runId : deletedRunIds) {
      RunState run = RunState.newBuilder().setRunId(runId).build();
      records.add(createRecord(RunFate.RUN_FATE_DELETED, id, run));
    }
    return records;
  }

  /**
   * Returns {@code record} without the fields of any size that no index has. An index row has the
   * memo, which its deletion does not need.
   */
  public static RunRecord removePayloads(RunRecord record, boolean keepsMemo) {
    RunState.Builder run =
        record.getRun().toBuilder()
            .clearBufferedEvents()
            .clearActivities()
            .clearAbandonedActivities()
            .clearTimers()
            .clearChildren()
            .clearExternalRequests()
            .clearUpdates()
            .clearCompletedUpdates()
            .clearRejectedUpdates()
            .clearMessageFingerprints()
            .clearAttachedRequestIds()
            .clearUserMetadata()
            .clearStandaloneActivity();
    if (run.hasStart()) {
      run.getStartBuilder()
          .clearInput()
          .clearHeader()
          .clearMemo()
          .clearSearchAttributes()
          .clearLastCompletionResult()
          .clearContinuedFailure()
          .clearRetryPolicy()
          .clearCompletionCallbacks();
    }
    if (run.hasCloseEvent()) {
      run.getCloseEventBuilder().clearAttributes().clearUserMetadata().clearLinks();
    }
    if (!keepsMemo) {
      run.clearMemo();
    }
    return record.toBuilder().setRun(run).clearFirstEvent().build();
  }

  /** Reads a run that is not current in {@code snapshot}. */
  static Optional<RunRecord> findRecord(
      WorkflowRows rows, WorkflowSnapshot snapshot, String runId) {
    Branch winner = snapshot.getBranch();
    return Optional.ofNullable(
            selectRecord(rows.readRunRecords(runId), winner, snapshot.purgeBoundaryId()))
        .filter(
            record ->
                record.getFate() != RunFate.RUN_FATE_LOST || !hasStartedChild(rows, winner, runId));
  }

  /**
   * A child has the same run ID on every branch. A purge frees the winner's rows of the run, but
   * keeps the input ID of its start for as long as a lost copy is visible.
   */
  private static boolean hasStartedChild(WorkflowRows rows, Branch winner, String runId) {
    InputOccurrence start =
        InputLookup.selectOccurrence(rows.readInputOccurrences(InputIds.forMessage(runId)), winner);
    return start != null && start.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED;
  }

  /** Returns the superseded or lost run that the rows of one run ID describe on {@code branch}. */
  public static @Nullable RunRecord selectRecord(
      List<RunRecord> records, Branch branch, TransitionId purgeBoundaryId) {
    if (!filterRecords(records, RunFate.RUN_FATE_DELETED, branch).isEmpty()) {
      return null;
    }
    // A child that the winner starts again has the run ID of the one that was lost.
    List<RunRecord> superseded = filterRecords(records, RunFate.RUN_FATE_SUPERSEDED, branch);
    if (!superseded.isEmpty()) {
      return isPurged(superseded.getLast(), branch, purgeBoundaryId) ? null : superseded.getLast();
    }
    return records.stream()
        .filter(
            record ->
                record.getFate() == RunFate.RUN_FATE_LOST
                    && !branch.contains(record.getTransitionId()))
        .filter(record -> !isPurged(record, branch, purgeBoundaryId))
        .findFirst()
        .orElse(null);
  }

  /** Returns the runs that {@code branch} has superseded and not deleted, by run ID. */
  public static Map<String, RunState> selectSupersededRuns(
      List<RunRecord> records, Branch branch, TransitionId purgeBoundaryId) {
    Map<String, RunState> runs = new TreeMap<>();
    for (RunRecord record : filterRecords(records, RunFate.RUN_FATE_SUPERSEDED, branch)) {
      if (!isPurged(record, branch, purgeBoundaryId)) {
        runs.put(record.getRun().getRunId(), record.getRun());
      }
    }
    for (RunRecord record : filterRecords(records, RunFate.RUN_FATE_DELETED, branch)) {
      runs.remove(record.getRun().getRunId());
    }
    return runs;
  }

  /** Returns the records of {@code fate} whose transitions are on {@code branch}. */
  public static List<RunRecord> filterRecords(
      List<RunRecord> records, RunFate fate, Branch branch) {
    return records.stream()
        .filter(record -> record.getFate() == fate && branch.contains(record.getTransitionId()))
        .toList();
  }

  /** A site that received a purged history can have a run's row without that of its deletion. */
  private static boolean isPurged(RunRecord record, Branch branch, TransitionId boundaryId) {
    return branch.contains(boundaryId)
        && TransitionIds.ORDER.compare(record.getTransitionId(), boundaryId) <= 0;
  }
}
