package dev.anabranch.simulator;

/** The faults of a random simulation, with their relative frequencies. */
enum FaultKind {
  GRACEFUL_FAILOVER(3),
  FORCED_FAILOVER(3),
  /** Holds the active site's replication, then forces a failover, which strands transitions. */
  STRANDING_FAILOVER(6),
  /** Stalls the active site's disks and forces a failover, so that commits outlast the lease. */
  STALLED_FAILOVER(2),
  KILL_NODE(3),
  CUT_NODE_POWER(2),
  /** Cuts the power inside one of the node's next syncs. */
  TEAR_WRITE(2),
  PAUSE_NODE(3),
  KILL_SITE(2),
  CUT_SITE_POWER(2),
  PAUSE_SITE(1),
  ISOLATE_NODE(2),
  ISOLATE_SITE(2),
  CUT_NODE_LINK_ONE_WAY(2),
  CUT_SITE_LINK(2),
  HOLD_REPLICATION(3),
  DROP_FRAMES(2),
  REORDER_FRAMES(2),
  RESET_CONNECTIONS(1),
  LOSE_RESPONSES(2),
  SHIFT_CLOCK(2),
  SLOW_DISK(1),
  FAIL_DISK(1),
  /** Wipes or corrupts a disk, or replaces it with an old copy. */
  DAMAGE_DISK(2),
  /** Restarts a site on recent copies of all its disks, without {@code --restored}. */
  REVERT_SITE_DISKS(2),
  /** Acts as SIGTERM, then restarts the node. */
  STOP_NODE(2),
  /** Adds, drains or removes a node. */
  CHANGE_MEMBERS(3),
  KILL_WORKER(2),
  MOVE_WORKER(2);

  private final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }

  int getWeight() {
    return weight;
  }
}
