package dev.anabranch.simulator.scenario;

import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.consensus.InitialState;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.node.InitSiteRequest;
import dev.anabranch.protocol.node.InitSiteResponse;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.config.NodeConfig;
import dev.anabranch.server.node.Node;
import dev.anabranch.server.node.NodeEnvironment;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.ApiEndpoint;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.environment.VirtualProcess;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production {@link Node}. Inject faults through {@link #getMachine}. */
public final class SimulatedNode {
  private static final Duration INIT_TIMEOUT = Duration.ofSeconds(15);

  private final VirtualMachine machine;
  private final ConsensusOptions consensus;
  private final PartitionOptions partition;
  private final SiteBalancer balancer;
  private final VirtualObjectStore objectStore;
  private final List<MeterRegistry> meterRegistries = new ArrayList<>();
  private NodeConfig config;
  private @Nullable VirtualProcess process;
  private @Nullable Node node;
  private @Nullable ApiEndpoint endpoint;
  private boolean isDecommissioned;
  private boolean hasTrustOverride;
  private int maxFormatVersion = FormatVersions.CURRENT;

  SimulatedNode(
      VirtualMachine machine,
      NodeConfig config,
      ScenarioOptions options,
      SiteBalancer balancer,
      VirtualObjectStore objectStore) {
    this.objectStore = objectStore;
    this.machine = machine;
    this.config = config;
    this.consensus = options.consensus();
    this.partition = options.partition();
    this.balancer = balancer;
  }

  /** Applies to the processes that start from now on. */
  void setMaxFormatVersion(int version) {
    maxFormatVersion = version;
  }

  public NodeId getNodeId() {
    return machine.getNodeId();
  }

  public VirtualMachine getMachine() {
    return machine;
  }

  /** Returns the node of the running process, or null if it is down or still starting. */
  public @Nullable Node findNode() {
    return machine.isRunning() ? node : null;
  }

  /** Returns whether the node has joined and caught up. It can be slow or cut off. */
  public boolean isReady() {
    return machine.isRunning() && node != null && node.hasJoined();
  }

  /** Returns whether the node runs with an empty disk, and has found no site to join. */
  public boolean awaitsSite() {
    Node runningNode = findNode();
    return runningNode != null && runningNode.getMembership().awaitsSite();
  }

  /** Acts as {@code anabranch site init} with the address of the running process. */
  CompletableFuture<InitSiteResponse> initSite() {
    return getDirectAddress()
        .openChannel(CallHeaders.JAVA_SDK)
        .call(
            NodeServiceGrpc.getInitSiteMethod(),
            InitSiteRequest.newBuilder().setSite(getNodeId().site()).build(),
            INIT_TIMEOUT);
  }

  public VirtualProcess getProcess() {
    return requireNonNull(process);
  }

  /** Makes clients leave the running process while it is not ready. By default they stay. */
  public void enableHealthChecks() {
    requireNonNull(node).publishReadiness(requireNonNull(endpoint));
  }

  /** Returns the address of the running process alone. */
  public SiteBalancer getDirectAddress() {
    return balancer.restrictTo(requireNonNull(endpoint));
  }

  /** Returns the metrics of the node's latest process. */
  public MeterRegistry getMeterRegistry() {
    return meterRegistries.getLast();
  }

  /** Returns whether the node is gone for good, or runs without a recovering replica. */
  public boolean hasRecovered() {
    Node runningNode = findNode();
    return isDecommissioned
        || (runningNode != null
            && runningNode.getReplicaHost().getStatuses().stream()
                .noneMatch(ReplicaStatus::recovering));
  }

  /** Sets the configuration with which the next process starts. */
  public void setConfig(NodeConfig config) {
    this.config = config;
  }

  /** Starts a process, unless one is running. */
  public void start() {
    startProcess(consensus);
  }

  /** Starts a process as {@code server --restored} does, unless one is running. */
  public void startRestored() {
    startProcess(consensus.withRestored(true));
  }

  /** Starts a process as {@code server --accept-data-loss} does, unless one is running. */
  public void startAcceptingDataLoss() {
    startProcess(consensus.withAcceptsDataLoss(true));
  }

  /**
   * Acts as {@code membership.trust-restarted-disks: true} for the processes that start from now
   * on.
   */
  public void trustRestartedDisks() {
    hasTrustOverride = true;
  }

  public boolean trustsRestartedDisks() {
    return hasTrustOverride || config.membership().trustRestartedDisks();
  }

  /** Starts a process as {@code server --restore-from} does, unless one is running. */
  public void startFromBackup(InitialState backup) {
    startProcess(consensus.withInitialState(backup));
  }

  /** Acts as SIGTERM: the process hands over its work and exits. Then {@code listener} runs. */
  public void stopGracefully(Runnable listener) {
    Node runningNode = findNode();
    if (runningNode != null && process != null) {
      VirtualProcess stoppingProcess = process;
      stoppingProcess.addTerminationListener(listener);
      Runnable exit =
          () -> {
            if (stoppingProcess.isAlive()) {
              machine.killProcess();
            }
          };
      stoppingProcess.getControlLoop().schedule(config.membership().shutdownTimeout(), exit);
      stoppingProcess
          .getBackgroundExecutor()
          .execute(
              () ->
                  Futures.handleOutcome(
                      runningNode.drainNode(),
                      (_, _) -> stoppingProcess.getControlLoop().execute(exit)));
    }
  }

  /** Powers the machine off for good: it ignores later calls of {@link #start}. */
  public void decommission() {
    isDecommissioned = true;
    machine.cutPower();
  }

  /** Starts a node that was decommissioned. */
  public void recommission() {
    isDecommissioned = false;
    start();
  }

  /** Like {@link #recommission}, as {@code server --restore-from} does. */
  public void recommissionFromBackup(InitialState backup) {
    isDecommissioned = false;
    startFromBackup(backup);
  }

  /** Returns the sum of the counters with {@code name}, over all processes so far. */
  public long getCounterTotal(String name) {
    return (long)
        meterRegistries.stream()
            .flatMap(registry -> registry.find(name).counters().stream())
            .mapToDouble(Counter::count)
            .sum();
  }

  /** Returns the value of the gauge with {@code name} in the node's latest process. */
  public double getGaugeValue(String name) {
    return meterRegistries.getLast().get(name).gauge().value();
  }

  private void startProcess(ConsensusOptions options) {
    if (machine.isRunning() || isDecommissioned) {
      return;
    }
    node = null;
    VirtualProcess process = machine.startProcess();
    this.process = process;
    meterRegistries.add(process.getMeterRegistry());

    process
        .createSerialExecutor("main")
        .execute(
            () -> {
              try {
                NodeEnvironment environment =
                    new NodeEnvironment(
                        process,
                        process.getDisk(),
                        process.getStore(),
                        process.getPeerNetwork(),
                        objectStore.connectProcess(process),
                        options.withTrustsDisks(trustsRestartedDisks()),
                        partition,
                        maxFormatVersion);
                node = Node.start(config, environment);
                endpoint = new ApiEndpoint(process, node.getApi());
                balancer.addEndpoint(endpoint);
              } catch (IOException exception) {
                process.halt("the node failed to start", exception);
              }
            });
  }
}
