package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.store.Failures;
import dev.anabranch.server.store.WorkflowKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Queues the client calls whose workflows are not cached. A node runs a bounded number of their
 * loads at once, and does not load for a call that has expired. Confined to the session's loop.
 */
public final class LoadQueue {
  /** While loads wait longer, calls that add work are refused, so steps in progress can finish. */
  private static final Duration MAX_WAIT_FOR_NEW_WORK = Duration.ofMillis(500);

  private static final int MAX_QUEUED_LOAD_COUNT = 65_536;

  private final LeaderSession session;
  private final WorkflowCache cache;
  private final NodeClock clock;
  private final MemoryBudget nodeBudget;
  private final ReadLimiter limiter;
  private int queuedCallCount;
  private long lastWaitNanos;

  LoadQueue(LeaderSession session, PartitionContext context, WorkflowCache cache) {
    this.session = session;
    this.cache = cache;
    this.clock = context.getRuntime().getClock();
    this.nodeBudget = context.getLoadBudget();
    this.limiter = new ReadLimiter(session, nodeBudget);
  }

  /**
   * Starts {@code call}, which uses the workflow {@code key}: at once if that is cached, otherwise
   * when its load can start. Fails with {@code RESOURCE_EXHAUSTED} if that takes over {@code
   * timeoutMillis}, unless that is zero.
   */
  public <R> CompletableFuture<R> submitCall(
      WorkflowKey key, boolean addsWork, long timeoutMillis, Supplier<CompletableFuture<R>> call) {
    if (cache.isCachedOrLoading(key)) {
      return call.get();
    }
    Errors.requireBelowLimit(
        "queued workflow loads on this node", nodeBudget.getWaitingCount(), MAX_QUEUED_LOAD_COUNT);
    if (addsWork && queuedCallCount > 0 && lastWaitNanos > MAX_WAIT_FOR_NEW_WORK.toNanos()) {
      throw createWaitError();
    }
    long submitNanos = clock.getMonotonicNanos();
    CompletableFuture<R> result = new CompletableFuture<>();
    queuedCallCount++;
    limiter
        .runRead(
            () -> {
              queuedCallCount--;
              lastWaitNanos = clock.getMonotonicNanos() - submitNanos;
              if (timeoutMillis > 0
                  && lastWaitNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis)) {
                throw createWaitError();
              }
              Futures.forwardResult(call.get(), result);
              // The call reports a failure of its own load.
              return cache.useEntry(key, this::chargeEntry).exceptionally(_ -> false);
            })
        .exceptionally(result::completeExceptionally);
    return result;
  }

  void close() {
    limiter.close();
  }

  private ApiException createWaitError() {
    return Failures.createOverloadError(
        ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
        "Workflows wait %d ms to load at the partition's leader."
            .formatted(TimeUnit.NANOSECONDS.toMillis(lastWaitNanos)));
  }

  /** The call holds the workflow's state until its commit, even if the cache evicts the entry. */
  private CompletableFuture<Boolean> chargeEntry(WorkflowEntry entry) {
    if (entry.isLarge()) {
      MemoryBudget.Reservation charge = nodeBudget.chargeBytes(entry.getChargedBytes());
      session.confirmLeadership().whenComplete((_, _) -> charge.releaseBytes());
    }
    return CompletableFuture.completedFuture(true);
  }
}
