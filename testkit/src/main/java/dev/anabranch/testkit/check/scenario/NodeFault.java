package dev.anabranch.testkit.check.scenario;

import java.util.EnumSet;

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
   * Pages are zeroed, outdated, misplaced or unreadable during packing and a backup. Then page
   * files are lost.
   */
  DAMAGED_PAGES,
  /**
   * Writes are on exactly two replicas. One returns with an old or empty disk while the other is
   * down.
   */
  LOST_MAJORITY_DISK,
  /** SIGKILL of all nodes at once, and an immediate restart. */
  SITE_CRASH,
  /** Each sync takes up to half a second, and then the disk stalls. */
  SLOW_DISK,
  /** Writes fail with ENOSPC. The node may stop, and is restarted once before it has space. */
  FULL_DISK,
  /** Syncs fail with EIO, and the writes that they cover are lost. The node must stop. */
  FAILED_SYNC,
  /** One node, or two at once, lose all or some sectors of their unsynced writes. */
  POWER_CUT,
  /** The same for all nodes at once. */
  SITE_POWER_CUT;

  boolean needsDiskEmulator() {
    return EnumSet.of(DAMAGED_PAGES, SLOW_DISK, FULL_DISK, FAILED_SYNC, POWER_CUT, SITE_POWER_CUT)
        .contains(this);
  }

  /** Returns whether the fault ends the process of every node of its site. */
  boolean restartsAllNodes() {
    return this == LOST_MAJORITY_DISK || this == SITE_CRASH || this == SITE_POWER_CUT;
  }
}
