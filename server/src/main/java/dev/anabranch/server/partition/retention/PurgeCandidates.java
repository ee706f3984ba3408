package dev.anabranch.server.partition.retention;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the run rows that a {@link PurgePlan} depends on. Of the runs that certainly remain, only
 * the oldest one limits the purge.
 */
final class PurgeCandidates {
  private final WorkflowSnapshot snapshot;
  private final Branch winner;
  private final TransitionId settledId;
  private final List<RunRecord> records = new ArrayList<>();
  private @Nullable RunRecord oldestRemainingRun;

  PurgeCandidates(WorkflowSnapshot snapshot, TransitionId settledId) {
    this.snapshot = snapshot;
    this.winner = snapshot.getBranch();
    this.settledId = settledId;
  }

  /** Takes all rows of one run ID. */
  void addRun(List<RunRecord> runRecords) {
    List<RunRecord> superseded =
        RunRecords.filterRecords(runRecords, RunFate.RUN_FATE_SUPERSEDED, winner);
    if (superseded.size() != 1 || !runRecords.stream().allMatch(this::isRetained)) {
      runRecords.forEach(record -> records.add(keepIds(record)));
    } else if (oldestRemainingRun == null
        || TransitionIds.isAfter(
            PurgePlan.getLimit(oldestRemainingRun), PurgePlan.getLimit(superseded.getFirst()))) {
      oldestRemainingRun = keepIds(superseded.getFirst());
    }
  }

  PurgePlan createPlan() {
    List<RunRecord> selectedRecords = new ArrayList<>(records);
    if (oldestRemainingRun != null) {
      selectedRecords.add(oldestRemainingRun);
    }
    return PurgePlan.createPlan(snapshot, selectedRecords, settledId);
  }

  private boolean isRetained(RunRecord record) {
    TransitionId id = record.getTransitionId();
    return winner.contains(id)
        && TransitionIds.isAfter(id, snapshot.purgeBoundaryId())
        && (record.getFate() == RunFate.RUN_FATE_SUPERSEDED
            || (record.getFate() == RunFate.RUN_FATE_DELETED
                && TransitionIds.isAfter(id, settledId)));
  }

  private static RunRecord keepIds(RunRecord record) {
    RunState run =
        RunState.newBuilder()
            .setRunId(record.getRun().getRunId())
            .setFirstTransitionId(record.getRun().getFirstTransitionId())
            .build();
    return RunRecords.createRecord(record.getFate(), record.getTransitionId(), run);
  }
}
