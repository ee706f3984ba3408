package dev.anabranch.cluster.runtime;

import java.util.concurrent.TimeUnit;

/**
 * A point in time, for durations that must not be underestimated. A suspended kernel advances the
 * boot-time clock; a paused virtual machine can advance only its wall clock.
 */
public record ClockReading(long bootTimeNanos, long wallClockMillis) {
  public static ClockReading readClock(NodeClock clock) {
    return new ClockReading(clock.getBootTimeNanos(), clock.getUncorrectedWallClockMillis());
  }

  /** Returns the larger of the two clocks' differences from {@code start} to this reading. */
  public long getNanosSince(ClockReading start) {
    // Truncation adds up to 1 ms to the difference of two wall-clock values.
    long wallClockNanos =
        TimeUnit.MILLISECONDS.toNanos(wallClockMillis - start.wallClockMillis - 1);
    return Math.max(bootTimeNanos - start.bootTimeNanos, wallClockNanos);
  }
}
