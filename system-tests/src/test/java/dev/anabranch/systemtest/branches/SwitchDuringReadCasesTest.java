package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The winning branch changes while a read of the store is in progress. */
class SwitchDuringReadCasesTest extends ThreeSiteFixture {
  private static final String SWITCHES = "anabranch.reconciliation.switches";
  private static final Duration REPLICATION_DELAY = Duration.ofSeconds(3);

  /** More than one page of pending inputs. */
  private static final int STRANDED_SIGNAL_COUNT = 140;

  /** Makes the history too long for a rebuild in the commit of the switch. */
  private static final int PREFIX_SIGNAL_COUNT = 500;

  @Test
  void rebuildIgnoresBufferedTransitionsOfABranchThatHasLost() {
    startReplicated(AWAIT_RELEASE);
    IntStream.range(0, PREFIX_SIGNAL_COUNT).forEach(_ -> sendSignal(east, "prefix"));
    scenario.awaitReplication();
    NetworkFault eastHold = east.holdReplication();
    String first = sendSignal(east, "first branch");
    BackgroundTaskHold slice = holdRead(east, "Rebuild");
    central.getClient().failOverByForce();
    String shared = sendSignal(central, "second and third branch");
    eastHold.heal();
    scenario.waitUntil("the rebuild at east", slice::hasTask);
    scenario.runFor(REPLICATION_DELAY);
    NetworkFault centralToEast = holdReplication(central, east);
    holdReplication(central, west);
    String second = sendSignal(central, "second branch");
    west.getClient().failOverByForce();
    NetworkFault westHold = west.holdReplication();
    String third = sendSignal(west, "third branch");
    String afterSwitch = sendSignal(west, "third branch");

    centralToEast.heal();
    scenario.runFor(REPLICATION_DELAY);
    westHold.heal();
    scenario.waitUntil("a second switch", () -> east.getCounterTotal(SWITCHES) == 2);
    slice.releaseTask();

    finishScenario();
    assertThat(getSignals(east).stream().skip(PREFIX_SIGNAL_COUNT))
        .containsExactlyInAnyOrder(first, shared, second, third, afterSwitch);
  }

  @Test
  void reinjectionRestartsWhenASwitchLosesTheInputsOfAnEarlierPage() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault eastHold = east.holdReplication();
    List<String> stranded =
        IntStream.range(0, STRANDED_SIGNAL_COUNT)
            .mapToObj(_ -> sendSignal(east, "stranded"))
            .toList();
    central.getClient().failOverByForce();
    sendSignal(central, "second branch");
    scenario.runFor(REPLICATION_DELAY);
    BackgroundTaskHold firstPage = holdRead(central, "PendingInputs");
    BackgroundTaskHold westPage = holdRead(west, "PendingInputs");
    eastHold.heal();
    scenario.waitUntil("the first reads", () -> firstPage.hasTask() && westPage.hasTask());
    scenario.runFor(REPLICATION_DELAY);
    NetworkFault centralHold = central.holdReplication();
    BackgroundTaskHold secondPage = holdRead(central, "PendingInputs");
    firstPage.releaseTask();
    scenario.waitUntil("the read of the second page", secondPage::hasTask);
    west.getClient().failOverByForce();
    sendSignal(west, "third branch");
    central.getClient().failOverByForce();

    centralHold.heal();
    scenario.waitUntil("a switch at central", () -> central.getCounterTotal(SWITCHES) == 1);
    secondPage.releaseTask();
    scenario.runFor(REPLICATION_DELAY);
    westPage.releaseTask();

    finishScenario();
    assertThat(getSignals(central)).containsSequence(stranded);
  }

  private static BackgroundTaskHold holdRead(SimulatedSite site, String readerName) {
    return site.getNodes().getFirst().getMachine().holdBackgroundTask(readerName);
  }
}
