package dev.anabranch.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.api.backup.BackupFiles;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.server.node.ServerProcess;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import io.grpc.Status.Code;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens pages without checksum rows. Release 0.4.0 wrote the fixture on one node: the workflow
 * {@code packed} with 30 signals, each ten copies of 1,000 random bytes. It took the second backup
 * while one page had zeros.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PackedReleaseIT {
  private @TempDir Path directory;

  @BeforeEach
  void unpackFixture() throws IOException {
    try (var archive =
        FileSystems.newFileSystem(Path.of("src/test/fixtures/release-0.4.0-packed.zip"))) {
      FixtureWriter.copyDirectory(archive.getPath("/"), directory);
    }
  }

  @Test
  void dataDirectoryAndBackupHaveTheWholeHistory() throws IOException {
    List<ByteString> inputs = readSignalInputs("data", new ServerOptions(false, false));

    assertThat(inputs).hasSize(30).allMatch(input -> input.size() == 10_000);
    assertThat(readSignalInputs("data", new ServerOptions(false, false))).isEqualTo(inputs);
    assertThat(
            readSignalInputs(
                "restored",
                new ServerOptions(false, false, directory.resolve("backup"), false, null)))
        .isEqualTo(inputs);
  }

  @Test
  void verificationReportsTheZeroedPageOfABackup() throws IOException {
    assertThat(verifyPartition("backup")).isPositive();
    assertThatThrownBy(() -> verifyPartition("backup-with-zeroed-page"))
        .hasMessageContainingAll("corrupt pages", "/packed");
  }

  private long verifyPartition(String backupName) throws IOException {
    var files = new BackupFiles(FileDisk.openReadOnly(directory.resolve(backupName)));
    return files.verifyGroup(files.readManifest().getSnapshots(0).getId());
  }

  private List<ByteString> readSignalInputs(String dataDirectoryName, ServerOptions options)
      throws IOException {
    var address = new Address("127.0.0.1", Ports.findFreeRange(1));
    var site =
        new NodeConfig.Site("east", List.of(new NodeConfig.SiteNode("east-1", address, null)));
    NodeConfig config =
        new NodeConfigBuilder(
                "local",
                new NodeId("east", "east-1"),
                directory.resolve(dataDirectoryName),
                List.of(site))
            .setValue("partitions", 1)
            .setValue("replicas", 1)
            .setValue("listen.client", "127.0.0.1:0")
            .setValue("listen.http", "127.0.0.1:0")
            .setValue("listen.peer", address.toString())
            .setValue("membership.shutdown-timeout", "200ms")
            .setValue("resources.store-memory", "96MiB")
            .setValue("resources.log-segment-size", "1MiB")
            .build();
    try (ServerProcess server = ServerProcess.start(config, options);
        SiteClient client = new SiteClient("127.0.0.1:" + server.getClientPort(), "default")) {
      if (options.backupDirectory() != null) {
        server.initSite().join();
      }
      List<HistoryEvent> events = new ArrayList<>();
      Polling.waitUntil("the history", ReleaseFixture.TIMEOUT, () -> readHistory(client, events));
      return events.stream()
          .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .map(
              event ->
                  event
                      .getWorkflowExecutionSignaledEventAttributes()
                      .getInput()
                      .getPayloads(0)
                      .getData())
          .toList();
    }
  }

  private static boolean readHistory(SiteClient client, List<HistoryEvent> events) {
    try {
      return events.addAll(client.readHistory("packed", ""));
    } catch (StatusRuntimeException failure) {
      assertThat(failure.getStatus().getCode()).isNotEqualTo(Code.DATA_LOSS);
      return false;
    }
  }
}
