package dev.anabranch.server.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** When the recent entries of a log committed, to a resolution of a few milliseconds. */
final class CommitTimes {
  private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_RANGE_COUNT = 256;

  private final Deque<Range> ranges = new ArrayDeque<>();
  private long knownAfterSequence;

  /** The commit times of the entries up to {@code knownAfterSequence} are unknown. */
  CommitTimes(long knownAfterSequence) {
    this.knownAfterSequence = knownAfterSequence;
  }

  /** Notes that the entries since the previous call, up to {@code sequence}, have committed. */
  void recordCommit(long sequence, long nowNanos) {
    Range newest = ranges.peekLast();
    if (newest != null && nowNanos - newest.firstCommitNanos() < RESOLUTION_NANOS) {
      ranges.addLast(new Range(sequence, ranges.removeLast().firstCommitNanos()));
      return;
    }
    if (ranges.size() == MAX_RANGE_COUNT) {
      knownAfterSequence = ranges.removeFirst().lastSequence();
    }
    ranges.addLast(new Range(sequence, nowNanos));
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

  private record Range(long lastSequence, long firstCommitNanos) {}
}
