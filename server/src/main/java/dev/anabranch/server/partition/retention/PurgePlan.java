package dev.anabranch.server.partition.retention;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a purge frees: every transition of any branch before {@code boundaryId}, and {@code
 * obsoleteRuns}. The boundary is the first transition of the oldest run that remains, or the last
 * deletion if no run does. So a run's history is freed once all earlier runs are deleted too.
 *
 * @param deletionIds the deletions that need no further purge
 */
record PurgePlan(
    TransitionId boundaryId, List<RunRecord> obsoleteRuns, List<TransitionId> deletionIds) {

  /** Only deletions up to {@code settledId}, a transition of the winning branch, count. */
  static PurgePlan createPlan(
      WorkflowSnapshot snapshot, List<RunRecord> records, TransitionId settledId) {
    Branch winner = snapshot.getBranch();
    List<RunRecord> deletions =
        RunRecords.filterRecords(
            records, RunFate.RUN_FATE_DELETED, winner.truncateAfter(settledId));
    Set<String> deletedRunIds = getRunIds(deletions);
    TransitionId boundaryId =
        Collections.max(
            List.of(snapshot.purgeBoundaryId(), findBoundary(snapshot, records, deletions)),
            TransitionIds.ORDER);
    // A deleted run whose history remains keeps the row that hides it.
    for (RunRecord record :
        RunRecords.filterRecords(records, RunFate.RUN_FATE_SUPERSEDED, winner)) {
      if (TransitionIds.ORDER.compare(record.getTransitionId(), boundaryId) > 0) {
        deletedRunIds.remove(record.getRun().getRunId());
      }
    }
    return new PurgePlan(
        boundaryId,
        records.stream()
            .filter(
                record ->
                    deletedRunIds.contains(record.getRun().getRunId())
                        || TransitionIds.ORDER.compare(record.getTransitionId(), boundaryId) <= 0)
            .toList(),
        deletions.stream().map(RunRecord::getTransitionId).toList());
  }

  private static TransitionId findBoundary(
      WorkflowSnapshot snapshot, List<RunRecord> records, List<RunRecord> settledDeletions) {
    Branch winner = snapshot.getBranch();
    List<RunRecord> superseded =
        RunRecords.filterRecords(records, RunFate.RUN_FATE_SUPERSEDED, winner);
    Set<String> deletedRunIds = getRunIds(settledDeletions);
    Set<String> unsettledRunIds =
        getRunIds(RunRecords.filterRecords(records, RunFate.RUN_FATE_DELETED, winner));
    unsettledRunIds.removeAll(deletedRunIds);
    // No row says where a run starts that was current when it was deleted. Its own purge follows.
    if (settledDeletions.isEmpty() || !getRunIds(superseded).containsAll(unsettledRunIds)) {
      return TransitionIds.NONE;
    }
    List<TransitionId> limits = new ArrayList<>();
    limits.add(
        Collections.max(
            settledDeletions.stream().map(RunRecord::getTransitionId).toList(),
            TransitionIds.ORDER));
    for (RunRecord record : superseded) {
      boolean isPurged =
          TransitionIds.ORDER.compare(record.getTransitionId(), snapshot.purgeBoundaryId()) <= 0;
      if (!isPurged && !deletedRunIds.contains(record.getRun().getRunId())) {
        limits.add(getLimit(record));
      }
    }
    if (snapshot.state().hasRun()) {
      limits.add(snapshot.state().getRun().getFirstTransitionId());
    }
    return Collections.min(limits, TransitionIds.ORDER);
  }

  /** Returns the latest boundary that keeps the superseded run of {@code record}. */
  static TransitionId getLimit(RunRecord record) {
    // A run that one transition starts and supersedes is not in the state after it.
    TransitionId firstId = record.getRun().getFirstTransitionId();
    return firstId.equals(record.getTransitionId()) ? TransitionIds.NONE : firstId;
  }

  private static Set<String> getRunIds(List<RunRecord> records) {
    Set<String> runIds = new HashSet<>();
    records.forEach(record -> runIds.add(record.getRun().getRunId()));
    return runIds;
  }
}
