package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SignalProbe;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupScenarioTest {
  private static final ScenarioOptions THREE_SITES = ScenarioOptions.DEFAULT;
  private static final ScenarioOptions ONE_SITE = THREE_SITES.withSites(List.of("east"));
  private static final int WORKFLOW_COUNT = 6;

  @TempDir private Path directory;

  @Test
  void restoresOnlySiteWithItsNamespaceAndWritesUnderNewVersion() throws IOException {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    startWorkflows(east.getClient());

    long initialVersion = getFailoverVersion(east.getClient());
    getBackup().downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));

    getBackup().restoreSite(east, ONE_SITE, false);
    east.getClient().awaitActive();

    assertThat(getFailoverVersion(east.getClient())).isGreaterThan(initialVersion);

    finishWorkflows(east);
    scenario.finish();
  }

  @Test
  void restoredSiteFetchesNewerTransitionsFromOtherSites() throws IOException {
    Scenario scenario = Scenario.start(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    startWorkflows(east.getClient());
    long initialVersion = getFailoverVersion(east.getClient());
    BackupManifest manifest = SimulatedBackup.openBackup(east.getClient());
    east.getClient().signalWorkflow("shipment-0", "departed");
    getBackup().downloadFiles(east.getClient(), manifest);
    scenario.awaitReplication();

    getBackup().restoreSite(east, THREE_SITES, false);
    SimulatedSite west = scenario.getSite("west");
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(getFailoverVersion(east.getClient())).isGreaterThan(initialVersion);
    west.getClient().failOverGracefully();
    east.getClient().failOverGracefully();

    finishWorkflows(east);
    assertThat(east.getClient().awaitResult("shipment-0").split(",", -1)).hasSize(2);
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoresAllSitesFromBackupsOfDifferentMoments(int nodeCount) throws IOException {
    ScenarioOptions options = THREE_SITES.withNodesPerSite(nodeCount);
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    startWorkflows(east.getClient());
    Map<String, SimulatedBackup> backups = new TreeMap<>();
    for (SimulatedSite site : List.of(scenario.getSite("central"), west, east)) {
      west.getClient().failOverGracefully();
      west.getClient().signalWorkflow("shipment-0", "departed");
      east.getClient().failOverGracefully();
      scenario.awaitReplication();
      var backup = new SimulatedBackup(Files.createDirectory(directory.resolve(site.getName())));
      backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
      backups.put(site.getName(), backup);
    }
    long lastVersion = getFailoverVersion(east.getClient());

    scenario.getSites().forEach(SimulatedSite::killNodes);
    scenario.runFor(Duration.ofSeconds(1));
    for (SimulatedSite site : scenario.getSites()) {
      backups.get(site.getName()).restoreSite(site, options, true);
    }
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(getFailoverVersion(east.getClient())).isGreaterThan(lastVersion);
    SimulatedBackup.dropExcludedRows(east.getClient());
    scenario.runFor(Duration.ofSeconds(30));
    SimulatedSite central = scenario.getSite("central");
    central.getClient().failOverGracefully();
    finishWorkflows(central);
    assertThat(central.getClient().awaitResult("shipment-0").split(",", -1)).hasSize(4);
    scenario.finish();
  }

  @ParameterizedTest
  @CsvSource({"east,1", "west,1", "west,3"})
  void restoresDeploymentFromBackupOfLastRunningSite(String siteName, int nodeCount)
      throws IOException {
    ScenarioOptions options = THREE_SITES.withNodesPerSite(nodeCount);
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite survivor = scenario.getSite(siteName);
    startWorkflows(east.getClient());
    scenario.awaitReplication();
    long initialVersion = getFailoverVersion(east.getClient());
    scenario.getSites().forEach(SimulatedSite::killNodes);
    survivor.startNodes();
    scenario.runFor(Duration.ofSeconds(10));

    BackupManifest manifest = SimulatedBackup.openBackup(survivor.getClient());
    getBackup().downloadFiles(survivor.getClient(), manifest);

    assertThat(manifest.getUsesDirectoryCopy()).isTrue();
    scenario.loseAllSites();
    scenario.runFor(Duration.ofSeconds(1));
    for (SimulatedSite site : scenario.getSites()) {
      if (site.equals(survivor)) {
        getBackup().restoreSite(site, options, true);
      } else {
        assertThatThrownBy(() -> getBackup().restoreSite(site, options, true))
            .hasMessageContaining("the backup has site " + siteName);
        site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
        site.startNodes();
      }
    }
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(getFailoverVersion(east.getClient())).isGreaterThan(initialVersion + 10_000);
    east.getClient().failOverGracefully();
    finishWorkflows(east);
    scenario.finish();
  }

  @Test
  void twoRestoresOfOneBackupShareNoVersionOrRevision() throws IOException {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    getBackup().downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    List<NamespaceRecord> records = new ArrayList<>();
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      getBackup().restoreSite(east, ONE_SITE, false);
      east.getClient().awaitActive();
      records.add(east.getClient().describeNamespace().getNamespace());
    }
    assertThat(records).map(NamespaceRecord::getFailoverVersion).doesNotHaveDuplicates();
    assertThat(records).map(NamespaceRecord::getRevision).doesNotHaveDuplicates();
  }

  @Test
  void refusesDamagedOrForeignBackup() throws IOException {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    BackupManifest manifest = SimulatedBackup.openBackup(east.getClient());
    assertThatThrownBy(() -> getBackup().getFiles().readManifest())
        .hasMessageContaining("not a complete");
    getBackup().downloadFiles(east.getClient(), manifest);
    SnapshotId id = manifest.getSnapshots(0).getId();
    Path file = directory.resolve("partition-00000.chunks");
    byte[] content = Files.readAllBytes(file);
    assertThat(getBackup().getFiles().verifyGroup(id)).isEqualTo(content.length);

    for (int index = 0; index < content.length; index++) {
      byte[] flipped = content.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, index))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> getBackup().getFiles().verifyGroup(id))
            .hasMessageContaining("corrupt");
      }
    }
    NodeConfig config =
        ONE_SITE.withPartitionCount(7).createConfig(east.getNodes().getFirst().getNodeId());
    assertThatThrownBy(() -> RestoreSource.openBackup(getBackup().getFiles(), config, false))
        .hasMessageContaining("the configuration has 7");
  }

  @Test
  void closesSnapshotsOfAbandonedBackup() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    BackupManifest manifest = SimulatedBackup.openBackup(client);
    scenario.runFor(Duration.ofMinutes(6));
    assertThatThrownBy(() -> getBackup().downloadFiles(client, manifest))
        .hasMessageContaining("has expired");
  }

  private SimulatedBackup getBackup() {
    return new SimulatedBackup(directory);
  }

  private static long getFailoverVersion(ScenarioClient client) {
    return client.describeNamespace().getNamespace().getFailoverVersion();
  }

  @Test
  void backupPausesNoPartitionWhileAnotherHasNoLeader() {
    Scenario scenario = Scenario.start(ONE_SITE.withNodesPerSite(4).withPartitionCount(4));
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient client = east.getClient();
    startWorkflows(client);
    east.getNodes().subList(2, 4).forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(20));
    String writableId =
        IntStream.range(0, WORKFLOW_COUNT)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> catchThrowable(() -> client.describeRun(id, "")) == null)
            .findFirst()
            .orElseThrow();
    SignalProbe probe = SignalProbe.start(scenario, "east", writableId);
    scenario.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(
            () ->
                client.callOnce(
                    BackupServiceGrpc.getOpenBackupMethod(),
                    OpenBackupRequest.getDefaultInstance()))
        .hasMessageContaining("partition");

    probe.stop();
    assertThat(probe.getErrors()).isEmpty();
    assertThat(probe.getLongestPause()).isLessThan(Duration.ofMillis(400));
  }

  private static void startWorkflows(ScenarioClient client) {
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      client.startWorkflow("shipment-" + index, new Step.AwaitSignal("arrived"));
    }
  }

  private static void finishWorkflows(SimulatedSite site) {
    site.startWorker();
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      site.getClient().signalWorkflow("shipment-" + index, "arrived");
      site.getClient().awaitResult("shipment-" + index);
    }
  }
}
