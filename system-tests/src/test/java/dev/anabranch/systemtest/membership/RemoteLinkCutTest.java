package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes lose their links to the other sites. Node 0 leads its site's metadata. */
final class RemoteLinkCutTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withPartitionCount(3)
              .withSettings(
                  SettingsUpdate.newBuilder()
                      .setAutomaticFailover(true)
                      .setDurability(Durability.DURABILITY_MULTI_SITE)));
  private final SimulatedSite east = scenario.getSite("east");

  @ParameterizedTest
  @CsvSource({"east, 0", "east, 2", "west, 1"})
  void nodeThatReachesNoOtherSiteLosesItsPartitions(String siteName, int nodeIndex) {
    scenario.runFor(SETTLING_TIME);
    SimulatedNode node = scenario.getSite(siteName).getNodes().get(nodeIndex);
    if (siteName.equals("west")) {
      scenario.getNetwork().cutRoutes(Route.matchSite("central").and(Route.matchReplication()));
    }

    scenario.getNetwork().cutRoutes(Route.matchNode(node.getNodeId()).and(Route::isBetweenSites));
    scenario.runFor(SETTLING_TIME);

    for (int index = 0; index < 12; index++) {
      east.getClient().startWorkflow("shipment-" + index, new Step.AwaitSignal("arrived"));
    }
    assertThat(listUnhealthyNodes()).containsExactly(node);
    assertThat(east.getClient().describeNamespace().getNamespace().getFailoversList()).isEmpty();
    scenario.healFaults();
    scenario.waitUntil("all nodes serve", () -> listUnhealthyNodes().isEmpty());
    scenario.finish();
  }

  @ParameterizedTest
  @CsvSource({"east, central", "central, east"})
  void nodeThatIsCutFromOneSiteLosesItsPartitions(String siteName, String remoteSiteName) {
    scenario.runFor(SETTLING_TIME);
    SimulatedNode node = scenario.getSite(siteName).getNodes().get(1);
    // West answers pings, but neither confirms nor relays a write.
    scenario.getNetwork().cutRoutes(Route.matchSite("west").and(Route.matchReplication()));

    scenario
        .getNetwork()
        .cutRoutes(Route.matchNode(node.getNodeId()).and(Route.matchSite(remoteSiteName)));
    scenario.runFor(SETTLING_TIME);

    for (int index = 0; index < 12; index++) {
      east.getClient().startWorkflow("shipment-" + index, new Step.AwaitSignal("arrived"));
    }
    assertThat(listUnhealthyNodes()).containsExactly(node);
    scenario.healFaults();
    scenario.waitUntil("all nodes serve", () -> listUnhealthyNodes().isEmpty());
    scenario.finish();
  }

  @Test
  void nodeThatReconnectsToASiteAfterItsPeersIsNotEvicted() {
    NetworkFault isolation = scenario.getSite("west").isolate();
    NetworkFault cut =
        scenario
            .getNetwork()
            .cutRoutes(
                Route.matchNode(east.getNodes().get(1).getNodeId()).and(Route.matchSite("west")));
    scenario.runFor(SETTLING_TIME);

    isolation.heal();
    scenario.runFor(Duration.ofSeconds(7));
    cut.heal();

    assertThat(
            scenario.tryWaitUntil(
                SETTLING_TIME, () -> listUnhealthyNodes().contains(east.getNodes().get(1))))
        .isFalse();
  }

  @Test
  void isolationOfAWholeSiteEvictsNoNode() {
    scenario.runFor(SETTLING_TIME);

    for (int round = 0; round < 5; round++) {
      NetworkFault isolation = east.isolate();
      assertThat(scenario.tryWaitUntil(SETTLING_TIME, () -> !listUnhealthyNodes().isEmpty()))
          .isFalse();
      isolation.heal();
      assertThat(scenario.tryWaitUntil(SETTLING_TIME, () -> !listUnhealthyNodes().isEmpty()))
          .isFalse();
    }
  }

  private List<SimulatedNode> listUnhealthyNodes() {
    return scenario.getNodes().stream()
        .filter(node -> !Objects.requireNonNull(node.findNode()).getMembership().isHealthy())
        .toList();
  }
}
