package dev.anabranch.tools.simulation.scenario;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import java.util.List;

/** Finds the partition leaders at east, so that a test can strand one workflow and not another. */
public record PartitionLeaders(Scenario scenario, int partitionCount) {
  public NetworkFault holdReplicationOf(String workflowId) {
    NodeId leader = findLeader(workflowId);
    return scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.source().equals(leader)));
  }

  /** Central still confirms the workflow's transitions, and relays none to west. */
  public void holdReplicationToWest(String workflowId) {
    for (String site : List.of("east", "central")) {
      NodeId leader = findLeader(site, workflowId);
      scenario
          .getNetwork()
          .holdFrames(
              Route.matchReplication()
                  .and(Route.matchOneWay(site, "west"))
                  .and(route -> route.source().equals(leader)));
    }
  }

  public NodeId findLeader(String workflowId) {
    return findLeader("east", workflowId);
  }

  public NodeId findLeader(String siteName, String workflowId) {
    SimulatedSite site = scenario.getSite(siteName);
    String namespaceId = site.getClient().describeNamespace().getNamespace().getId();
    GroupId group = new WorkflowKey(namespaceId, workflowId).getGroupId(partitionCount);
    return site.getNodes()
        .getFirst()
        .findNode()
        .getMembership()
        .getRouter()
        .findLeader(siteName, group);
  }
}
