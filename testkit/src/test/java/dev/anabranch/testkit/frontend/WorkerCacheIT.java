package dev.anabranch.testkit.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A worker of Temporal's TypeScript SDK has cached a branch that is then rolled back. That SDK
 * keeps a cached run even when it is sent the full history, so the server must make it evict the
 * run.
 */
@Tag("external")
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class WorkerCacheIT {
  private static final List<String> WORKFLOW_IDS = List.of("queried", "signalled");
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(1);

  @TempDir private Path directory;
  private final List<Process> workers = new ArrayList<>();
  private final List<WorkflowServiceStubs> connections = new ArrayList<>();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException, InterruptedException {
    installWorker();
    ClusterOptions options = ClusterOptions.newBuilder().setSize(3, 1).setPartitionCount(2).build();
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
  }

  @AfterEach
  void stopProcesses() {
    workers.forEach(Process::destroyForcibly);
    connections.forEach(WorkflowServiceStubs::shutdownNow);
    cluster.close();
  }

  @Test
  void workerNeverUsesItsCacheOfALosingBranch() throws IOException {
    WorkflowClient east = connectWithWorker("east");
    WorkflowClient central = connectWithWorker("central");
    for (String workflowId : WORKFLOW_IDS) {
      var options =
          WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue("typescript");
      east.newUntypedWorkflowStub("concatenateSignals", options.build()).start();
      assertThat(queryText(east, workflowId)).isEmpty();
      Polling.waitUntil(
          "replication",
          WAIT_TIMEOUT,
          () -> countEvents(central, workflowId) == countEvents(east, workflowId));
    }

    cluster.holdReplication("east");
    appendText(east, "A", "A");
    failOver(central, "central", /* force= */ true);
    appendText(central, "B", "B");
    cluster.heal();
    for (String workflowId : WORKFLOW_IDS) {
      Polling.waitUntil(
          "re-injection", WAIT_TIMEOUT, () -> queryText(central, workflowId).equals("BA"));
    }
    failOver(central, "east", /* force= */ false);

    assertThat(queryText(east, "queried")).isEqualTo("BA");
    WorkflowStub signalled = east.newUntypedWorkflowStub("signalled");
    signalled.signal("append", ".");
    assertThat(signalled.getResult(String.class)).isEqualTo("BA.");
    assertThat(Files.readAllLines(getLogFile("east")))
        .filteredOn(line -> line.startsWith("local activity"))
        .containsExactly("local activity signalled BA.");
  }

  private void installWorker() throws IOException, InterruptedException {
    for (String name : List.of("package.json", "worker.js", "workflows.ts")) {
      try (InputStream content = getClass().getResourceAsStream("/typescript-worker/" + name)) {
        Files.copy(content, directory.resolve(name));
      }
    }
    Process npm = startProcess("npm", "npm", "install", "--ignore-scripts", "--no-audit");
    assertThat(npm.waitFor()).as(Files.readString(getLogFile("npm"))).isZero();
  }

  private WorkflowClient connectWithWorker(String site) throws IOException {
    String address = cluster.getAddress(site);
    workers.add(startProcess(site, "node", "worker.js", address));
    var options = WorkflowServiceStubsOptions.newBuilder().setTarget(address).build();
    connections.add(WorkflowServiceStubs.newServiceStubs(options));
    return WorkflowClient.newInstance(connections.getLast());
  }

  private Process startProcess(String logName, String... command) throws IOException {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(getLogFile(logName).toFile())
        .start();
  }

  private Path getLogFile(String logName) {
    return directory.resolve(logName + ".log");
  }

  /**
   * Signals each workflow. The query returns only after the site's worker has cached the signal.
   */
  private static void appendText(WorkflowClient client, String suffix, String expectedText) {
    for (String workflowId : WORKFLOW_IDS) {
      client.newUntypedWorkflowStub(workflowId).signal("append", suffix);
      assertThat(queryText(client, workflowId)).isEqualTo(expectedText);
    }
  }

  private static String queryText(WorkflowClient client, String workflowId) {
    return client.newUntypedWorkflowStub(workflowId).query("getText", String.class);
  }

  private static long countEvents(WorkflowClient client, String workflowId) {
    try {
      return client.streamHistory(workflowId).count();
    } catch (StatusRuntimeException failure) {
      assertThat(failure.getStatus().getCode()).isEqualTo(Status.Code.NOT_FOUND);
      return 0;
    }
  }

  private static void failOver(WorkflowClient client, String targetSite, boolean force) {
    var request =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setTargetSite(targetSite)
            .setForce(force);
    var admin = AdminServiceGrpc.newBlockingStub(client.getWorkflowServiceStubs().getRawChannel());
    assertThat(admin.failoverNamespace(request.build()).getNamespace().getActiveSite())
        .isEqualTo(targetSite);
  }
}
