package dev.anabranch.server.api.visibility;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.anabranch.server.api.visibility.RunKeyFilter.Match;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The runs that a plan does not exclude, for a list in another order than the plan's. It is built
 * over several slices, and contains every run until then. Many runs are kept only as hashes.
 */
final class CandidateSet {
  static final int MAX_LISTED_COUNT = 256;
  private static final int HASH_COUNT = 1 << 18;

  private final IndexPlan plan;
  private final ByteString runPrefix;
  private final NavigableSet<byte[]> runKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final BitSet hashes = new BitSet();

  /** Null once the set is complete. */
  private @Nullable Position position;

  CandidateSet(IndexPlan plan, ByteString runPrefix, Position start) {
    this.runPrefix = runPrefix;
    this.plan = plan;
    this.position = start;
  }

  /**
   * Continues to build the set. Returns false if it is complete, or if no index can complete it.
   */
  boolean findRuns(Slice slice) {
    Position start = position;
    if (start == null) {
      return false;
    }
    // Half of the slice remains for the equalities, which can end before any range is sorted.
    slice.runWithShare(2, share -> plan.collectRanges(share, start));
    while (position != null && slice.hasBudget()) {
      Position next = plan.seekMatch(slice, position);
      if (next != null && !next.isInclusive()) {
        position = next;
        return plan.collectRanges(slice, next) || addStartTimeRange(slice, next);
      }
      if (next != null && plan.testRun(slice, next) != Match.NO) {
        addRun(next.getKey());
      }
      slice.chargeCost(1);
      position = next == null ? null : next.moveAfter(next.getKey());
    }
    return true;
  }

  /** Returns the keys, unless the set is incomplete or large. */
  @Nullable Collection<byte[]> listIfFew() {
    if (position != null || !hashes.isEmpty()) {
      return null;
    }
    Iterables.limit(plan.getChangedRunKeys(), MAX_LISTED_COUNT + 1).forEach(this::addRun);
    return hashes.isEmpty() ? runKeys : null;
  }

  boolean mayContain(byte[] runKey) {
    return position != null
        || hashes.get(hashKey(runKey))
        || plan.getChangedRunKeys().contains(runKey);
  }

  /** A range of start times has no postings, so the keys are those of the run rows. */
  private boolean addStartTimeRange(Slice slice, Position start) {
    if (!plan.hasStartTimeRange()) {
      return false;
    }
    position = null;
    slice.scanRows(
        runPrefix,
        start.getStart(),
        start.getEnd(),
        start.isAscending(),
        (runKey, _) -> {
          if (plan.testRun(slice, start.moveTo(runKey)) != Match.NO) {
            addRun(runKey);
          }
          Position next = plan.seekMatch(slice, start.moveAfter(runKey));
          boolean isNextRow = next != null && Arrays.equals(next.getKey(), runKey);
          boolean continues = isNextRow && slice.hasBudget();
          position = continues || next == null ? null : start.moveAfter(runKey);
          return continues;
        });
    return true;
  }

  private void addRun(byte[] runKey) {
    runKeys.add(runKey);
    if (runKeys.size() > MAX_LISTED_COUNT || !hashes.isEmpty()) {
      runKeys.forEach(key -> hashes.set(hashKey(key)));
      runKeys.clear();
    }
  }

  private static int hashKey(byte[] runKey) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashBytes(runKey).asInt(), HASH_COUNT);
  }
}
