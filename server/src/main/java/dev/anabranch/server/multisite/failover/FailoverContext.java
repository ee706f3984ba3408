package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryClient;
import java.time.Duration;

/** The node-level dependencies of the lease and failover services. */
record FailoverContext(
    NodeRuntime runtime,
    Transport transport,
    GroupRouter router,
    Topology topology,
    DirectoryCache cache,
    DirectoryClient directoryClient,
    Duration retentionGracePeriod,
    int maxFormatVersion) {

  String getLocalSite() {
    return topology.getLocalNode().site();
  }

  /** Returns whether the deployment has several sites. Otherwise it uses no lease. */
  boolean isMultiSite() {
    return topology.getSites().size() > 1;
  }
}
