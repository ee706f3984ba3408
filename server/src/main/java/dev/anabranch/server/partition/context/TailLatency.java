package dev.anabranch.server.partition.context;

import java.util.concurrent.atomic.LongAdder;

/**
 * Tells whether the p99 of the commit latency is over twice its steady value. That value is kept as
 * a multiple of the baseline of a {@link PacingBudget}. Any thread can record a commit, and the
 * budget's lock guards the rest.
 */
final class TailLatency {
  private static final double TAIL_SHARE = 0.01;
  private static final double MAX_TAIL_FACTOR = 2;

  /** The estimate changes by this factor for each multiple of the expected commits above it. */
  private static final double STEP_FACTOR = 1.1;

  private static final double MAX_STEP_COUNT = 3;
  private static final double WINDOW_WEIGHT = 0.1;

  /** Keeps one slow commit at a low load from counting as a tail. */
  private static final double MIN_COMMITS_PER_WINDOW = 20;

  private final LongAdder tailCount = new LongAdder();
  private final LongAdder slowCount = new LongAdder();
  private volatile double steadyP99Nanos = Double.POSITIVE_INFINITY;
  private double baselineRatio = 1;
  private double meanCommitCount;
  private double meanSlowCount;

  void recordCommit(long latencyNanos) {
    if (latencyNanos > steadyP99Nanos) {
      tailCount.increment();
      slowCount.add(latencyNanos > MAX_TAIL_FACTOR * steadyP99Nanos ? 1 : 0);
    }
  }

  /** {@code weight} is 1 for a window whose latency is steady, and 0 for one that is not. */
  void closeWindow(long commitCount, double baselineNanos, double weight) {
    meanCommitCount += WINDOW_WEIGHT * (commitCount - meanCommitCount);
    meanSlowCount += WINDOW_WEIGHT * (slowCount.sumThenReset() - meanSlowCount);
    double expectedCount = TAIL_SHARE * commitCount;
    double stepCount =
        Math.min(
            (tailCount.sumThenReset() - expectedCount) / Math.max(1, expectedCount),
            MAX_STEP_COUNT);
    baselineRatio = Math.max(1, baselineRatio * StrictMath.pow(STEP_FACTOR, weight * stepCount));
    steadyP99Nanos = baselineNanos == 0 ? Double.POSITIVE_INFINITY : baselineNanos * baselineRatio;
  }

  boolean isHigh() {
    return meanSlowCount > TAIL_SHARE * Math.max(meanCommitCount, MIN_COMMITS_PER_WINDOW);
  }
}
