package dev.anabranch.cluster.consensus;

/** Observes the replicas of a {@link ReplicaHost}. Each method runs on the group's loop. */
public interface ReplicaListener {
  void handleSessionOpened(LeaderSession session);

  /** Follows each {@link #handleSessionOpened} once, before the group's next session opens. */
  void handleSessionClosed(LeaderSession session);

  /** Reports a replica that has started, or a change of its term, leader, members or recovery. */
  void handleStatusChanged(ReplicaStatus status);
}
