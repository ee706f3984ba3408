package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites reclaim tombstones at different times, and still agree on what follows them. */
class TombstoneCasesTest extends ThreeSiteFixture {
  private static final Duration TOMBSTONE_RETENTION = Duration.ofMinutes(1);
  private static final List<PartitionTable> WORKFLOW_TABLES =
      List.of(
          PartitionTable.WORKFLOW_HEAD,
          PartitionTable.TRANSITION,
          PartitionTable.CHECKPOINT,
          PartitionTable.RUN,
          PartitionTable.INPUT,
          PartitionTable.TIMER,
          PartitionTable.PURGE,
          PartitionTable.TOMBSTONE);
  private static final ScenarioOptions SHORT_RETENTION =
      OPTIONS.withConfigValue(
          "reconciliation.tombstone-retention", TOMBSTONE_RETENTION.toSeconds() + "s");

  TombstoneCasesTest() {
    super(SHORT_RETENTION);
  }

  @Test
  void deletedIdLeavesNoRowAfterItsRetriesHaveBeenRecognized() {
    String runId = startReplicated(AWAIT_RELEASE);
    var retried = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");
    deleteRun(east, runId);

    scenario.runFor(TOMBSTONE_RETENTION.minusSeconds(1));
    east.getClient().sendSignal(retried);
    scenario.runFor(TOMBSTONE_RETENTION);

    for (SimulatedSite site : scenario.getSites()) {
      WORKFLOW_TABLES.forEach(table -> assertThat(countRows(site, table)).as("%s", table).isZero());
    }
    startReplicated(AWAIT_RELEASE);
    finishScenario();
  }

  @Test
  void reusedIdKeepsOnlyTheInputIdsOfItsRemainingRun() {
    String runId = startReplicated(AWAIT_RELEASE);
    sendSignal(east, "expired");
    deleteRun(east, runId);
    startReplicated(AWAIT_RELEASE);
    var retried = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");

    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(2));
    east.getClient().sendSignal(retried);

    // The remaining run has one signal, and its start lists the start that it has replaced.
    scenario
        .getSites()
        .forEach(site -> assertThat(countRows(site, PartitionTable.INPUT)).isEqualTo(2));
    finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"east", "central", "west"})
  void nextStartIsNoRivalOfATombstoneThatOnlySomeSitesHave(String siteName) {
    reclaimTombstoneOnlyAt(scenario.getSite(siteName));

    String runId = startReplicated(AWAIT_RELEASE);
    finishScenario();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getCurrentRunId(site)).isEqualTo(runId);
      assertThat(getSignals(site)).isEmpty();
      assertThat(listRollbacks(site)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"east", "central", "west"})
  void rivalStartsAfterATombstoneConverge(String siteName) {
    reclaimTombstoneOnlyAt(scenario.getSite(siteName));
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    String runId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    finishScenario();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getCurrentRunId(site)).isEqualTo(runId);
      assertThat(getSignals(site)).containsExactly(stranded);
    }
  }

  @Test
  void tombstoneWaitsForTheTailOfASiteThatIsDownAndKeepsItsLateSignal() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var retried = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");
    sendSignal(east, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();
    central.getClient().sendSignal(retried);
    deleteRun(central, runId);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(2));

    scenario.healFaults();
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(3));

    scenario.getSites().forEach(site -> assertThat(getStatus(site).getLateSignalCount()).isOne());
    finishScenario();
  }

  @Test
  void siteThatIsRestoredFromAnOlderBackupRevivesNoRun(@TempDir Path directory) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    String reusedRunId = east.getClient().startWorkflow("reused", AWAIT_RELEASE);
    east.getClient().startWorkflow("open", AWAIT_RELEASE);
    scenario.awaitReplication();
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(west.getClient(), SimulatedBackup.openBackup(west.getClient()));
    deleteRun(east, runId);
    deleteRun(east, "reused", reusedRunId);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(2));
    String nextRunId = east.getClient().startWorkflow("reused", AWAIT_RELEASE);

    backup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(Duration.ofSeconds(30));
    finishScenario();

    assertThat(west.getClient().listRuns())
        .hasSize(2)
        .anyMatch(info -> info.getExecution().getRunId().equals(nextRunId));
    assertThat(countRows(west, PartitionTable.WORKFLOW_HEAD)).isEqualTo(2);
    assertThat(listRollbacks(west)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredSiteDoesNotReinjectASignalOfADeletedRunAgain(
      boolean isRetried, @TempDir Path directory) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    var stranded = east.getClient().signalWorkflow(WORKFLOW_ID, "stranded");
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    if (isRetried) {
      central.getClient().sendSignal(stranded);
    }
    cut.heal();
    finishScenario();
    assertThat(getSignals(central)).contains(stranded.getRequestId());
    replaceRunAndAwaitExpiry(runId);

    backup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(Duration.ofSeconds(30));
    east.getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(getSignals(east)).isEmpty();
    assertThat(getStatus(east).getPendingInputCount()).isZero();
  }

  @Test
  void restoredSiteDoesNotListADeliveredSignalAsLate(@TempDir Path directory) throws IOException {
    String firstRunId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String requestId = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    assertThat(listLateSignalIds(west)).hasSize(1);
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(west.getClient(), SimulatedBackup.openBackup(west.getClient()));
    deliverSignal(central, requestId);
    deleteRun(central, firstRunId);
    replaceRunAndAwaitExpiry(getCurrentRunId(central));

    backup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(Duration.ofSeconds(30));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listLateSignalIds(site)).as(site.getName()).isEmpty();
    }
    assertThat(countRows(central, PartitionTable.LATE_SIGNAL)).isZero();
  }

  @Test
  void restoredSiteKeepsTheStartsThatOnlyItsBackupHas(@TempDir Path directory) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    deleteRun(east, "reused", east.getClient().startWorkflow("reused", AWAIT_RELEASE));
    scenario.awaitReplication();
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    List<String> strandedRunIds =
        List.of(
            east.getClient().startWorkflow("stranded", AWAIT_RELEASE),
            east.getClient().startWorkflow("reused", AWAIT_RELEASE));
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    east.killNodes();
    cut.heal();
    central.getClient().failOverByForce();
    scenario.runFor(TOMBSTONE_RETENTION);
    central
        .getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());
    deleteRun(central, runId);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(3));
    assertThat(countRows(central, PartitionTable.WORKFLOW_HEAD)).isZero();

    backup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(Duration.ofSeconds(30));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(site.getClient().listRuns())
          .map(info -> info.getExecution().getRunId())
          .as(site.getName())
          .containsExactlyInAnyOrderElementsOf(strandedRunIds);
    }
  }

  @Test
  void replacedSiteContinuesAnIdThatWasReclaimedWhileItWasRetired() {
    west.killNodes();
    String deletedRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    deleteRun(east, deletedRunId);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(2));
    assertThat(countRows(east, PartitionTable.WORKFLOW_HEAD)).isOne();
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(2));
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(TOMBSTONE_RETENTION);

    for (SimulatedSite site : scenario.getSites()) {
      WORKFLOW_TABLES.forEach(table -> assertThat(countRows(site, table)).as("%s", table).isZero());
    }
    west.getClient().failOverGracefully();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    scenario.getSites().forEach(site -> assertThat(getCurrentRunId(site)).isEqualTo(runId));
  }

  @Test
  void snapshotPagesOfTombstonesAreBoundedInBytes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 16; index++) {
      String workflowId = "shipment-" + index;
      String runId = east.getClient().startWorkflow(workflowId, AWAIT_RELEASE);
      SignalWorkflowExecutionRequest signal = east.getClient().signalWorkflow(workflowId, "moved");
      for (int signalIndex = 0; signalIndex < 300; signalIndex++) {
        byte[] requestId = new byte[700];
        random.nextBytes(requestId);
        east.getClient()
            .sendSignal(
                signal.toBuilder()
                    .setRequestId(Base64.getEncoder().encodeToString(requestId))
                    .build());
      }
      deleteRun(east, workflowId, runId);
    }
    scenario.waitUntil(
        "the purges",
        () ->
            countRows(east, PartitionTable.TRANSITION) == 16
                && countRows(central, PartitionTable.TRANSITION) == 16);
    List<Integer> pageSizes = new ArrayList<>();
    scenario
        .getNetwork()
        .addFrameListener(
            (route, frame) -> {
              if (route.trafficClass() == TrafficClass.BULK) {
                pageSizes.add(frame.size());
              }
            });

    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.waitUntil("the snapshot", () -> countRows(west, PartitionTable.TRANSITION) == 16);

    assertThat(Collections.max(pageSizes)).isBetween(500_000, 1_500_000);
  }

  private void replaceRunAndAwaitExpiry(String runId) {
    deleteRun(central, runId);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(3));
  }

  private void reclaimTombstoneOnlyAt(SimulatedSite site) {
    site.killNodes();
    ScenarioOptions options = OPTIONS.withConfigValue("reconciliation.tombstone-retention", "15s");
    site.getNodes().forEach(node -> node.setConfig(options.createConfig(node.getNodeId())));
    site.startNodes();
    east.getClient().awaitActive();
    String runId = startReplicated(AWAIT_RELEASE);
    sendSignal(east, "old");
    deleteRun(east, runId);
    scenario.runFor(Duration.ofSeconds(10));
    VirtualClock clock = site.getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(TOMBSTONE_RETENTION.multipliedBy(2));
    scenario.waitUntil("the reclamation", () -> countRows(site, PartitionTable.WORKFLOW_HEAD) == 0);
    assertThat(scenario.getSites())
        .filteredOn(each -> countRows(each, PartitionTable.WORKFLOW_HEAD) == 0)
        .containsExactly(site);
  }
}
