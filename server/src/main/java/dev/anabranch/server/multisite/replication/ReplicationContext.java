package dev.anabranch.server.multisite.replication;

import com.google.protobuf.StringValue;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import java.util.concurrent.ConcurrentMap;

/**
 * The node-level services that the replication of every partition uses.
 *
 * @param logLimitBytes the size above which an origin log is trimmed although a site still needs
 *     it; that site then receives a snapshot
 * @param budgetsBySite initially empty
 */
public record ReplicationContext(
    NodeRuntime runtime,
    Topology topology,
    Transport transport,
    GroupRouter router,
    NamespaceDirectory directory,
    DirectoryClient directoryClient,
    NamespaceAuthority authority,
    ReplicationMetrics metrics,
    long logLimitBytes,
    ConcurrentMap<String, SiteBudgets> budgetsBySite) {

  /** What the partitions of a node share for their traffic to one site. */
  public record SiteBudgets(MemoryBudget backlogMemory, LinkScheduler linkScheduler) {}

  /** Call it once, before the node starts. */
  public void subscribeToLinkClaims() {
    transport.subscribe(
        ReplicationMethods.CLAIM_LINK,
        (_, site) -> getBudgets(site.getValue()).linkScheduler().yieldLink());
  }

  /**
   * Asks this site's nodes to leave a congested link to {@code site} to a backlog with priority.
   */
  void claimLink(String site) {
    if (getBudgets(site).linkScheduler().tryClaimLink()) {
      for (NodeId node : topology.getLiveNodes()) {
        transport.send(node, ReplicationMethods.CLAIM_LINK, StringValue.of(site));
      }
    }
  }

  SiteBudgets getBudgets(String site) {
    return budgetsBySite.computeIfAbsent(
        site,
        _ ->
            new SiteBudgets(
                new MemoryBudget(BacklogWindow.NODE_BYTES_PER_SITE),
                new LinkScheduler(runtime.getClock())));
  }
}
