package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TemporaryDirectoryIT {
  private static final int SIGNAL_COUNT = 20;

  @Test
  void nodeWithoutATemporaryDirectoryPacksAndReadsAHistory(@TempDir Path directory)
      throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(1, 1)
            .setPartitionCount(1)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .addJvmOptions(List.of("-Djava.io.tmpdir=" + directory.resolve("missing")))
            .build();
    try (LocalCluster cluster =
            LocalCluster.create(
                directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
        SiteClient client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      var workflowOptions =
          WorkflowOptions.newBuilder().setWorkflowId("packed").setTaskQueue("unpolled").build();
      var workflow = client.getWorkflowClient().newUntypedWorkflowStub("Shipment", workflowOptions);
      workflow.start();
      for (int index = 0; index < SIGNAL_COUNT; index++) {
        workflow.signal("update", "x".repeat(10_000));
      }
      Path pageFile = cluster.getDataDirectory("east-1").resolve("pages/3");
      Polling.waitUntil("the page file", Duration.ofMinutes(2), () -> Files.exists(pageFile));

      assertThat(client.readHistory("packed", ""))
          .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .hasSize(SIGNAL_COUNT);
    }
  }
}
