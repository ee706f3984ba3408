package dev.anabranch.tools.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.admin.ListNamespacesRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.node.Node;
import dev.anabranch.tools.simulation.worker.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A scenario with one open workflow, and the steps that lease and failover tests share. */
final class FailoverFixture {
  static final String WORKFLOW_ID = "shipment";
  static final ScenarioOptions SMALL = ScenarioOptions.DEFAULT.withNodesPerSite(1);

  private static final int MAX_FENCE_POLL_COUNT = 1_000;

  final Scenario scenario;
  final SimulatedSite east;
  final SimulatedSite central;
  final SimulatedSite west;

  /** Returns when each site has had its lease for long enough to be a failover target. */
  FailoverFixture(ScenarioOptions options) {
    scenario = Scenario.start(options);
    east = scenario.getSite("east");
    central = scenario.getSite("central");
    west = scenario.getSite("west");
    for (String site : List.of("central", "west")) {
      scenario.getNetwork().setRoundTrip("east", site, Duration.ofMillis(150));
    }
    scenario.getNetwork().setRoundTrip("central", "west", Duration.ofMillis(150));
    east.getClient().startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("arrived"));
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(7));
  }

  SignalProbe startProbe(SimulatedSite site) {
    return SignalProbe.start(scenario, site.getName(), WORKFLOW_ID);
  }

  /** Returns the namespace as {@code site} knows it, without calling its partitions. */
  NamespaceRecord getNamespace(SimulatedSite site) {
    return site.getClient()
        .call(
            AdminServiceGrpc.getListNamespacesMethod(), ListNamespacesRequest.getDefaultInstance())
        .getNamespaces(0);
  }

  /** Sends a failover request to {@code target}, and returns while it is in flight. */
  CompletableFuture<FailoverNamespaceResponse> startFailover(
      SimulatedSite target, boolean isForced) {
    return target
        .getClient()
        .getChannel()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover(target.getName(), isForced),
            Duration.ofSeconds(60));
  }

  /** Waits for an automatic failover away from east, and returns the new active site. */
  SimulatedSite awaitSuccessor() {
    scenario.waitUntil("a failover", () -> !getNamespace(west).getActiveSite().equals("east"));
    SimulatedSite successor = scenario.getSite(getNamespace(west).getActiveSite());
    successor.getClient().awaitActive();
    return successor;
  }

  /** Returns within a few milliseconds after every partition of east has stopped writing. */
  void awaitFences() {
    for (int count = 0;
        east.getClient().describeNamespace().getWritablePartitionCount() > 0;
        count++) {
      if (count == MAX_FENCE_POLL_COUNT) {
        throw scenario.createFailure("east was not fenced");
      }
      scenario.runFor(Duration.ofMillis(10));
    }
  }

  SimulatedNode awaitLeader(SimulatedSite site, GroupId group) {
    scenario.waitUntil("a leader of " + group, () -> findLeader(site, group) != null);
    return requireNonNull(findLeader(site, group));
  }

  /** Makes a node of {@code site} the global leader, and checks that it stays that. */
  void moveGlobalLeaderTo(SimulatedSite site) {
    SimulatedNode previous = awaitLeader(site, GroupId.GLOBAL_METADATA);
    if (!site.getNodes().contains(previous)) {
      NodeId target = site.getNodes().getFirst().getNodeId();
      Futures.logUnexpectedFailure(
          requireNonNull(previous.findNode())
              .getReplicaHost()
              .transferLeadership(GroupId.GLOBAL_METADATA, target));
      scenario.runFor(Duration.ofSeconds(3));
    }
    SimulatedNode leader = awaitLeader(site, GroupId.GLOBAL_METADATA);
    assertThat(site.getNodes()).contains(leader);
    scenario.runFor(Duration.ofSeconds(7));
    assertThat(awaitLeader(site, GroupId.GLOBAL_METADATA)).isSameAs(leader);
  }

  /** Returns the running node that believes that it leads {@code group}. */
  private @Nullable SimulatedNode findLeader(SimulatedSite site, GroupId group) {
    for (SimulatedNode candidate : scenario.getNodes()) {
      Node node = candidate.findNode();
      NodeId leaderId =
          node == null ? null : node.getMembership().getRouter().findLeader(site.getName(), group);
      if (candidate.getNodeId().equals(leaderId)) {
        return candidate;
      }
    }
    return null;
  }
}
