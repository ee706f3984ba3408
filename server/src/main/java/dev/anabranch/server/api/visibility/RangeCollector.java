package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.protocol.visibility.TermRange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The runs of some index ranges, whose postings are stored in the order of their terms. It sorts
 * them in memory over several slices, and knows nothing until then. If they exceed the memory, it
 * keeps the first ones, and collects again once the scan has passed those.
 */
final class RangeCollector implements RunKeyFilter {
  /** A key takes about 110 bytes. The first so many need no permit. */
  static final int KEYS_PER_PERMIT = 1_024;

  private final IndexLayout layout;
  private final List<TermRange> ranges;
  private final boolean isExact;
  private final Semaphore memoryPermits;
  private final NavigableSet<byte[]> runKeys;
  private int permitCount;
  private int rangeIndex;

  /** Where the current range continues, or null at its start. */
  private @Nullable ByteString nextPosting;

  private boolean isTruncated;

  /** {@code isExact} is false if the ranges also contain runs that do not match. */
  RangeCollector(
      IndexLayout layout,
      List<TermRange> ranges,
      boolean isExact,
      Position start,
      Semaphore memoryPermits) {
    this.layout = layout;
    this.ranges = ranges;
    this.isExact = isExact;
    this.memoryPermits = memoryPermits;
    this.runKeys = new TreeSet<>(start::compareKeys);
  }

  /** Returns whether the runs from {@code position} on need a call of {@link #collectKeys}. */
  boolean isPending(Position position) {
    return rangeIndex < ranges.size() || (isTruncated && !position.containsKey(runKeys.getLast()));
  }

  /** Continues to collect the runs from {@code position} on. Call it while that is pending. */
  void collectKeys(Slice slice, Position position) {
    if (rangeIndex == ranges.size()) {
      runKeys.clear();
      rangeIndex = 0;
      isTruncated = false;
    }
    while (rangeIndex < ranges.size() && slice.hasBudget()) {
      TermRange range = ranges.get(rangeIndex);
      ByteString start = nextPosting == null ? range.getStart() : nextPosting;
      nextPosting = null;
      slice.scanRows(
          layout.getPrefix(range.getAttribute()),
          start,
          range.getEnd(),
          /* isAscending= */ true,
          (posting, _) -> {
            addRun(IndexLayout.removeTerm(posting), position);
            if (!slice.hasBudget()) {
              nextPosting = ByteString.copyFrom(KeyBuilder.getSuccessor(posting));
            }
            return nextPosting == null;
          });
      rangeIndex += nextPosting == null ? 1 : 0;
    }
  }

  void releaseMemory() {
    memoryPermits.release(permitCount);
    permitCount = 0;
  }

  @Override
  public @Nullable Position seekMatch(Slice slice, Position position) {
    if (isPending(position)) {
      return position;
    }
    while (runKeys.size() > 1 && !position.containsKey(runKeys.getFirst())) {
      runKeys.removeFirst();
    }
    return runKeys.isEmpty() || !position.containsKey(runKeys.getFirst())
        ? null
        : position.moveTo(runKeys.getFirst());
  }

  @Override
  public Match testRun(Slice slice, Position position) {
    if (isPending(position)) {
      return Match.UNKNOWN;
    }
    Position next = seekMatch(slice, position);
    if (next == null || !Arrays.equals(next.getKey(), position.getKey())) {
      return Match.NO;
    }
    return isExact ? Match.YES : Match.UNKNOWN;
  }

  private void addRun(byte[] runKey, Position position) {
    if (!position.containsKey(runKey)
        || (isTruncated && position.compareKeys(runKey, runKeys.getLast()) > 0)) {
      return;
    }
    runKeys.add(runKey);
    if (runKeys.size() > (permitCount + 1) * KEYS_PER_PERMIT) {
      if (!isTruncated && memoryPermits.tryAcquire()) {
        permitCount++;
      } else {
        runKeys.removeLast();
        isTruncated = true;
      }
    }
  }
}
