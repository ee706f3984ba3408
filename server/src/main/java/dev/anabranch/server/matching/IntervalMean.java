package dev.anabranch.server.matching;

import java.time.Duration;

/** The mean of the samples of the last complete interval, or 0 if it had too few. Thread-safe. */
public final class IntervalMean {
  public static final Duration INTERVAL = Duration.ofMillis(500);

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
    if (elapsedNanos >= INTERVAL.toNanos()) {
      boolean isRecent = elapsedNanos < 2 * INTERVAL.toNanos();
      mean = isRecent && sampleCount >= minSampleCount ? (double) sampleSum / sampleCount : 0;
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      sampleSum = 0;
    }
  }
}
