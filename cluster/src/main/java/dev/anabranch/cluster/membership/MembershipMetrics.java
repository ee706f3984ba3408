package dev.anabranch.cluster.membership;

import com.google.common.collect.ImmutableMap;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.SlowResource;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Predicate;

/** The gauges of a node's view of its site, and of the health of its replicas. */
final class MembershipMetrics {
  private MembershipMetrics() {}

  static void registerGauges(MeterRegistry registry, ClusterView view, ReplicaHost replicaHost) {
    NodeId localNode = view.getLocalNode();
    Gauge.builder("anabranch.membership.nodes", () -> view.getNodes(localNode.site()).size())
        .register(registry);
    Gauge.builder("anabranch.membership.nodes.live", () -> view.getLiveNodes().size())
        .register(registry);
    ImmutableMap.of(
            "network",
            SlowResource.SLOW_RESOURCE_NETWORK,
            "cpu",
            SlowResource.SLOW_RESOURCE_CPU,
            "disk",
            SlowResource.SLOW_RESOURCE_DISK)
        .forEach(
            (name, resource) ->
                Gauge.builder(
                        "anabranch.membership.slow",
                        () -> getSlowResource(view) == resource ? 1 : 0)
                    .tag("resource", name)
                    .register(registry));
    ImmutableMap.<String, Predicate<ReplicaStatus>>of(
            "hosted", _ -> true,
            "leading", status -> localNode.equals(status.leader()),
            "leaderless", status -> status.leader() == null,
            "recovering", ReplicaStatus::recovering,
            "degraded", status -> !status.laggingMembers().isEmpty())
        .forEach(
            (state, condition) ->
                Gauge.builder(
                        "anabranch.membership.replicas",
                        () -> replicaHost.getStatuses().stream().filter(condition).count())
                    .tag("state", state)
                    .register(registry));
  }

  private static SlowResource getSlowResource(ClusterView view) {
    return SiteStates.getSlowNode(view.getState(), view.getLocalNode().name()).getResource();
  }
}
