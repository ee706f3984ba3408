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
        HardState.getDefaultInstance(),
        new EntryIndex(),
        AppliedState.getDefaultInstance(),
        true);
  }
}
