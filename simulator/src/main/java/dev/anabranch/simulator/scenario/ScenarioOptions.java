package dev.anabranch.simulator.scenario;

import com.google.common.collect.ImmutableSortedMap;
import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.partition.context.PartitionOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The shape of a simulated deployment. The namespace {@code default} is active at the first site.
 *
 * @param configValues configuration keys of every node, as in {@link NodeConfigBuilder#setValue}
 * @param settings the settings of the namespace
 */
public record ScenarioOptions(
    long seed,
    List<String> sites,
    int nodesPerSite,
    int partitionCount,
    ConsensusOptions consensus,
    PartitionOptions partition,
    SortedMap<String, Object> configValues,
    SettingsUpdate settings) {
  /**
   * The sites east, central and west, with three nodes each and two partitions. Automatic failover
   * is off, so that a script decides when the namespace moves.
   */
  public static final ScenarioOptions DEFAULT =
      new ScenarioOptions(
          1,
          List.of("east", "central", "west"),
          3,
          2,
          new ConsensusOptions(64 << 10, 1 << 20, 64 << 20, false),
          PartitionOptions.DEFAULTS,
          ImmutableSortedMap.of(),
          SettingsUpdate.newBuilder().setAutomaticFailover(false).build());

  public ScenarioOptions withSeed(long seed) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withSites(List<String> sites) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withNodesPerSite(int nodesPerSite) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withPartitionCount(int partitionCount) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withConsensus(ConsensusOptions consensus) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withPartition(PartitionOptions partition) {
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, settings);
  }

  public ScenarioOptions withConfigValue(String keyPath, Object value) {
    SortedMap<String, Object> values = new TreeMap<>(configValues);
    values.put(keyPath, value);
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, values, settings);
  }

  /** Overrides the namespace settings that are present in {@code update}. */
  public ScenarioOptions withSettings(SettingsUpdate.Builder update) {
    SettingsUpdate merged = settings.toBuilder().mergeFrom(update.build()).build();
    return new ScenarioOptions(
        seed, sites, nodesPerSite, partitionCount, consensus, partition, configValues, merged);
  }

  public ScenarioOptions withAutomaticFailover(boolean isEnabled) {
    return withSettings(SettingsUpdate.newBuilder().setAutomaticFailover(isEnabled));
  }

  int getReplicaCount() {
    return nodesPerSite < 3 ? 1 : 3;
  }

  /** Returns the configuration of {@code node}. It lists the initial nodes and {@code node}. */
  public NodeConfig createConfig(NodeId node) {
    return createConfig(node, node.site(), 1);
  }

  /** The node names of {@code rebuiltSite} start at {@code firstNodeNumber}, and others at 1. */
  public NodeConfig createConfig(NodeId node, String rebuiltSite, int firstNodeNumber) {
    List<NodeConfig.Site> siteList = new ArrayList<>();
    int port = 1;
    for (String site : sites) {
      SequencedSet<String> names = new LinkedHashSet<>();
      int firstNumber = site.equals(rebuiltSite) ? firstNodeNumber : 1;
      IntStream.range(firstNumber, firstNumber + nodesPerSite)
          .forEach(number -> names.add(site + "-" + number));
      if (site.equals(node.site())) {
        names.add(node.name());
      }
      List<NodeConfig.SiteNode> nodes = new ArrayList<>();
      for (String name : names) {
        nodes.add(new NodeConfig.SiteNode(name, new Address("127.0.0.1", port++), null));
      }
      siteList.add(new NodeConfig.Site(site, nodes));
    }
    NodeConfigBuilder builder =
        new NodeConfigBuilder("simulation", node, Path.of("/unused"), siteList)
            .setValue("partitions", partitionCount)
            .setValue("replicas", getReplicaCount());
    configValues.forEach(builder::setValue);
    return builder.build();
  }
}
