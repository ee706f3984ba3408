package dev.anabranch.server.frontend;

import java.time.Duration;

/**
 * Detects a standing queue in the site: most task results of the last interval were slow. A burst,
 * or a minority of slow partitions, does not count. Thread-safe.
 */
final class OverloadDetector {
  static final Duration INTERVAL = Duration.ofMillis(500);
  static final Duration SLOW_LATENCY = Duration.ofMillis(100);
  static final int MIN_SAMPLE_COUNT = 100;

  private long intervalStartNanos;
  private int sampleCount;
  private int slowCount;
  private boolean wasOverloaded;

  OverloadDetector(long nowNanos) {
    this.intervalStartNanos = nowNanos;
  }

  synchronized void recordLatency(long latencyNanos, long nowNanos) {
    advanceInterval(nowNanos);
    sampleCount++;
    if (latencyNanos > SLOW_LATENCY.toNanos()) {
      slowCount++;
    }
  }

  synchronized boolean isOverloaded(long nowNanos) {
    advanceInterval(nowNanos);
    return wasOverloaded;
  }

  private void advanceInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL.toNanos()) {
      boolean isRecent = elapsedNanos < 2 * INTERVAL.toNanos();
      wasOverloaded = isRecent && sampleCount >= MIN_SAMPLE_COUNT && 2 * slowCount > sampleCount;
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      slowCount = 0;
    }
  }
}
