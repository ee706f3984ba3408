package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.MoveRecord;
import java.util.List;

/** This node's view of the deployment. Thread-safe. */
public interface Topology {
  NodeId getLocalNode();

  /** Returns the site names. A site's index is the same on every node and never changes. */
  List<String> getSites();

  /** Returns the partition count, which is equal at all sites and never changes. */
  int getPartitionCount();

  /** Returns the known members of {@code site}, sorted. */
  List<NodeId> getNodes(String site);

  /**
   * Returns the nodes of the local site that are believed to be running and not stopping, sorted.
   * It includes drained and removed nodes, which hold no replicas but can still have clients.
   */
  List<NodeId> getLiveNodes();

  /** Returns the live nodes that are not evicted for being slow, sorted. It is never empty. */
  List<NodeId> getServingNodes();

  /** Returns whether {@code node} of the local site is evicted because it is slow. */
  boolean isEvicted(NodeId node);

  /**
   * Returns the voters in this node's replica of the site metadata group, sorted, if it has one.
   */
  List<NodeId> getMetadataVoters();

  /** Returns the names of the nodes whose full disks must stop new work at the local site. */
  List<String> getFullDiskNodes();

  /** Returns the local site's last recorded move of partitions. */
  MoveRecord getMoveRecord();

  /**
   * Returns the live nodes that send their heartbeats to this node, while it leads the site
   * metadata group. Unlike {@link #getLiveNodes}, it never comes from another leader.
   */
  List<NodeId> getReportingNodes();

  /** Returns the voters of the global metadata group: up to three per site. */
  List<NodeId> getGlobalVoters();
}
