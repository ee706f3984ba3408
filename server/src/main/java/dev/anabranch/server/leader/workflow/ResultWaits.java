package dev.anabranch.server.leader.workflow;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.UnknownWorkflows;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A client takes {@code NOT_FOUND} for the end of the workflow whose result it awaits. */
public final class ResultWaits {
  private ResultWaits() {}

  /** Runs {@code read}, and replaces its {@code NOT_FOUND} while a stranded start can arrive. */
  public static <R> CompletableFuture<R> readUnlessStranded(
      LeaderCall call, Supplier<CompletableFuture<R>> read) {
    boolean hadOpenLagWindow = hasOpenLagWindow(call);
    return read.get()
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                        && (hadOpenLagWindow || hasOpenLagWindow(call))
                    ? awaitActivation(call, failure)
                        .thenCompose(_ -> rereadUnlessStranded(call, read))
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean hasOpenLagWindow(LeaderCall call) {
    return call.getPartition().getLagWindows().hasOpenLagWindow(call.getKey().namespaceId());
  }

  /** A standby fails with {@code notFoundError}, because it answers for its own replica. */
  private static CompletableFuture<Void> awaitActivation(LeaderCall call, Throwable notFoundError) {
    return call.getPartition()
        .getWriteLease()
        .awaitWritable(call.getKey().namespaceId())
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              throw error.hasDetail(NamespaceNotActiveFailure.class)
                  ? ApiException.fromFailure(notFoundError)
                  : error;
            });
  }

  private static <R> CompletableFuture<R> rereadUnlessStranded(
      LeaderCall call, Supplier<CompletableFuture<R>> read) {
    Partition partition = call.getPartition();
    return partition
        .updateWorkflow(call.getKey(), WorkflowTransaction::canStartArrive)
        .thenCompose(
            canStartArrive -> {
              if (canStartArrive) {
                throw UnknownWorkflows.createError(call.getKey(), partition.getLagWindows());
              }
              // The tail can have arrived since the first read.
              return read.get();
            });
  }
}
