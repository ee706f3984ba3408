package dev.anabranch.tools.simulation.scenario;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;

/** Finds the partition leaders at east, so that a test can strand one workflow and not another. */
public record PartitionLeaders(Scenario scenario, int partitionCount) {
  public NetworkFault holdReplicationOf(String workflowId) {
    NodeId leader = findLeader(workflowId);
    return scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.source().equals(leader)));
  }

  public NodeId findLeader(String workflowId) {
    SimulatedSite east = scenario.getSite("east");
    String namespaceId = east.getClient().describeNamespace().getNamespace().getId();
    GroupId group = new WorkflowKey(namespaceId, workflowId).getGroupId(partitionCount);
    return east.getNodes()
        .getFirst()
        .findNode()
        .getMembership()
        .getRouter()
        .findLeader("east", group);
  }
}
