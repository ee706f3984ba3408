package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rebuilds that take several slices, because they start at the first transition. */
class InterruptedRebuildCasesTest extends ThreeSiteFixture {
  private static final int SHARED_SIGNAL_COUNT = 2500;
  private static final String REBUILDS = "anabranch.reconciliation.rebuilds";
  private static final String SWITCHES = "anabranch.reconciliation.switches";

  private NetworkFault centralHold;
  private NetworkFault eastHold;

  InterruptedRebuildCasesTest() {
    super(OPTIONS.withConfigValue("reconciliation.rebuild-from-checkpoints", false));
  }

  @BeforeEach
  void createForkThatEastHasNotSeen() {
    startReplicated(AWAIT_RELEASE);
    IntStream.range(0, SHARED_SIGNAL_COUNT).forEach(_ -> sendSignal(east, "shared"));
    scenario.awaitReplication();
    eastHold = east.holdReplication();
    centralHold = central.holdReplication();
    west.holdReplication();
    sendSignal(east, "first branch");
    central.getClient().failOverByForce();
    sendSignal(central, "second branch");
  }

  @Test
  void stateEqualsTheWinnerAfterTheSiteCrashesDuringARebuild() {
    scenario.healFaults();
    awaitFirstSlice();
    east.cutPower();
    assertThat(east.getCounterTotal(REBUILDS)).isZero();
    finishScenario();

    assertThat(east.getCounterTotal(SWITCHES)).isOne();
    assertThat(getSignals(east)).hasSize(SHARED_SIGNAL_COUNT + 2);
    assertThat(describeRun(east, "")).isEqualTo(describeRun(central, ""));
  }

  @Test
  void stateEqualsTheWinnerAfterASecondSwitchDuringARebuild() {
    west.getClient().failOverByForce();
    sendSignal(west, "third branch");
    eastHold.heal();
    scenario.runFor(Duration.ofSeconds(3));
    centralHold.heal();
    awaitFirstSlice();
    scenario.healFaults();
    scenario.getScheduler().runUntil("a second switch", () -> east.getCounterTotal(SWITCHES) == 2);
    assertThat(east.getCounterTotal(REBUILDS)).isZero();
    finishScenario();

    assertThat(getSignals(east)).hasSize(SHARED_SIGNAL_COUNT + 3);
    assertThat(describeRun(east, "")).isEqualTo(describeRun(west, ""));
  }

  private void awaitFirstSlice() {
    scenario
        .getScheduler()
        .runUntil(
            "the first slice of a rebuild",
            () -> east.getCounterTotal("anabranch.reconciliation.transitions.rebuilt") > 0);
  }
}
