package dev.anabranch.server.config;

import dev.anabranch.cluster.transport.NodeId;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node. Components are the file's keys in camel case; {@code
 * docs/configuration.md} describes them. {@link ConfigFile} and {@link NodeConfigBuilder} create
 * validated instances.
 *
 * <p>To add a key, add a component here and its default to {@code defaults.yaml}.
 */
public record NodeConfig(
    String deployment,
    String site,
    String node,
    Path dataDirectory,
    int partitions,
    int replicas,
    Listen listen,
    List<InitialNamespace> namespaces,
    List<Site> sites,
    Membership membership,
    Replication replication,
    Retention retention,
    Archive archive,
    S3 s3,
    Resources resources,
    Reconciliation reconciliation,
    SecurityConfig security,
    Log log) {

  public NodeId getNodeId() {
    return new NodeId(site, node);
  }

  /** Returns the site names in the order of their indexes. */
  public List<String> getSiteNames() {
    return sites.stream().map(Site::name).toList();
  }

  /** The addresses that the node binds: gRPC, other nodes, and metrics with health. */
  public record Listen(Address client, Address peer, Address http) {}

  /** A namespace that is created once, replicated to all sites. */
  public record InitialNamespace(String name, String activeSite) {}

  public record Site(String name, List<SiteNode> nodes) {}

  /** A node, and the address at which the configured node reaches it. */
  public record SiteNode(String name, Address peerAddress, @Nullable String zone) {}

  public record Membership(
      Duration deadNodeTimeout, Duration shutdownTimeout, boolean trustRestartedDisks) {}

  /** Log shipping between sites. {@code logLimit} applies per partition and namespace. */
  public record Replication(ByteSize logLimit) {}

  /** A shorter retention of a namespace takes effect after {@code gracePeriod}. */
  public record Retention(Duration gracePeriod) {}

  /** Each partition uploads its closed runs every {@code interval}. */
  public record Archive(Duration interval) {}

  /** How the node reaches {@code s3://} URLs. Without {@code endpoint}, it uses Amazon's. */
  public record S3(
      @Nullable String region,
      @Nullable URI endpoint,
      @Nullable Path credentialsFile,
      boolean useDefaultCredentials) {}

  /** Threads, memory and disk. A thread count or cache size of 0 is derived from the machine. */
  public record Resources(
      int eventLoops,
      int backgroundThreads,
      int networkThreads,
      Duration minLoopCycle,
      ByteSize storeMemory,
      ByteSize workflowCacheSize,
      ByteSize diskCacheSize,
      ByteSize logSegmentSize,
      ByteSize retainedLogSize,
      ByteSize transferRate,
      int replicationConnections,
      boolean standbyWarmUp,
      boolean startupWarmUp) {}

  /**
   * Both switches are on by default, and exist to measure their gains: journal/paced-rebuilds.md.
   */
  public record Reconciliation(
      boolean pacing, boolean rebuildFromCheckpoints, Duration tombstoneRetention) {}

  public record Log(LogFormat format, LogLevel level) {}

  public enum LogFormat {
    TEXT,
    JSON
  }

  public enum LogLevel {
    DEBUG,
    INFO,
    WARN,
    ERROR
  }
}
