package dev.anabranch.systemtest.differential;

import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Starts Temporal's development server and an Anabranch node, and stops them when closed. */
final class ComparedServers implements AutoCloseable {
  private final Path directory;
  private final Deque<Runnable> cleanupActions = new ArrayDeque<>();
  private final Map<String, String> httpAddresses = new HashMap<>();

  ComparedServers(Path directory) {
    this.directory = directory;
  }

  @Override
  public void close() {
    cleanupActions.forEach(Runnable::run);
  }

  String startTemporal() throws IOException {
    int port = Ports.findFreeRange(2);
    Process process =
        new ProcessBuilder(
                "temporal",
                "server",
                "start-dev",
                "--headless",
                "--dynamic-config-value=system.enableActivityEagerExecution=true",
                "--dynamic-config-value=frontend.activityAPIsEnabled=true",
                "--dynamic-config-value=activity.enableStandalone=true",
                "--dynamic-config-value=frontend.namespaceRPS.visibility=10000",
                "--ip",
                "127.0.0.1",
                "--http-port",
                String.valueOf(port + 1),
                "--port",
                String.valueOf(port))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("temporal.log").toFile())
            .start();
    cleanupActions.push(process::destroyForcibly);
    Polling.waitUntil(
        "start of Temporal's server", Duration.ofMinutes(1), this::hasTemporalStarted);
    httpAddresses.put(Ports.formatAddress(port), Ports.formatAddress(port + 1));
    return Ports.formatAddress(port);
  }

  private boolean hasTemporalStarted() {
    try {
      return Files.readString(directory.resolve("temporal.log")).contains("Metrics:");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String startAnabranch() throws IOException {
    ClusterOptions options = ClusterOptions.newBuilder().setSize(1, 1).setPartitionCount(4).build();
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"), options, LocalCluster.Lifetime.THIS_PROCESS);
    cleanupActions.push(cluster::close);
    var node = cluster.getStatus().sites().getFirst().nodes().getFirst();
    httpAddresses.put(cluster.getAddress("east"), node.httpAddress());
    return cluster.getAddress("east");
  }

  String getHttpAddress(String grpcAddress) {
    return Objects.requireNonNull(httpAddresses.get(grpcAddress));
  }

  WorkflowServiceStubs connectToServer(String address) {
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder().setTarget(address).build());
    cleanupActions.push(service::shutdownNow);
    return service;
  }
}
