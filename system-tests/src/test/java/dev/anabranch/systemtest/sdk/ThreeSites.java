package dev.anabranch.systemtest.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.FailoverNamespaceRequest;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.client.WorkflowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Three sites of one node each, active at east, and a client for each. */
final class ThreeSites implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Map<String, SiteClient> clients = new LinkedHashMap<>();

  ThreeSites(Path directory) throws IOException {
    ClusterOptions options =
        ClusterOptions.newBuilder()
            .setSize(3, 1)
            .setPartitionCount(2)
            .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS)
            .build();
    cluster = LocalCluster.create(directory, options, LocalCluster.Lifetime.THIS_PROCESS);
    for (String site : List.of("east", "central", "west")) {
      clients.put(site, new SiteClient(cluster.getAddress(site), LocalCluster.NAMESPACE));
    }
  }

  static <T> void runConcurrently(List<T> values, Consumer<T> action) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      values.stream()
          .map(value -> CompletableFuture.runAsync(() -> action.accept(value), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  LocalCluster getCluster() {
    return cluster;
  }

  SiteClient getSiteClient(String site) {
    return Objects.requireNonNull(clients.get(site));
  }

  WorkflowClient getClient(String site) {
    return getSiteClient(site).getWorkflowClient();
  }

  void failOver(String targetSite, boolean force) {
    var request =
        FailoverNamespaceRequest.newBuilder()
            .setNamespace(LocalCluster.NAMESPACE)
            .setTargetSite(targetSite)
            .setForce(force);
    var response = getSiteClient(targetSite).getAdminService().failoverNamespace(request.build());
    assertThat(response.getNamespace().getActiveSite()).isEqualTo(targetSite);
  }

  void waitUntilReplicated(String activeSite) throws IOException {
    waitUntil(
        "replication from " + activeSite,
        () ->
            getSiteClient(activeSite).describeNamespace().getLagsList().stream()
                .allMatch(lag -> lag.getEntryCount() == 0));
  }

  void waitUntil(String description, Polling.Condition condition) throws IOException {
    Polling.waitUntil(description, WAIT_TIMEOUT, condition);
  }

  @Override
  public void close() {
    clients.values().forEach(SiteClient::close);
    cluster.close();
  }
}
