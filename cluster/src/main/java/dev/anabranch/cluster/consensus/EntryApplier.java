package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.consensus.LogEntry;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides when a replica's committed entries are written to its rows.
 *
 * <p>Nobody reads the rows of a partition's follower, so it lets entries accumulate and applies
 * them together, which costs less per entry: the store's writer then inserts many neighboring keys
 * of one group. It catches up as soon as it has no leader.
 */
final class EntryApplier {
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_DEFERRED_TICKS = 8;

  private final GroupId group;
  private final ReplicaLog log;
  private final ReplicaRows rows;
  private final Runnable cycleRequester;

  private final EntryAssembler assembler = new EntryAssembler();
  private List<LogEntry> batchEntries = List.of();
  private int pauseCount;
  private long appliedBytes;
  private boolean isDeferralExpired;

  EntryApplier(GroupId group, ReplicaLog log, ReplicaRows rows, Runnable cycleRequester) {
    this.group = group;

    this.log = log;
    this.rows = rows;
    this.cycleRequester = cycleRequester;
  }

  void pauseApply() {
    pauseCount++;
  }

  void resumeApply() {
    pauseCount--;
    cycleRequester.run();
  }

  void handleTick(long tickNumber) {
    isDeferralExpired |= tickNumber % MAX_DEFERRED_TICKS == 0;
  }

  /**
   * Chooses the entries for {@link #applyEntries}. Returns whether there are any.
   *
   * @param followerBudget takes one of the batches that the cycle allows to followers, if any is
   *     left
   */
  boolean collectEntries(long commitIndex, boolean isFollowing, BooleanSupplier followerBudget) {
    long firstIndex = rows.getApplied().getIndex() + getFragmentCount() + 1;
    long pendingCount = commitIndex - firstIndex + 1;
    if (pendingCount <= 0 || pauseCount > 0 || (isFollowing && canDefer(firstIndex))) {
      return false;
    }
    if (isFollowing && !followerBudget.getAsBoolean()) {
      cycleRequester.run();
      return false;
    }
    List<LogEntry> entries = log.readEntries(firstIndex, MAX_BATCH_BYTES);
    if (entries.size() >= pendingCount) {
      isDeferralExpired = false;
    } else if (!entries.isEmpty()) {
      cycleRequester.run();
    }
    batchEntries =
        assembler.assembleEntries(entries.subList(0, (int) Math.min(entries.size(), pendingCount)));
    return !batchEntries.isEmpty();
  }

  /** Returns how many committed entries wait for the end of their batch. */
  int getFragmentCount() {
    return assembler.getFragmentCount(rows.getApplied().getIndex());
  }

  /** Returns the bytes of writes that this object has applied. */
  long getAppliedBytes() {
    return appliedBytes;
  }

  void applyEntries(KeyValueWriter batch) {
    if (!batchEntries.isEmpty()) {
      rows.applyEntries(batchEntries, batch);
      for (LogEntry entry : batchEntries) {
        appliedBytes += entry.getWrites().size();
      }
      batchEntries = List.of();
    }
  }

  private boolean canDefer(long firstIndex) {
    return group.kind() == GroupKind.PARTITION
        && !isDeferralExpired
        && log.isCachedWithin(firstIndex, MAX_BATCH_BYTES);
  }
}
