package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.wal.WriteAheadLog;

/**
 * Measures the syncs of the write-ahead log in the ticks of one loop, so a pause does not count.
 */
final class SyncStallDetector {
  private static final int STALL_TICKS = 20;

  private final WriteAheadLog writeAheadLog;
  private long durablePosition;
  private int runningSyncTicks;
  private int previousSyncTicks;

  SyncStallDetector(WriteAheadLog writeAheadLog) {
    this.writeAheadLog = writeAheadLog;
  }

  void handleTick() {
    long position = writeAheadLog.getDurablePosition();
    if (position == durablePosition && writeAheadLog.getUnsyncedBytes() > 0) {
      runningSyncTicks++;
    } else {
      durablePosition = position;
      previousSyncTicks = runningSyncTicks;
      runningSyncTicks = 0;
    }
  }

  /** Returns whether the running sync, or the one before it, has taken 5 s. */
  boolean isStalled() {
    return Math.max(runningSyncTicks, previousSyncTicks) >= STALL_TICKS;
  }
}
