package dev.anabranch.server.node;

import com.github.luben.zstd.util.Native;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.storage.BufferedStore;
import dev.anabranch.cluster.storage.ExtentStore;
import dev.anabranch.cluster.storage.FileDisk;
import dev.anabranch.cluster.storage.RocksStore;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.tcp.TcpOptions;
import dev.anabranch.cluster.transport.tcp.TcpPeerNetwork;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.node.InitSiteResponse;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.backup.BackupFiles;
import dev.anabranch.server.api.backup.RestoreSource;
import dev.anabranch.server.api.console.ConsoleRoutes;
import dev.anabranch.server.api.grpc.GrpcListener;
import dev.anabranch.server.api.http.HttpListener;
import dev.anabranch.server.api.http.StatusRoutes;
import dev.anabranch.server.api.rest.RestRoutes;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.objectstore.SystemObjectStores;
import dev.anabranch.server.partition.context.DiskCacheDirectory;
import dev.anabranch.server.partition.context.PartitionMetrics;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.store.HistoryExtents;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Node} on real threads, files and sockets. */
public final class ServerProcess implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
  private static final Duration READINESS_INTERVAL = Duration.ofMillis(50);

  private final NodeConfig config;
  private final Closer resources;
  private final boolean isStoreReplaced;
  private final ThreadedRuntime runtime;
  private final TcpPeerNetwork network;
  private final Node node;
  private final GrpcListener grpcListener;
  private final HttpListener httpListener;
  private final StartupWarmUp startupWarmUp;
  private final StandbyWarmUp standbyWarmUp;
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();

  /** {@code resources} closes in reverse order: sockets, threads, log, store, directory. */
  private ServerProcess(
      NodeConfig config,
      ServerOptions options,
      BiConsumer<String, Throwable> haltHandler,
      Closer resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    NodeSecurity security =
        resources.register(NodeSecurity.loadSecurity(config, options.insecure()));
    if (options.configFile() != null) {
      security.watchApiKeys(options.configFile(), System.getenv());
    }
    resources.register(DataDirectory.openDirectory(config));
    PrometheusMeterRegistry registry = createMeterRegistry(config);
    RocksStore rocksStore = openRocksStore(config, resources);
    isStoreReplaced = rocksStore.isReplaced();
    BufferedStore store = addStoreLayers(rocksStore, registry, resources);
    Closer nodeFiles = resources.register(Closer.create());
    runtime =
        ThreadedRuntime.start(createRuntimeSettings(config.resources()), registry, haltHandler);
    resources.register(runtime::close);
    store.setDrainExecutor(runtime.createSerialExecutor("store-writer"));
    store.drainPeriodically(runtime.getControlLoop());
    // Leases must be renewed during a write stall.
    store.setPriorityWriter(runtime.getControlLoop()::isCurrent);
    network =
        new TcpPeerNetwork(
            createTcpOptions(config, security),
            runtime,
            getThreadCount(config.resources().networkThreads(), 8, 4));
    resources.register(network::close);
    EventLoopGroup clientLoops = runtime.startSocketLoops("grpc", getThreadCount(0, 3, 8));
    network.setClientLoops(clientLoops);

    node =
        Node.start(
            config,
            new NodeEnvironment(
                runtime,
                openDisk(config, rocksStore, registry),
                store,
                network,
                new SystemObjectStores(config.s3()),
                createConsensusOptions(config, options),
                createPartitionOptions(config),
                FormatVersions.CURRENT));
    nodeFiles.register(node::close);
    node.getApi().addFilter(security.getCallFilter());
    grpcListener = startGrpcListener(security, clientLoops);
    resources.register(grpcListener::close);
    var httpLoop = runtime.startSocketLoops("http", 1).next();
    httpListener =
        resources.register(
            HttpListener.start(config.listen().http(), security, httpLoop, runtime.getClock()));
    addHttpRoutes(registry);
    startupWarmUp =
        resources.register(
            new StartupWarmUp(
                config.dataDirectory(),
                StartupWarmUp.TIMEOUT,
                node::needsWarmUp,
                () -> runtime.getControlLoop().execute(this::startServing)));
    standbyWarmUp = resources.register(createStandbyWarmUp(registry));
    runtime.getControlLoop().execute(this::checkReadiness);
  }

  /** Returns once the node listens. It becomes ready later; see {@link #getReadiness}. */
  public static ServerProcess start(NodeConfig config, ServerOptions options) throws IOException {
    return start(config, options, ServerSupervisor::haltProcess, Closer.create());
  }

  /**
   * {@code haltHandler} is called once the node has stopped running tasks after a fatal error. If
   * that happens during the start, this can block for ever, and the caller closes {@code
   * resources}.
   */
  static ServerProcess start(
      NodeConfig config,
      ServerOptions options,
      BiConsumer<String, Throwable> haltHandler,
      Closer resources)
      throws IOException {
    try {
      return new ServerProcess(config, options, haltHandler, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Checks what {@link #start} would refuse, short of binding addresses. Changes nothing. */
  public static void checkConfig(NodeConfig config, ServerOptions options) throws IOException {
    NodeSecurity.loadSecurity(config, options.insecure()).close();
    DataDirectory.checkIdentity(config);
    createConsensusOptions(config, options);
  }

  /** Acts as {@code anabranch site init} at this node. */
  public CompletableFuture<InitSiteResponse> initSite() {
    return node.getMembership().initSite();
  }

  /** Completes when the node first becomes ready. */
  public CompletableFuture<Void> getReadiness() {
    return readiness.copy();
  }

  public int getClientPort() {
    return grpcListener.getPort();
  }

  public int getHttpPort() {
    return httpListener.getPort();
  }

  /** Hands the node's work over, for at most the shutdown timeout, then stops it. */
  @Override
  public void close() throws IOException {
    LOG.info("Node {} is stopping", config.getNodeId());
    Stopwatch stopwatch = Stopwatch.createStarted();
    grpcListener.stopAccepting();
    node.drainNode()
        .thenCompose(_ -> grpcListener.drainOldWaits())
        .orTimeout(config.membership().shutdownTimeout().toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            failure -> {
              LOG.warn("Stopping before the handover has finished: {}", failure.toString());
              return null;
            })
        .join();

    grpcListener.close(config.membership().shutdownTimeout().minus(stopwatch.elapsed()));
    resources.close();
    LOG.info("Node {} has stopped", config.getNodeId());
  }

  /** Returns whether the start has set aside a corrupt store or a part of the log. */
  boolean hasFoundCorruption() {
    return isStoreReplaced || node.getReplicaHost().hasFoundCorruptLog();
  }

  /** Closes a halted node. Peers are disconnected first, so that they elect new leaders at once. */
  void closeWithoutHandover() throws IOException {
    network.close();
    resources.close();
    // A thread that a failing disk blocks could still change the files of the next node.
    if (!runtime.isTerminated()) {
      throw new IOException("a thread of the halted node is still running");
    }
  }

  /** Opens the layers of the node's store, and registers them with {@code resources}. */
  static BufferedStore openStore(NodeConfig config, MeterRegistry registry, Closer resources)
      throws IOException {
    return addStoreLayers(openRocksStore(config, resources), registry, resources);
  }

  private static FileDisk openDisk(NodeConfig config, RocksStore store, MeterRegistry registry) {
    var disk = new FileDisk(config.dataDirectory(), store::getCompactionHeadroomBytes);
    Gauge.builder("anabranch.disk.reserve", disk::getReserveBytes)
        .baseUnit("bytes")
        .register(registry);
    return disk;
  }

  private static RocksStore openRocksStore(NodeConfig config, Closer resources) throws IOException {
    RocksStore rocksStore =
        RocksStore.open(
            config.dataDirectory().resolve("store"), config.resources().storeMemory().bytes());
    resources.register(rocksStore::close);
    loadZstandard(config.dataDirectory().resolve("store"));
    return rocksStore;
  }

  /**
   * By default the first use extracts the library to {@code java.io.tmpdir}. If that failed, a
   * ready node could read no packed history.
   */
  private static void loadZstandard(Path directory) throws IOException {
    try {
      Native.load(directory.toFile());
    } catch (LinkageError error) {
      throw new IOException(
          "cannot load the Zstandard library in " + directory + ": " + error.getMessage(), error);
    }
  }

  private static BufferedStore addStoreLayers(
      RocksStore rocksStore, MeterRegistry registry, Closer resources) throws IOException {
    BufferedStore store =
        new BufferedStore(
            ExtentStore.open(rocksStore, HistoryExtents.LAYOUT),
            BufferedStore.DEFAULT_BUFFER_BYTES);
    resources.register(store::close);
    rocksStore.bindTo(registry);
    return store;
  }

  private StandbyWarmUp createStandbyWarmUp(MeterRegistry registry) throws IOException {
    var load =
        new StandbyWarmUp.NodeLoad(
            registry.counter(PartitionMetrics.DECIDED_TRANSITIONS)::count,
            registry.counter(PartitionMetrics.REPLICATED_TRANSITIONS)::count,
            registry.counter(PartitionMetrics.CATCH_UP_TRANSITIONS)::count,
            runtime::getUtilization);
    return new StandbyWarmUp(config.dataDirectory(), load, StandbyWarmUp.STEP_COUNT);
  }

  private void addHttpRoutes(PrometheusMeterRegistry registry) {
    StatusRoutes.addRoutes(httpListener, this::isReady, registry::scrape);
    ActiveNamespaces namespaces = node.getActiveNamespaces();
    StatusRoutes.addActiveRoute(
        httpListener,
        this::isReady,
        name -> !node.getMembership().isDisconnected() && namespaces.isActive(name));
    runtime
        .getControlLoop()
        .execute(() -> namespaces.addListener(grpcListener::setNamespaceActive));
    ConsoleRoutes.addRoutes(httpListener, node.getConsoleGateway(), config);
    RestRoutes.addRoutes(httpListener, node.getApi(), runtime.getClock());
  }

  private void checkReadiness() {
    if (!node.isReady()) {
      runtime.getControlLoop().schedule(READINESS_INTERVAL, this::checkReadiness);
    } else if (config.resources().startupWarmUp() && node.needsWarmUp()) {
      node.getMembership().setWarmingUp(true);
      startupWarmUp.start();
    } else {
      startServing();
    }
  }

  private boolean isReady() {
    return readiness.isDone() && node.isReady();
  }

  private void startServing() {
    node.getMembership().setWarmingUp(false);
    grpcListener.setServing(true);
    grpcListener.setReadinessCheck(node::isReady);
    node.publishReadiness(grpcListener);
    LOG.info(
        "Node {} is ready for clients on {}:{}",
        config.getNodeId(),
        config.listen().client().host(),
        getClientPort());
    readiness.complete(null);
    if (config.resources().standbyWarmUp()) {
      standbyWarmUp.start();
    }
  }

  private GrpcListener startGrpcListener(NodeSecurity security, EventLoopGroup clientLoops)
      throws IOException {
    try {
      return GrpcListener.start(
          config.listen().client().resolveHost(),
          clientLoops,
          security.createGrpcContext(),
          node.getApi(),
          runtime.getClock(),
          List.of(
              AdminServiceGrpc.getServiceDescriptor(),
              NodeServiceGrpc.getServiceDescriptor(),
              BackupServiceGrpc.getServiceDescriptor()));
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for clients on "
              + config.listen().client()
              + ": "
              + Throwables.getRootCause(e).getMessage(),
          e);
    }
  }

  private static ConsensusOptions createConsensusOptions(NodeConfig config, ServerOptions options)
      throws IOException {
    NodeConfig.Resources resources = config.resources();
    var consensus =
        new ConsensusOptions(
                (int) resources.logSegmentSize().bytes(),
                resources.retainedLogSize().bytes(),
                resources.transferRate().bytes(),
                options.restored())
            .withAcceptsDataLoss(options.acceptDataLoss())
            .withTrustsDisks(config.membership().trustRestartedDisks());
    if (options.backupDirectory() == null) {
      return consensus;
    }
    var files = new BackupFiles(FileDisk.openReadOnly(options.backupDirectory()));
    if (DataDirectory.isRestoreComplete(config) && !files.hasManifest()) {
      return consensus;
    }
    return consensus.withInitialState(
        RestoreSource.openBackup(files, config, options.allSitesLost()));
  }

  private static PrometheusMeterRegistry createMeterRegistry(NodeConfig config) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics(),
            new DiskSpaceMetrics(config.dataDirectory().toFile()))
        .forEach(binder -> binder.bindTo(registry));
    return registry;
  }

  private static ThreadedRuntime.Settings createRuntimeSettings(NodeConfig.Resources resources) {
    int loopCount = getThreadCount(resources.eventLoops(), 2, 8);
    int backgroundCount =
        resources.backgroundThreads() > 0
            ? resources.backgroundThreads()
            : ThreadedRuntime.Settings.forDataLoops(loopCount).backgroundThreadCount();
    return new ThreadedRuntime.Settings(loopCount, backgroundCount, resources.minLoopCycle());
  }

  private static PartitionOptions createPartitionOptions(NodeConfig config) throws IOException {
    long cacheBytes = config.resources().workflowCacheSize().bytes();
    long diskCacheBytes = config.resources().diskCacheSize().bytes();
    // The files of the previous process must not count as used space.
    DiskCacheDirectory.deleteFiles(new FileDisk(config.dataDirectory()));
    long freeBytes = Files.getFileStore(config.dataDirectory()).getUsableSpace();
    return PartitionOptions.DEFAULTS
        .withCacheBytes(cacheBytes > 0 ? cacheBytes : Runtime.getRuntime().maxMemory() / 4)
        .withHeapBytes(Runtime.getRuntime().maxMemory())
        .withDiskCacheBytes(diskCacheBytes > 0 ? diskCacheBytes : freeBytes / 4);
  }

  private static int getThreadCount(int configuredCount, int processorsPerThread, int maxCount) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return configuredCount > 0
        ? configuredCount
        : Math.clamp(processorCount / processorsPerThread, 1, maxCount);
  }

  private static TcpOptions createTcpOptions(NodeConfig config, NodeSecurity security)
      throws IOException {
    Map<NodeId, String> addresses = new HashMap<>();
    for (NodeConfig.Site site : config.sites()) {
      site.nodes()
          .forEach(
              peer ->
                  addresses.put(
                      new NodeId(site.name(), peer.name()), peer.peerAddress().toString()));
    }
    return new TcpOptions(
        config.getNodeId(),
        config.deployment(),
        config.getSiteNames(),
        config.partitions(),
        config.listen().peer().resolveHost(),
        addresses,
        config.resources().replicationConnections(),
        security.createPeerContexts());
  }
}
