package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class RemoteSiteReplacementTest {
  @Test
  void returningSiteLearnsFromAThirdSiteWhichNodesReplacedThoseItKnew() {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    Set<NodeId> founderIds =
        scenario.getNodes().stream().map(SimulatedNode::getNodeId).collect(Collectors.toSet());
    west.getNodes()
        .forEach(node -> scenario.getNetwork().setConfiguredPeers(node.getNodeId(), founderIds));
    scenario.runFor(Duration.ofSeconds(10));
    west.killNodes();

    for (SimulatedNode founder : List.copyOf(east.getNodes())) {
      scenario.waitUntil("the replacement is ready", east.addNode()::isReady);
      east.getClient()
          .call(
              NodeServiceGrpc.getRemoveNodeMethod(),
              NodeRequest.newBuilder().setName(founder.getNodeId().name()).build());
      east.getClient()
          .pollUntil(
              "the founder has no replica",
              () ->
                  east.getClient()
                      .call(
                          NodeServiceGrpc.getListNodesMethod(),
                          ListNodesRequest.getDefaultInstance()),
              status -> status.getMovingGroupCount() == 0);
      scenario.runFor(Duration.ofSeconds(30));
      founder.decommission();
    }
    east.getClient().startWorkflow("shipment");
    west.startNodes();

    assertThat(
            west.getClient()
                .pollUntil(
                    "west has the workflow", west.getClient()::listRuns, runs -> !runs.isEmpty()))
        .hasSize(1);
  }

  @Test
  void sitesLearnTheNodesOfARebuiltSiteThatTheirConfigurationLacks() {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);
    SimulatedSite west = scenario.getSite("west");
    scenario.getSite("east").getClient().startWorkflow("shipment");
    scenario.runFor(Duration.ofSeconds(10));

    west.rebuildWithNewNodeNames();
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(west.getClient().listRuns()).hasSize(1);
  }
}
