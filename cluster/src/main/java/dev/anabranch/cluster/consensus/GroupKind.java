package dev.anabranch.cluster.consensus;

/** The kinds of Raft group. */
public enum GroupKind {
  /** Membership and placement of one site. */
  SITE_METADATA,
  /** Namespaces and failovers. Its voters are spread over all sites. */
  GLOBAL_METADATA,
  /** One hash range of workflow IDs at one site. */
  PARTITION
}
