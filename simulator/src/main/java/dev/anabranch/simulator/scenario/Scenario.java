package dev.anabranch.simulator.scenario;

import static java.util.Objects.requireNonNull;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.node.Node;
import dev.anabranch.server.partition.store.HistoryExtents;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.SimulationFailure;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.environment.VirtualNetwork;
import dev.anabranch.simulator.invariant.EventCounter;
import dev.anabranch.simulator.invariant.FinalState;
import dev.anabranch.simulator.invariant.InvariantMonitor;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.worker.RivalTasks;
import dev.anabranch.simulator.worker.ScriptRegistry;
import dev.anabranch.simulator.worker.WorkerContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A running deployment whose calls and commits are checked against all invariants.
 *
 * {@snippet :
 * Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);
 * SimulatedSite east = scenario.getSite("east");
 * SimulatedSite west = scenario.getSite("west");
 * east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
 * scenario.awaitReplication();
 * NetworkFault hold = east.holdReplication();
 * east.getClient().signalWorkflow("shipment", "arrived");
 * west.getClient().failOverByForce();
 * hold.heal();
 * west.startWorker();
 * west.getClient().awaitResult("shipment");
 * scenario.finish();
 * }
 */
public final class Scenario {
  public static final String NAMESPACE = "default";

  private static final Duration POLLING_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);
  private static final Duration RECONCILIATION_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_FINAL_READ_COUNT = 50;

  private final VirtualObjectStore objectStore = new VirtualObjectStore();
  private final VirtualEnvironment environment;
  private final InvariantMonitor monitor;
  private final ScriptRegistry scripts = new ScriptRegistry();
  private final SequencedMap<String, WorkerContext> contextsByNamespace = new LinkedHashMap<>();
  private final SequencedMap<String, SimulatedSite> sites = new LinkedHashMap<>();

  private Scenario(ScenarioOptions options, VirtualEnvironment environment) {
    this.environment = environment;
    this.monitor = new InvariantMonitor(environment.getScheduler(), options.sites());
    environment.getNetwork().addFrameListener(monitor::observeFrame);
    for (String name : options.sites()) {
      sites.put(
          name,
          new SimulatedSite(
              name, options, environment, objectStore, monitor, getContext(NAMESPACE)));
    }
  }

  /** Returns when the namespace {@code default} accepts writes. No worker is running. */
  public static Scenario start(ScenarioOptions options) {
    return start(
        options, new VirtualEnvironment(options.seed(), HistoryExtents.LAYOUT.prefixLength()));
  }

  /** Starts in an {@code environment} whose log or network the caller has configured. */
  public static Scenario start(ScenarioOptions options, VirtualEnvironment environment) {
    return start(options, environment, FormatVersions.CURRENT);
  }

  /** The deployment keeps {@code formatVersion} until each {@link SimulatedSite#upgradeFormat}. */
  public static Scenario start(
      ScenarioOptions options, VirtualEnvironment environment, int formatVersion) {
    environment.getScheduler().getLog().failOnErrors(_ -> false);
    Scenario scenario = new Scenario(options, environment);
    for (SimulatedSite site : scenario.getSites()) {
      IntStream.range(0, options.nodesPerSite()).forEach(_ -> site.addNode(formatVersion));
    }
    scenario.inspectSites();
    scenario.waitUntil(
        "readiness of all nodes",
        () -> scenario.getNodes().stream().allMatch(SimulatedNode::isReady));
    scenario.createNamespace(NAMESPACE, options.sites().getFirst(), options.settings());
    return scenario;
  }

  public Scheduler getScheduler() {
    return environment.getScheduler();
  }

  public VirtualNetwork getNetwork() {
    return environment.getNetwork();
  }

  /** Returns every committed transition, with its branch and the sites that store it. */
  public VirtualObjectStore getObjectStore() {
    return objectStore;
  }

  public TransitionLedger getLedger() {
    return monitor.getLedger();
  }

  /** Returns the fold of the winning branch of {@code tree}. */
  public WorkflowState getWinningState(WorkflowTree tree) {
    return monitor.getWinningState(tree);
  }

  public EventCounter getEventCounter() {
    return monitor.getEventCounter();
  }

  public ScriptRegistry getScripts() {
    return scripts;
  }

  /** Returns the request factory of the namespace {@code default}. */
  public RequestFactory getRequests() {
    return getContext(NAMESPACE).requests();
  }

  /** Returns what clients and workers of {@code namespace} need. */
  public WorkerContext getContext(String namespace) {
    return contextsByNamespace.computeIfAbsent(
        namespace,
        _ ->
            new WorkerContext(
                getScheduler(), scripts, new RequestFactory(namespace), monitor, new RivalTasks()));
  }

  public SimulatedSite getSite(String name) {
    return requireNonNull(sites.get(name), "no site has the name " + name);
  }

  /** Starts the nodes of the last site of {@code options}, which is new to the deployment. */
  public SimulatedSite addSite(ScenarioOptions options) {
    String name = options.sites().getLast();
    monitor.observeSiteAddition(name);
    SimulatedSite site =
        new SimulatedSite(name, options, environment, objectStore, monitor, getContext(NAMESPACE));
    sites.put(name, site);
    IntStream.range(0, options.nodesPerSite()).forEach(_ -> site.addNode());
    return site;
  }

  public List<SimulatedSite> getSites() {
    return List.copyOf(sites.values());
  }

  public List<SimulatedNode> getNodes() {
    return sites.values().stream().flatMap(site -> site.getNodes().stream()).toList();
  }

  /** Returns a new client of {@code namespace} at {@code site}. */
  public ScenarioClient createClient(String site, String namespace) {
    return new ScenarioClient(
        getContext(namespace), getSite(site).getBalancer().openChannel(CallHeaders.JAVA_SDK));
  }

  /** Creates a namespace on all sites, and waits until it accepts writes. */
  public void createNamespace(String namespace, String activeSite, SettingsUpdate settings) {
    expectSettings(namespace, settings);
    ScenarioClient client = createClient(activeSite, namespace);
    client.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace(namespace)
            .setActiveSite(activeSite)
            .setSettings(settings)
            .build());
    client.awaitActive();
  }

  /** Makes the invariants require the durability that {@code settings} promise. */
  public void expectSettings(String namespace, SettingsUpdate settings) {
    monitor.observeSettings(namespace, settings);
  }

  /** Adds the invariants that hold while every namespace has a confirmation quorum. */
  public void expectConfirmedControlOperations() {
    monitor.expectConfirmedControlOperations();
  }

  /** Kills every node and empties its disk. */
  public void loseAllSites() {
    sites.values().forEach(SimulatedSite::killNodes);
    runFor(Duration.ofSeconds(1));
    getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    sites.keySet().forEach(monitor::observeLossOfAllDisks);
    expectLossOfGlobalLog();
  }

  /** For the loss of every replica with the global group's latest terms and entries. */
  public void expectLossOfGlobalLog() {
    // The invariants record the global group under the empty site name.
    monitor.observeLossOfAllDisks("");
  }

  /** For a restore of all sites from backups that lack some transitions. */
  public void expectLossOfUnsavedHistory() {
    monitor.expectLossOfUnsavedHistory();
  }

  /** For a declaration or a restore of all sites that lacks confirmed transitions. */
  public void expectLossOfConfirmedHistory() {
    monitor.expectLossOfConfirmedHistory();
  }

  /** Runs {@code task} just after the next transition has committed, before any reply to it. */
  public void runAfterNextCommit(Runnable task) {
    monitor.runAfterNextCommit(task);
  }

  /** Compares the backlog rows of {@code node} with the states that it stores. */
  public void checkBacklog(SimulatedNode node) {
    monitor.checkBacklog(node.getNodeId(), node.getMachine().getDisk().getRows());
  }

  /** Like {@link #checkBacklog}, also for attempt slots, timers, visibility rows and run counts. */
  public void checkIndexes(SimulatedNode node) {
    long maxWallClockMillis =
        getNodes().stream()
            .mapToLong(each -> each.getMachine().getClock().getMaxWallClockMillis())
            .max()
            .orElseThrow();
    monitor.checkIndexes(
        node.getNodeId(), node.getMachine().getDisk().getRows(), maxWallClockMillis);
  }

  public void runFor(Duration duration) {
    getScheduler().runFor(duration);
  }

  /** Runs until {@code condition} holds, and fails after two virtual minutes. */
  public void waitUntil(String description, BooleanSupplier condition) {
    if (!tryWaitUntil(Scheduler.DEFAULT_TIMEOUT, condition)) {
      throw createFailure("timeout waiting for: " + description);
    }
  }

  /** Evaluates {@code condition} every 100 ms. Returns false after {@code timeout}. */
  public boolean tryWaitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = getScheduler().getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (getScheduler().getNowNanos() >= deadlineNanos) {
        return false;
      }
      runFor(POLLING_INTERVAL);
    }
    return true;
  }

  /** Returns a failure that shows the tree of each workflow that {@code description} names. */
  public SimulationFailure createFailure(String description) {
    return getScheduler().createFailure(monitor.appendTrees(description), null);
  }

  /** Waits until every site stores every committed transition. */
  public void awaitReplication() {
    awaitReplication(List.copyOf(sites.keySet()));
  }

  public void awaitReplication(List<String> siteNames) {
    if (!tryWaitUntil(
        Scheduler.DEFAULT_TIMEOUT, () -> findMissingTransition(siteNames).isEmpty())) {
      throw createFailure(
          "replication has stalled: " + findMissingTransition(siteNames).orElseThrow());
    }
  }

  /** Ends all network, CPU and disk faults, and starts or resumes every node. */
  public void healFaults() {
    getScheduler().getLog().logAction("all faults are healed");
    getNetwork().healAll();
    getNodes().forEach(node -> node.getMachine().throttleCpu(Duration.ZERO));
    getNodes().forEach(node -> node.getMachine().getDisk().healFaults());
    for (SimulatedSite site : sites.values()) {
      site.getBalancer().setResponseLossProbability(0);
      site.startNodes();
    }
  }

  /** Heals all faults, waits for convergence and checks the final state. Runs can stay open. */
  public void finish() {
    healFaults();
    checkConvergence(List.copyOf(sites.keySet()));
  }

  /** Waits until {@code siteNames} have converged, and checks their state. It heals nothing. */
  public void checkConvergence(List<String> siteNames) {
    for (int readCount = 0; readCount < MAX_FINAL_READ_COUNT; readCount++) {
      awaitReplication(siteNames);
      // After a timeout, the invariant of signal delivery names the missing input.
      tryWaitUntil(
          RECONCILIATION_TIMEOUT,
          () ->
              getLedger().getTrees().stream()
                  .allMatch(tree -> tree.getPendingInputIds().isEmpty()));
      awaitReplication(siteNames);
      int transitionCount = getLedger().getTransitionCount();
      List<FinalState> states =
          contextsByNamespace.keySet().stream()
              .map(namespace -> FinalStateReader.readState(this, namespace, siteNames))
              .toList();
      if (getLedger().getTransitionCount() == transitionCount) {
        states.forEach(monitor::checkFinalState);
        return;
      }
    }
    throw createFailure(
        "workflows changed during each of " + MAX_FINAL_READ_COUNT + " final reads");
  }

  private void inspectSites() {
    for (SimulatedSite site : sites.values()) {
      site.initIfEmpty();
      for (SimulatedNode simulatedNode : site.getNodes()) {
        Node node = simulatedNode.findNode();
        if (node != null) {
          node.getReplicaHost()
              .getStatuses()
              .forEach(status -> monitor.observeStatus(simulatedNode.getNodeId(), status));
        }
      }
    }
    getScheduler().schedule(STATUS_INTERVAL, this::inspectSites);
  }

  private Optional<String> findMissingTransition(List<String> siteNames) {
    for (WorkflowTree tree : getLedger().getTrees()) {
      for (StoredTransition transition : tree.getTransitions()) {
        for (String site : siteNames) {
          if (!transition.isStoredAt(site)) {
            return Optional.of(site + " lacks " + transition);
          }
        }
      }
    }
    return Optional.empty();
  }
}
