package dev.anabranch.server.api.versioning;

import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.QueueDescriber;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.visibility.PinnedRunFinder;
import dev.anabranch.server.multisite.failover.FailoverModule;

/** Assembles a node's worker deployment calls. */
public record VersioningModule(
    NodeClock clock,
    Transport transport,
    Topology topology,
    FailoverModule failover,
    PinnedRunFinder pinnedRuns) {
  /** Call it before the node starts. */
  public void registerCalls(WorkflowApi workflowApi, ApiDispatcher api) {
    DeploymentStore store =
        new DeploymentStore(failover.getDirectory(), failover.getDirectoryClient());
    Drainage drainage = new Drainage(pinnedRuns, clock);
    VersionLifecycle lifecycle =
        new VersionLifecycle(store, drainage, workflowApi.getMatcher(), clock);
    RoutingPropagation propagation =
        new RoutingPropagation(transport, topology, failover.getDirectory());
    QueueDescriber queueDescriber = new QueueDescriber(workflowApi.getMatcher(), clock);
    workflowApi.registerPollCalls(api, lifecycle);
    new DeploymentWriteCalls(store, lifecycle).registerCalls(api);
    new DeploymentReadCalls(store, drainage, propagation, queueDescriber).registerCalls(api);
  }
}
