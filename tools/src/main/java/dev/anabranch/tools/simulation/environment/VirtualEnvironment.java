package dev.anabranch.tools.simulation.environment;

import dev.anabranch.cluster.transport.NodeId;

/**
 * The entry point of the package: a scheduler, a network and machines.
 *
 * {@snippet :
 * VirtualEnvironment environment = new VirtualEnvironment(seed);
 * VirtualMachine machine = environment.getMachine(new NodeId("east", "east-1"));
 * VirtualProcess process = machine.startProcess();
 * startNode(process, process.getDisk(), process.getStore(), process.getPeerNetwork());
 * environment.getScheduler().runFor(Duration.ofSeconds(5));
 * machine.cutPower();
 * }
 */
public final class VirtualEnvironment {
  private final Scheduler scheduler;
  private final VirtualNetwork network;

  public VirtualEnvironment(long seed) {
    scheduler = new Scheduler(seed);
    network = new VirtualNetwork(scheduler);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public VirtualNetwork getNetwork() {
    return network;
  }

  /** Returns the machine of {@code nodeId}. The first call creates it, with an empty disk. */
  public VirtualMachine getMachine(NodeId nodeId) {
    return network.getMachine(nodeId);
  }
}
