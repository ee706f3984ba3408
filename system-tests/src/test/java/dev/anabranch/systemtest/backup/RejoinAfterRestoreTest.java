package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site returns with rows from before or after the backup that a namespace has continued from. */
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
  void formerSiteJoinsOnceItsOldRowsAreDropped(int joinDelaySeconds) throws IOException {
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
    readmitAndActivate(west);
    assertThat(getSignals(west)).containsExactly(first, second);
    assertThat(west.getClient().listRuns()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteWithANewerBackupStaysOutUntilItsRowsAreDropped(boolean isRetired) throws IOException {
    String runId = startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    deleteRun(east, runId);
    east.getClient().startWorkflow("receiver", AWAIT_RELEASE);
    east.getClient().startWorkflow("sender", new Step.SendSignal("receiver", "loaded"));
    scenario.runFor(Duration.ofMinutes(3));
    SimulatedBackup newerBackup = createBackup(west, "newer");
    String signal = sendSignal(restoreAllSites(eastBackup, isRetired), "restored");
    east.startWorker();

    west.expectSecondFounding();
    newerBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    assertThat(catchApiException(west.getClient()::listRuns))
        .hasMessageContaining("drop-rows default --site west");
    assertThat(countRows(west, PartitionTable.WORKFLOW_HEAD)).isEqualTo(2);
    assertThat(east.getClient().listRuns()).hasSize(1);
    readmitAndActivate(west);
    assertThat(getSignals(west)).containsExactly(signal);
    assertThat(west.getClient().listRuns()).hasSize(1);
  }

  @Test
  void diskCopiesFromBeforeTheDropAreExcludedAgain() throws IOException {
    startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    sendSignal(east, "lost");
    scenario.awaitReplication();
    SimulatedBackup westBackup = createBackup(west, "west");
    String signal = sendSignal(restoreAllSites(eastBackup, /* retiresWest= */ false), "restored");
    west.expectSecondFounding();
    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);
    var images = west.copyDisks();
    readmitAndActivate(west);

    west.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME);

    readmitAndActivate(west);
    assertThat(getSignals(west)).containsExactly(signal);
  }

  /** Each declaration adds the wall clock, so the backup's versions can exceed the restore's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writesContinueBesideABackupWithDeclarationsOfARemovedSite(int declarationCount)
      throws IOException {
    startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east, "east");
    scenario.expectLossOfConfirmedHistory();
    for (int index = 0; index < declarationCount; index++) {
      scenario.getSites().forEach(SimulatedSite::killNodes);
      west.startNodes();
      scenario.runFor(SETTLING_TIME);
      west.getClient()
          .call(
              AdminServiceGrpc.getDeclareSitesLostMethod(),
              DeclareSitesLostRequest.newBuilder()
                  .addLostSites("east")
                  .addLostSites("central")
                  .setConfirmed(true)
                  .build());
      west.getClient().awaitActive();
    }
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup centralBackup = createBackup(central, "central");
    String first = sendSignal(restoreAllSites(eastBackup, /* retiresWest= */ false), "restored");
    requestSites("east", "central");

    central.expectSecondFounding();
    centralBackup.restoreSite(central, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    String second = sendSignal(east, "excluded");
    readmitAndActivate(central);
    assertThat(getSignals(central)).containsExactly(first, second);
  }

  @Test
  void rowsOfACurrentSiteCannotBeDropped() {
    startReplicated(AWAIT_RELEASE);

    assertThat(catchApiException(() -> SimulatedBackup.dropRows(east.getClient(), "west")))
        .hasMessageContaining("is not excluded");

    assertThat(west.getClient().listRuns()).hasSize(1);
  }

  @Test
  void formerSiteJoinsAgainAfterItsRowsAreDropped() {
    startReplicated(AWAIT_RELEASE);
    String signal = sendSignal(east, "before");
    requestSites("east", "central");

    SimulatedBackup.dropRows(east.getClient(), "west");
    scenario.runFor(SETTLING_TIME);

    assertThat(countRows(west, PartitionTable.TRANSITION)).isZero();
    requestSites("east", "central", "west");
    west.getClient().failOverGracefully();
    assertThat(getSignals(west)).containsExactly(signal);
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
    SimulatedBackup.dropRows(east.getClient(), "central");
    requestSites("east", "central", "west");

    westBackup.restoreSite(west, SHORT_RETENTION, false);
    scenario.runFor(SETTLING_TIME);

    readmitAndActivate(west);
    assertThat(west.getClient().listRuns()).hasSize(1);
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
  void laterBackupOfRowsFromBeforeTheRestoreIsExcluded() throws IOException {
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

    assertThat(listExcludedSites()).containsExactly("west");
    assertThat(getSignals(east)).containsExactly(signal);
  }

  @Test
  void backupFromBeforeTheRetirementIsAcceptedAfterAnEarlierRestoreOfItsPeer() throws IOException {
    restoreEastWhileWestIsDown();

    retireAndRestoreWest(createBackup(west, "west"));

    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isPositive();
    assertThat(listExcludedSites()).isEmpty();
  }

  @Test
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
    assertThat(listExcludedSites()).isEmpty();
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
    return SimulatedBackup.createBackup(site, directory.resolve(name));
  }

  private List<String> listExcludedSites() {
    return east.getClient().describeNamespace().getNamespace().getExcludedSitesList();
  }

  private void readmitAndActivate(SimulatedSite site) {
    assertThat(listExcludedSites()).containsExactly(site.getName());
    SimulatedBackup.dropExcludedRows(east.getClient());
    scenario.runFor(SETTLING_TIME);
    site.getClient().failOverGracefully();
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
