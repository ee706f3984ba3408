package dev.anabranch.systemtest.failover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostResponse;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator declares two of three sites lost. */
class LastSiteTest extends ThreeSiteFixture {
  private static final Duration LEASE_EXPIRY = Duration.ofSeconds(10);
  private static final Duration RESTORE_DURATION = Duration.ofSeconds(30);

  LastSiteTest() {
    super(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
  }

  @ParameterizedTest
  @CsvSource({"east, true", "central, true", "east, false", "central, false"})
  void returningSitesHandOverTheStrandedTail(String firstSite, boolean trustsDisks) {
    if (trustsDisks) {
      scenario.getNodes().forEach(SimulatedNode::trustRestartedDisks);
    }
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String resumed = sendSignal(west, "resumed");

    scenario.getNetwork().healAll();
    scenario.getSite(firstSite).startNodes();
    if (!trustsDisks) {
      scenario.runFor(RESTORE_DURATION);
      assertThat(getNamespace(west).getDeclarationPending()).isTrue();
      scenario.getSites().forEach(SimulatedSite::startNodes);
    }
    scenario.waitUntil(
        "the commit of the declaration", () -> !getNamespace(west).getDeclarationPending());
    finishScenario();

    assertThat(getNamespace(east).getActiveSite()).isEqualTo("west");
    east.getClient().failOverGracefully();
    assertThat(getSignals(east)).containsExactly(resumed, stranded);
  }

  @Test
  void sitesThatReturnTogetherNeverBecomeWritable() {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");

    scenario.healFaults();

    scenario.waitUntil(
        "the commit of the declaration",
        () -> {
          DescribeNamespaceResponse description = east.getClient().describeNamespace();
          assertThat(description.getWritablePartitionCount()).isZero();
          return description.getNamespace().getActiveSite().equals("west");
        });
  }

  @Test
  void restartedSurvivorResumesAfterAnotherDeclaration() {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(east);
    declareLost(east, true, "central", "west");
    sendSignal(east, "resumed");
    long version = getNamespace(east).getFailoverVersion();

    east.cutPower();
    scenario.runFor(Duration.ofSeconds(1));
    east.startNodes();
    scenario.runFor(RESTORE_DURATION);
    assertThat(east.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    declareLost(east, true, "central", "west");
    east.startWorker();
    sendSignal(east, "release");
    east.getClient().awaitResult(WORKFLOW_ID);

    finishScenario();
    assertThat(getNamespace(west).getFailoverVersion()).isGreaterThan(version);
    assertThat(getSignals(west)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredSurvivorResumesAtANewVersion(boolean isDeclaredAgain) {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String copied = sendSignal(west, "copied");
    long declaredVersion = getNamespace(west).getFailoverVersion();

    west.restoreDisks(west.copyDisks(), true);
    scenario.runFor(RESTORE_DURATION);
    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    if (isDeclaredAgain) {
      declareLost(west, true, "east", "central");
    } else {
      scenario.healFaults();
    }
    String restored = sendSignal(west, "restored");
    finishScenario();

    assertThat(getNamespace(east).getFailoverVersion()).isGreaterThan(declaredVersion);
    assertThat(getSignals(east)).containsExactly(copied, restored);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,true"})
  void twoDeclarationsOnOneCopyUseDifferentVersions(
      boolean isDeclaredInCopy, boolean hasRestoredOption) {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    if (isDeclaredInCopy) {
      declareLost(west, true, "east", "central");
    }
    List<VirtualDisk.Image> images = west.copyDisks();

    long firstVersion = declareOnCopy(images, hasRestoredOption);
    long secondVersion = declareOnCopy(images, hasRestoredOption);
    assertThat(secondVersion).isGreaterThan(firstVersion);
    String second = sendSignal(west, "second");

    finishScenario();
    assertThat(getSignals(east)).containsExactly(second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredCopyOfACommittedDeclarationPermitsNoWrite(boolean hasRestoredOption) {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String copied = sendSignal(west, "copied");
    List<VirtualDisk.Image> images = west.copyDisks();
    String shipped = sendSignal(west, "shipped");
    finishScenario();

    west.isolate();
    west.restoreDisks(images, hasRestoredOption);
    scenario.runFor(RESTORE_DURATION);

    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    finishScenario();
    assertThat(getSignals(west)).containsExactly(copied, shipped);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void simultaneousDeclarationsConvergeWithEverySignal(int centralDelaySeconds) {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(LEASE_EXPIRY);
    central.isolate();
    NetworkFault westIsolation = west.isolate();
    scenario.runFor(LEASE_EXPIRY);
    declareLost(central, true, "east", "west");
    declareLost(west, true, "east", "central");
    String centralSignal = sendSignal(central, "central");
    String westSignal = sendSignal(west, "west");

    westIsolation.heal();
    scenario.runFor(Duration.ofSeconds(centralDelaySeconds));
    scenario.healFaults();
    scenario.runFor(LEASE_EXPIRY);
    finishScenario();

    assertThat(getSignals(east)).containsExactly(westSignal, centralSignal);
  }

  @Test
  void declarationLetsARestartedSiteServeReads() {
    startReplicated(AWAIT_RELEASE);
    String departed = sendSignal(east, "departed");
    killOtherSites(west);
    west.cutPower();
    west.startNodes();
    scenario.runFor(LEASE_EXPIRY);
    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());

    declareLost(west, true, "east", "central");

    assertThat(getSignals(west)).containsExactly(departed);
    finishScenario();
  }

  @Test
  void declarationAtAnOldCopyIsCommittedBeforeItsNewIncarnation() {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(LEASE_EXPIRY);
    List<VirtualDisk.Image> images = west.copyDisks();
    scenario.runFor(LEASE_EXPIRY);
    west.isolate();
    west.restoreDisks(images, true);
    scenario.runFor(RESTORE_DURATION);
    declareLost(west, true, "east", "central");
    String resumed = sendSignal(west, "resumed");

    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);
    String later = sendSignal(scenario.getSite(getNamespace(east).getActiveSite()), "later");
    finishScenario();

    assertThat(getSignals(central)).containsExactly(resumed, later);
  }

  @Test
  void lostSitesRejoinWithEmptyDisks() {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String resumed = sendSignal(west, "resumed");

    wipeDisks(east);
    wipeDisks(central);
    scenario.healFaults();
    scenario.waitUntil(
        "the commit of the declaration", () -> !getNamespace(west).getDeclarationPending());
    finishScenario();

    assertThat(getSignals(east)).containsExactly(resumed);
  }

  @Test
  void secondDeclarationAtAnotherSiteFollowsTheFirst() {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String first = sendSignal(west, "first");
    finishScenario();

    killOtherSites(central);
    declareLost(central, true, "east", "west");
    String second = sendSignal(central, "second");
    finishScenario();

    assertThat(getNamespace(west).getActiveSite()).isEqualTo("central");
    assertThat(getSignals(west)).containsExactly(first, second);
  }

  @Test
  void backupOfTheSurvivorRestoresOnlyWithItsNamespaces(@TempDir Path directory)
      throws IOException {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    String resumed = sendSignal(west, "resumed");
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(west.getClient(), SimulatedBackup.openBackup(west.getClient()));

    assertThatThrownBy(() -> backup.restoreSite(west, ScenarioOptions.DEFAULT, false))
        .hasMessageContaining("needs --all-sites-lost");
    scenario.expectLossOfGlobalLog();
    wipeDisks(east);
    wipeDisks(central);
    backup.restoreSite(west, ScenarioOptions.DEFAULT, true);
    east.startNodes();
    central.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    east.getClient().failOverGracefully();
    String restored = sendSignal(east, "restored");
    finishScenario();

    assertThat(getSignals(central)).containsExactly(resumed, restored);
  }

  @ParameterizedTest
  @CsvSource({"false,west", "true,east"})
  void sitesThatWereOnlyIsolatedConvergeWithEverySignal(
      boolean isSurvivorRetired, String expectedActiveSite) {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(LEASE_EXPIRY);
    NetworkFault isolation = west.isolate();
    east.holdReplication();
    String majoritySignal = sendSignal(east, "majority");
    scenario.runFor(LEASE_EXPIRY);
    if (isSurvivorRetired) {
      east.getClient()
          .call(
              AdminServiceGrpc.getRetireSiteMethod(),
              RetireSiteRequest.newBuilder().setSite("west").build());
    }
    declareLost(west, true, "east", "central");
    String resumed = sendSignal(west, "resumed");

    isolation.heal();
    scenario.runFor(LEASE_EXPIRY);
    scenario.healFaults();
    scenario.checkConvergence(
        isSurvivorRetired ? List.of("east", "central") : List.of("east", "central", "west"));

    assertThat(getNamespace(central).getActiveSite()).isEqualTo(expectedActiveSite);
    assertThat(getSignals(central)).containsExactlyInAnyOrder(majoritySignal, resumed);
  }

  @Test
  void needsAllOtherSitesDownAndAConfirmation() {
    startReplicated(AWAIT_RELEASE);
    assertThatThrownBy(() -> declareLost(west, true, "east", "central"))
        .hasMessageContaining("Use a forced failover");
    killOtherSites(west);
    assertThatThrownBy(() -> declareLost(west, true, "east"))
        .hasMessageContaining("all other sites lost: [east, central]");

    DeclareSitesLostResponse preview = declareLost(west, false, "east", "central");
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(preview.getNamespacesList())
        .extracting(NamespaceRecord::getName)
        .containsExactly("default");
    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    assertThat(getNamespace(west).getActiveSite()).isEqualTo("east");
  }

  @Test
  void windowIsReportedAsLostIfItsSiteReturnsEmptyBeforeTheCommit() {
    startReplicated(AWAIT_RELEASE);
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    wipeDisks(east);
    wipeDisks(central);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);

    assertThat(west.getClient().listRepeatedSteps().getGapsList())
        .map(ReportGap::getKind)
        .containsExactly(ReportGapKind.REPORT_GAP_KIND_WINDOW_LOST);
  }

  @Test
  void suspendedDeclarationIsUnconfirmedAndItsRepetitionKeepsTheWindow() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "stranded");
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    sendSignal(west, "resumed");
    west.cutPower();
    west.startNodes();
    scenario.runFor(RESTORE_DURATION);
    SiteRole suspendedRole = west.getClient().describeNamespace().getRole();
    declareLost(west, true, "east", "central");
    sendSignal(west, "repeated");
    finishScenario();

    DescribeNamespaceResponse description = west.getClient().describeNamespace();
    assertThat(
            tuple(
                suspendedRole,
                description.getWindows(0).getOpenPartitionCount(),
                description.getWindows(0).getStrandedEventCount()))
        .isEqualTo(tuple(SiteRole.SITE_ROLE_UNCONFIRMED, 0, 1L));
  }

  @Test
  void globalGroupAdoptsWhatOnlyTheSurvivorsCopyOfTheDirectoryHas() {
    scenario.runFor(LEASE_EXPIRY);
    Membership membership = requireNonNull(east.getNodes().getFirst().findNode()).getMembership();
    String leaderSite =
        requireNonNull(membership.getRouter().findLeader("east", GroupId.GLOBAL_METADATA)).site();
    SimulatedSite survivor = leaderSite.equals("west") ? central : west;
    List<SimulatedSite> lostSites =
        scenario.getSites().stream().filter(site -> !site.equals(survivor)).toList();
    scenario.getNetwork().cutRoutes(Route.matchBothWays(leaderSite, survivor.getName()));
    scenario.createNamespace("late", leaderSite, SettingsUpdate.getDefaultInstance());
    killOtherSites(survivor);
    declareLost(
        survivor, true, lostSites.stream().map(SimulatedSite::getName).toArray(String[]::new));
    ScenarioClient client = scenario.createClient(survivor.getName(), "late");
    client.startWorkflow("late-1", AWAIT_RELEASE);

    lostSites.forEach(LastSiteTest::wipeDisks);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);

    for (SimulatedSite site : scenario.getSites()) {
      NamespaceRecord namespace =
          scenario.createClient(site.getName(), "late").describeNamespace().getNamespace();
      assertThat(namespace.getActiveSite()).isEqualTo(survivor.getName());
      assertThat(namespace.getDeclarationPending()).isFalse();
    }
    client.signalWorkflow("late-1", "resumed");
    finishScenario();
  }

  @Test
  void namespaceOfOneSiteResumesAboveTheVersionOfADiscardedDeclaration(@TempDir Path directory)
      throws IOException {
    ScenarioClient client = scenario.createClient("west", "local");
    client.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .setActiveSite("west")
            .addSites("west")
            .build());
    client.call(
        OperatorServiceGrpc.getDeleteNamespaceMethod(),
        DeleteNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
    killOtherSites(west);
    declareLost(west, true, "east", "central");
    client.startWorkflow("local-1", AWAIT_RELEASE);
    long declaredVersion = client.describeNamespace().getNamespace().getFailoverVersion();
    // As from a node that has not heard of the declaration. A backup omits the site's metadata.
    BackupManifest manifest =
        SimulatedBackup.openBackup(client).toBuilder().clearDeclarationPending().build();
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(client, manifest);

    backup.restoreSite(west, ScenarioOptions.DEFAULT, false);
    scenario.healFaults();
    client.awaitActive();

    assertThat(client.describeNamespace().getNamespace().getFailoverVersion())
        .isGreaterThan(declaredVersion);
    client.signalWorkflow("local-1", "resumed");
  }

  private long declareOnCopy(List<VirtualDisk.Image> images, boolean hasRestoredOption) {
    west.restoreDisks(images, hasRestoredOption);
    scenario.runFor(RESTORE_DURATION);
    declareLost(west, true, "east", "central");
    west.getClient().awaitActive();
    return getNamespace(west).getFailoverVersion();
  }

  private void killOtherSites(SimulatedSite survivor) {
    scenario.runFor(LEASE_EXPIRY);
    scenario.getSites().stream()
        .filter(site -> !site.equals(survivor))
        .forEach(SimulatedSite::cutPower);
    scenario.runFor(LEASE_EXPIRY);
  }

  private static void wipeDisks(SimulatedSite site) {
    site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
  }

  private static NamespaceRecord getNamespace(SimulatedSite site) {
    return site.getClient().describeNamespace().getNamespace();
  }

  private static DeclareSitesLostResponse declareLost(
      SimulatedSite survivor, boolean isConfirmed, String... lostSites) {
    return survivor
        .getClient()
        .callOnce(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder()
                .addAllLostSites(List.of(lostSites))
                .setConfirmed(isConfirmed)
                .build());
  }
}
