package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartIndex;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a decision the request table with the entry of the start or reset {@code requestId}.
 *
 * <p>Releases before 0.4.0 wrote no such entry. For a workflow ID that they have used, it is
 * derived from the rows of all earlier runs. The first attempt of a start omits that scan, as it
 * did there.
 */
public record StartLookup(LeaderCall call, String requestId) {
  /** Like {@link LeaderCall#updateWorkflow}. */
  public <R> CompletableFuture<R> decideStart(
      BiFunction<WorkflowTransaction, RequestTable, R> handler) {
    return call.isRetry() ? decideAfterScan(handler) : decideWithEntry(null, handler);
  }

  /** Returns {@code result}, whose run must not turn out to have closed before the request. */
  public static StartResult claimJoinedRun(Decision decision, StartResult result) {
    if (!result.started() && decision.hasOpenRun()) {
      decision.claimVersion();
    }
    return result;
  }

  /** Returns the result that the request has had on the winning branch. */
  public CompletableFuture<Optional<StartResult>> findEarlierResult() {
    return decideAfterScan(
        (update, table) ->
            Optional.ofNullable(
                StartIndex.findResult(update.getDecision().getState(), requestId, table)));
  }

  private <R> CompletableFuture<R> decideAfterScan(
      BiFunction<WorkflowTransaction, RequestTable, R> handler) {
    Partition partition = call.getPartition();
    return partition
        .getWriteLease()
        .awaitWritable(call.getKey().namespaceId())
        .thenCompose(_ -> partition.readWorkflow(call.getKey()))
        .thenCompose(
            snapshot -> {
              Branch branch = snapshot.getBranch();
              return StartIndex.hasUnlistedStarts(snapshot.state())
                  ? partition.readRows(call.getKey(), rows -> deriveEntry(rows, branch))
                  : completedFuture(Optional.<InputOccurrence>empty());
            })
        .thenCompose(entry -> decideWithEntry(entry.orElse(null), handler));
  }

  private <R> CompletableFuture<R> decideWithEntry(
      @Nullable InputOccurrence derivedEntry,
      BiFunction<WorkflowTransaction, RequestTable, R> handler) {
    String startKey = InputIds.forStart(requestId);
    return call.updateWorkflow(
        List.of(startKey),
        update -> {
          boolean isValid =
              derivedEntry != null && update.isOnWinningBranch(derivedEntry.getTransitionId());
          return handler.apply(
              update,
              key -> isValid && key.equals(startKey) ? derivedEntry : update.findInput(key));
        });
  }

  private Optional<InputOccurrence> deriveEntry(WorkflowRows rows, Branch branch) {
    List<InputOccurrence> entries = new ArrayList<>(1);
    rows.hasRunRecord(
        record -> {
          StartResult result = StartHandler.findEarlierResult(record.getRun(), requestId);
          return result != null
              && record.getFate() == RunFate.RUN_FATE_SUPERSEDED
              && branch.contains(record.getTransitionId())
              && entries.add(
                  InputOccurrence.newBuilder()
                      .setTransitionId(record.getTransitionId())
                      .setCallResult(result.toStored().toByteString())
                      .build());
        });
    return entries.stream().findFirst();
  }
}
