package dev.anabranch.tools.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DropNamespaceRowsRequest;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.OpenBackupRequest;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.server.backup.BackupFiles;
import dev.anabranch.server.backup.RestoreSource;
import dev.anabranch.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The backup of a simulated site in {@code directory}. Each group must fit in one chunk. */
public record SimulatedBackup(Path directory) {
  public BackupFiles getFiles() {
    return new BackupFiles(new FileDisk(directory));
  }

  public static BackupManifest openBackup(ScenarioClient client) {
    return client.call(
        BackupServiceGrpc.getOpenBackupMethod(), OpenBackupRequest.getDefaultInstance());
  }

  /** Backs up {@code site} into the new {@code directory}. */
  public static SimulatedBackup createBackup(SimulatedSite site, Path directory)
      throws IOException {
    var backup = new SimulatedBackup(Files.createDirectories(directory));
    backup.downloadFiles(site.getClient(), openBackup(site.getClient()));
    return backup;
  }

  /**
   * Acts as {@code namespace drop-rows} for each site that the namespace of {@code client}
   * excludes.
   */
  public static void dropExcludedRows(ScenarioClient client) {
    client
        .describeNamespace()
        .getNamespace()
        .getExcludedSitesList()
        .forEach(site -> dropRows(client, site));
  }

  public static void dropRows(ScenarioClient client, String site) {
    String namespace = client.describeNamespace().getNamespace().getName();
    client.call(
        AdminServiceGrpc.getDropNamespaceRowsMethod(),
        DropNamespaceRowsRequest.newBuilder().setNamespace(namespace).setSite(site).build());
  }

  public void downloadFiles(ScenarioClient client, BackupManifest manifest) throws IOException {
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

  public void restoreSite(SimulatedSite site, ScenarioOptions options, boolean areAllSitesLost)
      throws IOException {
    site.killNodes();
    for (SimulatedNode node : site.getNodes()) {
      node.getMachine().getDisk().wipe();
      startNode(node, options, areAllSitesLost);
    }
  }

  /** Starts {@code node} on its present disk, as {@code server --restore-from} does. */
  public void startNode(SimulatedNode node, ScenarioOptions options, boolean areAllSitesLost)
      throws IOException {
    NodeConfig config = options.createConfig(node.getNodeId());
    node.startFromBackup(RestoreSource.openBackup(getFiles(), config, areAllSitesLost));
  }
}
