package dev.anabranch.cluster.transport;

/** Each class has its own connections to a peer, so that one cannot delay another. */
public enum TrafficClass {
  /** Leases, metadata groups and routing. */
  CONTROL,
  /** Raft messages of partitions, forwarded requests and task matching. */
  DATA,
  /** Log shipping between sites. Striped over several connections, so messages can reorder. */
  REPLICATION,
  /** State transfer. */
  BULK
}
