package dev.anabranch.server.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Deletes runs. Confined to the partition's loop.
 *
 * <p>The row of an earlier run is read before the decision, and a run that is deleted twice would
 * be subtracted twice from the counts. The deletions of one workflow ID therefore run one at a
 * time, and the row is read again if another site's transitions can have arrived since.
 */
final class RunDeletions {
  private final WorkflowStore store;
  private final Map<WorkflowKey, CompletableFuture<Void>> lastDeletions = new HashMap<>();

  RunDeletions(WorkflowStore store) {
    this.store = store;
  }

  CompletableFuture<Void> deleteRun(WorkflowKey key, String runId, Predicate<RunState> condition) {
    CompletableFuture<Void> deletion =
        lastDeletions
            .getOrDefault(key, completedFuture(null))
            .exceptionally(_ -> null)
            .thenCompose(_ -> readAndDelete(key, runId, condition));
    lastDeletions.put(key, deletion);
    return deletion.whenComplete((_, _) -> lastDeletions.remove(key, deletion));
  }

  private CompletableFuture<Void> readAndDelete(
      WorkflowKey key, String runId, Predicate<RunState> condition) {
    return store
        .readWorkflow(key)
        .thenCompose(
            snapshot ->
                store
                    .resolveRun(snapshot, runId)
                    .thenCompose(
                        record ->
                            store.updateWorkflow(
                                key,
                                update -> decideDeletion(update, snapshot, record, condition))))
        .thenCompose(
            isDecided -> isDecided ? completedFuture(null) : readAndDelete(key, runId, condition));
  }

  /** Returns false if the workflow has changed so that {@code record} must be read again. */
  private static boolean decideDeletion(
      WorkflowTransaction update,
      WorkflowSnapshot snapshot,
      RunRecord record,
      Predicate<RunState> condition) {
    Decision decision = update.getDecision();
    boolean wasCurrent = record.getFate() == RunFate.RUN_FATE_UNSPECIFIED;
    RunState run = wasCurrent ? decision.getRun() : record.getRun();
    TransitionId readTipId = snapshot.state().getTipId();
    boolean hasOnlyLocalChanges =
        readTipId.getFailoverVersion() == decision.getFailoverVersion()
            || readTipId.equals(decision.getState().getTipId());
    if (!hasOnlyLocalChanges
        || !update.isOnWinningBranch(readTipId)
        || !run.getRunId().equals(record.getRun().getRunId())) {
      return false;
    }
    if (condition.test(run)) {
      // A client's deletion has claimed an open run. That of retention would roll back its tail.
      if (decision.hasOpenRun() && (update.canStartArrive() || update.awaitsOwnTail())) {
        throw new ApiException(
            Code.UNAVAILABLE,
            "A stranded tail can still extend workflow %s.".formatted(decision.getWorkflowId()),
            RetryAtClient.getDefaultInstance());
      }
      update.deleteRun(run, /* isSuperseded= */ record.getFate() == RunFate.RUN_FATE_SUPERSEDED);
    }
    return true;
  }
}
