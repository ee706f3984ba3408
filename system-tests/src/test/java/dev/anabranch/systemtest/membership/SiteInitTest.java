package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.protocol.node.InitSiteRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SiteInitTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")));
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedNode firstNode = east.getNodes().getFirst();

  @Test
  void changesNothingAtAnExistingSite() {
    east.getClient().startWorkflow("shipment");

    assertThat(east.initSite().getFounded()).isFalse();

    assertThat(east.getClient().listRuns()).hasSize(1);
  }

  @Test
  void needsAnAnswerFromEveryConfiguredNode() {
    east.getClient().startWorkflow("shipment");
    east.killNodes();
    firstNode.getMachine().getDisk().wipe();
    firstNode.start();
    scenario.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(east::initSite)
        .hasMessageContaining("[east/east-2, east/east-3] do not answer");

    east.startNodes();
    assertThat(east.getClient().listRuns()).hasSize(1);
  }

  @Test
  void refusesTheAddressOfAnotherSite() {
    InitSiteRequest request = InitSiteRequest.newBuilder().setSite("west").build();

    assertThatThrownBy(
            () -> east.getClient().callOnce(NodeServiceGrpc.getInitSiteMethod(), request))
        .hasMessageContaining("call a node of site 'west'");
  }
}
