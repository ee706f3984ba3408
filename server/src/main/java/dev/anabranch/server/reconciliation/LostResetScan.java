package dev.anabranch.server.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.reconciliation.LostResetMatcher;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.WorkflowRows;
import java.util.concurrent.CompletableFuture;

/** Reads the losing branches for a {@link LostResetMatcher}. */
final class LostResetScan {
  private LostResetScan() {}

  /**
   * Completes with whether a reset on a losing branch of {@code entry} has undone {@code input}.
   */
  static CompletableFuture<Boolean> isInputUndone(
      WorkflowStore store, WorkflowEntry entry, WorkflowInput input) {
    WorkflowSnapshot snapshot = entry.createSnapshot();
    return entry
        .awaitCommit()
        .thenCompose(
            _ -> store.readRows(snapshot.key(), rows -> scanBranches(rows, snapshot, input)));
  }

  private static boolean scanBranches(
      WorkflowRows rows, WorkflowSnapshot snapshot, WorkflowInput input) {
    for (Branch loser : snapshot.tree().getLosingBranches()) {
      var matcher = new LostResetMatcher(input);
      rows.scanTransitions(
          loser.getRangesAfter(loser.findForkPoint(snapshot.getBranch())),
          transition -> {
            transition.getRecordsList().forEach(matcher::addLostRecord);
            return true;
          });
      if (matcher.isInputUndone()) {
        return true;
      }
    }
    return false;
  }
}
