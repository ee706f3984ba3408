package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.failover.SiteRestartCasesTest;
import dev.anabranch.systemtest.fixture.MethodIds;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A whole site returns on old copies of its disks, without {@code --restored}. */
class OldDisksTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  OldDisksTest() {
    super(OPTIONS.withAutomaticFailover(true));
  }

  /** West lags, so the site that stops has the only copy of the termination. */
  @ParameterizedTest
  @CsvSource({
    "east, central, false",
    "central, east, false",
    "east, central, true",
    "central, east, true"
  })
  void acknowledgedTerminationSurvives(
      String revertedName, String stoppedName, boolean isDetached) {
    String runId = startReplicated(AWAIT_RELEASE);
    SimulatedSite revertedSite = scenario.getSite(revertedName);
    if (isDetached) {
      west.killNodes();
      awaitDetachment(east);
    }
    List<VirtualDisk.Image> images = revertedSite.copyDisks();
    List<NetworkFault> holds = List.of(holdReplication(east, west), holdReplication(central, west));
    east.getClient().terminateWorkflow(WORKFLOW_ID);

    scenario.getSite(stoppedName).killNodes();
    holds.forEach(NetworkFault::heal);
    revertedSite.restoreDisks(images, /* hasRestoredOption= */ false);
    west.startNodes();
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    assertThat(List.of(revertedSite, west))
        .allMatch(site -> site.getClient().describeNamespace().getWritablePartitionCount() == 0);
    finishScenario();
    assertThat(describeRun(revertedSite, runId).getStatus())
        .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void activeSiteServesNoShorterHistoryWhileTheSourceOfATailIsDown() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    scenario.runFor(SETTLING_TIME);
    List<VirtualDisk.Image> images = central.copyDisks();
    holdReplication(east, west);
    NetworkFault relayCut =
        scenario
            .getNetwork()
            .cutRoutes(Route.matchReplication().and(Route.matchBothWays("west", "central")));
    // East gets no lease, so it stays detached.
    ByteString grantMethodId = MethodIds.encodeMethodId("lease.grant");
    scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchOneWay("east", "central").or(Route.matchOneWay("east", "west")),
            frame -> frame.substring(1).startsWith(grantMethodId));
    isolation.heal();
    central.getClient().pollUntil("the tail", () -> getSignals(central), List.of(stranded)::equals);

    east.killNodes();
    scenario.runFor(SETTLING_TIME);
    central.restoreDisks(images, /* hasRestoredOption= */ false);
    relayCut.heal();
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    SiteRestartCasesTest.assertReadsAreRefused(central.getClient());
    finishScenario();
    assertThat(getSignals(central)).containsExactly(stranded);
  }
}
