package dev.anabranch.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Chooses the least time between two cycles of a loop. A loop that wakes for each event spends more
 * on context switches, system calls and small commits than on the events, so the cycle lengthens
 * with the loop's utilization. A lightly loaded loop responds at once. See journal/socket-loops.md.
 */
final class CyclePacer {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double START_UTILIZATION = 0.25;
  private static final double FULL_UTILIZATION = 0.35;

  private final long minCycleNanos;
  private final long loadedCycleNanos;
  private final LongSupplier cpuClock;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long cycleNanos;

  /** {@code cpuClock} returns the CPU time of the loop's thread in nanoseconds. */
  CyclePacer(Duration minCycle, Duration loadedCycle, LongSupplier cpuClock, long nowNanos) {
    this.minCycleNanos = minCycle.toNanos();
    this.loadedCycleNanos = loadedCycle.toNanos();
    this.cpuClock = cpuClock;
    this.windowStartNanos = nowNanos;
    this.cycleNanos = minCycleNanos;
  }

  /** Ends the cycle that began at {@code startNanos}. Returns how long the loop must now sleep. */
  long finishCycle(long startNanos, long nowNanos) {
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS && loadedCycleNanos > 0) {
      long cpuNanos = cpuClock.getAsLong();
      adjustCycle((double) (cpuNanos - windowStartCpuNanos) / windowNanos);
      windowStartNanos = nowNanos;
      windowStartCpuNanos = cpuNanos;
    }
    return startNanos + cycleNanos - nowNanos;
  }

  private void adjustCycle(double utilization) {
    double share = (utilization - START_UTILIZATION) / (FULL_UTILIZATION - START_UTILIZATION);
    long targetNanos = (long) (loadedCycleNanos * Math.clamp(share, 0, 1));
    // Pacing lowers the utilization. Moving half way keeps that feedback from oscillating.
    cycleNanos =
        Math.max(minCycleNanos, targetNanos == 0 ? cycleNanos / 4 : (cycleNanos + targetNanos) / 2);
  }
}
