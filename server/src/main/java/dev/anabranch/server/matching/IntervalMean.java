package dev.anabranch.server.matching;

import java.time.Duration;

/** The mean of the samples of the last complete interval, or 0 if it had too few. Thread-safe. */
public final class IntervalMean {
  public static final Duration INTERVAL = Duration.ofMillis(500);
  public static final int MIN_SAMPLE_COUNT = 100;

  private long intervalStartNanos;
  private int sampleCount;
  private long sampleSum;
  private double mean;

  public IntervalMean(long nowNanos) {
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
      mean = isRecent && sampleCount >= MIN_SAMPLE_COUNT ? (double) sampleSum / sampleCount : 0;
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      sampleSum = 0;
    }
  }
}
