package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The active site fails while a restarted or wiped standby has not caught up. */
class RecoveringStandbyTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  RecoveringStandbyTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(2).withAutomaticFailover(true));
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SETTLING_TIME);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 5", "false, 15", "true, 0", "true, 5", "true, 15"})
  void thirdSiteTakesOverWhileADetachedStandbyCatchesUp(boolean isWiped, int delaySeconds) {
    west.cutPower();
    awaitDetachment(east);
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "central"));
    east.holdReplication();
    holdReplication(central, west);
    String stranded = sendSignal(east, "stranded");

    restartWest(isWiped);
    scenario.runFor(Duration.ofSeconds(delaySeconds));
    east.killNodes();

    central.getClient().awaitActive();
    String later = sendSignal(central, "later");
    finishScenario();
    assertThat(getSignals(west)).containsExactly(confirmed, later, stranded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirdSiteTakesOverWhileAStandbyThatWasNeverDetachedCatchesUp(boolean isWiped) {
    holdReplication(east, west);
    holdReplication(central, west);
    String confirmed = sendSignal(east, "confirmed");
    west.cutPower();

    restartWest(isWiped);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(west.getClient().describeNamespace().getRecoveringPartitionCount()).isPositive();
    east.killNodes();

    central.getClient().awaitActive();
    assertThat(getSignals(central)).containsExactly(confirmed);
    finishScenario();
  }

  @Test
  void activationWaitsForASiteWithTheOnlyCopyOfConfirmedHistory() {
    holdReplication(east, central);
    holdReplication(west, central);
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "west"));
    holdReplication(east, west);
    west.cutPower();

    restartWest(/* isWiped= */ true);
    scenario.runFor(Duration.ofSeconds(5));
    east.killNodes();
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    DescribeNamespaceResponse description = central.getClient().describeNamespace();
    assertThat(description.getWritablePartitionCount()).isLessThan(2);
    assertThat(description.getAwaitedSitesList()).containsExactly("east");
    finishScenario();
    assertThat(getSignals(central)).containsExactly(confirmed);
  }

  @Test
  void copyFromAnEarlierRecoveryDoesNotCountForAnActivation() {
    west.cutPower();
    awaitDetachment(east);
    sendSignal(east, "withheld");
    List<NetworkFault> holds = List.of(holdReplication(east, west), holdReplication(central, west));
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    List<VirtualDisk.Image> images = west.copyDisks();
    holds.forEach(NetworkFault::heal);
    scenario.runFor(SETTLING_TIME);
    holdReplication(east, central);
    holdReplication(west, central);
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "west"));

    east.killNodes();
    west.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    assertThat(central.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    finishScenario();
    assertThat(getSignals(central)).last().isEqualTo(confirmed);
  }

  private void restartWest(boolean isWiped) {
    if (isWiped) {
      west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    }
    west.startNodes();
    scenario.waitUntil(
        "the lease of west",
        () ->
            west.getNodes().stream().allMatch(SimulatedNode::isReady)
                && west.getClient().describeNamespace().getLease().getRemainingMillis() > 0);
    if (isWiped) {
      // Until its voters are admitted, the global group needs both other sites.
      scenario.waitUntil(
          "the admission of west",
          () -> west.getNodes().stream().allMatch(SimulatedNode::hasRecovered));
    }
  }
}
