package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ElectionWait;
import dev.anabranch.cluster.transport.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param term orders observations: a term has at most one leader
 * @param leader the leader of {@code term}, if this replica has heard from it recently
 * @param voters empty until a new replica has received the members from its leader
 * @param laggingMembers on the leader, the members that are unreachable, recovering, suspended or
 *     far behind
 * @param recovering whether the replica has yet to catch up since it started, is copying the state,
 *     or is suspended
 * @param commitStalled whether this leader takes several seconds to commit an entry
 * @param electionWait set on a voter that has had no leader for several seconds
 */
public record ReplicaStatus(
    GroupId group,
    long term,
    @Nullable NodeId leader,
    List<NodeId> voters,
    List<NodeId> learners,
    List<NodeId> laggingMembers,
    boolean recovering,
    long appliedIndex,
    boolean commitStalled,
    @Nullable ElectionWait electionWait) {

  /** Returns whether the replica has no rows and no members, as after a mere request for a vote. */
  public boolean isEmpty() {
    return voters.isEmpty() && appliedIndex == 0;
  }
}
