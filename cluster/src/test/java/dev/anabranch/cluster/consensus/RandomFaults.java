package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Injects overlapping faults and changes of members. It keeps to the documented fault model: one
 * disk loses data at a time. A disk can be copied at any moment.
 */
final class RandomFaults {
  private enum Fault {
    KILL,
    POWER_CUT,
    POWER_CUT_DURING_SYNC,
    SITE_POWER_CUT,
    PAUSE,
    ISOLATION,
    ONE_WAY_CUT,
    FRAME_LOSS,
    REORDERING,
    CONNECTION_RESET,
    SLOW_DISK,
    LEADERSHIP_TRANSFER,
    LEADERSHIP_TAKEOVER,
    MEMBER_CHANGE,
    DISK_COPY,
    DATA_LOSS
  }

  private final ReplicaCluster cluster;
  private final List<NodeId> nodes;
  private final SplittableRandom random;
  private final Map<NodeId, VirtualDisk.Image> oldImages = new TreeMap<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean hasLostData;

  RandomFaults(ReplicaCluster cluster, List<NodeId> nodes) {
    this.cluster = cluster;
    this.nodes = nodes;
    random = cluster.getScheduler().splitRandom();
  }

  /** Injects {@code faultCount} faults, repairs all of them, and checks the replicas. */
  void runRound(int faultCount) {
    cluster.waitUntilCaughtUp();
    NodeId copiedNode = pickElement(nodes);
    oldImages.put(copiedNode, cluster.getMachine(copiedNode).getDisk().copyImage());

    hasLostData = false;
    for (int index = 0; index < faultCount; index++) {
      injectFault(pickElement(List.of(Fault.values())), pickElement(nodes));
      runBriefly();
      while (!repairs.isEmpty() && random.nextBoolean()) {
        repairs.remove(random.nextInt(repairs.size())).run();
        runBriefly();
      }
    }
    repairs.forEach(Runnable::run);
    repairs.clear();
    nodes.forEach(this::startIfStopped);
    cluster.verifyConvergence();
  }

  private void injectFault(Fault fault, NodeId node) {
    VirtualMachine machine = cluster.getMachine(node);
    switch (fault) {
      case KILL -> stopNode(node, machine::killProcess);
      case POWER_CUT -> stopNode(node, machine::cutPower);
      case POWER_CUT_DURING_SYNC -> {
        machine.getDisk().cutPowerDuringSync(random.nextInt(1, 10));
        repairs.add(() -> startIfStopped(node));
      }
      case SITE_POWER_CUT ->
          nodes.forEach(each -> stopNode(each, cluster.getMachine(each)::cutPower));
      case PAUSE -> pauseNode(machine);
      case ISOLATION -> addNetworkFault(cluster.getNetwork().cutRoutes(Route.matchNode(node)));
      case ONE_WAY_CUT ->
          addNetworkFault(
              cluster.getNetwork().cutRoutes(Route.matchOneWay(node, pickElement(nodes))));
      case FRAME_LOSS ->
          addNetworkFault(cluster.getNetwork().dropFrames(Route.matchNode(node), 0.2));
      case REORDERING ->
          addNetworkFault(
              cluster.getNetwork().reorderFrames(Route.matchNode(node), drawDuration(3000)));
      case CONNECTION_RESET -> cluster.getNetwork().resetConnections(Route.matchNode(node));
      case SLOW_DISK -> {
        machine.getDisk().setSyncLatency(drawDuration(3000));
        repairs.add(() -> machine.getDisk().setSyncLatency(Duration.ofMillis(1)));
      }
      case LEADERSHIP_TRANSFER, LEADERSHIP_TAKEOVER, MEMBER_CHANGE -> changeGroups(fault, node);
      case DISK_COPY -> oldImages.put(node, machine.getDisk().copyImage());
      case DATA_LOSS -> loseData(node);
    }
  }

  private void stopNode(NodeId node, Runnable stop) {
    if (cluster.getMachine(node).isRunning()) {
      stop.run();
      repairs.add(() -> startIfStopped(node));
    }
  }

  private void startIfStopped(NodeId node) {
    cluster.getMachine(node).getDisk().cutPowerDuringSync(0);
    if (!cluster.getMachine(node).isRunning()) {
      cluster.startNode(node);
    }
  }

  private void pauseNode(VirtualMachine machine) {
    if (machine.isRunning()) {
      machine.pauseProcess();
      repairs.add(
          () -> {
            if (machine.isRunning()) {
              machine.resumeProcess();
            }
          });
    }
  }

  private void addNetworkFault(NetworkFault fault) {
    repairs.add(fault::heal);
  }

  private void loseData(NodeId node) {
    if (hasLostData) {
      return;
    }
    hasLostData = true;
    stopNode(node, cluster.getMachine(node)::killProcess);
    VirtualDisk disk = cluster.getMachine(node).getDisk();
    if (oldImages.containsKey(node) && random.nextInt(3) != 0) {
      disk.restoreImage(oldImages.get(node));
    } else if (random.nextBoolean()) {
      disk.wipe();
    } else {
      // Not in the last batch, where corruption cannot be told from a torn write.
      String path = disk.getFilePaths().getFirst();
      if (path.startsWith("pages/")) {
        long position = random.nextLong(1 + disk.getFileSize(path) / 2);
        disk.corruptFile(path, position);
        cluster.getLedgers().forEach(ledger -> ledger.expectCorruptPage(position / 4096));
        path =
            disk.getFilePaths().stream()
                .filter(other -> !other.startsWith("pages/"))
                .findFirst()
                .orElseThrow();
      }
      disk.corruptFile(path, random.nextLong(1 + disk.getFileSize(path) / 2));
    }
  }

  /** Takes one step in each group. A step can fail, like that of an operator. */
  private void changeGroups(Fault fault, NodeId node) {
    for (Ledger ledger : cluster.getLedgers()) {
      NodeId leader = ledger.getLastWriter();
      GroupId group = ledger.getGroup();
      ReplicaHost host = cluster.getHost(leader);
      ReplicaStatus status = cluster.findStatus(leader, group).orElse(null);
      if (status == null) {
        continue;
      }
      if (fault == Fault.LEADERSHIP_TRANSFER) {
        Futures.logUnexpectedFailure(host.transferLeadership(group, node));
      } else if (fault == Fault.LEADERSHIP_TAKEOVER) {
        Futures.logUnexpectedFailure(
            cluster.getHost(node).takeOverLeadership(group, status.term()));
      } else if (!status.learners().isEmpty()) {
        Futures.logUnexpectedFailure(host.promoteLearner(group, status.learners().getFirst()));
      } else if (!status.voters().contains(node)) {
        Futures.logUnexpectedFailure(host.addLearner(group, node));
      } else if (status.voters().size() > 3) {
        Futures.runOnSuccess(
            host.removeMember(group, node), () -> dropIfRemoved(leader, group, node));
      }
    }
  }

  private void dropIfRemoved(NodeId leader, GroupId group, NodeId node) {
    boolean isRemoved =
        cluster.findStatus(leader, group).filter(each -> !each.voters().contains(node)).isPresent();
    if (isRemoved && cluster.getMachine(node).isRunning() && random.nextBoolean()) {
      Futures.logUnexpectedFailure(cluster.getHost(node).dropReplica(group));
    }
  }

  private void runBriefly() {
    cluster.getScheduler().runFor(drawDuration(random.nextInt(4) == 0 ? 8000 : 400));
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofMillis(random.nextInt(1, maxMillis));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
