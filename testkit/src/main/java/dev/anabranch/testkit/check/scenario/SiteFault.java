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
  REPEATED_FORCED_FAILOVER
}
