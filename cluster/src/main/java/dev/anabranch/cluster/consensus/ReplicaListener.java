package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.transport.NodeId;
import java.util.List;

/** Observes the replicas of a {@link ReplicaHost}. Each method runs on the group's loop. */
public interface ReplicaListener {
  void handleSessionOpened(LeaderSession session);

  /** Follows each {@link #handleSessionOpened} once, before the group's next session opens. */
  void handleSessionClosed(LeaderSession session);

  /** Reports a replica that has started, or a change of its term, leader, members or recovery. */
  void handleStatusChanged(ReplicaStatus status);

  /** Returns whether the local replica should first let another of {@code voters} campaign. */
  default boolean defersCampaign(GroupId group, List<NodeId> voters) {
    return false;
  }
}
