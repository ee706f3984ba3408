package dev.anabranch.cluster.membership;

/** The state and behavior of a service during one leader session. */
public interface GroupLeader {
  /** Runs on the group's loop when the session has closed. It must fail every parked request. */
  void close();
}
