package dev.anabranch.server.leader.workflow;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.UnknownWorkflows;
import dev.anabranch.server.partition.WorkflowTransaction;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A client takes {@code NOT_FOUND} for the end of the workflow whose result it awaits. */
public final class ResultWaits {
  private ResultWaits() {}

  /** Runs {@code read}, and replaces its {@code NOT_FOUND} while a stranded start can arrive. */
  public static <R> CompletableFuture<R> readUnlessStranded(
      LeaderCall call, Supplier<CompletableFuture<R>> read) {
    boolean hadOpenLagWindow =
        call.getPartition().getLagWindows().hasOpenLagWindow(call.getKey().namespaceId());
    return read.get()
        .exceptionallyCompose(
            failure ->
                hadOpenLagWindow
                        && ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                        && call.hasStayedWritable()
                    ? rereadUnlessStranded(call, read)
                    : CompletableFuture.failedFuture(failure));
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
