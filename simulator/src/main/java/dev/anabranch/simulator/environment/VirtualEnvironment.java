package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.storage.ExtentLayout;
import dev.anabranch.cluster.transport.NodeId;
import java.util.function.ToIntFunction;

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

  /** Creates an environment whose stores have no extents. */
  public VirtualEnvironment(long seed) {
    this(seed, _ -> 0);
  }

  /** {@code extentPrefixLength} is the {@link ExtentLayout#prefixLength} of every store. */
  public VirtualEnvironment(long seed, ToIntFunction<byte[]> extentPrefixLength) {
    scheduler = new Scheduler(seed);
    network =
        new VirtualNetwork(
            scheduler,
            nodeId -> new VirtualMachine(nodeId, scheduler, getNetwork(), extentPrefixLength));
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
