package dev.anabranch.testkit.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.server.backup.BackupFiles;
import dev.anabranch.server.backup.RestoreSource;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.testkit.simulation.worker.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    downloadBackup(east.getClient(), openBackup(east.getClient()));

    restoreSite(east, ONE_SITE);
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
    BackupManifest manifest = openBackup(east.getClient());
    east.getClient().signalWorkflow("shipment-0", "departed");
    downloadBackup(east.getClient(), manifest);
    scenario.awaitReplication();

    restoreSite(east, THREE_SITES);
    SimulatedSite west = scenario.getSite("west");
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(getFailoverVersion(east.getClient())).isGreaterThan(initialVersion);
    west.getClient().failOverGracefully();
    east.getClient().failOverGracefully();

    finishWorkflows(east);
    assertThat(east.getClient().awaitResult("shipment-0").split(",", -1)).hasSize(2);
    scenario.finish();
  }

  @Test
  void refusesDamagedOrForeignBackup() throws IOException {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    BackupManifest manifest = openBackup(east.getClient());
    assertThatThrownBy(() -> getFiles().readManifest()).hasMessageContaining("not a complete");
    downloadBackup(east.getClient(), manifest);
    SnapshotId id = manifest.getSnapshots(0).getId();
    Path file = directory.resolve("partition-00000.chunks");
    byte[] content = Files.readAllBytes(file);
    assertThat(getFiles().verifyGroup(id)).isEqualTo(content.length);

    for (int index = 0; index < content.length; index++) {
      byte[] flipped = content.clone();
      flipped[index] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, index))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> getFiles().verifyGroup(id)).hasMessageContaining("corrupt");
      }
    }
    NodeConfig config =
        ONE_SITE.withPartitionCount(7).createConfig(east.getNodes().getFirst().getNodeId());
    assertThatThrownBy(() -> RestoreSource.openBackup(getFiles(), config, false))
        .hasMessageContaining("the configuration has 7");
  }

  @Test
  void closesSnapshotsOfAbandonedBackup() {
    Scenario scenario = Scenario.start(ONE_SITE);
    SiteClient client = scenario.getSite("east").getClient();
    BackupManifest manifest = openBackup(client);
    scenario.runFor(Duration.ofMinutes(6));
    assertThatThrownBy(() -> downloadBackup(client, manifest)).hasMessageContaining("has expired");
  }

  private BackupFiles getFiles() {
    return new BackupFiles(new FileDisk(directory));
  }

  private static BackupManifest openBackup(SiteClient client) {
    return client.call(
        BackupServiceGrpc.getOpenBackupMethod(), OpenBackupRequest.getDefaultInstance());
  }

  private void downloadBackup(SiteClient client, BackupManifest manifest) throws IOException {
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      var request =
          BackupChunkRequest.newBuilder().setSnapshot(snapshot).setStartKey(ByteString.EMPTY);
      StateChunk chunk =
          client.callOnce(BackupServiceGrpc.getDownloadBackupChunkMethod(), request.build());
      assertThat(chunk.getLast()).isTrue();
      getFiles().writeChunk(snapshot.getId(), 0, chunk);
    }
    getFiles().writeManifest(manifest);
  }

  private void restoreSite(SimulatedSite site, ScenarioOptions options) throws IOException {
    site.killNodes();
    for (SimulatedNode node : site.getNodes()) {
      node.getMachine().getDisk().wipe();
      NodeConfig config = options.createConfig(node.getNodeId());
      node.startFromBackup(RestoreSource.openBackup(getFiles(), config, false));
    }
  }

  private static long getFailoverVersion(SiteClient client) {
    return client.describeNamespace().getNamespace().getFailoverVersion();
  }

  private static void startWorkflows(SiteClient client) {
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
