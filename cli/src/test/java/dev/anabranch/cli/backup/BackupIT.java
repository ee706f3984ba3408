package dev.anabranch.cli.backup;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupIT {
  private static final String WORKFLOW_ID = "shipment";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void restoresDestroyedSiteToMomentOfBackup() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 1)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    Path backup = directory.resolve("backup");
    try (var cluster =
            LocalCluster.create(
                directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
        var client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      WorkflowStub workflow = startLargeWorkflow(client);
      List<HistoryEvent> expectedHistory = client.readHistory(WORKFLOW_ID, "");
      String address = cluster.getAddress("east");
      JsonNode created =
          runCommand("backup", "create", "--address", address, "--dir", backup, "--json")
              .requireJson();
      workflow.signal("after the backup");

      cluster.wipe("east");
      cluster.start("east", "--restore-from", backup.toString());
      cluster.waitUntilReady("east");

      // The first connection can still be in its reconnect backoff, and readHistory does not retry.
      try (var restored = new SiteClient(address, LocalCluster.NAMESPACE)) {
        assertThat(restored.readHistory(WORKFLOW_ID, "")).isEqualTo(expectedHistory);
      }
      workflow.signal("after the restore");
      assertThat(runCommand("backup", "verify", "--dir", backup, "--json").requireJson())
          .isEqualTo(created);
      assertThat(runCommand("backup", "create", "--dir", backup).errorOutput())
          .contains("is not empty");
    }
  }

  @Test
  void restoredNodeRepairsItselfAfterBackupIsDeleted() throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 3)
            .setPartitionCount(1)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    Path backup = directory.resolve("backup");
    try (var cluster =
            LocalCluster.create(
                directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
        var client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      startLargeWorkflow(client);
      List<HistoryEvent> expectedHistory = client.readHistory(WORKFLOW_ID, "");
      String address = cluster.getAddress("east");
      runCommand("backup", "create", "--address", address, "--dir", backup, "--json").requireJson();
      cluster.wipe("east");
      cluster.start("east", "--restore-from", backup.toString());
      cluster.waitUntilReady("east");

      String leader =
          runCommand("node", "list", "--address", address, "--json")
              .requireJson()
              .at("/partitions/0/leader")
              .asText();
      Path dataDirectory = cluster.getDataDirectory(leader);
      // A restart empties the block cache. The node then gets its partition back.
      cluster.stop(leader);
      cluster.start(leader, "--restore-from", backup.toString());
      cluster.waitUntilReady(leader);
      MoreFiles.deleteRecursively(backup, RecursiveDeleteOption.ALLOW_INSECURE);

      corruptTables(dataDirectory.resolve("store"));
      var backupCount = new AtomicInteger();

      // A backup reads every row of the leader, and fails on the corrupt one.

      Polling.waitUntil(
          "the repair of the store",
          Duration.ofMinutes(2),
          () -> {
            runCommand(
                "backup",
                "create",
                "--address",
                address,
                "--dir",
                directory.resolve("backup-" + backupCount.incrementAndGet()));
            return Files.exists(dataDirectory.resolve("store.corrupt"));
          });
      cluster.waitUntilReady(leader);
      try (var restored = new SiteClient(address, LocalCluster.NAMESPACE)) {
        assertThat(restored.readHistory(WORKFLOW_ID, "")).isEqualTo(expectedHistory);
      }

      // The option has stayed in the nodes' unit files.
      cluster.stop("east");
      cluster.start("east", "--restore-from", backup.toString());
      cluster.waitUntilReady("east");
      try (var restarted = new SiteClient(address, LocalCluster.NAMESPACE)) {
        assertThat(restarted.readHistory(WORKFLOW_ID, "")).isEqualTo(expectedHistory);
      }
    }
  }

  /** Inverts every 100th byte in the first half of each table, which its index follows. */
  private static void corruptTables(Path storeDirectory) throws IOException {
    try (var tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
      for (Path table : tables) {
        byte[] content = Files.readAllBytes(table);
        for (int offset = 0; offset < content.length / 2; offset += 100) {
          content[offset] ^= -1;
        }
        Files.write(table, content, StandardOpenOption.WRITE);
      }
    }
  }

  /** Its partition needs several chunks. */
  private static WorkflowStub startLargeWorkflow(SiteClient client) {
    WorkflowOptions options =
        WorkflowOptions.newBuilder().setWorkflowId(WORKFLOW_ID).setTaskQueue("unpolled").build();
    WorkflowStub workflow = client.getWorkflowClient().newUntypedWorkflowStub("Shipment", options);
    workflow.start();
    for (int index = 0; index < 6; index++) {
      workflow.signal("document", "x".repeat(400_000));
    }
    return workflow;
  }
}
