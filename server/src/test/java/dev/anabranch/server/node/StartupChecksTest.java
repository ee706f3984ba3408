package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StartupChecksTest {
  private static final ServerOptions DEFAULT_OPTIONS = new ServerOptions(false, false);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "listen.client, security.client-tls",
    "listen.http, security.api-keys",
    "listen.peer, security.peer-tls"
  })
  void anUnprotectedListenerBeyondLoopbackNeedsTheInsecureOption(String key, String missingKey)
      throws IOException {
    NodeConfig config = createBuilder().setValue(key, "0.0.0.0:0").build();

    assertThatThrownBy(() -> ServerProcess.checkConfig(config, DEFAULT_OPTIONS))
        .hasMessageContainingAll(key, missingKey, "--insecure");
    ServerProcess.checkConfig(config, new ServerOptions(false, true));
  }

  @Test
  void everyNodeNeedsAHeapOfOneGibibyte() {
    assertThatThrownBy(() -> HeapRequirement.checkHeap(512 << 20))
        .hasMessageContainingAll("512 MiB", "-Xmx1g");
    HeapRequirement.checkHeap(910 << 20);
  }

  @Test
  void aMissingCertificateIsNamed() {
    Path missingFile = directory.resolve("missing.pem");
    NodeConfig config =
        createBuilder()
            .setValue("security.client-tls", new SecurityConfig.ClientTls(missingFile, missingFile))
            .build();

    assertThatThrownBy(() -> ServerProcess.checkConfig(config, DEFAULT_OPTIONS))
        .hasMessageContaining(missingFile + " does not exist");
  }

  @ParameterizedTest
  @CsvSource({"deployment, other", "site, west", "node, n2", "partitions, 64"})
  void refusesTheDataDirectoryOfAnotherNode(String key, String value) throws IOException {
    DataDirectory.openDirectory(createBuilder().build()).close();

    assertThatThrownBy(
            () -> DataDirectory.openDirectory(createBuilder().setValue(key, value).build()))
        .hasMessageContaining("but this node has " + key + ": " + value);
    DataDirectory.openDirectory(createBuilder().build()).close();
  }

  @Test
  void acceptsAnAppendedSiteButNoOtherChangeOfTheSites() throws IOException {
    NodeConfig original = createBuilder().build();
    DataDirectory.openDirectory(original).close();
    List<NodeConfig.Site> sites = new ArrayList<>(original.sites());
    sites.add(new NodeConfig.Site("north", List.of(createNode("n1", 4))));
    NodeConfig reordered = createBuilder().setValue("sites", sites.reversed()).build();

    assertThatThrownBy(() -> DataDirectory.openDirectory(reordered))
        .hasMessageContaining("but this node has sites: north,west,east");
    DataDirectory.openDirectory(createBuilder().setValue("sites", sites).build()).close();
    assertThatThrownBy(() -> DataDirectory.openDirectory(original))
        .hasMessageContaining("has sites: east,west,north");
  }

  @Test
  void refusesADataDirectoryOfANewerFormat() throws IOException {
    Files.writeString(directory.resolve("identity.properties"), "format=99");

    assertThatThrownBy(() -> DataDirectory.openDirectory(createBuilder().build()))
        .hasMessageContaining("has format: 99");
  }

  @Test
  void refusesADataDirectoryThatIsInUse() throws IOException {
    try (var _ = DataDirectory.openDirectory(createBuilder().build())) {
      assertThatThrownBy(() -> DataDirectory.openDirectory(createBuilder().build()))
          .hasMessageContaining("in use by another process");
    }
  }

  private NodeConfigBuilder createBuilder() {
    List<NodeConfig.Site> sites =
        List.of(
            new NodeConfig.Site("east", List.of(createNode("n1", 1), createNode("n2", 2))),
            new NodeConfig.Site("west", List.of(createNode("n1", 3))));
    return new NodeConfigBuilder("example", new NodeId("east", "n1"), directory, sites)
        .setValue("replicas", 1);
  }

  private static NodeConfig.SiteNode createNode(String name, int port) {
    return new NodeConfig.SiteNode(name, new Address("127.0.0.1", port), null);
  }
}
