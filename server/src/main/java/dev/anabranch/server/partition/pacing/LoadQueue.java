package dev.anabranch.server.partition.pacing;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.partition.cache.WorkflowCache;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.ReadLimiter;
import dev.anabranch.server.partition.context.StepMetrics;
import dev.anabranch.server.partition.metrics.SlowStepLog.Stage;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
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

  /**
   * A burst is admitted while the queue is still young. Its calls are refused before their node's
   * attempt of 6 s ends, which would leave their outcome unknown.
   */
  private static final Duration MAX_WAIT_OF_ADMITTED_WORK = Duration.ofSeconds(3);

  private static final int MAX_QUEUED_LOAD_COUNT = 65_536;

  private final StepMetrics stepMetrics;
  private final WorkflowCache cache;
  private final NodeClock clock;
  private final MemoryBudget nodeBudget;
  private final ReadLimiter limiter;
  private final ReadLimiter newWorkLimiter;

  /** When the queued calls that add work arrived, oldest first. */
  private final Queue<Long> newWorkArrivalNanos = new ArrayDeque<>();

  public LoadQueue(LeaderSession session, PartitionContext context, WorkflowCache cache) {
    this.stepMetrics = context.getStepMetrics();
    this.cache = cache;
    this.clock = context.getRuntime().getClock();
    this.nodeBudget = context.getLoadBudget();
    this.limiter = new ReadLimiter(session, nodeBudget);
    this.newWorkLimiter = new ReadLimiter(session, context.getNewWorkBudget());
  }

  /**
   * Starts {@code call}, which uses the workflow {@code key}: at once if that is cached, otherwise
   * when its load can start. Fails with {@code RESOURCE_EXHAUSTED} if that takes over {@code
   * timeoutMillis}, unless that is zero.
   */
  public <R> CompletableFuture<R> submitCall(
      WorkflowKey key, boolean addsWork, long timeoutMillis, Supplier<CompletableFuture<R>> call) {
    CompletableFuture<Void> eviction = cache.findForcedEviction(key);
    return eviction == null
        ? queueCall(key, addsWork, timeoutMillis, call)
        : eviction.thenCompose(_ -> queueCall(key, addsWork, timeoutMillis, call));
  }

  private <R> CompletableFuture<R> queueCall(
      WorkflowKey key, boolean addsWork, long timeoutMillis, Supplier<CompletableFuture<R>> call) {
    if (cache.isCachedOrLoading(key)) {
      return call.get();
    }
    Errors.requireBelowLimit(
        "queued workflow loads",
        nodeBudget.getWaitingCount() + newWorkArrivalNanos.size(),
        MAX_QUEUED_LOAD_COUNT);
    long arrivalNanos = clock.getMonotonicNanos();
    CompletableFuture<R> result = new CompletableFuture<>();
    Supplier<CompletableFuture<Boolean>> load =
        () -> {
          stepMetrics.recordStage(Stage.LOAD_QUEUE, key, arrivalNanos);
          if (timeoutMillis > 0) {
            requireWaitBelow(arrivalNanos, timeoutMillis);
          }
          Futures.forwardResult(call.get(), result);
          return cache.chargeUntilCommit(key, nodeBudget);
        };
    CompletableFuture<Boolean> outcome =
        addsWork ? queueNewWork(arrivalNanos, load) : limiter.runRead(load);
    outcome.exceptionally(result::completeExceptionally);
    return result;
  }

  public void close() {
    newWorkLimiter.close();
    limiter.close();
  }

  private CompletableFuture<Boolean> queueNewWork(
      long arrivalNanos, Supplier<CompletableFuture<Boolean>> load) {
    if (!newWorkArrivalNanos.isEmpty()) {
      requireWaitBelow(newWorkArrivalNanos.element(), MAX_WAIT_FOR_NEW_WORK.toMillis());
    }
    newWorkArrivalNanos.add(arrivalNanos);
    return newWorkLimiter.runRead(
        () -> {
          newWorkArrivalNanos.remove();
          requireWaitBelow(arrivalNanos, MAX_WAIT_OF_ADMITTED_WORK.toMillis());
          return limiter.runRead(load);
        });
  }

  private void requireWaitBelow(long arrivalNanos, long limitMillis) {
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - arrivalNanos);
    if (waitMillis > limitMillis) {
      throw Failures.createOverloadError(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
          "Workflows wait %d ms to load; the limit is %d ms.".formatted(waitMillis, limitMillis));
    }
  }
}
