package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.simulator.environment.Route;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final GroupId GROUP = GroupId.forPartition(0);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(3);

  @Test
  void keepsWritesOfSingleReplicaThroughPowerCuts() {
    NodeId node = NODES.getFirst();
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, List.of(node), 2);
    for (int round = 0; round < 5; round++) {
      cluster.waitForWrites(200);
      cluster.getMachine(node).cutPower();
      cluster.startNode(node);
    }
    cluster.verifyConvergence();
    assertThat(cluster.getMachine(node).getDisk().getFilePaths()).hasSizeLessThan(5);
  }

  @Test
  void keepsWritesThroughPowerCutOfAllNodes() {
    var cluster = ReplicaCluster.startCluster(2, SMALL_LOG, NODES, 3);
    for (int round = 0; round < 5; round++) {
      cluster.waitForWrites(100);
      NODES.forEach(node -> cluster.getMachine(node).cutPower());
      NODES.forEach(cluster::startNode);
    }
    cluster.verifyConvergence();
  }

  @Test
  void electsFirstFounderOfEachGroupAtOnce() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 12);
    cluster.getScheduler().runFor(Duration.ofMillis(500));
    for (Ledger ledger : cluster.getLedgers()) {
      assertThat(ledger.getLastWriter()).isEqualTo(NODES.get(ledger.getGroup().index() % 3));
    }
  }

  @Test
  void sendsIdleFramesPerPeerNotPerGroup() {
    assertThat(countIdleFrames(120)).isLessThan(2 * countIdleFrames(12));
  }

  @Test
  void keepsLeaderWhileFollowerIsCutOffAndReturns() {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    var cut = cluster.getNetwork().cutRoutes(Route.matchOneWay(NODES.get(0), NODES.get(2)));
    cluster.waitForWrites(300);
    cut.heal();
    cluster.verifyConvergence();
    assertThat(cluster.findStatus(NODES.get(2), GROUP).orElseThrow().term()).isEqualTo(1);
  }

  @Test
  void keepsGlobalGroupThroughLossOfEachSite() {
    List<String> sites = List.of("east", "central", "west");
    List<NodeId> voters =
        sites.stream().flatMap(site -> ReplicaCluster.createNodeIds(site, 3).stream()).toList();
    var cluster = new ReplicaCluster(1, SMALL_LOG);
    cluster.getNetwork().setRoundTrip("east", "west", Duration.ofMillis(150));
    cluster.declareGroup(GroupId.GLOBAL_METADATA, voters);
    voters.forEach(cluster::startNode);
    for (String site : sites) {
      cluster.waitUntilCaughtUp();
      List<NodeId> nodes = ReplicaCluster.createNodeIds(site, 3);
      nodes.forEach(node -> cluster.getMachine(node).cutPower());
      nodes.forEach(node -> cluster.getMachine(node).getDisk().wipe());
      cluster.waitForWrites(50);
      nodes.forEach(cluster::startNode);
    }
    cluster.verifyConvergence();
    assertThat(cluster.getLedgers().getFirst().pollLongestPause()).isLessThan(MAX_PAUSE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void pausesAtMostThreeSecondsAfterSilentLossOfLeader(long seed) {
    var cluster = ReplicaCluster.startCluster(seed, ConsensusOptions.DEFAULT, NODES, 30);
    cluster.waitUntilCaughtUp();
    NodeId leader = NODES.getFirst();
    cluster.getMachine(leader).cutPower();
    cluster.waitForWrites(10);
    assertThat(cluster.getLedgers())
        .allMatch(ledger -> ledger.pollLongestPause().compareTo(MAX_PAUSE) < 0);
    cluster.startNode(leader);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void pausesAtMostTwoSecondsAfterLeaderStopsReceiving(long seed) {
    var cluster = ReplicaCluster.startCluster(seed, ConsensusOptions.DEFAULT, NODES, 30);
    cluster.waitUntilCaughtUp();

    for (NodeId follower : NODES.subList(1, NODES.size())) {
      cluster.getNetwork().cutRoutes(Route.matchOneWay(follower, NODES.getFirst()));
    }
    cluster.waitForWrites(10);

    assertThat(cluster.getLedgers().stream().map(Ledger::pollLongestPause))
        .allMatch(pause -> pause.compareTo(Duration.ofSeconds(2)) < 0);
    cluster.getNetwork().healAll();
    cluster.verifyConvergence();
  }

  @Test
  void commitsBatchThatExceedsAnyFrame() {
    var cluster = ReplicaCluster.startCluster(1, ConsensusOptions.DEFAULT, NODES, 1);
    cluster.waitUntilCaughtUp();
    Ledger ledger = cluster.getLedger(GROUP);

    ledger.padNextLink(PeerNetwork.MAX_FRAME_BYTES);
    cluster.waitForWrites(50);

    assertThat(ledger.getSessionCount()).isOne();
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10, 20, 40})
  void appliesAllOrNothingOfBatchWhoseLeaderDies(int delayMillis) {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, 1);
    cluster.waitUntilCaughtUp();
    Ledger ledger = cluster.getLedger(GROUP);
    ledger.setLoad(Duration.ofMillis(1), 8);
    cluster.waitForWrites(5);

    ledger.padNextLink(4 << 20);
    cluster.getScheduler().runFor(Duration.ofMillis(delayMillis));
    cluster.getMachine(NODES.getFirst()).cutPower();
    cluster.waitForWrites(50);

    cluster.startNode(NODES.getFirst());
    cluster.verifyConvergence();
  }

  private static long countIdleFrames(int groupCount) {
    var cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES, groupCount);
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(false));
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    long initialCount = cluster.getNetwork().getFrameCount();
    cluster.getScheduler().runFor(Duration.ofSeconds(5));
    return cluster.getNetwork().getFrameCount() - initialCount;
  }
}
