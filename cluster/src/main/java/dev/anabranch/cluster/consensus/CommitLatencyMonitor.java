package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;

/**
 * Compares the commit latency of a node's leaders with what it was before they served state
 * transfers. It uses geometric means, which one garbage collection hardly changes. Thread-safe.
 */
final class CommitLatencyMonitor {
  static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MIN_SAMPLE_COUNT = 8;
  private static final long EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double BASELINE_WEIGHT = 0.05;
  private static final double MAX_LATENCY_RATIO = 1.4;
  private static final double MARGIN_NANOS = 1_000_000;

  private final NodeClock clock;
  private long windowStartNanos;
  private long lastChunkNanos;
  private double logarithmSum;
  private int sampleCount;
  private double latencyNanos;
  private double baselineNanos;

  CommitLatencyMonitor(NodeClock clock) {
    this.clock = clock;
    windowStartNanos = clock.getMonotonicNanos();
    lastChunkNanos = windowStartNanos - EXPIRY_NANOS;
  }

  synchronized void recordCommit(long proposalNanos) {
    long nowNanos = clock.getMonotonicNanos();
    logarithmSum += StrictMath.log((double) Math.max(1, nowNanos - proposalNanos));
    if (++sampleCount < MIN_SAMPLE_COUNT || nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    latencyNanos = StrictMath.exp(logarithmSum / sampleCount);
    if (baselineNanos == 0) {
      baselineNanos = latencyNanos;
    } else if (nowNanos - lastChunkNanos >= EXPIRY_NANOS) {
      baselineNanos += BASELINE_WEIGHT * (latencyNanos - baselineNanos);
    }
    windowStartNanos = nowNanos;
    logarithmSum = 0;
    sampleCount = 0;
  }

  /** Notes that the node serves a chunk. Returns whether its commits have become slow. */
  synchronized boolean recordChunk() {
    lastChunkNanos = clock.getMonotonicNanos();
    return lastChunkNanos - windowStartNanos < EXPIRY_NANOS
        && latencyNanos > MAX_LATENCY_RATIO * baselineNanos + MARGIN_NANOS;
  }
}
