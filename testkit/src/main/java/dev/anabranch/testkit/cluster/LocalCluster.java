package dev.anabranch.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.testkit.cluster.ClusterStatus.NodeState;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Starts, faults and stops the processes of a local cluster. All state is in the cluster's
 * directory, so any process can {@link #open} it. A {@code target} names a node or a site.
 */
public final class LocalCluster implements SiteControl, AutoCloseable {
  /** The namespace that is replicated to all sites and initially active at the first. */
  public static final String NAMESPACE = "default";

  private static final String NODE_MAIN_CLASS = "dev.anabranch.server.node.ServerMain";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(4);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofMinutes(1);

  /** How long the processes run. */
  public enum Lifetime {
    /** Until {@link #close}, from this or any other process. */
    DETACHED,
    /** Until {@link #close} or the exit of this process, even by SIGKILL. */
    THIS_PROCESS
  }

  private final ClusterDirectory directory;
  private final Thread shutdownHook = new Thread(this::killProcesses, "cluster-shutdown");

  /** Guarded by this. Prevents a start that races with the shutdown hook. */
  private boolean closed;

  private LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns the cluster in {@code root}, running or not. */
  public static LocalCluster open(Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.readState();
    return new LocalCluster(directory);
  }

  public static boolean isClusterDirectory(Path root) throws IOException {
    return new ClusterDirectory(root).hasState();
  }

  /** Creates a cluster in {@code root} and returns when every node is ready. */
  public static LocalCluster create(Path root, ClusterOptions options, Lifetime lifetime)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(Files.createDirectories(root));
    checkArgument(!directory.hasState(), "%s already holds a cluster", root);
    ClusterState state = ClusterState.create(options);
    checkPortsFree(state);
    if (options.emulateDisks()) {
      DiskEmulator.compileLibrary(directory.getDiskEmulatorLibrary());
    }
    NodeConfigWriter.writeConfigFiles(directory, state);
    if (options.initialRelease() != null) {
      String classPath = Releases.getClassPath(Path.of(options.initialRelease()));
      for (LocalNode node : state.nodes()) {
        directory.getNodeProcess(node).overrideClassPath(classPath);
      }
    }
    directory.writeState(state);
    LocalCluster cluster = new LocalCluster(directory);
    cluster.startAll(lifetime);
    return cluster;
  }

  /** Starts a stopped cluster on its data, without faults, and returns when every node is ready. */
  public void startAll(Lifetime lifetime) throws IOException {
    checkArgument(
        !directory.getNetworkProcess().isRunning(),
        "the cluster in %s is already running",
        directory.getRoot());
    removeDiskDelays();
    ClusterState state =
        directory.updateState(
            stored -> {
              stored.faults().clear();
              stored.slowdowns().clear();
              stored.pausedNodes().clear();
            });
    checkPortsFree(state);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      NetworkProcess.start(
          directory, lifetime == Lifetime.THIS_PROCESS ? ProcessHandle.current().pid() : 0);
      for (String site : state.getSites()) {
        start(site);
      }
      NetworkProcess.reloadState(directory);
      waitUntilReady(state.nodes());
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
    if (lifetime == Lifetime.DETACHED) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  /** Starts the stopped nodes of {@code target} and does not wait for them. */
  public synchronized void start(String target, String... serverArguments) throws IOException {
    if (closed) {
      throw new IOException("the cluster in " + directory.getRoot() + " is closed");
    }
    ClusterState state = directory.readState();
    int processorCount =
        Math.max(2, 3 * Runtime.getRuntime().availableProcessors() / (2 * state.nodes().size()));
    List<String> jvmOptions = new ArrayList<>(List.of("-Xms128m", "-Xmx1g"));
    jvmOptions.add("-XX:ActiveProcessorCount=" + Math.min(processorCount, 8));
    if (state.options().firstSiteCores().isEmpty()
        && state.nodes().size() > Runtime.getRuntime().availableProcessors()) {
      // With less than a processor each, compiler and collector threads would starve the nodes.
      jvmOptions.addAll(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
    } else if (!state.options().jvmOptions().containsAll(ClusterOptions.SHORT_RUN_JVM_OPTIONS)) {
      jvmOptions.addAll(ClusterOptions.readServerJvmOptions());
    }
    jvmOptions.addAll(state.options().jvmOptions());
    for (LocalNode node : state.resolveTarget(target)) {
      ManagedProcess process = directory.getNodeProcess(node);
      if (!process.isRunning()) {
        List<String> arguments = new ArrayList<>(List.of(serverArguments));
        arguments.addAll(List.of("--config", directory.getConfigFile(node).toString()));
        // As in bin/anabranch.
        Map<String, String> environment = new HashMap<>(Map.of("MALLOC_ARENA_MAX", "2"));
        if (state.options().emulateDisks()) {
          environment.putAll(directory.getDiskEmulator(node).prepareStart());
        }
        process.start(
            jvmOptions, NODE_MAIN_CLASS, arguments, environment, state.getCoresOfNode(node));
      }
    }
  }

  /** Makes the nodes of {@code target} run this release from their next start. */
  public void selectCurrentRelease(String target) throws IOException {
    for (LocalNode node : directory.readState().resolveTarget(target)) {
      directory.getNodeProcess(node).resetClassPath();
    }
  }

  /** Founds {@code target} if it is a whole site whose running nodes are all empty. */
  public void initSite(String target) throws IOException {
    initSites(directory.readState().resolveTarget(target));
  }

  private void initSites(List<LocalNode> nodes) throws IOException {
    ClusterState state = directory.readState();
    for (String site : state.getSites()) {
      if (nodes.containsAll(state.getNodesOfSite(site))) {
        SiteInitializer.initSite(directory, state.getNodesOfSite(site), READY_TIMEOUT);
      }
    }
  }

  /**
   * Calls {@link #initSite}, and returns when the health service of each node of {@code target}
   * reports that it serves.
   */
  public void waitUntilReady(String target) throws IOException {
    waitUntilReady(directory.readState().resolveTarget(target));
  }

  private void waitUntilReady(List<LocalNode> nodes) throws IOException {
    initSites(nodes);
    for (LocalNode node : nodes) {
      ManagedProcess process = directory.getNodeProcess(node);
      try (HealthProbe probe = new HealthProbe(Ports.formatAddress(node.clientPort()))) {
        Polling.waitUntil(
            node.name() + " to be ready; see " + process.getLogFile(),
            READY_TIMEOUT,
            () -> {
              if (probe.isServing()) {
                return true;
              }
              // The exit of any of the nodes can keep this one from becoming ready.
              for (LocalNode other : nodes) {
                directory.getNodeProcess(other).checkRunning();
              }
              return false;
            });
      }
    }
  }

  /** Sends SIGKILL to all nodes of {@code target} at once and waits for their exit. */
  public void kill(String target) throws IOException {
    List<LocalNode> nodes = directory.readState().resolveTarget(target);
    nodes.forEach(node -> directory.getNodeProcess(node).kill());
    waitForExit(nodes);
    setPaused(nodes, false);
  }

  @Override
  public Instant killSite(String site) throws IOException {
    Instant killTime = Instant.now();
    kill(site);
    return killTime;
  }

  @Override
  public void restartSite(String site) throws IOException {
    start(site);
    waitUntilReady(site);
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stop(String target) throws IOException {
    resume(target);
    waitForExit(signalNodes(target, "TERM"));
  }

  public void pause(String target) throws IOException {
    // A CPU throttle would resume the process.
    updateNetwork(
        state -> state.removeSlowdowns(state.resolveTarget(target), Slowdown.Resource.CPU));
    setPaused(signalNodes(target, "STOP"), true);
  }

  public void resume(String target) throws IOException {
    setPaused(signalNodes(target, "CONT"), false);
  }

  /** Kills the nodes of {@code target} and deletes their data directories. */
  public void wipe(String target) throws IOException {
    kill(target);
    for (LocalNode node : directory.readState().resolveTarget(target)) {
      Path dataDirectory = directory.getDataDirectory(node);
      if (Files.exists(dataDirectory)) {
        MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  /** Cuts {@code target} from every other node, in both directions. */
  public void isolate(String target) throws IOException {
    addFaults(
        new LinkFault(LinkFault.Kind.CUT, target, LinkFault.OTHERS),
        new LinkFault(LinkFault.Kind.CUT, LinkFault.OTHERS, target));
  }

  @Override
  public void addFaults(LinkFault... faults) throws IOException {
    updateNetwork(
        state -> {
          for (LinkFault fault : faults) {
            checkSelector(state, fault.from());
            checkSelector(state, fault.to());
            if (!state.faults().contains(fault)) {
              state.faults().add(fault);
            }
          }
        });
  }

  /** Makes {@code resource} slow on the nodes of {@code target}, until {@link #heal}. */
  public void slowDown(String target, Slowdown.Resource resource, Duration delay)
      throws IOException {
    ClusterState initialState = directory.readState();
    checkArgument(
        resource != Slowdown.Resource.NETWORK || initialState.options().relayNodeLinks(),
        "a slow network needs a cluster that was created with --relay-node-links");
    for (LocalNode node : initialState.resolveTarget(target)) {
      Slowdown slowdown = new Slowdown(node.name(), resource, delay.toMillis());
      if (resource == Slowdown.Resource.DISK) {
        getDiskEmulator(node.name()).setSyncDelay(delay);
      }
      updateNetwork(
          state -> {
            state.removeSlowdowns(List.of(node), resource);
            state.slowdowns().add(slowdown);
          });
    }
  }

  @Override
  public void heal() throws IOException {
    removeDiskDelays();
    updateNetwork(
        state -> {
          state.faults().clear();
          state.slowdowns().clear();
        });
  }

  private void removeDiskDelays() throws IOException {
    for (Slowdown slowdown : directory.readState().slowdowns()) {
      if (slowdown.resource() == Slowdown.Resource.DISK) {
        getDiskEmulator(slowdown.node()).removeFaults();
      }
    }
  }

  /** Starts a new node at {@code site} and returns its name, without waiting for it. */
  public String addNode(String site) throws IOException {
    ClusterState updated =
        updateNetwork(
            state -> {
              state.getSitePort(site);
              IntStream ports = IntStream.range(state.getLastPort() + 1, 65536);
              state.addNode(site, ports.filter(Ports::isFree).iterator()::nextInt);
            });
    NodeConfigWriter.writeConfigFiles(directory, updated);
    String name = updated.nodes().getLast().name();
    start(name);
    return name;
  }

  public ClusterOptions getOptions() throws IOException {
    return directory.readState().options();
  }

  public ClusterStatus getStatus() throws IOException {
    ClusterState state = directory.readState();
    List<ClusterStatus.Site> sites = new ArrayList<>();
    for (String site : state.getSites()) {
      sites.add(
          new ClusterStatus.Site(
              site,
              Ports.formatAddress(state.getSitePort(site)),
              state.getNodesOfSite(site).stream()
                  .map(node -> getNodeStatus(state, node))
                  .toList()));
    }
    return new ClusterStatus(
        sites,
        state.faults(),
        state.slowdowns(),
        state.activePort() == 0 ? null : Ports.formatAddress(state.activePort()));
  }

  /** Returns the client address that balances over the nodes of {@code site}. */
  public String getAddress(String site) throws IOException {
    return Ports.formatAddress(directory.readState().getSitePort(site));
  }

  public Path getDataDirectory(String node) throws IOException {
    return directory.getDataDirectory(directory.readState().resolveTarget(node).getFirst());
  }

  public Path getPageFile(String node, int partitionIndex) throws IOException {
    String fileName = String.valueOf(GroupId.forPartition(partitionIndex).getNumber());
    return getDataDirectory(node).resolve("pages").resolve(fileName);
  }

  public DiskEmulator getDiskEmulator(String node) throws IOException {
    ClusterState state = directory.readState();
    checkArgument(
        state.options().emulateDisks(),
        "disk faults need a cluster that was created with --emulate-disks");
    return directory.getDiskEmulator(state.resolveTarget(node).getFirst());
  }

  public ManagedProcess getProcess(String node) throws IOException {
    return directory.getNodeProcess(directory.readState().resolveTarget(node).getFirst());
  }

  /** Kills every process. The data stays. */
  @Override
  public void close() {
    killProcesses();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is already shutting down.
    }
  }

  private synchronized void killProcesses() {
    closed = true;
    try {
      List<ManagedProcess> processes = new ArrayList<>();
      directory.readState().nodes().forEach(node -> processes.add(directory.getNodeProcess(node)));
      for (ManagedProcess process : processes) {
        process.kill();
      }
      directory.getNetworkProcess().sendSignal("KILL");
      processes.add(directory.getNetworkProcess());
      for (ManagedProcess process : processes) {
        process.waitForExit();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private ClusterStatus.Node getNodeStatus(ClusterState state, LocalNode node) {
    Long pid = directory.getNodeProcess(node).findHandle().map(ProcessHandle::pid).orElse(null);
    NodeState liveState =
        state.pausedNodes().contains(node.name()) ? NodeState.PAUSED : NodeState.RUNNING;
    return new ClusterStatus.Node(
        node.name(),
        Ports.formatAddress(node.clientPort()),
        pid,
        pid == null ? NodeState.STOPPED : liveState,
        Ports.formatAddress(node.httpPort()));
  }

  private List<LocalNode> signalNodes(String target, String signalName) throws IOException {
    List<LocalNode> nodes = directory.readState().resolveTarget(target);
    for (LocalNode node : nodes) {
      directory.getNodeProcess(node).sendSignal(signalName);
    }
    return nodes;
  }

  /** A killed process loses its command line before it releases its ports and file locks. */
  private void waitForExit(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      directory.getNodeProcess(node).waitForExit();
      Polling.waitUntil(
          "the release of port " + node.peerPort(),
          PORT_RELEASE_TIMEOUT,
          () -> Ports.isFree(node.peerPort()));
    }
  }

  private void setPaused(List<LocalNode> nodes, boolean paused) throws IOException {
    List<String> names =
        nodes.stream()
            .filter(node -> !paused || directory.getNodeProcess(node).isRunning())
            .map(LocalNode::name)
            .toList();
    updateNetwork(
        state -> {
          state.removeSlowdowns(nodes, Slowdown.Resource.CPU);
          if (paused) {
            state.pausedNodes().addAll(names);
          } else {
            names.forEach(state.pausedNodes()::remove);
          }
        });
  }

  private ClusterState updateNetwork(Consumer<ClusterState> modification) throws IOException {
    if (!directory.getNetworkProcess().isRunning()) {
      throw new IOException("the cluster in " + directory.getRoot() + " is not running");
    }
    ClusterState state = directory.updateState(modification);
    NetworkProcess.reloadState(directory);
    return state;
  }

  private static void checkSelector(ClusterState state, String selector) {
    if (!selector.equals(LinkFault.OTHERS) && !state.getSites().contains(selector)) {
      state.resolveTarget(selector);
      checkArgument(
          state.options().relayNodeLinks(),
          "cutting the single node %s needs a cluster that was created with --relay-node-links",
          selector);
    }
  }

  private static void checkPortsFree(ClusterState state) throws IOException {
    for (int port = state.basePort(); port <= state.getLastPort(); port++) {
      if (!Ports.isFree(port)) {
        throw new IOException(
            "port %d is in use; the cluster needs ports %d to %d (see --base-port)"
                .formatted(port, state.basePort(), state.getLastPort()));
      }
    }
  }
}
