package dev.anabranch.testkit.check.scenario;

/** The ways in which a scenario moves the namespace away from its active site. */
enum SiteFault {
  /** An operator's failover with the default options. */
  GRACEFUL_FAILOVER,
  /** SIGKILL of the site while its replication to one or both other sites is held. */
  KILL,
  /** The site keeps running, cut off in both directions or only in one. */
  ISOLATION,
  /** SIGSTOP of the site until another one is active, then SIGCONT. */
  PAUSE,
  /** Two forced failovers with all replication held: A to B, then back to A or on to C. */
  REPEATED_FORCED_FAILOVER,
  /**
   * SIGKILL of the site while only one other site receives its replication. It stays down until the
   * survivors have converged (R6).
   */
  KILL_WITH_UNEQUAL_LAG,
  /** A forced failover after which workers present task tokens of the losing branch (R4). */
  FORCED_FAILOVER_WITH_STALE_TOKENS;

  /** Returns whether the fault ends the process of every node of the site. */
  boolean restartsAllNodes() {
    return this == KILL || this == KILL_WITH_UNEQUAL_LAG;
  }
}
