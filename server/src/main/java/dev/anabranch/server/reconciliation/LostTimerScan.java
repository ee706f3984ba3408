package dev.anabranch.server.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.reconciliation.LostTimerWait;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.WorkflowRows;
import java.util.concurrent.CompletableFuture;

/** Reads both branches for a {@link LostTimerWait}, because no row keeps the timers that fired. */
final class LostTimerScan {
  private static final int TRANSITIONS_PER_COST_UNIT = 32;

  private final WorkflowSnapshot snapshot;
  private final TransitionId originId;
  private int transitionCount;

  private LostTimerScan(WorkflowSnapshot snapshot, TransitionId originId) {
    this.snapshot = snapshot;
    this.originId = originId;
  }

  /** Completes with whether {@code input} awaits a timer in the present state of {@code entry}. */
  static CompletableFuture<Boolean> awaitsTimer(
      WorkflowStore store, WorkflowEntry entry, WorkflowInput input) {
    var scan = new LostTimerScan(entry.createSnapshot(), input.getReceipt().getOriginId());
    return entry
        .awaitCommit()
        .thenCompose(_ -> store.readRows(scan.snapshot.key(), scan::compareBranches))
        .thenApply(
            isPending -> {
              store.getPacer().chargeCost(scan.transitionCount / TRANSITIONS_PER_COST_UNIT);
              return isPending;
            });
  }

  private boolean compareBranches(WorkflowRows rows) {
    if (!snapshot.tree().contains(originId)) {
      return false;
    }
    Branch loser = snapshot.tree().getBranch(originId);
    Branch winner = snapshot.getBranch();
    TransitionId forkId = loser.findForkPoint(winner);
    var wait = new LostTimerWait(snapshot.state().getRun());
    rows.scanTransitions(
        loser.getRangesAfter(forkId),
        transition -> {
          transitionCount++;
          if (!transition.getId().equals(originId)) {
            wait.addLostTransition(transition);
          }
          return true;
        });
    if (wait.hasRemainingTimers()) {
      rows.scanTransitions(
          winner.getRangesAfter(forkId),
          transition -> {
            transitionCount++;
            wait.addWinningTransition(transition);
            return wait.hasRemainingTimers();
          });
    }
    return wait.isPending();
  }
}
