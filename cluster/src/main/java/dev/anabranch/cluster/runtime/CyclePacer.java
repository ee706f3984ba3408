package dev.anabranch.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two wake-ups of a loop. A loop that wakes for each task spends
 * more on context switches and on small commits than on the tasks, so the cycle lengthens with the
 * loop's utilization. A lightly loaded loop responds at once. See journal/step-cost.md.
 */
final class CyclePacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double START_UTILIZATION = 0.12;
  private static final double FULL_UTILIZATION = 0.25;

  private final long minCycleNanos;
  private final long loadedCycleNanos;
  private long windowStartNanos;
  private long busyNanos;
  private long cycleNanos;

  CyclePacer(Duration minCycle, Duration loadedCycle, long nowNanos) {
    this.minCycleNanos = minCycle.toNanos();
    this.loadedCycleNanos = loadedCycle.toNanos();
    this.windowStartNanos = nowNanos;
    this.cycleNanos = minCycleNanos;
  }

  /** Records that the loop ran from {@code startNanos}. Returns how long it must now sleep. */
  long finishCycle(long startNanos, long nowNanos) {
    busyNanos += nowNanos - startNanos;
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      double utilization = (double) busyNanos / windowNanos;
      double share = (utilization - START_UTILIZATION) / (FULL_UTILIZATION - START_UTILIZATION);
      long targetNanos = (long) (loadedCycleNanos * Math.clamp(share, 0, 1));
      // Pacing lowers the utilization. Moving half way keeps that feedback from oscillating.
      cycleNanos =
          Math.max(
              minCycleNanos, targetNanos == 0 ? cycleNanos / 4 : (cycleNanos + targetNanos) / 2);
      windowStartNanos = nowNanos;
      busyNanos = 0;
    }
    return startNanos + cycleNanos - nowNanos;
  }
}
