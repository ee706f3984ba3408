package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a site reports about its own partitions. */
final class SiteStatusScenarioTest {
  @Test
  void partitionIsUnavailableBeforeItsLeaderNoticesTheLossOfItsQuorum() {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSites(List.of("east"))
                .withNodesPerSite(3)
                .withPartitionCount(4));
    SimulatedSite site = scenario.getSite("east");
    scenario.runFor(Duration.ofMinutes(1));
    for (SimulatedNode source : site.getNodes()) {
      for (SimulatedNode target : site.getNodes()) {
        if (!source.equals(target)) {
          scenario
              .getNetwork()
              .holdFrames(Route.matchOneWay(source.getNodeId(), target.getNodeId()));
        }
      }
    }

    var description = site.getClient().describeNamespace();

    assertThat(description.getUnavailablePartitionsList()).containsExactly(0, 1, 2, 3);
    assertThat(description.getWritablePartitionCount()).isZero();
  }
}
