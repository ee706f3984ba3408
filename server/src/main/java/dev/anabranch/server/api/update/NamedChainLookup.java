package dev.anabranch.server.api.update;

import com.google.rpc.Code;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.StartIndex;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateDelivery;
import dev.anabranch.engine.update.UpdateIndex;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the update {@code updateId} in the chain of a named run, which can have been replaced. */
record NamedChainLookup(LeaderCall call, String updateId) {
  /** An empty {@code runId} names the current run. */
  CompletableFuture<Optional<UpdateDelivery>> findDelivery(String runId) {
    return readRunOrItsId(runId)
        .thenCompose(
            namedRun ->
                readTable(table -> StartIndex.findLastOriginRunId(namedRun, table))
                    .thenCompose(this::readRunOrItsId)
                    .thenCompose(
                        lastOrigin ->
                            readTable(
                                table ->
                                    findDeliveryOfRun(lastOrigin, table)
                                        .or(() -> findDeliveryOfRun(namedRun, table)))));
  }

  /** Returns the entries of the update in all chains, that of the last chain first. */
  CompletableFuture<List<UpdateDelivery>> listDeliveries() {
    return findDelivery(/* runId= */ "")
        .thenCompose(
            last ->
                call.getPartition()
                    .readRows(
                        call.getKey(),
                        rows ->
                            Stream.concat(last.stream(), readDeliveries(rows))
                                .distinct()
                                .toList()));
  }

  private Stream<UpdateDelivery> readDeliveries(WorkflowRows rows) {
    RequestTable table = InputLookup.openTable(rows);
    return rows.listInputIdPrefixes(InputIds.UPDATE_PREFIX).stream()
        .map(prefix -> prefix.substring(InputIds.UPDATE_PREFIX.length(), prefix.length() - 1))
        .flatMap(
            originRunId ->
                Stream.ofNullable(UpdateIndex.findDeliveryOfOrigin(originRunId, updateId, table)));
  }

  private Optional<UpdateDelivery> findDeliveryOfRun(RunState run, RequestTable table) {
    return Optional.ofNullable(
        run.getRunId().equals(Runs.getFirstRunId(run))
            ? UpdateIndex.findDeliveryOfOrigin(run.getRunId(), updateId, table)
            : UpdateIndex.findDelivery(run, updateId, table));
  }

  /** The table outlives a deleted run, and has entries under its ID if it was an origin. */
  CompletableFuture<RunState> readRunOrItsId(String runId) {
    return call.getPartition()
        .readRun(call.getKey(), runId)
        .exceptionallyCompose(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return call.getPartition()
                  .readWorkflow(call.getKey())
                  .thenApply(
                      snapshot -> describeDeletedRun(snapshot.state().getDeletedRun(), runId));
            });
  }

  private static RunState describeDeletedRun(RunState lastDeletedRun, String runId) {
    if (!lastDeletedRun.getRunId().isEmpty()
        && (runId.isEmpty() || runId.equals(lastDeletedRun.getRunId()))) {
      return lastDeletedRun;
    }
    RunState.Builder run = RunState.newBuilder().setRunId(runId);
    run.getOriginBuilder().getLineageBuilder().setOriginRunId(runId);
    return run.build();
  }

  private <T> CompletableFuture<T> readTable(Function<RequestTable, T> query) {
    return call.getPartition()
        .readRows(call.getKey(), rows -> query.apply(InputLookup.openTable(rows)));
  }
}
