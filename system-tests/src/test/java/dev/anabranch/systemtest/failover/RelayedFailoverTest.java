package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RelayedFailoverTest {
  @ParameterizedTest
  @CsvSource({"central, 0", "central, 20", "west, 0", "west, 20"})
  void gracefulFailoverCompletesIfTheGlobalLeaderReachesOnlyOneOfItsSites(
      String disconnectedSite, int delaySeconds) {
    FailoverFixture fixture = new FailoverFixture(FailoverFixture.SMALL);
    Scenario scenario = fixture.scenario;
    fixture.west.getClient().failOverGracefully();
    fixture.moveGlobalLeaderTo(fixture.east);
    scenario
        .getNetwork()
        .dropMatchingFrames(Route.matchBothWays("east", disconnectedSite), _ -> true);
    scenario.runFor(Duration.ofSeconds(delaySeconds));

    var failover = fixture.startFailover(fixture.central, /* isForced= */ false);
    scenario.waitUntil("the answer to the failover", failover::isDone);

    assertThat(failover.join().getNamespace().getActiveSite()).isEqualTo("central");
    fixture.central.getClient().signalWorkflow(FailoverFixture.WORKFLOW_ID, "arrived");
    scenario.finish();
  }
}
