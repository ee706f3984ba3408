package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.TransitionRow;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Plans the purge of a deletion without reading the runs that remain after the oldest one. It
 * follows the winning branch from the purge boundary: the transition that supersedes a run starts
 * the next one. A boundary that is a deletion precedes the first start.
 *
 * <p>It finds no row of a losing branch or before the boundary, and no successor of a run after the
 * boundary that was current when it was deleted. In these cases there is no plan, and the purge
 * reads all run rows.
 */
final class OldestRunScan {
  private static final int RUN_COST = 1;

  /** Only deletions and the receipts of refused requests follow the deletion of a current run. */
  private static final int MAX_TRANSITIONS_BETWEEN_RUNS = 16;

  private final WorkflowStore store;
  private final WorkflowKey key;
  private final WorkflowSnapshot snapshot;
  private final Branch winner;
  private final Branch settledBranch;
  private final PurgeCandidates candidates;

  /** The runs of the request's deletion whose rows have not been read. */
  private final Set<String> unreadRunIds = new HashSet<>();

  private TransitionId nextStartId = TransitionIds.NONE;

  private enum Progress {
    CONTINUES,
    COMPLETE,
    NEEDS_ALL_RUNS
  }

  OldestRunScan(WorkflowStore store, WorkflowSnapshot snapshot, TransitionId settledId) {
    this.store = store;
    this.key = snapshot.key();
    this.snapshot = snapshot;
    this.winner = snapshot.getBranch();
    this.settledBranch = winner.truncateAfter(settledId);
    this.candidates = new PurgeCandidates(snapshot, settledId);
  }

  /** Call it once, after the transitions of the snapshot have committed. */
  CompletableFuture<Optional<PurgePlan>> findPlan(TransitionId requestId) {
    return store
        .getSession()
        .read(reader -> readRequest(reader, requestId))
        .thenCompose(this::continueScan);
  }

  private Progress readRequest(GroupReader reader, TransitionId requestId) {
    TransitionId boundaryId = snapshot.purgeBoundaryId();
    WorkflowRows rows = new WorkflowRows(reader, key);
    if (!winner.contains(requestId)
        || !TransitionIds.isAfter(requestId, boundaryId)
        || hasTransitionBefore(rows, boundaryId)) {
      return Progress.NEEDS_ALL_RUNS;
    }
    Transition request = rows.findTransition(requestId);
    if (request != null) {
      unreadRunIds.addAll(Transitions.getDeletedRunIds(request));
    }
    nextStartId =
        TransitionIds.isNone(boundaryId) ? winner.ranges().getFirst().getFirstId() : boundaryId;
    return unreadRunIds.isEmpty() ? Progress.NEEDS_ALL_RUNS : Progress.CONTINUES;
  }

  private static boolean hasTransitionBefore(WorkflowRows rows, TransitionId id) {
    List<TransitionRow> firstRows = new ArrayList<>(1);
    rows.visitAllBranches(TransitionIds.NONE, id, row -> !firstRows.add(row));
    return !firstRows.isEmpty() && firstRows.getFirst().compareId(id) < 0;
  }

  private CompletableFuture<Optional<PurgePlan>> continueScan(Progress progress) {
    return switch (progress) {
      case CONTINUES ->
          store
              .getPacer()
              .acquirePermit(RUN_COST)
              .thenCompose(_ -> store.readRows(key, this::readNextRun))
              .thenCompose(this::continueScan);
      case COMPLETE ->
          completedFuture(
              Optional.of(candidates.createPlan()).filter(plan -> !purgesLosingBranch(plan)));
      case NEEDS_ALL_RUNS -> completedFuture(Optional.empty());
    };
  }

  private Progress readNextRun(WorkflowRows rows) {
    Transition start = findNextStart(rows);
    List<TransitionRecord> runStarts = start == null ? List.of() : listRunStarts(start);
    if (start == null || runStarts.size() != 1) {
      return Progress.NEEDS_ALL_RUNS;
    }
    TransitionId startId = start.getId();
    String runId = runStarts.getFirst().getRunStarted().getRunId();
    List<RunRecord> records = rows.readRunRecords(runId);
    List<RunRecord> superseded =
        RunRecords.filterRecords(records, RunFate.RUN_FATE_SUPERSEDED, winner);
    boolean isCurrent = startId.equals(snapshot.state().getRun().getFirstTransitionId());
    if (!isCurrent
        && (superseded.size() != 1
            || !startId.equals(superseded.getFirst().getRun().getFirstTransitionId()))) {
      return Progress.NEEDS_ALL_RUNS;
    }
    candidates.addRun(records);
    unreadRunIds.remove(runId);
    if (isCurrent
        || RunRecords.filterRecords(records, RunFate.RUN_FATE_DELETED, settledBranch).isEmpty()) {
      unreadRunIds.stream().sorted().map(rows::readRunRecords).forEach(candidates::addRun);
      return Progress.COMPLETE;
    }
    nextStartId = superseded.getFirst().getTransitionId();
    return Progress.CONTINUES;
  }

  /** Returns the first transition from {@link #nextStartId} on that starts a run, if it is near. */
  private @Nullable Transition findNextStart(WorkflowRows rows) {
    List<Transition> transitions = new ArrayList<>(1);
    if (winner.contains(nextStartId)) {
      rows.scanTransitions(
          winner.getRangesFrom(nextStartId),
          transition ->
              transitions.add(transition)
                  && listRunStarts(transition).isEmpty()
                  && transitions.size() < MAX_TRANSITIONS_BETWEEN_RUNS);
    }
    return transitions.isEmpty() || !transitions.getFirst().getId().equals(nextStartId)
        ? null
        : transitions.getLast();
  }

  private static List<TransitionRecord> listRunStarts(Transition transition) {
    return transition.getRecordsList().stream().filter(TransitionRecord::hasRunStarted).toList();
  }

  private boolean purgesLosingBranch(PurgePlan plan) {
    return snapshot.tree().getLosingBranches().stream()
        .anyMatch(
            loser ->
                !TransitionIds.isAfter(snapshot.purgeBoundaryId(), loser.getTipId())
                    && !TransitionIds.isAfter(loser.findForkPoint(winner), plan.boundaryId()));
  }
}
