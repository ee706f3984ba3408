package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.VirtualProcess;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The active site is alive, but overloaded. */
class BlockedSiteTest extends ThreeSiteFixture {
  BlockedSiteTest() {
    super(OPTIONS.withAutomaticFailover(true));
  }

  @Test
  void namespaceLeavesASiteWhoseDataLoopsAreBlocked() {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(10));
    VirtualProcess process = east.getNodes().getFirst().getProcess();

    process.setDataLoopsBlocked(true);
    scenario.runFor(Duration.ofSeconds(40));

    String activeSite = west.getClient().describeNamespace().getNamespace().getActiveSite();
    assertThat(activeSite).isNotEqualTo("east");
    String signal = sendSignal(scenario.getSite(activeSite), "later");
    process.setDataLoopsBlocked(false);
    finishScenario();
    assertThat(getSignals(east)).containsExactly(signal);
  }
}
