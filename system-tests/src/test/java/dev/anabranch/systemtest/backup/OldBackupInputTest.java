package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site is restored from a backup that is older than the tombstone retention. */
class OldBackupInputTest extends RetentionFixture {
  private static final ScenarioOptions SHORT_RETENTION =
      OPTIONS.withConfigValue("reconciliation.tombstone-retention", "30s");
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  @TempDir private Path directory;

  OldBackupInputTest() {
    super(SHORT_RETENTION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reinjectedSignalIsNotDeliveredAgain(boolean isPendingInBackup) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    holdReplication(east, central);
    NetworkFault westHold = holdReplication(east, west);
    String stranded = sendSignal(east, "stranded");
    if (!isPendingInBackup) {
      createBackup(east);
    }
    central.getClient().failOverByForce();
    String fork = sendSignal(central, "fork");
    if (isPendingInBackup) {
      scenario.runFor(Duration.ofSeconds(1));
      holdReplication(west, central);
      westHold.heal();
      scenario.waitUntil(
          "the pending input", () -> countRows(west, PartitionTable.PENDING_INPUT) == 1);
      createBackup(west);
    }
    finishScenario();
    assertThat(getSignals(central)).containsExactly(fork, stranded);
    replaceRunAndAwaitExpiry(runId);

    SimulatedSite restoredSite = isPendingInBackup ? west : east;
    restoreAndActivate(restoredSite);

    assertThat(getSignals(restoredSite)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSignalIsListedOnlyIfItIsUndelivered(boolean isDelivered) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String signal = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    createBackup(west);
    if (isDelivered) {
      deliverSignal(central, signal);
      deleteRun(central, getCurrentRunId(central));
    }
    replaceRunAndAwaitExpiry(runId);

    restoreAndActivate(west);

    assertThat(listLateSignalIds(west))
        .hasSize(isDelivered ? 0 : 1)
        .allMatch(InputIds.forSignal(signal)::equals);
  }

  @Test
  void signalThatOnlyTheBackupHasIsDelivered() throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    String stranded = sendSignal(east, "stranded");
    createBackup(east);
    east.killNodes();
    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    scenario.expectLossOfUnsavedHistory();
    cut.heal();
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    east.startNodes();
    replaceRunAndAwaitExpiry(runId);

    restoreAndActivate(east);

    assertThat(getSignals(east)).containsExactly(stranded);
  }

  private void createBackup(SimulatedSite site) throws IOException {
    new SimulatedBackup(directory)
        .downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
  }

  private void replaceRunAndAwaitExpiry(String runId) {
    deleteRun(central, runId);
    scenario.runFor(Duration.ofSeconds(1));
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofMinutes(4));
  }

  private void restoreAndActivate(SimulatedSite site) throws IOException {
    new SimulatedBackup(directory).restoreSite(site, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    site.getClient().failOverGracefully();
    scenario.runFor(SETTLING_TIME);
  }
}
