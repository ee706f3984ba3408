package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** East, which has half of the global voters, is destroyed, and west declares it lost. */
class DeclaredSiteRebuildTest {
  private static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT.withSites(List.of("west", "east"));

  private final Scenario scenario = Scenario.start(OPTIONS);
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedSite west = scenario.getSite("west");

  @Test
  void siteJoinsUnderItsOldNodeNames() {
    east.cutPower();
    declareEastLost();

    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    east.startNodes();

    assertDeclarationCommits();
  }

  @Test
  void siteJoinsUnderNewNodeNames() {
    east.cutPower();
    west.killNodes();
    for (SimulatedNode node : west.getNodes()) {
      node.setConfig(OPTIONS.createConfig(node.getNodeId(), "east", OPTIONS.nodesPerSite() + 1));
    }
    west.startNodes();
    declareEastLost();

    east.rebuildWithNewNodeNames();

    assertDeclarationCommits();
  }

  @Test
  void siteJoinsUnderNewNodeNamesWithoutADeclaration() {
    west.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.awaitReplication();
    east.cutPower();
    for (SimulatedNode node : west.getNodes()) {
      node.getMachine().killProcess();
      node.setConfig(OPTIONS.createConfig(node.getNodeId(), "east", OPTIONS.nodesPerSite() + 1));
      node.start();
    }

    east.rebuildWithNewNodeNames();

    assertDeclarationCommits();
    assertThat(west.getClient().describeNamespace().getLease().getGrantCount()).isEqualTo(6);
    east.getClient().failOverGracefully();
    east.getClient().signalWorkflow("shipment", "arrived");
    scenario.finish();
  }

  private void declareEastLost() {
    scenario.runFor(Duration.ofSeconds(15));
    west.getClient()
        .call(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder().addLostSites("east").setConfirmed(true).build());
  }

  private void assertDeclarationCommits() {
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(west.getClient().describeNamespace().getNamespace().getDeclarationPending())
        .isFalse();
    assertThat(east.getNodes()).allMatch(SimulatedNode::isReady);
  }
}
