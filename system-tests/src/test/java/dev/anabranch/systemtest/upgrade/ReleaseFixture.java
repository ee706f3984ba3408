package dev.anabranch.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.DropNamespaceRowsRequest;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.node.ServerOptions;
import dev.anabranch.server.node.ServerProcess;
import dev.anabranch.testkit.client.DeploymentReports;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Ports;
import io.temporal.api.enums.v1.EventType;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs this release on an archive that {@link FixtureWriter} wrote with an earlier one. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ReleaseFixture {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<ServerProcess> servers = new ArrayList<>();
  private final List<NodeConfig.Site> sites = new ArrayList<>();
  final Map<String, SiteClient> clients = new HashMap<>();
  final DeploymentReports reports =
      new DeploymentReports(ClusterOptions.SITE_NAMES, this::getClient, TIMEOUT);

  /** The restored sites whose backups were not chosen, and which have dropped their rows. */
  final List<String> refilledSites = new ArrayList<>();

  private final String archiveName;
  @TempDir Path directory;

  ReleaseFixture(String archiveName) {
    this.archiveName = archiveName;
  }

  @BeforeEach
  void unpackFixture() throws IOException {
    Path fixture = Path.of("src/test/fixtures/release-" + archiveName + ".zip");
    try (var archive = FileSystems.newFileSystem(fixture)) {
      FixtureWriter.copyDirectory(archive.getPath("/"), directory);
    }
    int firstPort = Ports.findFreeRange(reports.sites().size());
    for (String site : reports.sites()) {
      Address address = new Address("127.0.0.1", firstPort + sites.size());
      sites.add(
          new NodeConfig.Site(site, List.of(new NodeConfig.SiteNode(site + "-1", address, null))));
    }
  }

  @AfterEach
  void stopSites() throws IOException {
    clients.values().forEach(SiteClient::close);
    for (ServerProcess server : servers) {
      server.close();
    }
    servers.clear();
  }

  void startSites(String dataDirectoryName, Function<String, ServerOptions> optionsOfSite)
      throws IOException {
    int backupCount =
        (int)
            reports.sites().stream()
                .filter(site -> optionsOfSite.apply(site).backupDirectory() != null)
                .count();
    for (String site : reports.sites()) {
      NodeConfig config =
          new NodeConfigBuilder(
                  "local",
                  new NodeId(site, site + "-1"),
                  directory.resolve(site, dataDirectoryName),
                  sites)
              .setValue("partitions", FixtureWriter.PARTITION_COUNT)
              .setValue("replicas", 1)
              .setValue("listen.client", "127.0.0.1:0")
              .setValue("listen.http", "127.0.0.1:0")
              .setValue(
                  "listen.peer",
                  sites.get(servers.size()).nodes().getFirst().peerAddress().toString())
              .setValue("membership.shutdown-timeout", "200ms")
              .setValue("resources.store-memory", "96MiB")
              .setValue("resources.log-segment-size", "1MiB")
              .build();
      servers.add(ServerProcess.start(config, optionsOfSite.apply(site)));
      if (backupCount > 0) {
        servers.getLast().initSite().join();
      }
      clients.put(
          site,
          new SiteClient(
              "127.0.0.1:" + servers.getLast().getClientPort(), FixtureWriter.NAMESPACE));
    }
    for (String site : reports.sites()) {
      Polling.waitUntil(
          site + " to report the current format version",
          TIMEOUT,
          () ->
              reports.describeNamespace(site).getDeploymentFormatVersion()
                  == FormatVersions.CURRENT);
    }
    SiteClient client = getClient(reports.waitForActiveSite(reports.sites()));
    List<String> excludedSites = client.describeNamespace().getNamespace().getExcludedSitesList();
    // A restore keeps the rows of one site.
    assertThat(excludedSites).hasSize(Math.max(0, backupCount - 1));
    for (String site : excludedSites) {
      refilledSites.add(site);
      client
          .getAdminService()
          .dropNamespaceRows(
              DropNamespaceRowsRequest.newBuilder()
                  .setNamespace(FixtureWriter.NAMESPACE)
                  .setSite(site)
                  .build());
    }
    reports.waitUntilReconciled();
  }

  static void waitForEvent(FixtureWorkflow workflow, EventType type) throws IOException {
    Polling.waitUntil(
        type + " in " + workflow.workflowId(),
        TIMEOUT,
        () -> workflow.listEventTypes().contains(type));
  }

  SiteClient getClient(String site) {
    return Objects.requireNonNull(clients.get(site));
  }
}
