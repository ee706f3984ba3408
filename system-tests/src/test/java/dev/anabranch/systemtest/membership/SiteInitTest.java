package dev.anabranch.systemtest.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.node.InitSiteRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.io.IOException;
import java.nio.file.Path;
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

  /** A peer that registers another address counts as moved, and its configured one is dropped. */
  @Test
  void foundsTheSiteWithTheAddressThatEachNodeRegisters() throws IOException {
    NodeConfig config =
        ScenarioOptions.DEFAULT.withSites(List.of("east")).createConfig(firstNode.getNodeId());
    List<NodeConfig.SiteNode> siteNodes = config.sites().getFirst().nodes();
    var proxiedNode = new NodeConfig.SiteNode("east-3", new Address("proxy", 7234), null);
    var proxiedSite =
        new NodeConfig.Site("east", List.of(siteNodes.get(0), siteNodes.get(1), proxiedNode));
    firstNode.setConfig(
        new NodeConfigBuilder(
                "simulation", firstNode.getNodeId(), Path.of("/unused"), List.of(proxiedSite))
            .setValue("partitions", config.partitions())
            .setValue("replicas", config.replicas())
            .build());
    scenario.expectLossOfConfirmedHistory();
    scenario.loseAllSites();
    east.startNodes();

    east.initSite();
    // This precedes the node's first registration, which would replace its address.
    east.getNodes().getLast().getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(10));

    var stateFile = new ValueFile(firstNode.getProcess().getDisk(), "membership/site-state", 1);
    assertThat(SiteState.parseFrom(requireNonNull(stateFile.readValue())).getMembersList())
        .extracting(Member::getPeerAddress)
        .isEqualTo(siteNodes.stream().map(node -> node.peerAddress().toString()).toList());
  }

  @Test
  void refusesTheAddressOfAnotherSite() {
    InitSiteRequest request = InitSiteRequest.newBuilder().setSite("west").build();

    assertThatThrownBy(
            () -> east.getClient().callOnce(NodeServiceGrpc.getInitSiteMethod(), request))
        .hasMessageContaining("call a node of site 'west'");
  }
}
