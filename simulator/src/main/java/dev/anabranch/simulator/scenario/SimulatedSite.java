package dev.anabranch.simulator.scenario;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.node.InitSiteResponse;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.invariant.InvariantMonitor;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.WorkerContext;
import dev.anabranch.simulator.worker.WorkerOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The nodes and workers of one site. */
public final class SimulatedSite {
  private static final Duration PROCESS_START_TIME = Duration.ofMillis(100);

  private final String name;
  private final ScenarioOptions options;
  private final VirtualEnvironment environment;
  private final VirtualObjectStore objectStore;
  private final InvariantMonitor monitor;
  private final WorkerContext workerContext;
  private final SiteBalancer balancer;
  private final ScenarioClient client;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Set<NodeId> nodesWithReplacedDisk = new HashSet<>();
  private final Map<List<VirtualDisk.Image>, Runnable> restorationListeners = new HashMap<>();
  private int firstNodeNumber = 1;
  private int workerCount;
  private boolean isInitializing;

  SimulatedSite(
      String name,
      ScenarioOptions options,
      VirtualEnvironment environment,
      VirtualObjectStore objectStore,
      InvariantMonitor monitor,
      WorkerContext workerContext) {
    this.name = name;
    this.options = options;
    this.environment = environment;
    this.objectStore = objectStore;
    this.monitor = monitor;
    this.workerContext = workerContext;
    this.balancer = new SiteBalancer(environment.getScheduler(), name, monitor::observeCall);
    this.client = new ScenarioClient(workerContext, balancer.openChannel(CallHeaders.JAVA_SDK));
  }

  public String getName() {
    return name;
  }

  public SiteBalancer getBalancer() {
    return balancer;
  }

  /** Returns a client of the namespace {@code default}. */
  public ScenarioClient getClient() {
    return client;
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  /** Starts a node with an empty disk and the next name, such as {@code east-4}. */
  public SimulatedNode addNode() {
    return addNode(FormatVersions.CURRENT);
  }

  SimulatedNode addNode(int maxFormatVersion) {
    VirtualMachine machine =
        environment.getMachine(new NodeId(name, name + "-" + (firstNodeNumber + nodes.size())));
    machine.getDisk().setPutListener(puts -> monitor.observePuts(name, puts));
    machine.getDisk().setReplacementListener(() -> recordReplacement(machine.getNodeId()));
    SimulatedNode node =
        new SimulatedNode(
            machine,
            options.createConfig(machine.getNodeId(), name, firstNodeNumber),
            options,
            balancer,
            objectStore);
    nodes.add(node);
    node.setMaxFormatVersion(maxFormatVersion);
    node.start();
    return node;
  }

  /** Restarts all nodes, which then offer the current format version. */
  public void upgradeFormat() {
    killNodes();
    nodes.forEach(node -> node.setMaxFormatVersion(FormatVersions.CURRENT));
    startNodes();
  }

  /** Runs {@code site init} at the first node. A site whose nodes are all empty needs no call. */
  @CanIgnoreReturnValue
  public InitSiteResponse initSite() {
    environment.getScheduler().runFor(PROCESS_START_TIME);
    return environment.getScheduler().awaitResult(nodes.getFirst().initSite());
  }

  /** Acts as an operator, who runs {@code site init} once all nodes of the site run empty. */
  void initIfEmpty() {
    if (!isInitializing && !nodes.isEmpty() && nodes.stream().allMatch(SimulatedNode::awaitsSite)) {
      isInitializing = true;
      Futures.handleOutcome(nodes.getFirst().initSite(), (_, _) -> isInitializing = false);
    }
  }

  /** Decommissions all nodes, and founds the site again on empty nodes with the next names. */
  public void rebuildWithNewNodeNames() {
    int nodeCount = nodes.size();
    for (SimulatedNode node : nodes) {
      node.decommission();
      node.getMachine().getDisk().wipe();
    }
    monitor.observeLossOfAllDisks(name);
    nodes.clear();
    nodesWithReplacedDisk.clear();
    firstNodeNumber += nodeCount;
    for (int index = 0; index < nodeCount; index++) {
      addNode();
    }
  }

  /** Starts a worker of the namespace {@code default} that behaves like the Java SDK. */
  public SimulatedWorker startWorker() {
    return startWorker(WorkerOptions.JAVA);
  }

  public SimulatedWorker startWorker(WorkerOptions workerOptions) {
    return startWorker(workerContext, workerOptions);
  }

  public SimulatedWorker startWorker(WorkerContext context, WorkerOptions workerOptions) {
    return SimulatedWorker.start(
        context, workerOptions, name + "-worker-" + ++workerCount, balancer);
  }

  public List<VirtualDisk.Image> copyDisks() {
    List<VirtualDisk.Image> images =
        nodes.stream().map(node -> node.getMachine().getDisk().copyImage()).toList();
    restorationListeners.put(images, monitor.observeCopyOfAllDisks(name));
    return images;
  }

  /**
   * Restarts every node on its image from {@link #copyDisks}, with or without {@code --restored}.
   */
  public void restoreDisks(List<VirtualDisk.Image> images, boolean hasRestoredOption) {
    replaceDisks(images);
    nodes.forEach(hasRestoredOption ? SimulatedNode::startRestored : SimulatedNode::start);
  }

  /** Cuts the power, and gives every node its image from {@link #copyDisks}. */
  public void replaceDisks(List<VirtualDisk.Image> images) {
    cutPower();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().getDisk().restoreImage(images.get(index));
    }
    requireNonNull(restorationListeners.get(images)).run();
  }

  /**
   * Call it before a backup begins. Run the result when the site's disks have been wiped for it.
   */
  public Runnable observeBackup() {
    Runnable revert = monitor.observeCopyOfAllDisks(name);
    return () -> {
      revert.run();
      expectSecondFounding();
    };
  }

  /** Tells the invariants that some nodes will found the site again, with new terms and logs. */
  public void expectSecondFounding() {
    monitor.observeLossOfAllDisks(name);
  }

  /** Tells the invariants that {@code copies} elect leaders independently of the other nodes. */
  public void expectDuplicateNodes(List<SimulatedNode> copies) {
    monitor.observeDuplicateNodes(copies.stream().map(SimulatedNode::getNodeId).toList());
  }

  public void killNodes() {
    nodes.forEach(node -> node.getMachine().killProcess());
  }

  public void cutPower() {
    nodes.forEach(node -> node.getMachine().cutPower());
  }

  /** Starts the nodes that are down, and resumes those that are paused. */
  public void startNodes() {
    for (SimulatedNode node : nodes) {
      node.getMachine().resumeProcess();
      node.start();
    }
  }

  /** Silently cuts all traffic between this site and the others. Its own clients still reach it. */
  public NetworkFault isolate() {
    environment.getScheduler().getLog().logAction(name + " is isolated");
    return environment.getNetwork().cutRoutes(Route.matchSite(name));
  }

  /** Holds the replication traffic that this site sends. Leases keep flowing. */
  public NetworkFault holdReplication() {
    environment.getScheduler().getLog().logAction("replication from " + name + " is held");
    return environment
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.source().site().equals(name)));
  }

  /** Returns the sum of the counters with {@code counterName} over the site's nodes. */
  public long getCounterTotal(String counterName) {
    return nodes.stream().mapToLong(node -> node.getCounterTotal(counterName)).sum();
  }

  /** A node that has caught up since its disk was replaced has lost nothing. */
  private void recordReplacement(NodeId node) {
    nodes.stream()
        .filter(SimulatedNode::isReady)
        .forEach(readyNode -> nodesWithReplacedDisk.remove(readyNode.getNodeId()));
    nodesWithReplacedDisk.add(node);
    if (2 * nodesWithReplacedDisk.size() > options.getReplicaCount()) {
      monitor.observeMajorityLoss(name);
    }
  }
}
