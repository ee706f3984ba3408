package dev.anabranch.server.leader.workflow;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.UnknownWorkflows;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A client takes {@code NOT_FOUND} for the end of the workflow whose result it awaits, and the
 * current run for the one that it has started.
 */
public final class ResultWaits {
  private ResultWaits() {}

  /**
   * Runs {@code read}, unless a stranded start can be the awaited run: the site lacks {@code
   * runId}, or that is empty and no run is open.
   */
  public static <R> CompletableFuture<R> readUnlessStranded(
      LeaderCall call, String runId, Supplier<CompletableFuture<R>> read) {
    boolean hadOpenLagWindow = hasOpenLagWindow(call);
    if (hadOpenLagWindow && runId.isEmpty()) {
      return readAfterCheck(call, WorkflowTransaction::isWorkflowUnknown, read);
    }
    return read.get()
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                        && (hadOpenLagWindow || hasOpenLagWindow(call))
                    ? readAfterCheck(call, WorkflowTransaction::canStartArrive, read)
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean hasOpenLagWindow(LeaderCall call) {
    return call.getPartition().getLagWindows().hasOpenLagWindow(call.getKey().namespaceId());
  }

  /** The read follows the check, because the tail can arrive between them. */
  private static <R> CompletableFuture<R> readAfterCheck(
      LeaderCall call,
      Function<WorkflowTransaction, Boolean> canBeStranded,
      Supplier<CompletableFuture<R>> read) {
    Partition partition = call.getPartition();
    return partition
        .getWriteLease()
        .awaitWritable(call.getKey().namespaceId())
        .thenCompose(_ -> partition.updateWorkflow(call.getKey(), canBeStranded))
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              // A standby answers for its own replica.
              if (error.hasDetail(NamespaceNotActiveFailure.class)) {
                return false;
              }
              throw error;
            })
        .thenCompose(
            isRefused -> {
              if (isRefused) {
                throw UnknownWorkflows.createError(call.getKey(), partition.getLagWindows());
              }
              return read.get();
            });
  }
}
