package dev.anabranch.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.storage.BufferedStore;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.grpc.GrpcListener;
import dev.anabranch.server.config.Address;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.config.NodeConfigBuilder;
import dev.anabranch.server.node.warmup.InMemoryNetwork;
import dev.anabranch.server.node.warmup.SyntheticLoad;
import dev.anabranch.server.objectstore.SystemObjectStores;
import dev.anabranch.server.partition.context.PartitionOptions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A temporary deployment inside this process: an active site of two nodes, so that calls are
 * forwarded, and a standby of one, so that logs are shipped. It shares no thread, file, meter or
 * peer with the real node. Its gRPC ports are on loopback, and require a random credential.
 */
final class WarmUpDeployment implements Closeable {
  /** Starts the names of its threads. */
  static final String NAME = "warm-up";

  private static final List<NodeConfig.Site> SITES =
      List.of(createSite("active", 1, 2), createSite("standby", 3, 3));
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final long MIN_FREE_DISK_BYTES = 2L << 30;
  private static final long MIN_HEAP_BYTES = 400L << 20;
  private static final Duration READINESS_INTERVAL = Duration.ofMillis(100);
  private static final int PARTITION_COUNT = 4;
  private static final int LOG_SEGMENT_BYTES = 8 << 20;
  private static final long RETAINED_LOG_BYTES = 32 << 20;

  /** Small enough that most steps load their workflow, from either source. */
  private static final PartitionOptions PARTITION_OPTIONS =
      PartitionOptions.DEFAULTS.withCacheBytes(1 << 20).withDiskCacheBytes(16 << 20);

  private final Closer resources = Closer.create();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final String authorization = "Bearer " + UUID.randomUUID();
  private final List<Node> activeNodes = new ArrayList<>();
  private final List<InetSocketAddress> clientAddresses = new ArrayList<>();

  /** Decides how many steps run, and how fast. */
  interface StepRunner {
    void runSteps(SyntheticLoad load)
        throws ExecutionException, TimeoutException, InterruptedException;
  }

  /**
   * Starts a deployment below {@code dataDirectory} for {@code runner}, while {@code canContinue}
   * holds.
   */
  static void runWithLoad(Path dataDirectory, BooleanSupplier canContinue, StepRunner runner)
      throws IOException, ExecutionException, TimeoutException, InterruptedException {
    checkResources(dataDirectory);
    try (WarmUpDeployment deployment = new WarmUpDeployment()) {
      deployment.startNodes(dataDirectory.resolve(NAME));
      Stopwatch startTime = Stopwatch.createStarted();
      while (!deployment.isReady()) {
        if (!canContinue.getAsBoolean()) {
          return;
        }
        if (startTime.elapsed().compareTo(START_TIMEOUT) > 0) {
          throw new TimeoutException("the temporary nodes are not ready after " + START_TIMEOUT);
        }
        Thread.sleep(READINESS_INTERVAL);
      }
      try (SyntheticLoad load =
          new SyntheticLoad(deployment.getClientAddresses(), deployment.getAuthorization())) {
        runner.runSteps(load);
      }
    }
  }

  static void deleteFiles(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Creates {@code directory}, which {@link #close} deletes. */
  void startNodes(Path directory) throws IOException {
    resources.register(() -> deleteFiles(directory));
    for (NodeConfig.Site site : SITES) {
      List<Node> nodes = new ArrayList<>();
      for (NodeConfig.SiteNode node : site.nodes()) {
        Path nodeDirectory = Files.createDirectories(directory.resolve(node.name()));
        nodes.add(startNode(createConfig(new NodeId(site.name(), node.name()), nodeDirectory)));
      }
      Futures.logUnexpectedFailure(nodes.getFirst().getMembership().initSite());
    }
  }

  boolean isReady() {
    return activeNodes.stream()
        .allMatch(
            node ->
                node.hasJoined() && node.getActiveNamespaces().isActive(SyntheticLoad.NAMESPACE));
  }

  List<InetSocketAddress> getClientAddresses() {
    return List.copyOf(clientAddresses);
  }

  String getAuthorization() {
    return authorization;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private static void checkResources(Path dataDirectory) throws IOException {
    long freeBytes = Files.getFileStore(dataDirectory).getUsableSpace();
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (freeBytes < MIN_FREE_DISK_BYTES || heapBytes < MIN_HEAP_BYTES) {
      throw new IOException(
          "the node has %d bytes of free disk and %d of heap, expected at least %d and %d"
              .formatted(freeBytes, heapBytes, MIN_FREE_DISK_BYTES, MIN_HEAP_BYTES));
    }
  }

  private Node startNode(NodeConfig config) throws IOException {
    MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    BufferedStore store = ServerProcess.openStore(config, registry, resources);
    Closer nodeFiles = resources.register(Closer.create());
    // A halted node stops answering, which ends the warm-up and not the process.
    ThreadedRuntime runtime =
        ThreadedRuntime.start(
            NAME + "-", ThreadedRuntime.Settings.forDataLoops(1), registry, (_, _) -> {});
    resources.register(runtime::close);
    store.setDrainExecutor(runtime.createSerialExecutor("store-writer"));
    PeerNetwork endpoint = network.createEndpoint(config.getNodeId(), runtime);
    resources.register(endpoint::close);
    long transferRate = config.resources().transferRate().bytes();
    Node node =
        Node.start(
            config,
            new NodeEnvironment(
                runtime,
                new FileDisk(config.dataDirectory()),
                store,
                endpoint,
                new SystemObjectStores(config.s3()),
                new ConsensusOptions(LOG_SEGMENT_BYTES, RETAINED_LOG_BYTES, transferRate, false),
                PARTITION_OPTIONS,
                FormatVersions.CURRENT));
    nodeFiles.register(node::close);
    if (config.site().equals(SITES.getFirst().name())) {
      startListener(node, runtime);
    }
    return node;
  }

  private void startListener(Node node, ThreadedRuntime runtime) throws IOException {
    node.getApi().addFilter((_, _, context) -> checkAuthorization(context));
    GrpcListener listener =
        GrpcListener.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            runtime.startSocketLoops("grpc", 1),
            null,
            node.getApi(),
            runtime.getClock(),
            List.of());
    resources.register(listener::close);
    activeNodes.add(node);
    clientAddresses.add(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.getPort()));
  }

  private void checkAuthorization(CallContext context) {
    byte[] actual = context.getHeaders().authorization().getBytes(UTF_8);
    if (!MessageDigest.isEqual(actual, authorization.getBytes(UTF_8))) {
      throw new ApiException(Code.UNAUTHENTICATED, "This port serves only the node's own warm-up.");
    }
  }

  private static NodeConfig createConfig(NodeId node, Path directory) {
    var namespace =
        new NodeConfig.InitialNamespace(SyntheticLoad.NAMESPACE, SITES.getFirst().name());
    return new NodeConfigBuilder(NAME, node, directory, SITES)
        .setValue("partitions", PARTITION_COUNT)
        .setValue("replicas", 1)
        .setValue("namespaces", List.of(namespace))
        .setValue("resources.store-memory", "16MiB")
        .build();
  }

  /** A configuration needs distinct peer addresses. Nothing binds or dials them. */
  private static NodeConfig.Site createSite(String name, int firstIndex, int lastIndex) {
    return new NodeConfig.Site(
        name,
        IntStream.rangeClosed(firstIndex, lastIndex)
            .mapToObj(
                index ->
                    new NodeConfig.SiteNode(
                        "node-" + index, new Address("warm-up.invalid", index), null))
            .toList());
  }
}
