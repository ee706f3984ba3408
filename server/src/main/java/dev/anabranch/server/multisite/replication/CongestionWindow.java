package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The uncompressed bytes that a node may have in flight to one site, so that the queue of the link
 * stays short. A backlog then waits at the sender, where {@link LinkScheduler} can order it.
 *
 * <p>The signal is the least round-trip time of a round, which one slow node cannot raise. While it
 * is below the target, the window grows until it limits nothing. Not thread-safe. See
 * journal/replication-priority.md.
 */
final class CongestionWindow {
  static final long MIN_BYTES = 16 << 10;
  static final long MAX_BYTES = 1L << 32;

  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(200);

  /** Added at the minimum window, and less at larger ones, so that those back off first. */
  private static final long FAIRNESS_EXTRA_NANOS = MILLISECONDS.toNanos(300);

  private static final long MIN_SAMPLING_NANOS = MILLISECONDS.toNanos(200);

  /** Other nodes back off at their lower target, so a node with priority gets most of the link. */
  private static final long PRIORITY_EXTRA_NANOS = MILLISECONDS.toNanos(400);

  /** The baseline is the least round trip of two such periods, so it follows a slower route. */
  private static final long BASELINE_PERIOD_NANOS = SECONDS.toNanos(60);

  private static final long DRAIN_INTERVAL_MILLIS = 30_000;
  private static final long DRAIN_DURATION_MILLIS = 1_500;

  /** Added to each increase, so that the windows of the nodes that share a link converge. */
  private static final long ADDITIVE_BYTES = 4 << 10;

  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.75;

  private long windowBytes = MAX_BYTES;
  private long inFlightBytes;
  private long baselineNanos = Long.MAX_VALUE;
  private long nextBaselineNanos = Long.MAX_VALUE;
  private long periodStartNanos;

  private long roundStartNanos;
  private long roundEndNanos;
  private long roundPeakBytes;
  private boolean roundHasPriority;
  private long minRoundTripNanos = Long.MAX_VALUE;

  CongestionWindow(long nowNanos) {
    this.roundStartNanos = nowNanos;
    this.periodStartNanos = nowNanos;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /**
   * Returns whether all nodes of a congested link now let its queue drain, so that the baseline
   * does not come to include it. With clocks that disagree, the window grows instead.
   */
  boolean isDraining(long wallClockMillis) {
    return windowBytes < MAX_BYTES
        && Math.floorMod(wallClockMillis, DRAIN_INTERVAL_MILLIS) < DRAIN_DURATION_MILLIS;
  }

  void addInFlightBytes(long byteCount) {
    inFlightBytes += byteCount;
    roundPeakBytes = Math.max(roundPeakBytes, inFlightBytes);
  }

  void recordPriority() {
    roundHasPriority = true;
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
    if (nowNanos - roundEndNanos >= 0) {
      finishRound(nowNanos);
    }
  }

  private void finishRound(long nowNanos) {
    nextBaselineNanos = Math.min(nextBaselineNanos, minRoundTripNanos);
    baselineNanos = Math.min(baselineNanos, minRoundTripNanos);
    if (nowNanos - periodStartNanos > BASELINE_PERIOD_NANOS) {
      baselineNanos = nextBaselineNanos;
      nextBaselineNanos = Long.MAX_VALUE;
      periodStartNanos = nowNanos;
    }
    long targetNanos =
        baselineNanos
            + TARGET_QUEUE_NANOS
            + (long) (FAIRNESS_EXTRA_NANOS * Math.sqrt((double) MIN_BYTES / windowBytes));
    targetNanos += roundHasPriority ? PRIORITY_EXTRA_NANOS : 0;
    double targetRatio = (double) targetNanos / minRoundTripNanos;
    double freeQueueShare =
        (double) (targetNanos - minRoundTripNanos) / (targetNanos - baselineNanos);
    double nextBytes =
        targetRatio < 1
            ? Math.min(windowBytes, roundPeakBytes)
                * Math.clamp(targetRatio, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR)
            : windowBytes * (1 + freeQueueShare) + ADDITIVE_BYTES;
    windowBytes = Math.clamp((long) nextBytes, MIN_BYTES, MAX_BYTES);
    roundStartNanos = nowNanos;
    roundPeakBytes = inFlightBytes;
    roundHasPriority = false;
    minRoundTripNanos = Long.MAX_VALUE;
  }
}
