package dev.anabranch.server.partition.context;

import dev.anabranch.cluster.runtime.NodeClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;

/**
 * The rate, in cost units per second, at which a node does background work. Thread-safe.
 *
 * <p>The signal is the geometric mean of the commit latency of live updates in a window. Unlike the
 * arithmetic mean, it does not take one garbage collection for overload. Its value in windows
 * without background work is the baseline. After a window with background work, the rate moves
 * towards the one at which latency exceeds the baseline by a margin. Each node's work also delays
 * the commits of its replicas' nodes. The margin therefore shrinks as the rate grows, so that one
 * node cannot use it up and starve the others. The rate also falls while the p99 is over twice its
 * steady value.
 *
 * <p>The rate also falls while admission observes that tasks queue, and then far below its usual
 * minimum. That ends after 30 s, because the delay then has another cause.
 *
 * <p>The rate has a minimum, and the baseline also follows the latency under background work,
 * slowly. So a backlog ends on an overloaded node too. See journal/paced-rebuilds.md.
 */
public final class PacingBudget {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Permits start together, at this interval, so that their work shares commits. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final double MAX_MARGIN_SHARE = 0.5;
  private static final double MIN_MARGIN_SHARE = 0.38;

  /** Above this rate, the margin falls with the square root of the rate. */
  private static final double FULL_MARGIN_RATE_PER_LOOP = 2_500;

  private static final double GAIN = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.7;
  private static final double MAX_INCREASE_FACTOR = 1.2;
  private static final double IDLE_DECAY_FACTOR = 0.9;
  private static final int MAX_STALL_WINDOWS = 10;
  private static final int MIN_IDLE_WINDOWS = 10;
  private static final double BASELINE_WEIGHT = 0.05;
  private static final double BASELINE_WEIGHT_AT_LOW_RATE = 0.005;
  private static final double BASELINE_WEIGHT_UNDER_LOAD = 0.0005;
  private static final double TAIL_WEIGHT_AT_LOW_RATE = 0.1;
  private static final double HIGH_TAIL_FACTOR = 0.95;
  private static final int MIN_RATE_PER_LOOP = 400;

  /** Well below the 100 ms from which admission refuses starts. */
  private static final double TARGET_DELAY_MILLIS = 30;

  private static final double DELAY_GAIN = 0.12;
  private static final double MAX_DELAY_SAMPLE_MILLIS = 250;
  private static final double YIELDING_RATE_SHARE = 0.1;
  private static final int MAX_YIELDING_WINDOWS = 300;
  private static final int INITIAL_RATE_PER_LOOP = 1_500;
  private static final int MAX_RATE_PER_LOOP = 500_000;

  private final NodeClock clock;
  private final int loopCount;
  private final long firstTickNanos;
  private final DoubleAdder logLatencySum = new DoubleAdder();
  private final LongAdder latencyCount = new LongAdder();
  private final DoubleAdder delayMillisSum = new DoubleAdder();
  private final LongAdder delayCount = new LongAdder();
  private final TailLatency tail = new TailLatency();
  private volatile long windowEndNanos;
  private int yieldingWindowCount;
  private double rate;
  private double baselineNanos;
  private long nextPermitNanos;
  private long windowCost;
  private int windowsWithoutCommit = MAX_STALL_WINDOWS;
  private int idleWindowCount = MIN_IDLE_WINDOWS;
  private boolean delayedInWindow;

  public PacingBudget(NodeClock clock, int loopCount) {
    this.clock = clock;
    this.loopCount = loopCount;
    this.rate = (double) INITIAL_RATE_PER_LOOP * loopCount;
    this.firstTickNanos = clock.getMonotonicNanos();
    this.nextPermitNanos = firstTickNanos;
    this.windowEndNanos = nextPermitNanos + WINDOW_NANOS;
  }

  /** Records a live update that was decided at {@code startNanos} and has just committed. */
  public void recordLiveCommit(long startNanos) {
    long nowNanos = clock.getMonotonicNanos();
    logLatencySum.add(Math.log1p((double) (nowNanos - startNanos)));
    latencyCount.increment();
    tail.recordCommit(nowNanos - startNanos);
    if (nowNanos - windowEndNanos >= 0) {
      closeWindowIfDue(nowNanos);
    }
  }

  /** Records how long a task or a call has waited in a queue that background work can fill. */
  public void recordLiveDelay(double delayMillis) {
    delayMillisSum.add(Math.clamp(delayMillis, 0, MAX_DELAY_SAMPLE_MILLIS));
    delayCount.increment();
  }

  /** Charges {@code cost} units. Returns the nanoseconds to wait before doing the work. */
  public synchronized long reserveCost(int cost) {
    long nowNanos = clock.getMonotonicNanos();
    closeWindowIfDue(nowNanos);
    long permitNanos =
        nowNanos + Math.clamp(nextPermitNanos - nowNanos, -TICK_NANOS, MAX_DEBT_NANOS);
    nextPermitNanos = permitNanos + (long) (cost * 1e9 / rate);
    long tickNanos = permitNanos - Math.floorMod(permitNanos - firstTickNanos, TICK_NANOS);
    long delayNanos = Math.max(0, tickNanos - nowNanos);
    windowCost += cost;
    delayedInWindow |= delayNanos > 0;
    return delayNanos;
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
    // Zero if nothing has committed.
    double latencyNanos = Math.expm1(logLatencySum.sumThenReset() / Math.max(1, count));
    windowsWithoutCommit = count > 0 ? 0 : Math.min(windowsWithoutCommit + 1, MAX_STALL_WINDOWS);
    double minRate = (double) MIN_RATE_PER_LOOP * loopCount;
    double initialRate = (double) INITIAL_RATE_PER_LOOP * loopCount;
    // Work below the minimum rate cannot be slowed, and is part of the baseline.
    boolean isIdle = windowCost < minRate * (WINDOW_NANOS / 1e9) && nextPermitNanos - nowNanos <= 0;
    // A short gap in a backlog has the latency of that backlog.
    idleWindowCount = isIdle ? Math.min(idleWindowCount + 1, MIN_IDLE_WINDOWS) : 0;
    double delayMillis = delayMillisSum.sumThenReset() / Math.max(1, delayCount.sumThenReset());
    boolean isDelayed = delayMillis > TARGET_DELAY_MILLIS && idleWindowCount < MIN_IDLE_WINDOWS;
    yieldingWindowCount =
        Math.clamp(yieldingWindowCount + (isDelayed ? 1 : -1), 0, MAX_YIELDING_WINDOWS);
    if (isDelayed && yieldingWindowCount < MAX_YIELDING_WINDOWS) {
      double factor =
          Math.min(
              Math.pow(TARGET_DELAY_MILLIS / delayMillis, DELAY_GAIN),
              computeRateFactor(latencyNanos));
      rate = Math.max(rate * factor, minRate * YIELDING_RATE_SHARE);
      tail.closeWindow(count, baselineNanos, /* weight= */ 0);
    } else if (idleWindowCount == MIN_IDLE_WINDOWS) {
      updateBaseline(latencyNanos, BASELINE_WEIGHT);
      tail.closeWindow(count, baselineNanos, /* weight= */ 1);
      rate = Math.max(rate * IDLE_DECAY_FACTOR, initialRate);
    } else {
      double maxRate = (double) MAX_RATE_PER_LOOP * loopCount;
      double currentMinRate = Math.min(minRate, rate * MAX_INCREASE_FACTOR);
      rate = Math.clamp(rate * computeRateFactor(latencyNanos), currentMinRate, maxRate);
      updateBaseline(
          latencyNanos,
          rate < initialRate ? BASELINE_WEIGHT_AT_LOW_RATE : BASELINE_WEIGHT_UNDER_LOAD);
      tail.closeWindow(count, baselineNanos, rate < initialRate ? TAIL_WEIGHT_AT_LOW_RATE : 0);
    }
    windowCost = 0;
    delayedInWindow = false;
  }

  private double computeRateFactor(double latencyNanos) {
    // A rate that is not used is not tested, and must not grow.
    boolean isUsed = delayedInWindow && 2 * windowCost >= rate * (WINDOW_NANOS / 1e9);
    double maxFactor = tail.isHigh() ? HIGH_TAIL_FACTOR : isUsed ? MAX_INCREASE_FACTOR : 1;
    if (latencyNanos == 0 || baselineNanos == 0) {
      // Live updates that stop committing are not evidence of spare capacity.
      return windowsWithoutCommit < MAX_STALL_WINDOWS ? 1 : maxFactor;
    }
    double marginShare =
        Math.clamp(
            MAX_MARGIN_SHARE * Math.sqrt(FULL_MARGIN_RATE_PER_LOOP * loopCount / rate),
            MIN_MARGIN_SHARE,
            MAX_MARGIN_SHARE);
    double targetNanos = baselineNanos * (1 + marginShare) + MARGIN_NANOS;
    return Math.clamp(Math.pow(targetNanos / latencyNanos, GAIN), MAX_DECREASE_FACTOR, maxFactor);
  }

  /** The baseline grows by at most {@code weight}, so that a stall cannot multiply it. */
  private void updateBaseline(double latencyNanos, double weight) {
    if (baselineNanos == 0) {
      baselineNanos = latencyNanos;
    } else if (latencyNanos > 0) {
      baselineNanos += weight * Math.min(latencyNanos - baselineNanos, baselineNanos);
    }
  }
}
