package dev.anabranch.cli.backup;

import static dev.anabranch.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.anabranch.tools.client.SiteClient;
import dev.anabranch.tools.cluster.ClusterOptions;
import dev.anabranch.tools.cluster.LocalCluster;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
