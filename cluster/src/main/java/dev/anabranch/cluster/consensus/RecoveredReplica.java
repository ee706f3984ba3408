package dev.anabranch.cluster.consensus;

import com.google.common.primitives.ImmutableLongArray;
import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.HardState;
import org.jspecify.annotations.Nullable;

/**
 * The state from which a replica starts.
 *
 * @param isLogUsable whether {@code index} contains the applied entry. If not, it is discarded.
 * @param pagePositions the log records whose pages must be written again, or null if one is lost
 */
record RecoveredReplica(
    GroupId group,
    HardState hardState,
    EntryIndex index,
    AppliedState applied,
    boolean isLogUsable,
    @Nullable ImmutableLongArray pagePositions) {

  static RecoveredReplica createEmpty(GroupId group) {
    return new RecoveredReplica(
        group,
        HardState.newBuilder().setCreatedEmpty(true).build(),
        new EntryIndex(),
        AppliedState.getDefaultInstance(),
        true,
        ImmutableLongArray.of());
  }

  /** Returns whether the log and the rows together lack entries that the replica once had. */
  boolean hasLostEntries() {
    long lastIndex = Math.max(applied.getIndex(), index.getLastIndex());
    return !hardState.getDropped()
        && (index.getBaseIndex() > applied.getIndex()
            || hardState.getVoteFloor().getIndex() > lastIndex);
  }

  RecoveredReplica withLostPages() {
    return new RecoveredReplica(group, hardState, index, applied, isLogUsable, null);
  }

  /** Makes {@code log} continue from {@code rows}, and finishes a drop. */
  void reconcileDisk(ReplicaLog log, ReplicaRows rows) {
    if (hardState.getDropped() && !hardState.getCreatedEmpty()) {
      log.saveHardState(hardState.toBuilder().setCreatedEmpty(true).build());
    }
    if (hardState.getDropped()
        && (applied.getIndex() != 0
            || index.getLastIndex() != 0
            || !isLogUsable
            || rows.getPages().getPageCount() > 0)) {
      log.setSyncedPages(0, 0);
      log.discardEntries(AppliedState.getDefaultInstance());
      rows.resetRows(AppliedState.getDefaultInstance());
      return;
    }
    if (pagePositions == null) {
      long lastIndex = index.getLastIndex();
      rows.markPagesLost(EntryIds.create(index.getTerm(lastIndex), lastIndex));
    } else if (!applied.hasTransfer() && applied.getIndex() < hardState.getPagesSyncedIndex()) {
      // The log rebuilds a replaced store, and overwrites synced pages with their earlier content.
      log.saveSyncedPages(applied.getIndex(), hardState.getSyncedPageCount());
    } else if (!applied.hasTransfer() && applied.getIndex() > hardState.getPagesSyncedIndex()) {
      log.setSyncedPages(applied.getIndex(), rows.getPages().getSyncedPageCount());
      if (!isLogUsable || !pagePositions.isEmpty()) {
        log.saveHardState(log.getHardState());
      }
    }
    if (hasLostEntries()) {
      log.discardEntries(applied);
    } else if (!isLogUsable) {
      // The store is ahead, so the log has no entry that is missing from it and can commit.
      log.resetEntries(applied);
    }
  }
}
