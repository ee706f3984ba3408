package dev.anabranch.cluster.consensus.witness;

import java.time.Duration;

/**
 * Measures the syncs of the disk heartbeats, which an idle node writes too. It counts ticks, so a
 * pause of the process does not count.
 */
final class SyncStallDetector {
  private static final long STALL_TICKS =
      Duration.ofSeconds(5).dividedBy(DiskWitness.HEARTBEAT_INTERVAL);

  private int runningSyncTicks;
  private volatile boolean isStalled;

  /** Records a tick at which a sync is running. */
  void recordRunningSync() {
    if (++runningSyncTicks >= STALL_TICKS) {
      isStalled = true;
    }
  }

  void recordFinishedSync() {
    isStalled = runningSyncTicks >= STALL_TICKS;
    runningSyncTicks = 0;
  }

  /** Returns whether the running sync, or the one before it, has taken 5 s. Thread-safe. */
  boolean isStalled() {
    return isStalled;
  }
}
