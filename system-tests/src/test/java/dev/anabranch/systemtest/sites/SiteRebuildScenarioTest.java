package dev.anabranch.systemtest.sites;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import dev.anabranch.systemtest.fixture.SignalProbe;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SiteRebuildScenarioTest {
  @Test
  void retiredNodeThatStartsAgainDoesNotBecomeAGlobalVoter() {
    ScenarioOptions options = ScenarioOptions.DEFAULT.withNodesPerSite(1);
    FailoverFixture fixture = new FailoverFixture(options);
    Scenario scenario = fixture.scenario;
    SimulatedNode retired = fixture.west.getNodes().getFirst();
    scenario.runFor(Duration.ofSeconds(10));
    fixture.west.cutPower();
    var image = retired.getMachine().getDisk().copyImage();
    scenario.runFor(Duration.ofSeconds(10));
    fixture
        .east
        .getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    for (SimulatedSite site : List.of(fixture.central, fixture.east)) {
      SimulatedNode node = site.getNodes().getFirst();
      node.getMachine().killProcess();
      node.setConfig(options.createConfig(node.getNodeId(), "west", 2));
      node.start();
      scenario.runFor(Duration.ofSeconds(10));
    }
    fixture.west.rebuildWithNewNodeNames();
    scenario.runFor(Duration.ofSeconds(60));

    retired.getMachine().getDisk().restoreImage(image);
    retired.recommission();

    var observer = requireNonNull(fixture.east.getNodes().getFirst().findNode());
    for (int second = 0; second < 60; second++) {
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(observer.getMembership().getTopology().getGlobalVoters())
          .extracting(NodeId::name)
          .containsExactlyInAnyOrder("east-1", "central-1", "west-2");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 25, 45})
  void retiredNodesThatStartAgainDoNotStopTheReplacementOfTheirVoters(int delaySeconds) {
    ScenarioOptions options = ScenarioOptions.DEFAULT;
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    // The invariants need the retired groups to have other terms and indexes than their successors.
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      west.killNodes();
      west.startNodes();
      scenario.runFor(Duration.ofSeconds(60));
    }
    List<SimulatedNode> retiredNodes = west.getNodes();
    west.cutPower();
    var images = west.copyDisks();
    scenario.runFor(Duration.ofSeconds(10));
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    west.rebuildWithNewNodeNames();
    scenario.runFor(Duration.ofSeconds(delaySeconds));

    for (int index = 0; index < retiredNodes.size(); index++) {
      SimulatedNode node = retiredNodes.get(index);
      node.getMachine().getDisk().restoreImage(images.get(index));
      node.getMachine().expectHalts(_ -> true);
      node.recommission();
    }
    scenario.runFor(Duration.ofSeconds(90));

    var observer = requireNonNull(east.getNodes().getFirst().findNode());
    for (int second = 0; second < 30; second++) {
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(observer.getMembership().getTopology().getGlobalVoters())
          .filteredOn(voter -> voter.site().equals("west"))
          .extracting(NodeId::name)
          .containsExactly("west-4", "west-5", "west-6");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void siteRebuiltWithNewNodeNamesReplacesItsGlobalVoters(int nodesPerSite) {
    ScenarioOptions options = ScenarioOptions.DEFAULT.withNodesPerSite(nodesPerSite);
    FailoverFixture fixture = new FailoverFixture(options);
    Scenario scenario = fixture.scenario;
    ScenarioClient west = fixture.west.getClient();
    fixture.east.cutPower();
    west.failOverByForce();
    west.call(
        AdminServiceGrpc.getRetireSiteMethod(),
        RetireSiteRequest.newBuilder().setSite("east").build());

    for (SimulatedSite site : List.of(fixture.central, fixture.west)) {
      for (SimulatedNode node : site.getNodes()) {
        node.getMachine().killProcess();
        node.setConfig(options.createConfig(node.getNodeId(), "east", nodesPerSite + 1));
        node.start();
        scenario.runFor(Duration.ofSeconds(10));
      }
    }
    fixture.east.rebuildWithNewNodeNames();
    scenario.runFor(Duration.ofSeconds(90));

    List<NodeId> expectedVoters =
        scenario.getNodes().stream().map(SimulatedNode::getNodeId).toList();
    for (SimulatedNode node : scenario.getNodes()) {
      assertThat(requireNonNull(node.findNode()).getMembership().getTopology().getGlobalVoters())
          .containsExactlyInAnyOrderElementsOf(expectedVoters);
    }
    SignalProbe probe = fixture.startProbe(fixture.west);
    fixture.central.cutPower();
    scenario.runFor(Duration.ofSeconds(15));
    probe.stop();
    assertThat(probe.getErrors()).isEmpty();
    fixture.east.getClient().failOverGracefully();
    scenario.finish();
  }
}
