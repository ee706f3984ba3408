package dev.anabranch.server.matching;

import java.time.Duration;

/**
 * Detects a standing queue: more than {@code maxSlowPercent} of the latencies of the last interval
 * were slow. Thread-safe.
 */
public final class StandingQueueDetector {
  public static final Duration INTERVAL = Duration.ofMillis(500);
  public static final Duration SLOW_LATENCY = Duration.ofMillis(100);
  public static final int MIN_SAMPLE_COUNT = 100;

  private final int maxSlowPercent;
  private long intervalStartNanos;
  private int sampleCount;
  private int slowCount;
  private boolean hadStandingQueue;

  public StandingQueueDetector(int maxSlowPercent, long nowNanos) {
    this.maxSlowPercent = maxSlowPercent;
    this.intervalStartNanos = nowNanos;
  }

  public synchronized void recordLatency(long latencyNanos, long nowNanos) {
    advanceInterval(nowNanos);
    sampleCount++;
    if (latencyNanos > SLOW_LATENCY.toNanos()) {
      slowCount++;
    }
  }

  public synchronized boolean hasStandingQueue(long nowNanos) {
    advanceInterval(nowNanos);
    return hadStandingQueue;
  }

  private void advanceInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL.toNanos()) {
      boolean isRecent = elapsedNanos < 2 * INTERVAL.toNanos();
      hadStandingQueue =
          isRecent
              && sampleCount >= MIN_SAMPLE_COUNT
              && 100L * slowCount > (long) maxSlowPercent * sampleCount;
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      slowCount = 0;
    }
  }
}
