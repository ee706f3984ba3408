package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.anabranch.server.node.ServerProcess;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.ManagedProcess;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status.Code;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StoreRepairIT {
  private static final int WORKFLOW_COUNT = 12;
  private static final int INPUT_BYTES = 200_000;
  private static final String DAMAGED_NODE = "east-1";

  private final Map<String, List<HistoryEvent>> expectedHistories = new TreeMap<>();

  @Test
  void nodeThatReadsACorruptTableRepairsItselfInTheSameProcess(@TempDir Path directory)
      throws IOException {
    ClusterOptions options = createOptions().build();
    try (LocalCluster cluster =
            LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
        SiteClient client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      startWorkflows(client);
      Path dataDirectory = cluster.getDataDirectory(DAMAGED_NODE);
      cluster.stop(DAMAGED_NODE);
      corruptDataBlocks(dataDirectory.resolve("store"), INPUT_BYTES / 2);
      cluster.start(DAMAGED_NODE);

      verifyRepair(cluster, client);
    }
  }

  /** A breakpoint holds the start after the replicas run, and before the client port is bound. */
  @Test
  void nodeThatReadsACorruptTableDuringItsStartRepairsItself(@TempDir Path directory)
      throws Exception {
    Path argumentFile = Files.createFile(directory.resolve("jvm-arguments"));
    ClusterOptions options = createOptions().addJvmOptions(List.of("@" + argumentFile)).build();
    try (LocalCluster cluster =
            LocalCluster.create(
                directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
        SiteClient client = new SiteClient(cluster.getAddress("east"), LocalCluster.NAMESPACE)) {
      startWorkflows(client);
      Path dataDirectory = cluster.getDataDirectory(DAMAGED_NODE);
      cluster.stop(DAMAGED_NODE);
      // The opening of the store reads the first block.
      corruptDataBlocks(dataDirectory.resolve("store"), 2 * INPUT_BYTES);

      try (var breakpoint = new MethodBreakpoint()) {
        Files.writeString(argumentFile, breakpoint.getJvmOption());
        cluster.start(DAMAGED_NODE);
        breakpoint.waitUntilReached(ServerProcess.class, "startGrpcListener");
        Path logFile = cluster.getProcess(DAMAGED_NODE).getLogFile();
        Polling.waitUntil(
            "the halt of the node",
            Duration.ofMinutes(2),
            () -> {
              checkHistories(client);
              return Files.readString(logFile).contains("Halting the node");
            });
      }

      verifyRepair(cluster, client);
    }
  }

  @Test
  void nodeHaltsAtTheFourthStartThatFindsCorruptData(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.create(
            directory, createOptions().build(), LocalCluster.Lifetime.THIS_PROCESS)) {
      Path dataDirectory = cluster.getDataDirectory(DAMAGED_NODE);
      for (String name : List.of("store/CURRENT", "wal", "store/CURRENT")) {
        cluster.stop(DAMAGED_NODE);
        corruptFileOrDirectory(dataDirectory.resolve(name));
        cluster.start(DAMAGED_NODE);
        cluster.waitUntilReady(DAMAGED_NODE);
      }

      cluster.stop(DAMAGED_NODE);
      corruptFileOrDirectory(dataDirectory.resolve("store/CURRENT"));
      cluster.start(DAMAGED_NODE);

      ManagedProcess process = cluster.getProcess(DAMAGED_NODE);
      Polling.waitUntil("the exit of the node", Duration.ofMinutes(1), () -> !process.isRunning());
      assertThat(process.getLogFile()).content().contains("data was corrupt 4 times in 24 hours");
    }
  }

  private static void corruptFileOrDirectory(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      MoreFiles.deleteDirectoryContents(path);
    } else {
      Files.writeString(path, "corrupt");
    }
  }

  private static ClusterOptions.Builder createOptions() {
    return ClusterOptions.newBuilder()
        .setSize(1, 3)
        .setPartitionCount(3)
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  private void verifyRepair(LocalCluster cluster, SiteClient client) throws IOException {
    Path corruptStore = cluster.getDataDirectory(DAMAGED_NODE).resolve("store.corrupt");
    Polling.waitUntil(
        "the repair of the store",
        Duration.ofMinutes(2),
        () -> checkHistories(client) && Files.exists(corruptStore));
    cluster.waitUntilReady(DAMAGED_NODE);
    cluster.stop("east-2");

    Polling.waitUntil("all histories", Duration.ofMinutes(2), () -> checkHistories(client));
  }

  private void startWorkflows(SiteClient client) {
    Random random = new Random(1);
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      String workflowId = "shipment-" + index;
      byte[] input = new byte[INPUT_BYTES];
      random.nextBytes(input);
      var options = WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue("unpolled");
      client.getWorkflowClient().newUntypedWorkflowStub("Shipment", options.build()).start(input);
      expectedHistories.put(workflowId, client.readHistory(workflowId, ""));
    }
  }

  /** Returns false if a read fails. Every answer must be right. */
  private boolean checkHistories(SiteClient client) {
    try {
      expectedHistories.forEach(
          (workflowId, expected) ->
              assertThat(client.readHistory(workflowId, "")).isEqualTo(expected));
      return true;
    } catch (StatusRuntimeException failure) {
      assertThat(failure.getStatus().getCode()).isIn(Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED);
      return false;
    }
  }

  /** Leaves the index at the end of each table intact, so that the store opens. */
  private static void corruptDataBlocks(Path storeDirectory, int firstOffset) throws IOException {
    try (var tables = Files.newDirectoryStream(storeDirectory, "*.sst")) {
      for (Path table : tables) {
        byte[] content = Files.readAllBytes(table);
        for (int offset = firstOffset;
            offset < content.length - INPUT_BYTES / 2;
            offset += INPUT_BYTES / 2) {
          content[offset] ^= 1;
        }
        Files.write(table, content);
      }
    }
  }
}
