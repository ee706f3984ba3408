package dev.anabranch.server.namespace;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the directory commands that one node sends for its clients, because they share the control
 * loop and a connection with lease renewals. Each kind of command of each namespace waits in a
 * queue of its own. Thread-safe.
 */
final class ClientCommandQueue {
  private static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_RUNNING_COUNT_PER_QUEUE = 4;
  private static final int MAX_BYTES_PER_QUEUE = 1 << 20;
  private static final int MIN_COMMAND_BYTES = 1 << 10;

  private record QueueId(String namespaceId, DirectoryCommand.KindCase kind) {}

  private static final class Queue {
    final MemoryBudget permits = new MemoryBudget(MAX_RUNNING_COUNT_PER_QUEUE);
    long byteCount;
  }

  private final EventLoop loop;
  private final MemoryBudget nodePermits = new MemoryBudget(MAX_RUNNING_COUNT);
  private final Map<QueueId, Queue> queues = new HashMap<>();

  ClientCommandQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Fails with {@code RESOURCE_EXHAUSTED} if {@code sender} is never called. */
  <T> CompletableFuture<T> runCommand(
      String namespaceId,
      DirectoryCommand command,
      Supplier<Duration> remainingTime,
      Supplier<CompletableFuture<T>> sender) {
    var queueId = new QueueId(namespaceId, command.getKindCase());
    int byteCount = Math.max(command.getSerializedSize(), MIN_COMMAND_BYTES);
    Queue queue;
    try {
      queue = joinQueue(queueId, byteCount);
    } catch (ApiException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return runWithPermit(
            queue.permits, remainingTime, () -> runWithPermit(nodePermits, remainingTime, sender))
        .whenComplete((_, _) -> leaveQueue(queueId, queue, byteCount));
  }

  private synchronized Queue joinQueue(QueueId queueId, int byteCount) {
    Queue queue = queues.computeIfAbsent(queueId, _ -> new Queue());
    Errors.requireBelowLimit(
        "bytes of calls that wait for this namespace's settings on this node",
        queue.byteCount,
        MAX_BYTES_PER_QUEUE);
    queue.byteCount += byteCount;
    return queue;
  }

  private synchronized void leaveQueue(QueueId queueId, Queue queue, int byteCount) {
    queue.byteCount -= byteCount;
    if (queue.byteCount == 0) {
      queues.remove(queueId);
    }
  }

  private <T> CompletableFuture<T> runWithPermit(
      MemoryBudget permits,
      Supplier<Duration> remainingTime,
      Supplier<CompletableFuture<T>> operation) {
    MemoryBudget.Reservation permit = permits.reserveBytes(1);
    CompletableFuture<Boolean> grant = permit.getGrant().copy();
    if (!grant.isDone()) {
      // A command that is sent just before its deadline would have an unknown outcome.
      Duration maxWait = remainingTime.get().multipliedBy(3).dividedBy(4);
      ScheduledTask timeout = loop.schedule(maxWait, () -> grant.complete(false));
      Futures.runOnSuccess(grant, () -> loop.execute(timeout::cancel));
    }
    return grant
        .thenCompose(
            isGranted -> {
              if (!isGranted) {
                throw Errors.createResourceExhausted(
                    ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT,
                    "The call has waited too long for earlier calls that read or change settings.");
              }
              return operation.get();
            })
        .whenComplete((_, _) -> permit.releaseBytes());
  }
}
