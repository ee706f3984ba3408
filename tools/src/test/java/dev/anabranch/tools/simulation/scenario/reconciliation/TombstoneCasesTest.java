package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.tools.simulation.environment.VirtualClock;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedBackup;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    scenario.getSites().forEach(site -> assertThat(countRows(site, PartitionTable.INPUT)).isOne());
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

  private void reclaimTombstoneOnlyAt(SimulatedSite site) {
    String runId = startReplicated(AWAIT_RELEASE);
    sendSignal(east, "old");
    deleteRun(east, runId);
    scenario.runFor(Duration.ofSeconds(10));
    VirtualClock clock = site.getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(TOMBSTONE_RETENTION.multipliedBy(2));
    scenario.waitUntil("the reclamation", () -> countRows(site, PartitionTable.WORKFLOW_HEAD) == 0);
  }
}
