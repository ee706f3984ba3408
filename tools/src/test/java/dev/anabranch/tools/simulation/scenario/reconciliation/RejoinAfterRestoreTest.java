package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedBackup;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** West leaves a namespace after it has reclaimed workflows that are open in east's backup. */
class RejoinAfterRestoreTest extends ThreeSiteFixture {
  private static final ScenarioOptions SHORT_RETENTION =
      OPTIONS.withConfigValue("reconciliation.tombstone-retention", "30s");
  private static final Duration SETTLING_TIME = Duration.ofSeconds(60);

  @TempDir private Path directory;

  RejoinAfterRestoreTest() {
    super(SHORT_RETENTION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 180})
  void formerSiteJoinsOnlyWithoutItsOldRows(int joinDelaySeconds) throws IOException {
    removeWest().restoreSite(east, SHORT_RETENTION, false);
    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    scenario.runFor(SETTLING_TIME);
    String first = sendSignal(east, "restored");
    // After the delay, east has trimmed its log and sends a snapshot.
    scenario.runFor(Duration.ofSeconds(joinDelaySeconds));

    requestSites("east", "west");
    assertThat(east.getClient().listRuns()).hasSize(2);
    assertThat(isChangePending()).isTrue();
    assertThat(catchApiException(west.getClient()::failOverByForce)).hasMessageContaining("join");
    requestSites("east");
    assertThat(east.getClient().listRuns()).hasSize(2);
    requestSites("east", "west");
    String second = sendSignal(east, "joining");

    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.expectSecondFounding();
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    west.getClient().failOverGracefully();

    assertThat(getSignals(west)).containsExactly(first, second);
    assertThat(west.getClient().listRuns()).hasSize(2);
  }

  @Test
  void formerSiteJoinsWithItsOldRowsIfNoSiteWasRestored() throws IOException {
    removeWest();
    east.killNodes();
    east.startNodes();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    requestSites("east", "west");

    assertThat(isChangePending()).isFalse();
    assertThat(west.getClient().listRuns()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Only a joining site checks its garbage-collection watermark",
      withExceptions = AssertionError.class)
  void retiredSiteWithANewerBackupKeepsAReopenedWorkflow(@TempDir Path westDirectory)
      throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = new SimulatedBackup(directory);
    eastBackup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(3));
    SimulatedBackup westBackup = new SimulatedBackup(westDirectory);
    westBackup.downloadFiles(west.getClient(), SimulatedBackup.openBackup(west.getClient()));
    scenario.loseAllSites();
    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    eastBackup.restoreSite(east, SHORT_RETENTION, true);
    central.startNodes();
    RetireSiteRequest retirement = RetireSiteRequest.newBuilder().setSite("west").build();
    for (int attempt = 0; attempt < 2; attempt++) {
      scenario.runFor(SETTLING_TIME.multipliedBy(2));
      east.getClient()
          .getChannel()
          .sendCall(AdminServiceGrpc.getRetireSiteMethod(), retirement, SETTLING_TIME);
    }
    scenario.runFor(SETTLING_TIME);
    String activeSite = east.getClient().describeNamespace().getNamespace().getActiveSite();
    String signal = sendSignal(scenario.getSite(activeSite), "restored");

    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    west.getClient().failOverGracefully();

    assertThat(getSignals(west)).containsExactly(signal);
  }

  /** Returns the backup of east. */
  @CanIgnoreReturnValue
  private SimulatedBackup removeWest() throws IOException {
    requestSites("east", "west");
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String idleRunId = east.getClient().startWorkflow("idle", AWAIT_RELEASE);
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    deleteRun(east, runId);
    deleteRun(east, "idle", idleRunId);
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(west.getCounterTotal("anabranch.retention.trees.reclaimed")).isEqualTo(2);
    requestSites("east");
    return backup;
  }

  private void requestSites(String... sites) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    for (String site : sites) {
      request.getReplicationConfigBuilder().addClustersBuilder().setClusterName(site);
    }
    east.getClient().call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.runFor(SETTLING_TIME);
  }

  private boolean isChangePending() {
    return east.getClient().describeNamespace().getNamespace().hasSiteChange();
  }
}
