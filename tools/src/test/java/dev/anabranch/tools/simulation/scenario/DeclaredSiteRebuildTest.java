package dev.anabranch.tools.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "The global group needs its old voters' names to replace them",
      withExceptions = AssertionError.class)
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
