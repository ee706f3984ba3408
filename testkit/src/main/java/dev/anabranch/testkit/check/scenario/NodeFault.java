package dev.anabranch.testkit.check.scenario;

/** The faults of nodes inside the active site. */
public enum NodeFault {
  KILL,
  /** SIGTERM and a restart. */
  RESTART,
  PAUSE,
  /** The node is cut off in both directions. */
  ISOLATION,
  /** The node's messages are lost, or those to it. */
  ONE_WAY_CUT,
  EMPTY_DISK,
  /** The node returns with a copy of its disk that was taken while it was stopped or running. */
  OLD_DISK,
  /** The log ends in a partly written record. */
  TORN_LOG,
  /** One byte of a log file or a table file has changed. */
  CORRUPT_FILE,
  /**
   * Writes are on exactly two replicas. One returns with an old or empty disk while the other is
   * down.
   */
  LOST_MAJORITY_DISK,
  /** SIGKILL of all nodes at once, and an immediate restart. */
  SITE_CRASH
}
