package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.Route;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId LEADER = NODES.get(0);
  private static final NodeId ABSENT = NODES.get(2);
  private static final GroupId GROUP = GroupId.forPartition(0);
  private static final String TRANSFERS = "anabranch.consensus.transfers";
  private static final String TRANSFERRED_BYTES = "anabranch.consensus.transferred.bytes";
  private static final int VALUE_BYTES = 1000;
  private static final int STATE_BYTES = Ledger.WINDOW * VALUE_BYTES;
  private static final int TRANSFER_BYTES_PER_SECOND = 20_000;
  private static final ConsensusOptions SLOW_TRANSFER =
      new ConsensusOptions(16 << 10, 64 << 10, TRANSFER_BYTES_PER_SECOND, false);

  @Test
  void catchesUpFromLogOnDiskAfterShortAbsenceAndChangeOfLeader() {
    var options = new ConsensusOptions(64 << 10, 16 << 20, 1 << 20, false);
    var cluster = ReplicaCluster.startCluster(1, options, NODES, 1);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(10), VALUE_BYTES);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(ABSENT).cutPower();
    cluster.waitForWrites(4000);
    cluster
        .getScheduler()
        .awaitResult(cluster.getHost(LEADER).transferLeadership(GROUP, NODES.get(1)));
    cluster.startNode(ABSENT);
    cluster.verifyConvergence();

    assertThat(cluster.getCounter(ABSENT, TRANSFERS)).isZero();
    cluster.waitForWrites(300);
    NODES.forEach(node -> assertThat(countSegments(cluster, node)).isLessThan(8));
  }

  @Test
  void copiesStateWithinRateLimitWhileLogOutrunsRetention() {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    assertThat(countSegments(cluster, LEADER)).isLessThan(12);
    long startNanos = cluster.getScheduler().getNowNanos();
    cluster.startNode(ABSENT);
    cluster.waitUntilCaughtUp();

    double seconds = (double) (cluster.getScheduler().getNowNanos() - startNanos) / 1e9;
    // A chunk ends with the row that reaches its limit, and here a chunk is about one row.
    assertThat(cluster.getCounter(ABSENT, TRANSFERRED_BYTES) / seconds)
        .isBetween(1.0, 2.0 * TRANSFER_BYTES_PER_SECOND);
    assertThat(cluster.getCounter(ABSENT, TRANSFERS)).isEqualTo(1);
    cluster.verifyConvergence();
  }

  @Test
  void finishesCopyWhileWritesOutpaceRateLimit() {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(4), VALUE_BYTES);
    cluster.startNode(ABSENT);
    cluster.getScheduler().runFor(Duration.ofSeconds(30));

    assertThat(cluster.findStatus(ABSENT, GROUP).orElseThrow().recovering()).isFalse();
    cluster.verifyConvergence();
  }

  @Test
  void finishesCopyOverSlowLinkWhileLogAdvances() {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(2), 8);
    cluster.waitForWrites(Ledger.WINDOW);
    cluster.getNetwork().reorderFrames(Route.matchClass(TrafficClass.BULK), Duration.ofSeconds(1));
    cluster.startNode(ABSENT, SMALL_LOG);
    cluster.getScheduler().runFor(Duration.ofSeconds(10));

    assertThat(cluster.findStatus(ABSENT, GROUP).orElseThrow().recovering()).isFalse();
    cluster.verifyConvergence();
  }

  @Test
  void refusesChunksOfLeaderThatHasAppliedLess() {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(5), VALUE_BYTES);
    var pause = cluster.getScheduler().awaitResult(cluster.getHost(LEADER).openSnapshot(GROUP));
    cluster.startNode(ABSENT);
    cluster.getScheduler().runFor(Duration.ofMillis(900));
    pause.close();
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    cluster.verifyConvergence();
  }

  @Test
  void resumesWithMemberThatMustCopyStateAfterOtherFollowerDied() {
    var cluster = ReplicaCluster.startCluster(1, SLOW_TRANSFER.withTrustsDisks(true), NODES, 1);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    cluster.waitUntilCaughtUp();
    var cut = cluster.getNetwork().cutRoutes(Route.matchNode(ABSENT));
    cluster.waitForWrites(600);
    cluster.getMachine(NODES.get(1)).cutPower();
    cluster.getScheduler().runFor(Duration.ofSeconds(5));
    cut.heal();
    List<Long> initialCounts = cluster.getAcknowledgedCounts();
    waitForTransferredBytes(cluster, STATE_BYTES / 2);
    assertThat(cluster.getAcknowledgedCounts()).isEqualTo(initialCounts);

    cluster.waitForWrites(50);
    cluster.startNode(NODES.get(1));
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterPowerCutDuringCopyThatAnotherNodeDoesNotSurvive(boolean hasLostDisk) {
    ReplicaCluster cluster = startClusterAfterLongAbsence(SLOW_TRANSFER.withTrustsDisks(true));
    if (hasLostDisk) {
      cluster.getMachine(ABSENT).getDisk().wipe();
    }
    cluster.startNode(ABSENT);
    waitForTransferredBytes(cluster, STATE_BYTES * 3 / 4);

    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(NODES.get(1));
    cluster.startNode(ABSENT);
    cluster.waitForWrites(50);

    cluster.startNode(LEADER);
    cluster.verifyConvergence();
  }

  @Test
  void waitsForFollowerThatDiedWhileTheOtherWasExcluded() {
    var cluster = ReplicaCluster.startCluster(1, SLOW_TRANSFER, NODES, 1);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    cluster.waitUntilCaughtUp();
    var cut = cluster.getNetwork().cutRoutes(Route.matchNode(ABSENT));
    cluster.waitForWrites(600);
    cluster.getMachine(NODES.get(1)).cutPower();
    cluster.getScheduler().runFor(Duration.ofSeconds(5));
    cut.heal();

    verifyWaitForNode(cluster, NODES.get(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsAfterPowerCutDuringCopyThatAnotherNodeDoesNotSurvive(boolean hasLostDisk) {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    if (hasLostDisk) {
      cluster.getMachine(ABSENT).getDisk().wipe();
    }
    cluster.startNode(ABSENT);
    waitForTransferredBytes(cluster, STATE_BYTES * 3 / 4);

    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(NODES.get(1));
    cluster.startNode(ABSENT);

    verifyWaitForNode(cluster, LEADER);
  }

  private static void verifyWaitForNode(ReplicaCluster cluster, NodeId awaitedNode) {
    List<Long> initialCounts = cluster.getAcknowledgedCounts();
    cluster.getScheduler().runFor(Duration.ofSeconds(30));
    assertThat(cluster.getAcknowledgedCounts()).isEqualTo(initialCounts);

    cluster.startNode(awaitedNode);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resumesAfterAnotherNodeDiesDuringCopy(int deadIndex) {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    cluster.startNode(ABSENT);
    waitForTransferredBytes(cluster, STATE_BYTES / 4);

    cluster.getMachine(NODES.get(deadIndex)).cutPower();
    cluster.waitForWrites(50);

    cluster.startNode(NODES.get(deadIndex));
    cluster.verifyConvergence();
  }

  @Test
  void resumesCopyAfterRestartOfBothSides() {
    ReplicaCluster cluster = startClusterAfterLongAbsence();
    cluster.getLedger(GROUP).setWriting(false);
    cluster.startNode(ABSENT);
    waitForTransferredBytes(cluster, STATE_BYTES * 3 / 4);
    cluster.flushStore(ABSENT);
    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    NODES.forEach(cluster::startNode);
    cluster.getScheduler().runFor(Duration.ofSeconds(20));

    assertThat(cluster.getCounter(ABSENT, TRANSFERS)).isZero();
    assertThat(cluster.getCounter(ABSENT, TRANSFERRED_BYTES)).isBetween(1.0, STATE_BYTES / 2.0);
    cluster.getLedger(GROUP).setWriting(true);
    cluster.verifyConvergence();
  }

  @Test
  void truncatesLogPastIdleGroupAndGroupWithoutQuorum() {
    var cluster = new ReplicaCluster(1, SMALL_LOG);
    GroupId idleGroup = GroupId.forPartition(1);
    GroupId stuckGroup = GroupId.forPartition(2);
    cluster.declareGroup(GROUP, List.of(LEADER));
    cluster.declareGroup(idleGroup, List.of(LEADER));
    cluster.declareGroup(stuckGroup, NODES);
    NODES.forEach(cluster::startNode);
    cluster.waitForWrites(50);
    cluster.getLedger(idleGroup).setWriting(false);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    var cut = cluster.getNetwork().cutRoutes(Route.matchOneWay(NODES.get(1), LEADER));
    cluster.getMachine(ABSENT).cutPower();
    cluster.getScheduler().runFor(Duration.ofSeconds(60));

    assertThat(countSegments(cluster, LEADER)).isLessThan(14);
    cut.heal();
    cluster.getMachine(LEADER).cutPower();
    cluster.startNode(LEADER);
    cluster.startNode(ABSENT);
    cluster.getLedger(idleGroup).setWriting(true);
    cluster.verifyConvergence();
  }

  @Test
  void commitsBurstThatExceedsTheRetainedLogOnSlowDisks() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(ABSENT).killProcess();
    NODES.forEach(
        node -> cluster.getMachine(node).getDisk().setSyncLatency(Duration.ofMillis(100)));
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(2), 30_000);
    cluster.getScheduler().runFor(Duration.ofMillis(200));
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);

    cluster.waitForWrites(300);
    cluster.startNode(ABSENT);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void stopsRewritingUncommittedEntriesThatExceedTheRetainedLog(int groupCount) {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, groupCount);
    cluster.waitUntilCaughtUp();
    for (int index = 0; index < groupCount; index++) {
      GroupId group = GroupId.forPartition(index);
      NodeId leader = requireNonNull(cluster.findStatus(LEADER, group).orElseThrow().leader());
      cluster.getScheduler().awaitResult(cluster.getHost(leader).transferLeadership(group, LEADER));
    }
    cluster.waitForWrites(10);
    for (int index = 0; index < groupCount; index++) {
      cluster.getLedger(GroupId.forPartition(index)).setLoad(Duration.ofMillis(20), 30_000);
    }
    NODES.subList(1, 3).forEach(node -> cluster.getMachine(node).cutPower());
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    List<String> segmentPaths = cluster.getMachine(LEADER).getDisk().getFilePaths();

    cluster.getScheduler().runFor(Duration.ofSeconds(20));

    assertThat(segmentPaths).hasSizeGreaterThan(8);
    assertThat(cluster.getMachine(LEADER).getDisk().getFilePaths())
        .contains(segmentPaths.get(segmentPaths.size() - 4));
    NODES.subList(1, 3).forEach(cluster::startNode);
    for (int index = 0; index < groupCount; index++) {
      cluster.getLedger(GroupId.forPartition(index)).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    }
    cluster.verifyConvergence();
  }

  @Test
  void copiesStateIfLeadersOldSegmentIsCorrupt() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(ABSENT).killProcess();
    cluster.waitForWrites(300);
    cluster.getLedger(GROUP).setWriting(false);
    String path = cluster.getMachine(LEADER).getDisk().getFilePaths().get(1);
    for (int position = 100; position < 2000; position += 20) {
      cluster.getMachine(LEADER).getDisk().corruptFile(path, position);
    }
    cluster.startNode(ABSENT);
    cluster.getLedger(GROUP).setWriting(true);
    cluster.verifyConvergence();
    assertThat(cluster.getCounter(ABSENT, TRANSFERS)).isEqualTo(1);
  }

  private static ReplicaCluster startClusterAfterLongAbsence() {
    return startClusterAfterLongAbsence(SLOW_TRANSFER);
  }

  private static ReplicaCluster startClusterAfterLongAbsence(ConsensusOptions options) {
    var cluster = ReplicaCluster.startCluster(1, options, NODES, 1);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(40), VALUE_BYTES);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(ABSENT).killProcess();
    cluster.waitForWrites(600);
    return cluster;
  }

  private static void waitForTransferredBytes(ReplicaCluster cluster, int byteCount) {
    cluster
        .getScheduler()
        .runUntil("chunks", () -> cluster.getCounter(ABSENT, TRANSFERRED_BYTES) >= byteCount);
  }

  private static int countSegments(ReplicaCluster cluster, NodeId node) {
    return cluster.getMachine(node).getDisk().getFilePaths().size();
  }
}
