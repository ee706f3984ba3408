package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Failovers while a standby with intact disks needs a snapshot, because the log was trimmed. */
class SnapshotFailoverTest extends ThreeSiteFixture {
  private static final Duration TWO_TRIM_INTERVALS = Duration.ofSeconds(65);

  SnapshotFailoverTest() {
    super(OPTIONS.withAutomaticFailover(true).withConfigValue("replication.log-limit", "1KiB"));
    startReplicated(AWAIT_RELEASE);
  }

  @Test
  void forcedFailoverToTheReceiverOfASnapshotIsRefused() {
    stallSnapshotsTo(List.of(west));

    ApiException error =
        catchApiException(
            () ->
                west.getClient()
                    .callOnce(
                        AdminServiceGrpc.getFailoverNamespaceMethod(),
                        scenario.getRequests().createFailover("west", /* isForced= */ true)));

    assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(error).hasMessageContainingAll("Site west is receiving a snapshot", "central");
    sendSignal(east, "departed");
    finishScenario();
  }

  @Test
  void automaticFailoverDoesNotWaitForASnapshotWhoseOnlySourceIsDown() {
    stallSnapshotsTo(List.of(central, west));

    east.killNodes();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listFailovers()).map(FailoverRecord::getTargetSite).containsExactly("central");
    assertThat(central.getClient().describeNamespace().getWritablePartitionCount()).isOne();
    sendSignal(central, "departed");
    finishScenario();
    assertThat(getSignals(central)).hasSize(21).doesNotHaveDuplicates();
  }

  @Test
  void automaticFailoverAvoidsTheReceiverOfASnapshot() {
    stallSnapshotsTo(List.of(central));

    east.killNodes();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listFailovers()).map(FailoverRecord::getTargetSite).containsExactly("west");
    assertThat(getSignals(west)).hasSize(20);
    sendSignal(west, "departed");
    finishScenario();
  }

  /** Lets the log overflow while {@code sites} lag, and holds the pages of their snapshots. */
  private void stallSnapshotsTo(List<SimulatedSite> sites) {
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(matchFramesTo(sites, TrafficClass.REPLICATION));
    scenario.getNetwork().holdFrames(matchFramesTo(sites, TrafficClass.BULK));
    for (int index = 0; index < 20; index++) {
      sendSignal(east, "trimmed");
    }
    scenario.runFor(TWO_TRIM_INTERVALS);
    cut.heal();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(listFailovers()).isEmpty();
  }

  private static Predicate<Route> matchFramesTo(
      List<SimulatedSite> sites, TrafficClass trafficClass) {
    List<String> siteNames = sites.stream().map(SimulatedSite::getName).toList();
    return Route.matchClass(trafficClass)
        .and(Route::isBetweenSites)
        .and(route -> siteNames.contains(route.target().site()));
  }

  private List<FailoverRecord> listFailovers() {
    return west.getClient().describeNamespace().getNamespace().getFailoversList();
  }
}
