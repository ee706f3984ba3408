package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;

/**
 * Rebuilds a short history of one run in the commit of its branch switch (R3). Compared with a
 * {@link Rebuild}, that saves a read and a commit, and never blocks the workflow.
 */
final class InlineRebuild {
  /** The reads for many switches start together, before the pacer has charged their folds. */
  private static final int MAX_HISTORY_BYTES = 32 << 10;

  private InlineRebuild() {}

  /** Call it before the switch. */
  static boolean isApplicable(WorkflowStore store, WorkflowEntry entry) {
    long maxBytes =
        Math.min(MAX_HISTORY_BYTES, store.getContext().getOptions().checkpointIntervalBytes());
    return isCurrentAndUnpurged(entry)
        && entry.getState().hasRun()
        && entry.getState().getRun().getHistorySizeBytes() <= maxBytes
        && Rebuild.hasOneRun(entry.getState(), entry.getTree().getWinningBranch());
  }

  /** Folds {@code parentBranch}, which ends at the parent of the new winner. Blocking. */
  static BranchFold foldToParent(WorkflowRows rows, Branch parentBranch) {
    return new BranchFold(WorkflowState.getDefaultInstance()).foldSlice(rows, parentBranch);
  }

  /**
   * Applies {@code winner}, which the tree has just stored, and makes the result the entry's state.
   * Returns false, without a change of the entry, if the workflow needs a {@link Rebuild}.
   */
  static boolean tryFinishRebuild(
      WorkflowStore store, WorkflowEntry entry, BranchFold fold, Transition winner) {
    store
        .getPacer()
        .chargeCost(BackgroundPacer.getCost(fold.getTransitionCount(), fold.getByteCount()));
    if (!isCurrentAndUnpurged(entry)
        || entry.mayHaveLegacySteps()
        || !fold.addTransition(winner)
        || !fold.getRunRecords().isEmpty()) {
      return false;
    }
    RunState oldRun = entry.getState().getRun();
    RunState newRun = fold.getState().getRun();
    if (!oldRun.getFirstTransitionId().equals(newRun.getFirstTransitionId())) {
      return false;
    }
    store
        .getHeads()
        .finishRebuild(
            entry, fold.getState(), List.of(new RunChange(oldRun, newRun)), fold.getByteCount());
    store.getContext().getMetrics().rebuilds().increment();
    store.getContext().getMetrics().rebuiltTransitions().increment(fold.getTransitionCount());
    return true;
  }

  private static boolean isCurrentAndUnpurged(WorkflowEntry entry) {
    return !entry.isRebuilding()
        && TransitionIds.isNone(entry.getHead().getPurgeBoundaryId())
        && TransitionIds.isNone(entry.getHead().getGcWatermarkId());
  }
}
