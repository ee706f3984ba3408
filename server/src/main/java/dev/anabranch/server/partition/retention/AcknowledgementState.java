package dev.anabranch.server.partition.retention;

/**
 * Whether a fork before a transition can still arrive. It cannot from a site that has stored the
 * transition, once everything that the site had at that time is here.
 */
public enum AcknowledgementState {
  PENDING,
  /**
   * A fork can arrive only from a site that is behind the trimmed log and is not receiving a
   * snapshot.
   */
  EXCEPT_TRIMMED_SITES,
  ALL_SITES
}
