package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The uncompressed bytes that a node may have in flight to one site, so that the queue of the link
 * stays short. A backlog then waits at the sender, where {@link LinkScheduler} can order it.
 *
 * <p>The signal is the least round-trip time of a round, which one slow node cannot raise. The
 * window grows only to a multiple of what the link has carried without a queue, so that a burst
 * cannot delay the renewal of a lease. Not thread-safe. See journal/replication-priority.md.
 */
final class CongestionWindow {
  static final long MIN_BYTES = 16 << 10;

  /** The window's limit, as a multiple of the bytes that have been in flight. */
  static final int HEADROOM_FACTOR = 4;

  private static final long INITIAL_BYTES = 32 << 10;

  /** For this time after a decrease, the window grows only once per round. */
  private static final long CONGESTION_NANOS = SECONDS.toNanos(10);

  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(200);

  /** Added at the minimum window, and less at larger ones, so that those back off first. */
  private static final long FAIRNESS_EXTRA_NANOS = MILLISECONDS.toNanos(200);

  private static final long MIN_SAMPLING_NANOS = MILLISECONDS.toNanos(200);

  /** This share of a node's lag is added to its target, so that the lags of the nodes converge. */
  private static final long LAG_DIVISOR = 100;

  private static final long MAX_LAG_EXTRA_NANOS = MILLISECONDS.toNanos(300);

  /** The baseline is the least round trip of two such periods, so it follows a slower route. */
  private static final long BASELINE_PERIOD_NANOS = SECONDS.toNanos(60);

  private static final long DRAIN_INTERVAL_MILLIS = 30_000;
  private static final long DRAIN_DURATION_MILLIS = 1_500;

  /** After a drain, the queue is short although the windows are large enough. */
  private static final long REFILL_NANOS = MILLISECONDS.toNanos(500);

  /** Added to each increase, so that the windows of the nodes that share a link converge. */
  private static final long ADDITIVE_BYTES = 4 << 10;

  /** The window of a congested link does not grow in a round that has used less. */
  private static final double MIN_USED_SHARE = 0.75;

  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.75;

  private long windowBytes = INITIAL_BYTES;
  private long inFlightBytes;
  private long baselineNanos = Long.MAX_VALUE;
  private long nextBaselineNanos = Long.MAX_VALUE;
  private long periodStartNanos;
  private long periodPeakBytes;
  private long congestionEndNanos;
  private long refillEndNanos;

  /** One decrease, as after a pause of the process, is no reason for a drain. */
  private boolean hasRepeatedDecrease;

  private long roundStartNanos;
  private long roundEndNanos;
  private long roundPeakBytes;
  private long roundLagNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;

  CongestionWindow(long nowNanos) {
    this.roundStartNanos = nowNanos;
    this.periodStartNanos = nowNanos;
    this.congestionEndNanos = nowNanos;
    this.refillEndNanos = nowNanos;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /**
   * Returns whether all nodes of a congested link now let its queue drain, so that the baseline
   * does not come to include it. With clocks that disagree, the window grows instead.
   */
  boolean isDraining(long nowNanos, long wallClockMillis) {
    boolean isDraining =
        hasRepeatedDecrease
            && isCongested(nowNanos)
            && Math.floorMod(wallClockMillis, DRAIN_INTERVAL_MILLIS) < DRAIN_DURATION_MILLIS;
    if (isDraining) {
      refillEndNanos = nowNanos + REFILL_NANOS;
    }
    return isDraining;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Records that a call took {@code delayNanos} behind {@code precedingBytes} in flight. */
  void recordDelivery(long precedingBytes, long delayNanos, long nowNanos) {
    if (!isCongested(nowNanos) && delayNanos - TARGET_QUEUE_NANOS / 2 < baselineNanos) {
      windowBytes = Math.max(windowBytes, HEADROOM_FACTOR * precedingBytes);
    }
  }

  void addInFlightBytes(long byteCount) {
    inFlightBytes += byteCount;
    roundPeakBytes = Math.max(roundPeakBytes, inFlightBytes);
  }

  void recordLag(long lagMillis) {
    roundLagNanos = Math.max(roundLagNanos, MILLISECONDS.toNanos(lagMillis));
  }

  /** Records a response, of whose delay the receiver itself caused {@code processingNanos}. */
  void recordResponse(long sendNanos, long nowNanos, long processingNanos) {
    if (sendNanos - roundStartNanos < 0) {
      // The delay of an earlier round says nothing about the current window.
      return;
    }
    if (minRoundTripNanos == Long.MAX_VALUE) {
      roundEndNanos = nowNanos + MIN_SAMPLING_NANOS;
    }
    minRoundTripNanos = Math.clamp(nowNanos - sendNanos - processingNanos, 1, minRoundTripNanos);
    baselineNanos = Math.min(baselineNanos, minRoundTripNanos);
    if (nowNanos - roundEndNanos >= 0) {
      finishRound(nowNanos);
    }
  }

  boolean isCongested(long nowNanos) {
    return nowNanos - congestionEndNanos < 0;
  }

  private void finishRound(long nowNanos) {
    nextBaselineNanos = Math.min(nextBaselineNanos, minRoundTripNanos);
    periodPeakBytes = Math.max(periodPeakBytes, roundPeakBytes);
    if (nowNanos - periodStartNanos > BASELINE_PERIOD_NANOS) {
      windowBytes =
          Math.min(windowBytes, Math.max(INITIAL_BYTES, HEADROOM_FACTOR * periodPeakBytes));
      periodPeakBytes = 0;
      baselineNanos = nextBaselineNanos;
      nextBaselineNanos = Long.MAX_VALUE;
      periodStartNanos = nowNanos;
    }
    long targetNanos =
        baselineNanos
            + TARGET_QUEUE_NANOS
            + (long) (FAIRNESS_EXTRA_NANOS * Math.sqrt((double) MIN_BYTES / windowBytes));
    targetNanos += Math.min(roundLagNanos / LAG_DIVISOR, MAX_LAG_EXTRA_NANOS);
    double targetRatio = (double) targetNanos / minRoundTripNanos;
    double freeQueueShare =
        (double) (targetNanos - minRoundTripNanos) / (targetNanos - baselineNanos);
    if (targetRatio < 1) {
      double factor = Math.clamp(targetRatio, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR);
      windowBytes = Math.max(MIN_BYTES, (long) (Math.min(windowBytes, roundPeakBytes) * factor));
      hasRepeatedDecrease = isCongested(nowNanos);
      congestionEndNanos = nowNanos + CONGESTION_NANOS;
    } else if (!isCongested(nowNanos)
        || (roundPeakBytes >= windowBytes * MIN_USED_SHARE
            && roundStartNanos - refillEndNanos >= 0)) {
      long increasedBytes = (long) (windowBytes * (1 + freeQueueShare)) + ADDITIVE_BYTES;
      windowBytes =
          Math.max(windowBytes, Math.min(increasedBytes, HEADROOM_FACTOR * roundPeakBytes));
    }
    roundStartNanos = nowNanos;
    roundPeakBytes = inFlightBytes;
    roundLagNanos = 0;
    minRoundTripNanos = Long.MAX_VALUE;
  }
}
