package dev.anabranch.server.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a step has found out about a schedule's orphans before it plans.
 *
 * @param outcomesByStartId how each orphan has ended, or empty if it is open. It lacks the orphans
 *     that were not read, and those that are missing and can still arrive
 * @param isComplete true if no further orphan can appear. Read only while actions are reserved
 */
record OrphanStates(Map<String, Optional<ClosedWorkflow>> outcomesByStartId, boolean isComplete) {
  private static final int MAX_READ_COUNT = 100;

  /** Call it on the partition's loop, with the {@code state} that {@code workflows} comes from. */
  static CompletableFuture<OrphanStates> readStates(
      Partition partition, WorkflowKey key, WorkflowState state, ScheduledWorkflows workflows) {
    List<ChildOrphaned> orphans =
        state.getOrphanedChildrenList().stream().limit(MAX_READ_COUNT).toList();
    boolean mayBeComplete =
        workflows.schedule().getProgress().getReservedActionCount() > 0
            && !partition.getLagWindows().hasOpenLagWindow(key.namespaceId());
    CompletableFuture<Boolean> isComplete =
        mayBeComplete
            ? partition.readRows(
                key,
                rows ->
                    Optional.ofNullable(rows.findHead())
                        .filter(head -> !head.getReconciling())
                        .isPresent())
            : completedFuture(false);
    return Futures.collectAll(
            orphans.stream()
                .map(
                    orphan ->
                        workflows.findClosedOrphan(
                            orphan.getWorkflowId(), ScheduleRollbacks.parseAction(orphan)))
                .toList())
        .thenCombine(
            isComplete,
            (outcomes, complete) ->
                new OrphanStates(indexOutcomes(state, orphans, outcomes), complete));
  }

  boolean knowsAllOrphans(Decision decision) {
    return isComplete
        && decision.getState().getOrphanedChildrenList().stream()
            .allMatch(orphan -> isKnown(orphan.getMessageId()));
  }

  boolean isKnown(String startId) {
    return outcomesByStartId.containsKey(startId);
  }

  boolean isOpen(String startId) {
    return isKnown(startId) && findOutcome(startId).isEmpty();
  }

  /** Returns how the orphan has ended, if it has run to its end. */
  Optional<ClosedWorkflow> findFinished(String startId) {
    return findOutcome(startId).filter(closed -> !closed.isMissing() && !closed.isRolledBack());
  }

  private Optional<ClosedWorkflow> findOutcome(String startId) {
    return outcomesByStartId.getOrDefault(startId, Optional.empty());
  }

  private static Map<String, Optional<ClosedWorkflow>> indexOutcomes(
      WorkflowState state, List<ChildOrphaned> orphans, List<Optional<ClosedWorkflow>> outcomes) {
    Map<String, Optional<ClosedWorkflow>> outcomesByStartId = new HashMap<>();
    for (int index = 0; index < orphans.size(); index++) {
      String startId = orphans.get(index).getMessageId();
      // The command that suspends an orphan stays in the outbox while its target can be stranded.
      boolean canArrive =
          outcomes.get(index).filter(ClosedWorkflow::isMissing).isPresent()
              && ChildModes.findUnconfirmedCommand(state, startId) != null;
      if (!canArrive) {
        outcomesByStartId.put(startId, outcomes.get(index));
      }
    }
    return outcomesByStartId;
  }
}
