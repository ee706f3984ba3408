package dev.anabranch.server.api.frontend;

import com.google.common.primitives.Longs;
import dev.anabranch.server.leader.matching.IntervalMean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long this node's task results take to be stored, if that shows a standing queue, and
 * otherwise zero. Thread-safe.
 */
final class ResultDelay {
  private static final long SLOW_RESULT_MILLIS = 50;
  private static final int MIN_RESULT_COUNT = 50;

  /** A majority, so that a burst or the partitions of one dead node do not stop all new work. */
  private static final double MAX_SLOW_RESULT_SHARE = 0.5;

  private static final long MAX_SAMPLE_MILLIS = 1_000;

  /**
   * A starved node stores too few results for a mean. It shows as a series of results of which none
   * is faster than this.
   */
  private static final long STARVED_RESULT_MILLIS = 400;

  private static final int MIN_STARVED_RESULT_COUNT = 8;
  private static final long MIN_SERIES_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_STARVED_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private final IntervalMean slowResultShare;
  private final IntervalMean latencyMillis;
  private final long[] starvedMillis = new long[MIN_STARVED_RESULT_COUNT];
  private int starvedCount;
  private long seriesStartNanos;
  private volatile long minStarvedMillis;
  private volatile long lastStarvedNanos;

  ResultDelay(long nowNanos) {
    slowResultShare = new IntervalMean(MIN_RESULT_COUNT, nowNanos);
    latencyMillis = new IntervalMean(MIN_RESULT_COUNT, nowNanos);
  }

  void recordLatency(long latencyNanos, long nowNanos) {
    long millis = TimeUnit.NANOSECONDS.toMillis(latencyNanos);
    slowResultShare.addSample(millis >= SLOW_RESULT_MILLIS ? 1 : 0, nowNanos);
    latencyMillis.addSample(Math.min(millis, MAX_SAMPLE_MILLIS), nowNanos);
    recordInSeries(millis, nowNanos);
  }

  double getMillis(long nowNanos) {
    double meanMillis = latencyMillis.getMean(nowNanos);
    boolean isSlow = slowResultShare.getMean(nowNanos) > MAX_SLOW_RESULT_SHARE;
    boolean isStarved = minStarvedMillis > 0 && nowNanos - lastStarvedNanos < MAX_STARVED_GAP_NANOS;
    return Math.max(isSlow ? meanMillis : 0, isStarved ? (double) minStarvedMillis : 0);
  }

  /** Results that one stall has delayed arrive together, so a series must also last a while. */
  private synchronized void recordInSeries(long millis, long nowNanos) {
    if (millis < STARVED_RESULT_MILLIS || nowNanos - lastStarvedNanos >= MAX_STARVED_GAP_NANOS) {
      starvedCount = 0;
      minStarvedMillis = 0;
    }
    if (millis < STARVED_RESULT_MILLIS) {
      return;
    }
    if (starvedCount == 0) {
      seriesStartNanos = nowNanos;
    }
    starvedMillis[starvedCount++ % starvedMillis.length] = millis;
    lastStarvedNanos = nowNanos;
    if (starvedCount >= starvedMillis.length && nowNanos - seriesStartNanos >= MIN_SERIES_NANOS) {
      minStarvedMillis = Longs.min(starvedMillis);
    }
  }
}
