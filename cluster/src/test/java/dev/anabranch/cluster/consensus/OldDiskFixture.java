package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Three nodes that restart on their own, old or empty disks. */
abstract class OldDiskFixture {
  static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  static final NodeId FORGETFUL = NODES.get(0);
  static final NodeId INTACT = NODES.get(1);
  static final NodeId BYSTANDER = NODES.get(2);
  static final List<NodeId> CENTRAL_NODES = ReplicaCluster.createNodeIds("central", 3);
  static final List<NodeId> WEST_NODES = ReplicaCluster.createNodeIds("west", 3);
  static final List<NodeId> REMOTE_NODES =
      Stream.concat(CENTRAL_NODES.stream(), WEST_NODES.stream()).toList();
  static final List<NodeId> GLOBAL_VOTERS =
      Stream.of(CENTRAL_NODES, WEST_NODES, NODES).flatMap(List::stream).toList();
  static final Duration WITNESS_WINDOW = Duration.ofSeconds(2);
  static final Duration EXCLUSION_TIME = Duration.ofSeconds(4);
  static final ConsensusOptions TRUSTED_DISKS = SMALL_LOG.withTrustsDisks(true);

  enum Absence {
    CUT_OFF,
    PAUSED,
    KILLED
  }

  enum DiskLoss {
    EMPTY,
    COPIED_WHILE_RUNNING,
    COPIED_WHILE_STOPPED,
    COPIED_DURING_ABSENCE
  }

  ReplicaCluster cluster;
  ConsensusOptions options = SMALL_LOG;

  @BeforeEach
  void startCluster() {
    cluster = ReplicaCluster.startCluster(1, options, NODES, 3);
    cluster.waitUntilCaughtUp();
  }

  void verifyWaitOnCopy(VirtualDisk.Image image, Runnable bystanderReturn) {
    cluster.getMachine(INTACT).killProcess();
    cluster.getMachine(FORGETFUL).killProcess();
    cluster.getScheduler().runFor(Duration.ofMillis(10));
    cluster.getMachine(FORGETFUL).getDisk().restoreImage(image);
    cluster.startNode(FORGETFUL);
    bystanderReturn.run();
    assertNoWritesFor(Duration.ofSeconds(30));

    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  /** Replaces the cluster with one that has {@code membership.trust-restarted-disks} on. */
  void trustDisks() {
    options = TRUSTED_DISKS;
    startCluster();
  }

  /** Replaces the cluster with one partition on {@code NODES} and a global group of nine voters. */
  void startGlobalCluster() {
    cluster = new ReplicaCluster(1, options);
    cluster.declareGroup(GroupId.forPartition(0), NODES);
    cluster.declareGroup(GroupId.GLOBAL_METADATA, GLOBAL_VOTERS);
    GLOBAL_VOTERS.forEach(cluster::startNode);
    cluster.waitUntilCaughtUp();
    cluster.getScheduler().runFor(WITNESS_WINDOW);
  }

  void verifyGlobalGroupSurvivesOneKillPerSite() {
    List<NodeId> killedNodes = List.of(INTACT, CENTRAL_NODES.getFirst(), WEST_NODES.getLast());
    killedNodes.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.getScheduler().runFor(Duration.ofSeconds(7));

    assertThat(isRecovering(FORGETFUL, GroupId.GLOBAL_METADATA)).isFalse();
    assertThat(isRecovering(BYSTANDER, GroupId.GLOBAL_METADATA)).isFalse();
    cluster.waitForWrites(20);
    killedNodes.forEach(cluster::startNode);
    cluster.verifyConvergence();
  }

  void restartGlobalVoterOnOldDisk(DiskLoss loss) {
    startGlobalCluster();
    VirtualMachine forgetful = cluster.getMachine(FORGETFUL);
    if (loss == DiskLoss.COPIED_WHILE_STOPPED) {
      forgetful.killProcess();
    }
    VirtualDisk.Image image = forgetful.getDisk().copyImage();
    if (loss == DiskLoss.COPIED_WHILE_STOPPED) {
      cluster.startNode(FORGETFUL);
      cluster.waitUntilCaughtUp();
    }
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    forgetful.killProcess();
    forgetful.getDisk().restoreImage(image);
    // Without a quorum, no leader admits the global replica.
    REMOTE_NODES.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.startNode(FORGETFUL);
    runUntilOnlyGlobalVoterIsRecovering(FORGETFUL);
  }

  void runUntilOnlyGlobalVoterIsRecovering(NodeId node) {
    cluster
        .getScheduler()
        .runUntil("the admission of " + node, () -> !isRecovering(node, GroupId.forPartition(0)));
    cluster.getScheduler().runFor(Duration.ofSeconds(1));
    assertThat(isRecovering(node, GroupId.GLOBAL_METADATA)).isTrue();
  }

  boolean isRecovering(NodeId node, GroupId group) {
    return cluster.findStatus(node, group).map(ReplicaStatus::recovering).orElse(true);
  }

  /** Returns the action that brings it back. */
  Runnable removeBystander(Absence absence) {
    VirtualMachine bystander = cluster.getMachine(BYSTANDER);
    return switch (absence) {
      case CUT_OFF -> cluster.getNetwork().cutRoutes(Route.matchNode(BYSTANDER))::heal;
      case PAUSED -> {
        bystander.pauseProcess();
        yield bystander::resumeProcess;
      }
      case KILLED -> {
        bystander.killProcess();
        yield () -> cluster.startNode(BYSTANDER);
      }
    };
  }

  List<VirtualDisk.Image> copyDisks(List<NodeId> nodes) {
    return nodes.stream().map(node -> cluster.getMachine(node).getDisk().copyImage()).toList();
  }

  void restoreDisks(List<NodeId> nodes, List<VirtualDisk.Image> images) {
    for (int index = 0; index < nodes.size(); index++) {
      cluster.getMachine(nodes.get(index)).getDisk().restoreImage(images.get(index));
    }
  }

  void assertNoWritesFor(Duration duration) {
    List<Long> initialCounts = cluster.getAcknowledgedCounts();
    cluster.getScheduler().runFor(duration);
    assertThat(cluster.getAcknowledgedCounts()).isEqualTo(initialCounts);
  }
}
