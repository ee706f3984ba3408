package dev.anabranch.systemtest.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.anabranch.cluster.storage.ValueFile;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes and sites of a restore start with different backups, options or disks. */
class RestoreFoundingTest {
  private static final ScenarioOptions THREE_SITES = ScenarioOptions.DEFAULT.withPartitionCount(3);
  private static final ScenarioOptions ONE_SITE = THREE_SITES.withSites(List.of("east"));
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 9).mapToObj(index -> "shipment-" + index).toList();
  private static final Duration RESTORE_DURATION = Duration.ofSeconds(30);

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void firstSiteNeedsNoBackup(int nodeCount) throws IOException {
    ScenarioOptions options = THREE_SITES.withNodesPerSite(nodeCount);
    Scenario scenario = startWithWorkflows(options);
    SimulatedSite central = scenario.getSite("central");
    central.getClient().failOverGracefully();
    SimulatedBackup backup = createBackup(central);

    scenario.loseAllSites();
    scenario.getSite("east").startNodes();
    scenario.getSite("west").startNodes();
    backup.restoreSite(central, options, true);
    scenario.runFor(RESTORE_DURATION);

    assertWorkflowsAcceptSignals(scenario);
  }

  @Test
  void namespacesComeFromTheNewestBackup() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    SimulatedBackup eastBackup = createBackup(east);
    SimulatedBackup centralBackup = createBackup(central);
    List.of(central, east, central).forEach(site -> site.getClient().failOverGracefully());
    scenario.createNamespace("freight", "west", SettingsUpdate.getDefaultInstance());
    SimulatedBackup westBackup = createBackup(west);

    scenario.loseAllSites();
    eastBackup.restoreSite(east, THREE_SITES, true);
    westBackup.restoreSite(west, THREE_SITES, true);
    centralBackup.restoreSite(central, THREE_SITES, true);
    scenario.runFor(RESTORE_DURATION);

    assertWorkflowsAcceptSignals(scenario);
    assertThat(scenario.createClient("east", "freight").listRuns()).isEmpty();
  }

  @Test
  void restoreWaitsForASiteWithoutABackupWhichIsThenRetired() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    SimulatedBackup eastBackup = createBackup(east);
    SimulatedBackup centralBackup = createBackup(scenario.getSite("central"));
    scenario.loseAllSites();
    eastBackup.restoreSite(east, THREE_SITES, true);
    centralBackup.restoreSite(scenario.getSite("central"), THREE_SITES, true);
    scenario.runFor(RESTORE_DURATION);
    assertThat(scenario.getNodes()).noneMatch(SimulatedNode::isReady);

    west.startNodes();
    awaitReadiness(scenario);
    west.killNodes();
    scenario.runFor(RESTORE_DURATION.multipliedBy(2));
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());

    assertWorkflowsAcceptSignals(scenario);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void restoreProceedsWithoutASiteThatIsRetired(String lostSiteName) throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite lostSite = scenario.getSite(lostSiteName);
    SimulatedSite otherSite = scenario.getSite(lostSiteName.equals("east") ? "west" : "east");
    SimulatedBackup backup = createBackup(central);
    scenario.loseAllSites();
    backup.restoreSite(central, THREE_SITES, true);
    otherSite.startNodes();
    scenario.runFor(RESTORE_DURATION);

    assertThat(tryRetireSite(central, lostSiteName)).isFalse();
    scenario.runFor(RESTORE_DURATION.multipliedBy(3));
    central
        .getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("central", /* isForced= */ true));
    assertThat(tryRetireSite(central, lostSiteName)).isTrue();

    assertWorkflowsAcceptSignals(scenario, central);
    lostSite.startNodes();
    scenario.runFor(RESTORE_DURATION.multipliedBy(2));
    assertThat(lostSite.getClient().describeNamespace().getLease().getGrantCount()).isEqualTo(9);
    assertThat(lostSite.getClient().listRuns()).hasSameSizeAs(WORKFLOW_IDS);
  }

  @Test
  void restoredSiteCanHaveALaterVersionThanTheNewestDirectory() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    west.isolate();
    scenario.runFor(RESTORE_DURATION);
    SimulatedBackup eastBackup = createBackup(east);
    List.of(east, scenario.getSite("central")).forEach(SimulatedSite::killNodes);
    for (int count = 0; count < 2; count++) {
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
    west.getClient().startWorkflow("declared", new Step.AwaitSignal("arrived"));
    SimulatedBackup westBackup = createBackup(west);

    scenario.loseAllSites();
    eastBackup.restoreSite(east, THREE_SITES, true);
    westBackup.restoreSite(west, THREE_SITES, true);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION.multipliedBy(2));

    assertWorkflowsAcceptSignals(scenario);
    SimulatedBackup.dropExcludedRows(east.getClient());
    scenario.runFor(RESTORE_DURATION);
    assertThat(east.getClient().listRuns()).hasSize(WORKFLOW_IDS.size() + 1);
  }

  @Test
  void namespaceThatMovedBetweenTheBackupsKeepsItsWorkflows() throws IOException {
    Scenario scenario = Scenario.start(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    changeSites(scenario, "east");
    WORKFLOW_IDS.forEach(id -> east.getClient().startWorkflow(id, new Step.AwaitSignal("arrived")));
    SimulatedBackup westBackup = createBackup(west);
    changeSites(scenario, "east", "west");
    west.getClient().failOverGracefully();
    changeSites(scenario, "west");
    SimulatedBackup eastBackup = createBackup(east);

    scenario.loseAllSites();
    eastBackup.restoreSite(east, THREE_SITES, true);
    westBackup.restoreSite(west, THREE_SITES, true);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION.multipliedBy(2));

    assertWorkflowsAcceptSignals(scenario);
    SimulatedBackup.dropExcludedRows(west.getClient());
    scenario.runFor(RESTORE_DURATION);
    west.getClient().failOverGracefully();
    changeSites(scenario, "west");
    assertWorkflowsAcceptSignals(scenario);
  }

  @Test
  void namespaceThatMovedIsRestoredWithoutItsFormerSite() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite west = scenario.getSite("west");
    west.getClient().failOverGracefully();
    changeSites(scenario, "west");
    SimulatedBackup backup = createBackup(west);

    scenario.loseAllSites();
    backup.restoreSite(west, THREE_SITES, true);
    scenario.getSite("central").startNodes();
    scenario.runFor(RESTORE_DURATION);
    assertThat(tryRetireSite(west, "east")).isFalse();
    scenario.runFor(RESTORE_DURATION.multipliedBy(3));
    assertThat(tryRetireSite(west, "east")).isTrue();
    scenario.runFor(RESTORE_DURATION);

    assertWorkflowsAcceptSignals(scenario, west);
    assertThat(west.getClient().describeNamespace().getNamespace().hasSiteChange()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void allSitesLostIsRefusedWhileAnotherSiteHasTheNamespaces(String siteName) throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite site = scenario.getSite(siteName);
    SimulatedBackup backup = createBackup(site);
    site.getNodes()
        .forEach(
            node ->
                node.getMachine()
                    .expectHalts(cause -> String.valueOf(cause).contains("--all-sites-lost")));

    backup.restoreSite(site, THREE_SITES, true);
    scenario.runFor(RESTORE_DURATION);

    assertThat(site.getNodes().getFirst().getMachine().getHaltCauses()).hasSize(1);
    assertThat(site.getNodes()).noneMatch(SimulatedNode::isReady);
    site.killNodes();
    for (SimulatedNode node : site.getNodes()) {
      startFromBackup(node, backup, THREE_SITES);
    }
    scenario.runFor(RESTORE_DURATION);
    scenario.waitUntil(
        "the recovery of all replicas",
        () -> scenario.getNodes().stream().allMatch(SimulatedNode::hasRecovered));
    assertWorkflowsAcceptSignals(scenario);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void siteWaitsForANodeThatLacksTheBackup(int nodeIndex) throws IOException {
    Scenario scenario = startWithWorkflows(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    SimulatedNode mistaken = east.getNodes().get(nodeIndex);
    SimulatedBackup backup = createBackup(east);
    scenario.loseAllSites();

    mistaken.start();
    for (SimulatedNode node : east.getNodes()) {
      startFromBackup(node, backup, ONE_SITE);
    }
    scenario.runFor(RESTORE_DURATION);

    assertThat(east.getNodes()).noneMatch(SimulatedNode::isReady);
    mistaken.getMachine().killProcess();
    startFromBackup(mistaken, backup, ONE_SITE);
    awaitReadiness(scenario);
    assertWorkflowsAcceptSignals(scenario);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "3,false", "1,true"})
  void nodeWithADiskFromBeforeTheRestoreHaltsAlone(int siteCount, boolean isOfEarlierRelease)
      throws IOException {
    ScenarioOptions options = siteCount == 1 ? ONE_SITE : THREE_SITES;
    Scenario scenario = startWithWorkflows(options);
    raiseTerms(scenario);
    SimulatedSite east = scenario.getSite("east");
    SimulatedNode outdated = east.getNodes().getLast();
    SimulatedBackup backup = createBackup(east);
    if (isOfEarlierRelease) {
      clearFoundingId(outdated);
    }
    VirtualDisk.Image image = outdated.getMachine().getDisk().copyImage();
    scenario.loseAllSites();
    backup.restoreSite(east, options, true);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);
    assertWorkflowsAcceptSignals(scenario);

    outdated.getMachine().cutPower();
    outdated.getMachine().getDisk().restoreImage(image);
    outdated.getMachine().expectHalts(cause -> String.valueOf(cause).contains("another founding"));
    // Its replicas reach their peers before its first heartbeat reaches the site's leader.
    NetworkFault cut =
        scenario
            .getNetwork()
            .cutRoutes(
                Route.matchNode(outdated.getNodeId())
                    .and(Route.matchClass(TrafficClass.CONTROL))
                    .and(route -> !route.isBetweenSites()));
    outdated.startRestored();
    scenario.runFor(Duration.ofSeconds(2));
    cut.heal();
    scenario.runFor(RESTORE_DURATION);

    assertThat(scenario.getNodes()).filteredOn(node -> !node.isReady()).containsExactly(outdated);
    for (String id : WORKFLOW_IDS) {
      assertThat(east.getClient().getHistory(id, ""))
          .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .hasSize(1);
    }
  }

  @Test
  void siteWithDisksFromBeforeTheRestoreHaltsAlone() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    raiseTerms(scenario);
    SimulatedSite west = scenario.getSite("west");
    SimulatedBackup backup = createBackup(scenario.getSite("east"));
    List<VirtualDisk.Image> images = west.copyDisks();
    scenario.loseAllSites();
    backup.restoreSite(scenario.getSite("east"), THREE_SITES, true);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);

    west.getNodes()
        .forEach(
            node ->
                node.getMachine()
                    .expectHalts(cause -> String.valueOf(cause).contains("another founding")));
    west.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(RESTORE_DURATION);

    assertThat(scenario.getNodes())
        .filteredOn(node -> !node.isReady())
        .containsExactlyElementsOf(west.getNodes());
    scenario.getSite("central").getClient().failOverByForce();
    assertWorkflowsAcceptSignals(scenario);
  }

  @Test
  void siteThatWasGivenUpStaysOutIfItReturnsWithItsDisks() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    raiseTerms(scenario);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    SimulatedBackup backup = createBackup(east);
    List<VirtualDisk.Image> images = west.copyDisks();
    scenario.loseAllSites();
    backup.restoreSite(east, THREE_SITES, true);
    scenario.getSite("central").startNodes();
    scenario.runFor(RESTORE_DURATION);
    assertThat(tryRetireSite(east, "west")).isFalse();
    scenario.runFor(RESTORE_DURATION.multipliedBy(3));
    assertThat(tryRetireSite(east, "west")).isTrue();

    west.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(RESTORE_DURATION.multipliedBy(3));

    assertThat(
            requireNonNull(east.getNodes().getFirst().findNode())
                .getMembership()
                .getTopology()
                .getGlobalVoters())
        .hasSize(6);
    assertWorkflowsAcceptSignals(scenario);
  }

  @Test
  void restoreOfEverySiteNeedsTheNamespaces() throws IOException {
    Scenario scenario = startWithWorkflows(THREE_SITES);
    SimulatedSite central = scenario.getSite("central");
    SimulatedBackup backup = createBackup(central);
    VirtualMachine firstFounder = scenario.getNodes().getFirst().getMachine();
    firstFounder.expectHalts(cause -> String.valueOf(cause).contains("--all-sites-lost"));

    scenario.loseAllSites();
    backup.restoreSite(central, THREE_SITES, false);
    scenario.healFaults();
    scenario.runFor(RESTORE_DURATION);

    assertThat(firstFounder.getHaltCauses()).hasSize(1);
    assertThat(scenario.getNodes()).noneMatch(SimulatedNode::isReady);
  }

  @Test
  void configurationMustListTheSitesOfTheBackup() throws IOException {
    SimulatedSite east = startWithWorkflows(THREE_SITES).getSite("east");
    SimulatedBackup backup = createBackup(east);

    assertThatThrownBy(() -> backup.restoreSite(east, ONE_SITE, true))
        .hasMessageContaining("has the site central");
  }

  private static void raiseTerms(Scenario scenario) {
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      scenario.getSites().forEach(SimulatedSite::killNodes);
      scenario.healFaults();
      scenario.runFor(RESTORE_DURATION);
    }
  }

  /** Leaves the site state as release 0.2.0 wrote it. */
  private static void clearFoundingId(SimulatedNode node) throws IOException {
    ValueFile file = new ValueFile(node.getProcess().getDisk(), "membership/site-state", 1);
    file.writeValue(
        SiteState.parseFrom(requireNonNull(file.readValue())).toBuilder()
            .clearFoundingId()
            .build()
            .toByteArray());
  }

  private static Scenario startWithWorkflows(ScenarioOptions options) {
    Scenario scenario = Scenario.start(options);
    WORKFLOW_IDS.forEach(
        id ->
            scenario
                .getSite("east")
                .getClient()
                .startWorkflow(id, new Step.AwaitSignal("arrived")));
    scenario.runFor(Duration.ofSeconds(10));
    return scenario;
  }

  private SimulatedBackup createBackup(SimulatedSite site) throws IOException {
    var backup = new SimulatedBackup(Files.createDirectory(directory.resolve(site.getName())));
    backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
    return backup;
  }

  private static void startFromBackup(
      SimulatedNode node, SimulatedBackup backup, ScenarioOptions options) throws IOException {
    node.startFromBackup(
        RestoreSource.openBackup(backup.getFiles(), options.createConfig(node.getNodeId()), false));
  }

  private static void changeSites(Scenario scenario, String... sites) {
    ScenarioClient client = scenario.getSite("central").getClient();
    client.call(
        AdminServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .addAllSites(List.of(sites))
            .build());
    scenario.waitUntil(
        "the end of the site change",
        () -> !client.describeNamespace().getNamespace().hasSiteChange());
  }

  static boolean tryRetireSite(SimulatedSite site, String retiredSite) {
    return catchThrowableOfType(
            ApiException.class,
            () ->
                site.getClient()
                    .callOnce(
                        AdminServiceGrpc.getRetireSiteMethod(),
                        RetireSiteRequest.newBuilder().setSite(retiredSite).build()))
        == null;
  }

  private static void awaitReadiness(Scenario scenario) {
    scenario.waitUntil(
        "readiness of all nodes",
        () -> scenario.getNodes().stream().allMatch(SimulatedNode::isReady));
  }

  private static void assertWorkflowsAcceptSignals(Scenario scenario) {
    assertWorkflowsAcceptSignals(scenario, scenario.getSite("east"));
  }

  private static void assertWorkflowsAcceptSignals(Scenario scenario, SimulatedSite observer) {
    String activeSite = observer.getClient().describeNamespace().getNamespace().getActiveSite();
    WORKFLOW_IDS.forEach(
        id -> scenario.getSite(activeSite).getClient().signalWorkflow(id, "departed"));
  }
}
