package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One wrong wall clock does not make retention delete a run early. */
class WrongClockRetentionTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(31);

  /** With several sites, all nodes of the active one have the wrong time, as from one source. */
  @ParameterizedTest
  @CsvSource({"3, 3, 3", "3, 1, 1", "1, 3, 1", "1, 1, 1"})
  void clockThatIsAheadDeletesNothing(int siteCount, int nodeCount, int wrongCount) {
    Scenario scenario = startScenario(siteCount, nodeCount);
    ScenarioClient east = scenario.getSite("east").getClient();
    closeWorkflow(east);
    scenario.runFor(Duration.ofSeconds(5));

    for (int firstIndex = 0; firstIndex < nodeCount; firstIndex += wrongCount) {
      List<SimulatedNode> nodes =
          scenario.getSite("east").getNodes().subList(firstIndex, firstIndex + wrongCount);
      nodes.forEach(node -> node.getMachine().getClock().shiftWallClock(CLOCK_ERROR));
      scenario.runFor(Duration.ofSeconds(20));
      nodes.forEach(node -> node.getMachine().getClock().synchronizeWallClock());
      scenario.runFor(Duration.ofSeconds(15));
    }

    assertThat(east.listRuns()).hasSize(1);
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(east.listRuns()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Retention counts from the close time, which one clock has written",
      withExceptions = AssertionError.class)
  void clockThatIsBehindDeletesNothing() {
    Scenario scenario = startScenario(3, 1);
    ScenarioClient east = scenario.getSite("east").getClient();
    VirtualClock clock = scenario.getSite("east").getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(CLOCK_ERROR.negated());
    closeWorkflow(east);

    clock.synchronizeWallClock();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(east.listRuns()).hasSize(1);
  }

  private static Scenario startScenario(int siteCount, int nodeCount) {
    return Scenario.start(
        ScenarioOptions.DEFAULT
            .withSites(ScenarioOptions.DEFAULT.sites().subList(0, siteCount))
            .withNodesPerSite(nodeCount)
            .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromMinutes(3))));
  }

  private static void closeWorkflow(ScenarioClient client) {
    client.startWorkflow("shipment");
    client.terminateWorkflow("shipment");
  }
}
