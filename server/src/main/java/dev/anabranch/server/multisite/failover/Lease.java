package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.runtime.ClockReading;

/** A lease that ends once either clock has advanced by {@code durationNanos} from its start. */
record Lease(ClockReading startTime, long durationNanos) {
  /** Returns the time from {@code now} to the end of the lease, or zero. */
  long getRemainingNanos(ClockReading now) {
    return Math.max(0, durationNanos - now.getNanosSince(startTime));
  }
}
