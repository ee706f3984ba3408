package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore uses the backup's namespaces, also without {@code --all-sites-lost}. */
class StaleSurvivorRestoreTest {
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withPartitionCount(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "1,true,false,0",
    "3,true,false,0",
    "1,true,true,0",
    "1,true,false,90",
    "3,true,true,90",
    "1,false,false,0",
    "3,false,false,90"
  })
  void namespaceThatOnlyABackupHasIsRestored(
      int nodeCount, boolean isEastKilled, boolean isLastRunningSite, int westDelaySeconds)
      throws IOException {
    ScenarioOptions options = OPTIONS.withNodesPerSite(nodeCount);
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.runFor(SETTLING_TIME);
    NetworkFault isolation = east.isolate();
    if (isEastKilled) {
      east.killNodes();
    }
    central.getClient().failOverByForce();
    SimulatedBackup centralBackup = createBackup(central);
    scenario.createNamespace("billing", "west", SettingsUpdate.getDefaultInstance());
    scenario.createClient("west", "billing").startWorkflow("invoice", new Step.AwaitSignal("paid"));
    scenario.runFor(SETTLING_TIME);
    if (isLastRunningSite) {
      central.killNodes();
      scenario.runFor(SETTLING_TIME);
    }
    SimulatedBackup westBackup = createBackup(west);
    List.of(central, west).forEach(SimulatedSite::killNodes);
    List.of(central, west).forEach(SimulatedSite::expectSecondFounding);
    scenario.expectLossOfGlobalLog();

    isolation.heal();
    east.startNodes();
    centralBackup.restoreSite(central, options, false);
    scenario.runFor(Duration.ofSeconds(westDelaySeconds));
    westBackup.restoreSite(west, options, false);
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(scenario.createClient(site.getName(), "billing").listRuns()).hasSize(1);
    }
    signalAtActiveSite(scenario, "billing", "invoice");
    signalAtActiveSite(scenario, Scenario.NAMESPACE, "shipment");
    assertThat(east.getClient().describeNamespace().getNamespace().getFailovers(0).getTargetSite())
        .isEqualTo("central");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void restoreRepeatsNoVersionFromAfterTheBackups(boolean isDeclared) throws IOException {
    ScenarioOptions options = OPTIONS.withNodesPerSite(1);
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    central.getClient().failOverGracefully();
    scenario.runFor(SETTLING_TIME);
    east.killNodes();
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup centralBackup = createBackup(central);
    SimulatedBackup westBackup = createBackup(west);
    west.getClient().failOverGracefully();
    long lostVersion = central.getClient().failOverGracefully().getTargetVersion();
    List.of(central, west).forEach(SimulatedSite::killNodes);
    List.of(central, west).forEach(SimulatedSite::expectSecondFounding);
    scenario.expectLossOfGlobalLog();
    scenario.expectLossOfConfirmedHistory();

    east.startNodes();
    if (isDeclared) {
      scenario.runFor(SETTLING_TIME);
      east.getClient()
          .call(
              AdminServiceGrpc.getDeclareSitesLostMethod(),
              DeclareSitesLostRequest.newBuilder()
                  .addLostSites("central")
                  .addLostSites("west")
                  .setConfirmed(true)
                  .build());
      east.getClient().signalWorkflow("shipment", "declared");
    }
    centralBackup.restoreSite(central, options, false);
    westBackup.restoreSite(west, options, false);
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    signalAtActiveSite(scenario, Scenario.NAMESPACE, "shipment");
    assertThat(west.getClient().describeNamespace().getNamespace().getFailoverVersion())
        .isGreaterThan(lostVersion);
    scenario.awaitReplication();
  }

  @ParameterizedTest
  @CsvSource({"1,true,0", "1,false,0", "3,true,0", "1,true,90"})
  void twoEmptySitesRepeatNoVersion(int nodeCount, boolean isEastKilled, int westDelaySeconds) {
    Scenario scenario = Scenario.start(OPTIONS.withNodesPerSite(nodeCount));
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    central.getClient().failOverGracefully();
    scenario.runFor(SETTLING_TIME);
    NetworkFault isolation = east.isolate();
    if (isEastKilled) {
      east.killNodes();
    }
    scenario.runFor(SETTLING_TIME);
    west.getClient().failOverGracefully();
    central.getClient().failOverGracefully();
    long lostVersion = west.getClient().failOverGracefully().getTargetVersion();
    for (SimulatedSite site : List.of(central, west)) {
      site.killNodes();
      site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
      site.expectSecondFounding();
    }
    scenario.expectLossOfGlobalLog();
    scenario.expectLossOfConfirmedHistory();

    isolation.heal();
    east.startNodes();
    central.startNodes();
    scenario.runFor(Duration.ofSeconds(westDelaySeconds));
    west.startNodes();
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    assertThat(west.getClient().describeNamespace().getNamespace().getFailoverVersion())
        .isGreaterThan(lostVersion);
    signalAtActiveSite(scenario, Scenario.NAMESPACE, "shipment");
    scenario.awaitReplication();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void restartWithAtMostOneEmptySiteSkipsNoVersions(boolean isWestEmpty) {
    Scenario scenario = Scenario.start(OPTIONS.withNodesPerSite(1));
    scenario.runFor(SETTLING_TIME);
    scenario.getSites().forEach(SimulatedSite::killNodes);
    SimulatedSite west = scenario.getSite("west");
    if (isWestEmpty) {
      west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
      west.expectSecondFounding();
    }

    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getNamespace().getFailoverVersionFloor())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void namespaceOfABackupSurvivesARestartBeforeTheSitesAreReady(int nodeCount) throws IOException {
    ScenarioOptions options = OPTIONS.withNodesPerSite(nodeCount);
    Scenario scenario = Scenario.start(options);
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    scenario.runFor(SETTLING_TIME);
    scenario.getSite("east").killNodes();
    scenario.runFor(SETTLING_TIME);
    scenario.createNamespace("billing", "west", SettingsUpdate.getDefaultInstance());
    scenario.createClient("west", "billing").startWorkflow("invoice", new Step.AwaitSignal("paid"));
    SimulatedBackup centralBackup = createBackup(central);
    SimulatedBackup westBackup = createBackup(west);
    List.of(central, west).forEach(SimulatedSite::killNodes);
    List.of(central, west).forEach(SimulatedSite::expectSecondFounding);
    scenario.expectLossOfGlobalLog();
    centralBackup.restoreSite(central, options, false);
    westBackup.restoreSite(west, options, false);
    scenario.runFor(SETTLING_TIME);

    List.of(central, west).forEach(SimulatedSite::killNodes);
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    assertThatCode(scenario.createClient("west", "billing")::describeNamespace)
        .doesNotThrowAnyException();
    signalAtActiveSite(scenario, "billing", "invoice");
    for (SimulatedNode node : scenario.getNodes()) {
      assertThat(node.getProcess().getDisk().listFiles("")).doesNotContain("backup-namespaces");
    }
  }

  @Test
  void backupOfAnotherDeploymentIsIgnoredBySitesWithData() throws IOException {
    ScenarioOptions options = OPTIONS.withNodesPerSite(1);
    Scenario earlier = Scenario.start(options.withSeed(options.seed() + 1));
    for (int index = 0; index < 10; index++) {
      earlier.createNamespace("billing-" + index, "west", SettingsUpdate.getDefaultInstance());
    }
    SimulatedBackup backup = createBackup(earlier.getSite("west"));
    Scenario scenario = Scenario.start(options);
    scenario.getSite("east").getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.getSites().forEach(SimulatedSite::killNodes);

    SimulatedNode west = scenario.getSite("west").getNodes().getFirst();
    west.startFromBackup(
        RestoreSource.openBackup(backup.getFiles(), options.createConfig(west.getNodeId()), false));
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);

    signalAtActiveSite(scenario, Scenario.NAMESPACE, "shipment");
    assertThatThrownBy(scenario.createClient("east", "billing-9")::describeNamespace)
        .hasMessageContaining("is not found");
  }

  @Test
  void configurationMustHaveTheSiteOrderOfTheBackup() throws IOException {
    Scenario scenario = Scenario.start(OPTIONS);
    SimulatedSite central = scenario.getSite("central");
    central.getClient().failOverGracefully();
    SimulatedBackup backup = createBackup(central);
    ScenarioOptions reordered = OPTIONS.withSites(List.of("west", "central", "east"));

    assertThatThrownBy(() -> backup.restoreSite(central, reordered, true))
        .hasMessageContaining("has the site east at index 0");
  }

  private static void signalAtActiveSite(Scenario scenario, String namespace, String workflowId) {
    String activeSite =
        scenario.createClient("east", namespace).describeNamespace().getNamespace().getActiveSite();
    scenario.createClient(activeSite, namespace).signalWorkflow(workflowId, "restored");
  }

  private SimulatedBackup createBackup(SimulatedSite site) throws IOException {
    var backup = new SimulatedBackup(Files.createDirectory(directory.resolve(site.getName())));
    backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
    return backup;
  }
}
