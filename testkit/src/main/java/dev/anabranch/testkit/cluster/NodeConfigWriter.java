package dev.anabranch.testkit.cluster;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.ConfigFile;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Writes the configuration file of each node of a local cluster. */
final class NodeConfigWriter {
  private static final int REPLICA_COUNT = 3;

  private NodeConfigWriter() {}

  static void writeConfigFiles(ClusterDirectory directory, ClusterState state) throws IOException {
    for (LocalNode node : state.nodes()) {
      NodeConfig config = createConfig(state, node, directory.getDataDirectory(node));
      Files.createDirectories(directory.getRoot().resolve(node.name()));
      // A node that was added just before can be reading its file.
      Path file = directory.getConfigFile(node);
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      ConfigFile.writeConfig(temporaryFile, config);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static NodeConfig createConfig(ClusterState state, LocalNode node, Path dataDirectory) {
    ClusterOptions options = state.options();
    List<NodeConfig.Site> sites =
        state.getSites().stream().map(site -> createSiteSeenFrom(node, state, site)).toList();
    NodeConfig.InitialNamespace namespace =
        new NodeConfig.InitialNamespace(LocalCluster.NAMESPACE, state.getSites().getFirst());
    NodeConfigBuilder builder =
        new NodeConfigBuilder("local", new NodeId(node.site(), node.name()), dataDirectory, sites)
            .setValue("partitions", options.partitionCount())
            .setValue("replicas", options.nodesPerSite() >= REPLICA_COUNT ? REPLICA_COUNT : 1)
            .setValue("listen.client", Ports.formatAddress(node.clientPort()))
            .setValue("listen.peer", Ports.formatAddress(node.peerPort()))
            .setValue("listen.http", Ports.formatAddress(node.httpPort()))
            .setValue("namespaces", List.of(namespace))
            // Smaller than the default, because all nodes share one machine.
            .setValue("resources.store-memory", "96MiB");
    // A warm-up would take processors from the other nodes. Release 0.1.0 lacks the keys.
    if (options.initialRelease() == null) {
      builder.setValue("resources.standby-warm-up", false);
      builder.setValue("resources.startup-warm-up", false);
      builder.setValue("retention.grace-period", "0");
    }
    options.settings().forEach(builder::setValue);
    return builder.build();
  }

  private static NodeConfig.Site createSiteSeenFrom(
      LocalNode source, ClusterState state, String site) {
    return new NodeConfig.Site(
        site,
        state.getNodesOfSite(site).stream()
            .map(
                peer -> {
                  String address = Ports.formatAddress(peer.getPeerPortFrom(source));
                  return new NodeConfig.SiteNode(peer.name(), Address.parseAddress(address), null);
                })
            .toList());
  }
}
