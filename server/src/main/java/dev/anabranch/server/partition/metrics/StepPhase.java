package dev.anabranch.server.partition.metrics;

/** A timed part of one of a step's calls. docs/monitoring.md defines the boundaries. */
public enum StepPhase {
  /** The whole call at the client's node: {@link #FRONTEND}, {@link #FORWARDING} and the leader. */
  CALL,
  FRONTEND,
  FORWARDING,
  /** The whole call at the leader: the phases from {@link #LOOP_QUEUE} to {@link #HISTORY_READ}. */
  LEADER,
  LOOP_QUEUE,
  LOAD,
  DECISION,
  COMMIT,
  HISTORY_READ,
  MATCHING
}
