package dev.anabranch.server.multisite.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * When the entries of a log committed that a peer has not acknowledged. The resolution is 10 ms, or
 * about 1% of the time that they span if that is more.
 */
final class CommitTimes {
  private static final long MIN_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_RANGE_COUNT = 256;

  private final Deque<Range> ranges = new ArrayDeque<>();
  private long knownAfterSequence;

  /** The commit times of the entries up to {@code knownAfterSequence} are unknown. */
  CommitTimes(long knownAfterSequence) {
    this.knownAfterSequence = knownAfterSequence;
  }

  /** Notes that the entries since the previous call, up to {@code sequence}, have committed. */
  void recordCommit(long sequence, long nowNanos) {
    addRange(new Range(sequence, nowNanos), MIN_RESOLUTION_NANOS);
    if (ranges.size() > MAX_RANGE_COUNT) {
      long spanNanos = nowNanos - ranges.getFirst().firstCommitNanos();
      // Powers of two give nested intervals, so that repeated merges add no error.
      long resolutionNanos = Long.highestOneBit(spanNanos / (MAX_RANGE_COUNT / 4));
      List<Range> fineRanges = List.copyOf(ranges);
      ranges.clear();
      fineRanges.forEach(range -> addRange(range, resolutionNanos));
    }
  }

  /** Returns the time of the entry that follows the discarded ones, if {@code sequence} is it. */
  OptionalLong findCommitNanos(long sequence) {
    return sequence <= knownAfterSequence || ranges.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(ranges.getFirst().firstCommitNanos());
  }

  void discardThrough(long sequence) {
    while (!ranges.isEmpty() && ranges.getFirst().lastSequence() <= sequence) {
      knownAfterSequence = ranges.removeFirst().lastSequence();
    }
  }

  private void addRange(Range range, long resolutionNanos) {
    Range newest = ranges.peekLast();
    if (newest != null
        && Math.floorDiv(range.firstCommitNanos(), resolutionNanos)
            == Math.floorDiv(newest.firstCommitNanos(), resolutionNanos)) {
      ranges.addLast(new Range(range.lastSequence(), ranges.removeLast().firstCommitNanos()));
    } else {
      ranges.addLast(range);
    }
  }

  private record Range(long lastSequence, long firstCommitNanos) {}
}
