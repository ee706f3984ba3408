package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import java.time.Duration;

/**
 * Times the commit of one entry after another. Followers answer heartbeats from memory, so a leader
 * keeps its quorum even if each commit needs a disk that hangs.
 */
final class CommitStallDetector {
  private static final long MAX_COMMIT_TICKS =
      Duration.ofSeconds(6).dividedBy(ReplicatedLog.TICK_INTERVAL);

  private long timedIndex;
  private long elapsedTicks;
  private boolean isStalled;

  /** Returns whether the timed entry, or the one before it, has taken too long. */
  boolean isStalled() {
    return isStalled;
  }

  void handleTick(boolean isLeader, long commitIndex, long lastIndex) {
    if (isLeader && commitIndex < timedIndex) {
      isStalled |= ++elapsedTicks >= MAX_COMMIT_TICKS;
    } else {
      isStalled = isLeader && elapsedTicks >= MAX_COMMIT_TICKS;
      timedIndex = lastIndex;
      elapsedTicks = 0;
    }
  }
}
