package dev.anabranch.cluster.consensus;

import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.HardState;

/**
 * The state from which a replica starts.
 *
 * @param isLogUsable whether {@code index} contains the applied entry. If not, it is discarded.
 */
record RecoveredReplica(
    GroupId group,
    HardState hardState,
    EntryIndex index,
    AppliedState applied,
    boolean isLogUsable) {

  static RecoveredReplica createEmpty(GroupId group) {
    return new RecoveredReplica(
        group,
        HardState.newBuilder().setCreatedEmpty(true).build(),
        new EntryIndex(),
        AppliedState.getDefaultInstance(),
        true);
  }

  /** Returns whether the log and the rows together lack entries that the replica once had. */
  boolean hasLostEntries() {
    long lastIndex = Math.max(applied.getIndex(), index.getLastIndex());
    return !hardState.getDropped()
        && (index.getBaseIndex() > applied.getIndex()
            || hardState.getVoteFloor().getIndex() > lastIndex);
  }

  /** Makes {@code log} continue from {@code rows}, and finishes a drop. */
  void reconcileDisk(ReplicaLog log, ReplicaRows rows) {
    if (hardState.getDropped() && !hardState.getCreatedEmpty()) {
      log.saveHardState(hardState.toBuilder().setCreatedEmpty(true).build());
    }
    if (hardState.getDropped()
        && (applied.getIndex() != 0 || index.getLastIndex() != 0 || !isLogUsable)) {
      log.discardEntries(AppliedState.getDefaultInstance());
      rows.resetRows(AppliedState.getDefaultInstance());
    } else if (hasLostEntries()) {
      log.discardEntries(applied);
    } else if (!isLogUsable) {
      // The store is ahead, so the log has no entry that is missing from it and can commit.
      log.resetEntries(applied);
    }
  }
}
