package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition without workflows has origin logs, so its restart is not taken for their loss. */
final class IdlePartitionRestartTest {
  private static final Duration WAIT_TIME = Duration.ofSeconds(40);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartMarksNoWindowAsLost(int siteCount) {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSites(List.of("east", "central", "west").subList(0, siteCount))
                .withPartitionCount(3));
    SimulatedSite east = scenario.getSite("east");
    scenario.runFor(WAIT_TIME);

    east.killNodes();
    scenario.runFor(WAIT_TIME);
    east.startNodes();
    scenario.runFor(WAIT_TIME);

    assertThat(east.getClient().describeNamespace().getNamespace().getFailoversList())
        .anyMatch(failover -> failover.getSourceSite().equals("east"))
        .noneMatch(FailoverRecord::getSourceLost);
  }

  @Test
  void restartBeforeTheFirstEntryMarksNoWindowAsLost() {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT.withNodesPerSite(1).withAutomaticFailover(false);
    VirtualEnvironment environment = new VirtualEnvironment(options.seed());
    environment.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("west")));
    Scenario scenario = Scenario.start(options, environment);
    SimulatedSite west = scenario.getSite("west");
    ScenarioClient central = scenario.getSite("central").getClient();
    scenario.runFor(WAIT_TIME);
    scenario.getScheduler().schedule(Duration.ofSeconds(2), west::killNodes);
    central
        .getChannel()
        .sendCall(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", true),
            WAIT_TIME);
    scenario.runFor(WAIT_TIME);
    central.failOverByForce();

    scenario.healFaults();
    scenario.runFor(WAIT_TIME);

    assertThat(central.describeNamespace().getNamespace().getFailoversList())
        .noneMatch(FailoverRecord::getSourceLost);
  }
}
