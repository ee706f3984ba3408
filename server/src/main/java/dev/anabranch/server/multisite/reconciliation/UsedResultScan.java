package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Removes the salvageable results that the winning branch had used before this site stored them.
 * The state lists only the recent uses, so the branch's transitions decide. Each later use removes
 * its result, and the remaining ones are therefore unused until the workflow is flagged again.
 */
final class UsedResultScan {
  private UsedResultScan() {}

  /**
   * @param isFlaggedAgain whether the steps or the winner have changed since this call
   */
  static CompletableFuture<Void> removeUsedResults(
      WorkflowStore store, WorkflowEntry entry, BooleanSupplier isFlaggedAgain) {
    List<CompletedStep> steps =
        entry.getSalvageableSteps().stream()
            .filter(step -> step.getReceipt().hasInputKey())
            .toList();
    if (steps.isEmpty() || entry.isRebuilding() || entry.getHead().getHasOnlyUnusedResults()) {
      return completedFuture(null);
    }
    List<CompletedStep> candidates =
        steps.stream().filter(step -> CompletedInputs.canHaveUsed(entry.getState(), step)).toList();
    WorkflowKey key = entry.getKey();
    Branch winner = entry.getTree().getWinningBranch();
    TransitionId boundaryId = entry.getHead().getPurgeBoundaryId();
    CompletableFuture<List<CompletedStep>> scan =
        candidates.isEmpty()
            ? completedFuture(candidates)
            : entry
                .awaitCommit()
                .thenCompose(
                    _ ->
                        store.readRows(
                            key, rows -> selectUsedSteps(rows, winner, boundaryId, candidates)));
    return scan.thenCompose(
        usedSteps ->
            store
                .getCache()
                .useEntry(
                    key,
                    current -> {
                      if (!isFlaggedAgain.getAsBoolean() && !current.isRebuilding()) {
                        store.getWriter().removeUsedResults(current, usedSteps);
                      }
                      return completedFuture(null);
                    }));
  }

  /**
   * The state at the purge boundary stands for the transitions that it replaces. They cannot have
   * used a later result. Blocking.
   */
  private static List<CompletedStep> selectUsedSteps(
      WorkflowRows rows, Branch winner, TransitionId boundaryId, List<CompletedStep> candidates) {
    WorkflowState purgedState =
        TransitionIds.isNone(boundaryId)
            ? WorkflowState.getDefaultInstance()
            : rows.readLatestCheckpoint(winner.truncateAfter(boundaryId));
    long minVersion =
        candidates.stream()
            .mapToLong(step -> CompletedInputs.getResultOriginId(step).getFailoverVersion())
            .min()
            .orElseThrow();
    ListMultimap<Long, CompletedStep> candidatesByInputKey =
        Multimaps.index(candidates, step -> step.getReceipt().getInputKey());
    Set<Long> usedStepKeys = new HashSet<>();
    rows.scanTransitions(
        winner.ranges().stream().filter(range -> range.failoverVersion() >= minVersion).toList(),
        transition -> {
          for (CompletedStep use : Transitions.getCompletedSteps(transition)) {
            candidatesByInputKey.get(use.getReceipt().getInputKey()).stream()
                .filter(step -> CompletedInputs.isSameResult(use, step))
                .forEach(step -> usedStepKeys.add(step.getReceipt().getStepKey()));
          }
          return true;
        });
    return candidates.stream()
        .filter(
            step ->
                usedStepKeys.contains(step.getReceipt().getStepKey())
                    || (!TransitionIds.isAfter(CompletedInputs.getResultOriginId(step), boundaryId)
                        && CompletedInputs.canHaveUsed(purgedState, step)))
        .toList();
  }
}
