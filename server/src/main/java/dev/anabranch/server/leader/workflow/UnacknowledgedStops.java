package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The terminations and deletions that this leader has applied, and whose callers got an error or a
 * timeout. They have no request ID, so a retry finds no run. One equal request then gets the
 * success instead of {@code NOT_FOUND}. If it is no retry, it is still the only one that succeeds.
 *
 * <p>Confined to the partition's loop.
 */
final class UnacknowledgedStops {
  private static final int MAX_STOP_COUNT = 4096;

  private final Partition partition;
  private final NodeClock clock;

  /** A stop of an earlier failover version can have rolled back, or succeeded at another site. */
  private final Map<Long, OptionalLong> versionsByRequestHash =
      BoundedMap.createFifoMap(MAX_STOP_COUNT);

  UnacknowledgedStops(Partition partition, NodeClock clock) {
    this.partition = partition;
    this.clock = clock;
  }

  static boolean isStopWithoutId(Message request) {
    return request instanceof TerminateWorkflowExecutionRequest
        || request instanceof DeleteWorkflowExecutionRequest;
  }

  /**
   * @param timeoutMillis how long the caller waits, or zero for no limit
   * @param stages runs a handler, and confirms its outcome
   */
  <R> CompletableFuture<R> serveStop(
      WorkflowKey key,
      Message request,
      long timeoutMillis,
      Supplier<CompletableFuture<R>> handler,
      Function<Supplier<CompletableFuture<R>>, CompletableFuture<R>> stages,
      Supplier<R> response) {
    long requestHash = RefusalTable.hashRequest(key, request);
    long deadlineNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    var appliedVersion = new AtomicReference<>(OptionalLong.empty());
    Supplier<CompletableFuture<R>> observedHandler =
        () ->
            handler
                .get()
                .thenApply(
                    result -> {
                      appliedVersion.set(findVersion(key));
                      return result;
                    });
    return stages
        .apply(observedHandler)
        .exceptionallyCompose(
            failure -> {
              if (ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                  && findVersion(key).equals(versionsByRequestHash.get(requestHash))) {
                return canBeRetry(key, request)
                    .thenCompose(
                        canBeRetry -> {
                          if (!canBeRetry
                              || !findVersion(key)
                                  .equals(versionsByRequestHash.remove(requestHash))) {
                            return failedFuture(failure);
                          }
                          appliedVersion.set(findVersion(key));
                          return completedFuture(response.get());
                        });
              }
              addStop(requestHash, appliedVersion.get());
              return failedFuture(failure);
            })
        .thenApply(
            result -> {
              if (timeoutMillis == 0 || clock.getMonotonicNanos() - deadlineNanos < 0) {
                versionsByRequestHash.remove(requestHash);
              } else {
                addStop(requestHash, appliedVersion.get());
              }
              return result;
            });
  }

  /** A termination by workflow ID must not succeed for a later run that has closed otherwise. */
  private CompletableFuture<Boolean> canBeRetry(WorkflowKey key, Message request) {
    return request instanceof TerminateWorkflowExecutionRequest termination
            && termination.getWorkflowExecution().getRunId().isEmpty()
        ? partition
            .readWorkflow(key)
            .thenApply(snapshot -> canHaveClosed(termination, snapshot.state().getRun()))
        : completedFuture(true);
  }

  private static boolean canHaveClosed(
      TerminateWorkflowExecutionRequest request, RunState lastRun) {
    String firstRunId = request.getFirstExecutionRunId();
    return (!firstRunId.isEmpty() && !firstRunId.equals(Runs.getFirstRunId(lastRun)))
        || ExecutionHandlers.isTerminationBy(lastRun.getCloseEvent(), request);
  }

  private void addStop(long requestHash, OptionalLong appliedVersion) {
    if (appliedVersion.isPresent()) {
      versionsByRequestHash.put(requestHash, appliedVersion);
    }
  }

  private OptionalLong findVersion(WorkflowKey key) {
    return partition.getWriteLease().findWritableVersion(key.namespaceId());
  }
}
