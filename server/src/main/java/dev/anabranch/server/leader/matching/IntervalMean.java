package dev.anabranch.server.leader.matching;

import java.time.Duration;

/**
 * The mean of the samples of the last interval. An interval is extended until it has enough
 * samples, and the mean is 0 if that takes too long. Thread-safe.
 */
public final class IntervalMean {
  public static final Duration INTERVAL = Duration.ofMillis(100);
  public static final Duration MAX_INTERVAL = Duration.ofSeconds(1);

  private final int minSampleCount;
  private long intervalStartNanos;
  private int sampleCount;
  private long sampleSum;
  private double mean;

  public IntervalMean(int minSampleCount, long nowNanos) {
    this.minSampleCount = minSampleCount;
    this.intervalStartNanos = nowNanos;
  }

  public synchronized void addSample(long value, long nowNanos) {
    advanceInterval(nowNanos);
    sampleCount++;
    sampleSum += value;
  }

  public synchronized double getMean(long nowNanos) {
    advanceInterval(nowNanos);
    return mean;
  }

  private void advanceInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    boolean isExpired = elapsedNanos >= MAX_INTERVAL.toNanos();
    if (isExpired || (elapsedNanos >= INTERVAL.toNanos() && sampleCount >= minSampleCount)) {
      mean = isExpired ? 0 : (double) sampleSum / sampleCount;
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      sampleSum = 0;
    }
  }
}
