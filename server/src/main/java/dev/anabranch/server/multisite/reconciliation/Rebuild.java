package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.FoldFailure;
import dev.anabranch.server.partition.IndexUpdater;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.RunRecordScan;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Folds the winning branch of one workflow into its state (R3), off the loop, in paced slices.
 *
 * <p>The tree can change between slices. If the partial state is still on the winning branch the
 * fold continues, and otherwise it starts again. The rebuild ends only in a loop task in which the
 * fold has reached the winning tip. Until then the head row keeps an older state, which the derived
 * indexes reflect, so the next leader repeats the rebuild with the same result. If the index rows
 * of many runs change, that state advances in several commits, with an {@link IndexUpdater}.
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

  /** Present once the run rows have been scanned for an ancestor of {@code state}. */
  private @Nullable ChangedRuns changedRuns;

  private @Nullable LegacyStepScan stepScan;
  private long bytesSinceCheckpoint;
  private @Nullable CompletableFuture<Void> pause;
  private boolean isUrgent;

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
    if (stepScan != null) {
      stepScan.addArrival(transition);
    }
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
    if (entry.getHead().hasIndexUpdate()) {
      continueAfter(IndexUpdater.finishUpdate(store, entry.getKey(), this::acquirePermit));
      return;
    }
    if (BranchRepair.isRequired(entry)) {
      repairBranch();
      return;
    }
    Branch winner = entry.getTree().getWinningBranch();
    WorkflowState oldState = entry.getState();
    TransitionId boundaryId = entry.getHead().getPurgeBoundaryId();
    WorkflowState partialState =
        state != null && canContinue(state, winner, boundaryId) ? state : null;
    if (partialState == null) {
      changedRuns = null;
    }
    ChangedRuns scannedRuns = changedRuns;
    arrivals.clear();
    Function<WorkflowRows, BranchFold> readSlice =
        rows -> {
          WorkflowState base =
              partialState != null
                  ? partialState
                  : findBaseState(rows, winner, oldState, boundaryId);
          BranchFold fold = new BranchFold(base).foldSlice(rows, winner);
          if (scannedRuns != null) {
            scannedRuns.readRuns(rows, fold);
          }
          return fold;
        };
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        entry.awaitCommit().thenCompose(_ -> store.readRows(entry.getKey(), readSlice)),
        fold -> finishSlice(fold, winner),
        result::completeExceptionally);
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

  private void finishSlice(BranchFold fold, Branch foldedBranch) {
    Branch winner = entry.getTree().getWinningBranch();
    if (BranchRepair.isRequired(entry)) {
      repairBranch();
      return;
    }
    boolean isCurrent = winner.contains(foldedBranch.getTipId());
    boolean hasReachedTip = isCurrent && fold.hasReached(foldedBranch);
    if (changedRuns != null && !changedRuns.isValid(entry)) {
      changedRuns = null;
    }
    ChangedRuns runs = changedRuns;
    if (runs == null
        && hasReachedTip
        && hasOneRun(entry.getState(), foldedBranch)
        && hasOneRun(fold.getState(), foldedBranch)) {
      runs = createChangedRuns(fold.getState());
    }
    if (hasReachedTip) {
      foldArrivals(fold, winner);
    }
    writeProgress(fold);
    if (runs != null) {
      runs.addFoldedRecords(fold.getRunRecords());
    }
    int cost =
        FIXED_SLICE_COST + BackgroundPacer.getCost(fold.getTransitionCount(), fold.getByteCount());
    if (isCurrent && fold.getFailure().isPresent()) {
      result.complete(fold.getFailure());
    } else if (hasReachedTip && runs == null) {
      continueAfter(scanRuns(fold.getState(), cost));
    } else if (hasReachedTip && requiresStepScan()) {
      LegacyStepScan scan =
          new LegacyStepScan(
              entry.getTree(),
              fold.getState().getRun(),
              OmittedResults.forDeployment(store.getContext()));
      stepScan = scan;
      continueAfter(acquirePermit(cost).thenCompose(_ -> scan.replaceSteps(store, entry)));
    } else if (hasReachedTip && runs != null && fold.hasReached(winner)) {
      store.getPacer().chargeCost(cost);
      store
          .getHeads()
          .finishRebuild(
              entry,
              fold.getState(),
              runs.listChanges(entry, fold.getState()),
              bytesSinceCheckpoint);
      result.complete(Optional.empty());
    } else {
      if (runs != null && runs.isFull() && isCurrent) {
        commitChanges(runs, fold.getState());
      }
      continueAfter(acquirePermit(cost));
    }
  }

  private boolean requiresStepScan() {
    return entry.mayHaveLegacySteps() && (stepScan == null || !stepScan.isValid(entry.getTree()));
  }

  private void foldArrivals(BranchFold fold, Branch winner) {
    // A switch since the slice began leaves some of them on a losing branch, and omits one.
    for (Transition arrival : arrivals) {
      if (winner.contains(arrival.getId())
          && TransitionIds.isSame(arrival.getParentId(), fold.getState().getTipId())
          // The next slice reads the rows of a deleted run.
          && Transitions.getDeletedRunIds(arrival).isEmpty()) {
        fold.addTransition(arrival);
      }
    }
  }

  private CompletableFuture<Void> scanRuns(WorkflowState foldedState, int sliceCost) {
    ChangedRuns runs = createChangedRuns(foldedState);
    return acquirePermit(sliceCost)
        .thenCompose(_ -> entry.awaitCommit())
        .thenCompose(
            _ ->
                RunRecordScan.visitRuns(
                    store, entry.getKey(), this::acquirePermit, runs::addScannedRun))
        .thenRun(
            () -> {
              changedRuns = runs.isValid(entry) ? runs : null;
              if (changedRuns != null && runs.isFull()) {
                commitChanges(runs, foldedState);
              }
            });
  }

  /** Makes {@code foldedState} the entry's state, so that only later changes remain in memory. */
  private void commitChanges(ChangedRuns runs, WorkflowState foldedState) {
    store
        .getHeads()
        .advanceRebuild(
            entry, foldedState, runs.listChanges(entry, foldedState), runs.findRemainingUpdate());
    changedRuns = createChangedRuns(foldedState);
  }

  private ChangedRuns createChangedRuns(WorkflowState foldedState) {
    return new ChangedRuns(entry, foldedState, IndexUpdater.MAX_PAGE_INDEX_BYTES);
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

  private CompletableFuture<Void> acquirePermit(int cost) {
    if (isUrgent) {
      store.getPacer().chargeCost(cost);
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> permit = store.getPacer().acquirePermit(cost);
    pause = permit;
    return permit;
  }

  private void continueAfter(CompletableFuture<Void> step) {
    Futures.handleOrHalt(
        store.getContext().getRuntime(), step, _ -> runSlice(), result::completeExceptionally);
  }
}
