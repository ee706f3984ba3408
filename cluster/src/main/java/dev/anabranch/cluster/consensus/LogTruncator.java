package dev.anabranch.cluster.consensus;

import dev.anabranch.protocol.consensus.EntryId;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One replica's part in a checkpoint; see {@link Checkpointer}. */
final class LogTruncator {
  private final ReplicaLog log;
  private @Nullable Checkpoint rewriteCheckpoint;
  private long nextRewriteNetSegment = Long.MIN_VALUE;

  /**
   * The state of the write-ahead log at one checkpoint.
   *
   * @param netSegment {@code lastSegment} minus the segments that rewrites have filled. Only its
   *     growth makes a rewrite due again, so no rewrite causes another.
   * @param rewrittenBytes the total size of the entries that the node's replicas have rewritten
   */
  record Checkpoint(
      int lastSegment, long netSegment, ConsensusOptions options, AtomicLong rewrittenBytes) {
    int getRetainedSegmentCount() {
      return (int) (options.retainedLogBytes() / options.segmentBytes());
    }

    static Checkpoint create(int lastSegment, ConsensusOptions options, AtomicLong rewrittenBytes) {
      // The factor covers record headers and the unused ends of segments.
      long netSegment = lastSegment - 2 * rewrittenBytes.get() / options.segmentBytes();
      return new Checkpoint(lastSegment, netSegment, options, rewrittenBytes);
    }
  }

  LogTruncator(ReplicaLog log) {
    this.log = log;
  }

  /**
   * Rewrites the hard state, and forgets the entries up to {@code flushed} that every member stores
   * or that precede the retained segments. Returns the oldest segment that is still needed.
   */
  int truncateLog(EntryId flushed, long replicatedIndex, Checkpoint checkpoint) {
    int retainedSegment = checkpoint.lastSegment() - checkpoint.getRetainedSegmentCount();
    log.raiseVoteFloor(flushed);
    long expiredIndex = log.findLastIndexBefore(retainedSegment);
    log.advanceBase(Math.min(flushed.getIndex(), Math.max(replicatedIndex, expiredIndex)));
    // A rewrite makes the entries unsynced again, so on a slow disk they could never commit.
    boolean isSynced = log.getDurableIndex() == log.getLastIndex();
    boolean isRewriteDue =
        isSynced
            && expiredIndex > log.getBaseIndex()
            && checkpoint.netSegment() >= nextRewriteNetSegment;
    rewriteCheckpoint = isRewriteDue ? checkpoint : null;
    return log.getFirstSegment();
  }

  /** A group without a quorum cannot apply its last entries, so they move to the newest segment. */
  void rewriteExpiredEntries() {
    Checkpoint checkpoint = rewriteCheckpoint;
    if (checkpoint != null && log.rewriteEntries(checkpoint.rewrittenBytes())) {
      rewriteCheckpoint = null;
      nextRewriteNetSegment = checkpoint.netSegment() + checkpoint.getRetainedSegmentCount() + 1;
    }
  }
}
