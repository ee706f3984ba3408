package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A site reports the true age and size of what another site lacks. */
class LagReportTest extends ThreeSiteFixture {
  private static final Duration SIGNAL_INTERVAL = Duration.ofMillis(40);
  private static final int SIGNAL_COUNT = 450;
  private static final long TOLERANCE_MILLIS = 500;

  @Test
  void lagOfALongHoldIsTheAgeOfItsFirstWrite() {
    long startNanos = holdAndSignal();

    assertLagSince(startNanos);
  }

  @Test
  void lagSurvivesARestartWhileThePeerIsUnreachable() {
    long startNanos = holdAndSignal();
    east.killNodes();
    east.startNodes();
    east.getClient().awaitActive();

    assertLagSince(startNanos);
  }

  /** Returns the time of the first write that west lacks. */
  private long holdAndSignal() {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(Duration.ofMinutes(1));
    scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
    long startNanos = scenario.getScheduler().getNowNanos();
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      sendSignal(east, "held");
      scenario.runFor(SIGNAL_INTERVAL);
    }
    return startNanos;
  }

  private void assertLagSince(long startNanos) {
    PeerLag lag = east.getClient().describeNamespace().getLagsList().getLast();
    long expectedMillis =
        Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos).toMillis();

    assertThat(lag.getSite()).isEqualTo("west");
    assertThat(lag.getEventCount()).isEqualTo(SIGNAL_COUNT);
    assertThat(lag.getAgeMillis())
        .isBetween(expectedMillis - TOLERANCE_MILLIS, expectedMillis + TOLERANCE_MILLIS);
  }
}
