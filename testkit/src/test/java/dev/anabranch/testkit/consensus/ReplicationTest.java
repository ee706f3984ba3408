package dev.anabranch.testkit.consensus;

import static dev.anabranch.testkit.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final GroupId GROUP = GroupId.forPartition(0);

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
  void electsAnotherLeaderAfterKill() {
    var cluster = ReplicaCluster.startCluster(3, ConsensusOptions.DEFAULT, NODES, 1);
    cluster.waitForWrites(10);
    NodeId leader = cluster.getLedger(GROUP).getLastWriter();
    cluster.getMachine(leader).killProcess();
    cluster.waitForWrites(10);
    assertThat(cluster.getLedger(GROUP).getLastWriter()).isNotEqualTo(leader);
    cluster.startNode(leader);
    cluster.verifyConvergence();
  }
}
