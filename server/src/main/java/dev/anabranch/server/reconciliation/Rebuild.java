package dev.anabranch.server.reconciliation;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.BackgroundPacer;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.FoldFailure;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.StateChange.RunChange;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Folds the winning branch of one workflow into its state (R3), off the loop, in paced slices.
 *
 * <p>The tree can change between slices. If the partial state is still on the winning branch the
 * fold continues, and otherwise it starts again. The entry's state is replaced only in a loop task
 * in which the fold has reached the winning tip. Until then the head row keeps the old state, which
 * the derived indexes reflect, so the next leader repeats the rebuild with the same result.
 */
final class Rebuild {
  // Transitions can arrive faster than a slice and a commit take. Up to this many are
  // therefore folded on the loop, so that the rebuild reaches the tip.
  private static final int MAX_BUFFERED_TRANSITIONS = 256;
  // Folding so short a history from the root costs less than a search for a checkpoint.
  private static final int MAX_BYTES_WITHOUT_CHECKPOINT = 8 << 10;
  private static final int FIXED_SLICE_COST = 4;

  private final WorkflowStore store;
  private final Supplier<BranchRepair> repairFactory;
  private final WorkflowWriter writer;
  private final WorkflowEntry entry;
  private final CompletableFuture<Optional<FoldFailure>> result = new CompletableFuture<>();
  private final List<Transition> arrivals = new ArrayList<>();
  private @Nullable WorkflowState state;
  private long bytesSinceCheckpoint;
  private @Nullable CompletableFuture<Void> pause;
  private boolean isUrgent;

  private record SliceResult(BranchFold fold, List<RunRecord> storedRuns) {}

  Rebuild(WorkflowStore store, WorkflowEntry entry, Supplier<BranchRepair> repairFactory) {
    this.repairFactory = repairFactory;
    this.store = store;
    this.writer = store.getWriter();
    this.entry = entry;
  }

  /**
   * Starts the fold. The result is empty once the entry has the winning state, and otherwise says
   * why it cannot. It completes in the same loop task.
   */
  CompletableFuture<Optional<FoldFailure>> start() {
    runSlice();
    return result;
  }

  /** Stops waiting for the pacer, because a request waits for this workflow. */
  void expediteRebuild() {
    isUrgent = true;
    if (pause != null) {
      pause.complete(null);
    }
  }

  /** Notes a transition that has just extended the winning branch. */
  void addArrival(Transition transition) {
    if (arrivals.size() < MAX_BUFFERED_TRANSITIONS) {
      arrivals.add(transition);
    }
  }

  private void repairBranch() {
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        repairFactory.get().repairBranch(),
        isRepaired -> {
          state = null;
          if (isRepaired) {
            runSlice();
          } else {
            result.complete(Optional.of(new FoldFailure.MissingHistory()));
          }
        },
        result::completeExceptionally);
  }

  private void runSlice() {
    if (BranchRepair.isRequired(entry)) {
      repairBranch();
      return;
    }
    Branch winner = entry.getTree().getWinningBranch();
    WorkflowState oldState = entry.getState();
    TransitionId boundaryId = entry.getHead().getPurgeBoundaryId();
    WorkflowState partialState =
        state != null && canContinue(state, winner, boundaryId) ? state : null;
    arrivals.clear();
    CompletableFuture<SliceResult> slice =
        entry
            .awaitCommit()
            .thenCompose(
                _ ->
                    store.readRows(
                        entry.getKey(),
                        rows -> readSlice(rows, winner, oldState, partialState, boundaryId)));
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        slice,
        sliceResult -> finishSlice(sliceResult, winner),
        result::completeExceptionally);
  }

  private SliceResult readSlice(
      WorkflowRows rows,
      Branch winner,
      WorkflowState oldState,
      @Nullable WorkflowState partialState,
      TransitionId boundaryId) {
    WorkflowState base =
        partialState != null ? partialState : findBaseState(rows, winner, oldState, boundaryId);
    BranchFold fold = new BranchFold(base).foldSlice(rows, winner);
    boolean hasOtherRuns = !hasOneRun(oldState, winner) || !hasOneRun(fold.getState(), winner);
    return new SliceResult(
        fold, hasOtherRuns && fold.hasReached(winner) ? rows.readAllRunRecords() : List.of());
  }

  private WorkflowState findBaseState(
      WorkflowRows rows, Branch winner, WorkflowState oldState, TransitionId boundaryId) {
    if (!store.getContext().getOptions().rebuildFromCheckpoints()) {
      return rows.readLatestCheckpoint(winner.truncateAfter(boundaryId));
    }
    if (canContinue(oldState, winner, boundaryId)) {
      return oldState;
    }
    boolean isShort =
        TransitionIds.isNone(boundaryId)
            && hasOneRun(oldState, winner)
            && oldState.getRun().getHistorySizeBytes() <= MAX_BYTES_WITHOUT_CHECKPOINT;
    return isShort ? WorkflowState.getDefaultInstance() : rows.readLatestCheckpoint(winner);
  }

  /** Returns whether the run of {@code folded} began at the root of {@code winner}. */
  static boolean hasOneRun(WorkflowState folded, Branch winner) {
    return TransitionIds.isSame(
        folded.getRun().getFirstTransitionId(), winner.ranges().getFirst().getFirstId());
  }

  /** Returns whether {@code winner} passes through {@code base} and is stored from there on. */
  private static boolean canContinue(WorkflowState base, Branch winner, TransitionId boundaryId) {
    return winner.contains(base.getTipId())
        && (!winner.contains(boundaryId)
            || TransitionIds.ORDER.compare(base.getTipId(), boundaryId) >= 0);
  }

  private void finishSlice(SliceResult slice, Branch foldedBranch) {
    BranchFold fold = slice.fold();
    Branch winner = entry.getTree().getWinningBranch();
    if (BranchRepair.isRequired(entry)) {
      repairBranch();
      return;
    }
    boolean isCurrent = winner.contains(foldedBranch.getTipId());
    boolean hasReadRuns = fold.hasReached(foldedBranch);
    if (isCurrent && hasReadRuns) {
      // A switch since the slice began leaves some of them on a losing branch, and omits one.
      for (Transition arrival : arrivals) {
        if (winner.contains(arrival.getId())
            && TransitionIds.isSame(arrival.getParentId(), fold.getState().getTipId())) {
          fold.addTransition(arrival);
        }
      }
    }
    writeProgress(fold);
    int cost =
        FIXED_SLICE_COST + BackgroundPacer.getCost(fold.getTransitionCount(), fold.getByteCount());
    if (isCurrent && fold.getFailure().isPresent()) {
      result.complete(fold.getFailure());
    } else if (hasReadRuns && fold.hasReached(winner)) {
      store.getPacer().chargeCost(cost);
      List<RunRecord> runs = new ArrayList<>(slice.storedRuns());
      runs.addAll(fold.getRunRecords());
      store
          .getHeads()
          .finishRebuild(
              entry, fold.getState(), getRunChanges(runs, fold.getState()), bytesSinceCheckpoint);
      result.complete(Optional.empty());
    } else {
      continueAfterPause(cost);
    }
  }

  private void writeProgress(BranchFold fold) {
    state = fold.getState();
    bytesSinceCheckpoint += fold.getByteCount();
    store.getContext().getMetrics().rebuiltTransitions().increment(fold.getTransitionCount());
    // A later rebuild can start at a checkpoint, so the run rows before it commit no later.
    writer.writeRunRecords(entry, fold.getRunRecords());
    if (writer.isCheckpointDue(bytesSinceCheckpoint, fold.getState())) {
      writer.writeCheckpoint(entry, fold.getState());
      bytesSinceCheckpoint = 0;
    }
  }

  private void continueAfterPause(int cost) {
    if (isUrgent) {
      store.getPacer().chargeCost(cost);
      runSlice();
      return;
    }
    pause = store.getPacer().acquirePermit(cost);
    Futures.handleOrHalt(
        store.getContext().getRuntime(), pause, _ -> runSlice(), result::completeExceptionally);
  }

  private List<RunChange> getRunChanges(List<RunRecord> records, WorkflowState newState) {
    WorkflowHeadOrBuilder head = entry.getHead();
    TransitionId oldBoundaryId =
        head.hasIndexedBoundaryId() ? head.getIndexedBoundaryId() : head.getPurgeBoundaryId();
    Map<String, RunState> oldRuns = getVisibleRuns(records, entry.getState(), oldBoundaryId);
    List<RunChange> changes = new ArrayList<>();
    getVisibleRuns(records, newState, head.getPurgeBoundaryId())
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

  private Map<String, RunState> getVisibleRuns(
      List<RunRecord> records, WorkflowState folded, TransitionId boundaryId) {
    Branch branch = entry.getTree().getBranch(folded.getTipId());
    Map<String, RunState> runs = RunRecords.selectSupersededRuns(records, branch, boundaryId);
    if (folded.hasRun()) {
      runs.put(folded.getRun().getRunId(), folded.getRun());
    }
    return runs;
  }
}
