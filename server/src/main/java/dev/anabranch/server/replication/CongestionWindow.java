package dev.anabranch.server.replication;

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

  /** A delay that persists for this long at the minimum window has another cause. */
  private static final long STARVATION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Fixed, because nodes that adopted the measured delay would raise each other's targets. */
  private static final long STARVATION_EXTRA_NANOS = MILLISECONDS.toNanos(700);

  /** Added to each increase, so that the windows of the nodes that share a link converge. */
  private static final long ADDITIVE_BYTES = 4 << 10;

  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.75;
  private static final double MAX_INCREASE_FACTOR = 2;

  private long windowBytes = MAX_BYTES;
  private long inFlightBytes;
  private long baselineNanos = Long.MAX_VALUE;
  private long lastAboveMinimumNanos;
  private boolean wasStarved;

  private long roundStartNanos;
  private long roundEndNanos;
  private long roundPeakBytes;
  private boolean roundHasPriority;
  private long minRoundTripNanos = Long.MAX_VALUE;

  CongestionWindow(long nowNanos) {
    this.roundStartNanos = nowNanos;
    this.lastAboveMinimumNanos = nowNanos;
  }

  long getWindowBytes() {
    return windowBytes;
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
    baselineNanos = Math.min(baselineNanos, minRoundTripNanos);
    long targetNanos =
        baselineNanos
            + TARGET_QUEUE_NANOS
            + (long) (FAIRNESS_EXTRA_NANOS * Math.sqrt((double) MIN_BYTES / windowBytes));
    wasStarved &= minRoundTripNanos > targetNanos;
    targetNanos +=
        (wasStarved ? STARVATION_EXTRA_NANOS : 0) + (roundHasPriority ? PRIORITY_EXTRA_NANOS : 0);
    double targetRatio = (double) targetNanos / minRoundTripNanos;
    double nextBytes =
        targetRatio < 1
            ? Math.min(windowBytes, roundPeakBytes)
                * Math.clamp(targetRatio, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR)
            : windowBytes * Math.min(targetRatio, MAX_INCREASE_FACTOR) + ADDITIVE_BYTES;
    windowBytes = Math.clamp((long) nextBytes, MIN_BYTES, MAX_BYTES);
    if (windowBytes > MIN_BYTES) {
      lastAboveMinimumNanos = nowNanos;
    } else if (nowNanos - lastAboveMinimumNanos > STARVATION_TIMEOUT_NANOS) {
      wasStarved = true;
    }
    roundStartNanos = nowNanos;
    roundPeakBytes = inFlightBytes;
    roundHasPriority = false;
    minRoundTripNanos = Long.MAX_VALUE;
  }
}
