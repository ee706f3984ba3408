package dev.anabranch.cluster.consensus;

import dev.anabranch.protocol.consensus.EntryId;

/** One replica's part in a checkpoint; see {@link Checkpointer}. */
final class LogTruncator {
  private final ReplicaLog log;
  private boolean isRewriteDue;

  LogTruncator(ReplicaLog log) {
    this.log = log;
  }

  /**
   * Rewrites the hard state, and forgets the entries up to {@code flushed} that every member stores
   * or that precede {@code retainedSegment}. Returns the oldest segment that is still needed.
   */
  int truncateLog(EntryId flushed, long replicatedIndex, int retainedSegment) {
    log.raiseVoteFloor(flushed);
    long expiredIndex = log.findLastIndexBefore(retainedSegment);
    log.advanceBase(Math.min(flushed.getIndex(), Math.max(replicatedIndex, expiredIndex)));
    // A rewrite makes the entries unsynced again, so on a slow disk they could never commit.
    boolean isSynced = log.getDurableIndex() == log.getLastIndex();
    isRewriteDue = isSynced && expiredIndex > log.getBaseIndex();
    return log.getFirstSegment();
  }

  /** A group without a quorum cannot apply its last entries, so they move to the newest segment. */
  void rewriteExpiredEntries() {
    if (isRewriteDue) {
      isRewriteDue = !log.rewriteEntries();
    }
  }
}
