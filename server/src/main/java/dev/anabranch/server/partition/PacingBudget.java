package dev.anabranch.server.partition;

import dev.anabranch.cluster.runtime.NodeClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The rate, in cost units per second, at which a node does background work. Thread-safe.
 *
 * <p>Time is divided into windows. The mean commit latency of live updates in windows without
 * background work is the baseline. After a window with background work, the rate falls if latency
 * exceeded the baseline by a margin, and otherwise rises if the budget delayed any work. It never
 * falls below a minimum. Latency that stays high at the minimum has another cause, and slowly
 * becomes the baseline, so reconciliation also finishes on an overloaded node.
 */
final class PacingBudget {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final double MARGIN_FACTOR = 1.3;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.2;
  private static final double IDLE_DECAY_FACTOR = 0.9;
  private static final int MAX_STALL_WINDOWS = 10;
  private static final double BASELINE_WEIGHT = 0.05;
  private static final double BASELINE_WEIGHT_AT_MIN_RATE = 0.005;
  private static final int MIN_RATE_PER_LOOP = 400;
  private static final int INITIAL_RATE_PER_LOOP = 1_500;
  private static final int MAX_RATE_PER_LOOP = 500_000;

  private final NodeClock clock;
  private final int loopCount;
  private final LongAdder latencySumNanos = new LongAdder();
  private final LongAdder latencyCount = new LongAdder();
  private volatile long windowEndNanos;
  private double rate;
  private double baselineNanos;
  private long nextPermitNanos;
  private long windowCost;
  private int windowsWithoutCommit = MAX_STALL_WINDOWS;
  private boolean delayedInWindow;

  PacingBudget(NodeClock clock, int loopCount) {
    this.clock = clock;
    this.loopCount = loopCount;
    this.rate = (double) INITIAL_RATE_PER_LOOP * loopCount;
    this.nextPermitNanos = clock.getMonotonicNanos();
    this.windowEndNanos = nextPermitNanos + WINDOW_NANOS;
  }

  /** Records a live update that was decided at {@code startNanos} and has just committed. */
  void recordLiveCommit(long startNanos) {
    long nowNanos = clock.getMonotonicNanos();
    latencySumNanos.add(nowNanos - startNanos);
    latencyCount.increment();
    if (nowNanos - windowEndNanos >= 0) {
      closeWindowIfDue(nowNanos);
    }
  }

  /** Charges {@code cost} units. Returns the nanoseconds to wait before doing the work. */
  synchronized long reserveCost(int cost) {
    long nowNanos = clock.getMonotonicNanos();
    closeWindowIfDue(nowNanos);
    long debtNanos = Math.clamp(nextPermitNanos - nowNanos, -BURST_NANOS, MAX_DEBT_NANOS);
    nextPermitNanos = nowNanos + debtNanos + (long) (cost * 1e9 / rate);
    windowCost += cost;
    delayedInWindow |= debtNanos > 0;
    return Math.max(0, debtNanos);
  }

  synchronized double getRate() {
    return rate;
  }

  private synchronized void closeWindowIfDue(long nowNanos) {
    if (nowNanos - windowEndNanos < 0) {
      return;
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    long count = latencyCount.sumThenReset();
    double meanNanos = (double) latencySumNanos.sumThenReset() / Math.max(1, count);
    windowsWithoutCommit = count > 0 ? 0 : Math.min(windowsWithoutCommit + 1, MAX_STALL_WINDOWS);
    // Live updates that stop committing are not evidence of spare capacity.
    boolean mayBeStalled = count == 0 && windowsWithoutCommit < MAX_STALL_WINDOWS;
    double minRate = (double) MIN_RATE_PER_LOOP * loopCount;
    // Work below the minimum rate cannot be slowed, and is part of the baseline.
    double idleCost = minRate * (WINDOW_NANOS / 1e9);
    if (windowCost < idleCost && nextPermitNanos - nowNanos <= 0) {
      updateBaseline(count, meanNanos, BASELINE_WEIGHT);
      rate =
          Math.min(
              rate, Math.max(rate * IDLE_DECAY_FACTOR, (double) INITIAL_RATE_PER_LOOP * loopCount));
    } else if (baselineNanos > 0 && meanNanos > baselineNanos * MARGIN_FACTOR + MARGIN_NANOS) {
      rate = Math.max(rate * DECREASE_FACTOR, minRate);
      if (rate == minRate) {
        updateBaseline(count, meanNanos, BASELINE_WEIGHT_AT_MIN_RATE);
      }
    } else if (delayedInWindow && !mayBeStalled) {
      rate = Math.min(rate * INCREASE_FACTOR, (double) MAX_RATE_PER_LOOP * loopCount);
    }
    if (baselineNanos == 0) {
      updateBaseline(count, meanNanos, 1);
    }
    windowCost = 0;
    delayedInWindow = false;
  }

  private void updateBaseline(long count, double meanNanos, double weight) {
    if (count > 0) {
      baselineNanos += (baselineNanos == 0 ? 1 : weight) * (meanNanos - baselineNanos);
    }
  }
}
