package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedBackup;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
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
  private static final RetireSiteRequest WEST_RETIREMENT =
      RetireSiteRequest.newBuilder().setSite("west").build();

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteWithAMuchNewerBackupIsRefused(boolean isRetired) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    scenario.runFor(Duration.ofSeconds(10));
    SimulatedBackup closeBackup = createBackup(west, "close");
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(3));
    SimulatedBackup newerBackup = createBackup(west, "newer");
    SimulatedSite activeSite = restoreAllSites(eastBackup, isRetired);
    String first = sendSignal(activeSite, "restored");

    west.expectSecondFounding();
    newerBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isZero();
    assertThat(catchApiException(west.getClient()::listRuns).getCode())
        .isEqualTo(isRetired ? Code.FAILED_PRECONDITION : Code.UNAVAILABLE);
    assertThat(getSignals(east)).containsExactly(first);

    west.expectSecondFounding();
    closeBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    west.getClient().failOverGracefully();

    assertThat(getSignals(west)).containsExactly(first);
  }

  @Test
  void backupFromAfterARestoreOfAllSitesIsAccepted() throws IOException {
    startReplicated(AWAIT_RELEASE);
    SimulatedSite activeSite =
        restoreAllSites(createBackup(east, "east"), /* retiresWest= */ false);
    String signal = sendSignal(activeSite, "restored");

    retireAndRestoreWest(createBackup(west, "west"));

    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void muchNewerBackupIsAcceptedIfASiteHasKeptItsDisks() throws IOException {
    startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    String signal = sendSignal(east, "after-backup");
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup westBackup = createBackup(west, "west");
    eastBackup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    retireAndRestoreWest(westBackup);

    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  @ExpectedToFail(
      value = "A site that joined after the restore counts as one that has kept the namespace",
      withExceptions = AssertionError.class)
  void muchNewerBackupLosesNoWorkflowAfterASiteHasJoined() throws IOException {
    requestSites("east", "west");
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(3));
    SimulatedBackup westBackup = createBackup(west, "west");
    west.killNodes();
    scenario.runFor(SETTLING_TIME);
    east.getClient().call(AdminServiceGrpc.getRetireSiteMethod(), WEST_RETIREMENT);
    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    eastBackup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME.multipliedBy(2));
    String signal = sendSignal(east, "restored");
    requestSites("east", "central", "west");

    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    // A refusal of the backup leaves west without a lease.
    if (west.getClient().describeNamespace().getLease().getRemainingMillis() > 0) {
      assertThat(west.getClient().listRuns()).hasSize(1);
    }
    assertThat(getSignals(east)).containsExactly(signal);
  }

  @Test
  void muchNewerBackupIsAcceptedIfItsOnlyPeerHasCaughtUpFromItsSite() throws IOException {
    requestSites("east", "west");
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    String signal = sendSignal(east, "after-backup");
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup westBackup = createBackup(west, "west");
    eastBackup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    retireAndRestoreWest(westBackup);

    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void backupOfARetiredSiteFromAfterTheRestoreIsRefused() throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(3));
    var westImages = west.copyDisks();
    String signal = sendSignal(restoreAllSites(eastBackup, /* retiresWest= */ true), "restored");
    var isolation = west.isolate();
    west.restoreDisks(westImages, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup westBackup = createBackup(west, "west");
    west.killNodes();
    isolation.heal();

    west.expectSecondFounding();
    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isZero();
    assertThat(getSignals(east)).containsExactly(signal);
  }

  @Test
  void backupFromBeforeTheRetirementIsAcceptedAfterAnEarlierRestoreOfItsPeer() throws IOException {
    restoreEastWhileWestIsDown();

    retireAndRestoreWest(createBackup(west, "west"));

    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "A backup from after the retirement counts as data from the last registration",
      withExceptions = AssertionError.class)
  void backupOfARetiredSiteIsAcceptedAfterAnEarlierRestoreOfItsPeer() throws IOException {
    restoreEastWhileWestIsDown();
    east.getClient().failOverGracefully();
    var isolation = west.isolate();
    scenario.runFor(SETTLING_TIME);
    east.getClient().call(AdminServiceGrpc.getRetireSiteMethod(), WEST_RETIREMENT);
    SimulatedBackup westBackup = createBackup(west, "west");
    west.killNodes();
    isolation.heal();

    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isPositive();
  }

  private void restoreEastWhileWestIsDown() throws IOException {
    requestSites("east", "west");
    SimulatedBackup eastBackup = createBackup(east, "east");
    west.killNodes();
    scenario.runFor(SETTLING_TIME);
    eastBackup.restoreSite(east, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    west.startNodes();
    scenario.runFor(Duration.ofMinutes(3));
  }

  private void retireAndRestoreWest(SimulatedBackup backup) throws IOException {
    east.getClient().failOverGracefully();
    west.killNodes();
    scenario.runFor(SETTLING_TIME);
    east.getClient().call(AdminServiceGrpc.getRetireSiteMethod(), WEST_RETIREMENT);
    backup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    west.getClient().failOverGracefully();
  }

  /** Starts the other sites empty, and returns the active site. */
  private SimulatedSite restoreAllSites(SimulatedBackup eastBackup, boolean retiresWest)
      throws IOException {
    scenario.loseAllSites();
    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    eastBackup.restoreSite(east, SHORT_RETENTION, true);
    central.startNodes();
    if (retiresWest) {
      for (int attempt = 0; attempt < 2; attempt++) {
        scenario.runFor(SETTLING_TIME.multipliedBy(2));
        east.getClient()
            .getChannel()
            .sendCall(AdminServiceGrpc.getRetireSiteMethod(), WEST_RETIREMENT, SETTLING_TIME);
      }
    } else {
      west.startNodes();
    }
    scenario.runFor(SETTLING_TIME);
    return scenario.getSite(east.getClient().describeNamespace().getNamespace().getActiveSite());
  }

  private SimulatedBackup createBackup(SimulatedSite site, String name) throws IOException {
    SimulatedBackup backup = new SimulatedBackup(Files.createDirectory(directory.resolve(name)));
    backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
    return backup;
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
