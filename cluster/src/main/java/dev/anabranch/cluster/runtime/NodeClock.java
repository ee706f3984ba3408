package dev.anabranch.cluster.runtime;

/** The time sources of a node. Thread-safe. */
public interface NodeClock {
  /** Returns a time that never decreases. Only differences within one process are meaningful. */
  long getMonotonicNanos();

  /** Like {@link #getMonotonicNanos}, and includes the suspensions that the kernel knows of. */
  default long getBootTimeNanos() {
    return getMonotonicNanos();
  }

  /** Returns milliseconds since the epoch. It can jump, and differs between nodes. */
  long getWallClockMillis();

  /** Returns the machine's own wall clock, without what {@link CorrectedClock} adds. */
  default long getUncorrectedWallClockMillis() {
    return getWallClockMillis();
  }
}
