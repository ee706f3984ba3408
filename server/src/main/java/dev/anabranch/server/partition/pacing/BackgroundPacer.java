package dev.anabranch.server.partition.pacing;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.store.Failures;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One session's access to the node's {@code PacingBudget}. Rebuilds, re-injection, overdue timers,
 * replication catch-up and long history reads share that budget. A cost of 1 is about the work of
 * applying one small transition.
 */
public final class BackgroundPacer {
  private static final int BYTES_PER_COST_UNIT = 1024;

  private final EventLoop loop;
  private final PartitionContext context;
  private final Map<Long, CompletableFuture<Void>> permits = new LinkedHashMap<>();
  private long permitCount;

  public BackgroundPacer(EventLoop loop, PartitionContext context) {
    this.loop = loop;
    this.context = context;
  }

  public static int getCost(int transitionCount, long byteCount) {
    return transitionCount + (int) (byteCount / BYTES_PER_COST_UNIT);
  }

  /** Completes when work of size {@code cost} may start, which can be at once. */
  public CompletableFuture<Void> acquirePermit(int cost) {
    return acquirePermit(cost, Long.MAX_VALUE);
  }

  /**
   * Like {@link #acquirePermit(int)}, for work that a request can await for at most {@code
   * maxDelay}.
   */
  public CompletableFuture<Void> acquirePermit(int cost, Duration maxDelay) {
    return acquirePermit(cost, maxDelay.toNanos());
  }

  private CompletableFuture<Void> acquirePermit(int cost, long maxDelayNanos) {
    long delayNanos = Math.min(chargeCost(cost), maxDelayNanos);
    if (delayNanos == 0) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    long permitNumber = permitCount++;
    permits.put(permitNumber, permit);
    loop.schedule(
        Duration.ofNanos(delayNanos),
        () -> {
          permits.remove(permitNumber);
          permit.complete(null);
        });
    return permit;
  }

  /** Counts work that cannot wait. Returns the nanoseconds that paced work would have waited. */
  public long chargeCost(int cost) {
    return context.getOptions().pacing() ? context.getPacingBudget().reserveCost(cost) : 0;
  }

  public void close() {
    List.copyOf(permits.values())
        .forEach(permit -> permit.completeExceptionally(Failures.createSessionClosedError()));
    permits.clear();
  }
}
