package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.Route;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy of a group's rows over a link that delivers one chunk in 2 s. */
class SlowLinkCopyTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId ABSENT = NODES.get(2);
  private static final GroupId GROUP = GroupId.forPartition(0);

  @Test
  void finishesCopyUnderFewWrites() {
    assertThat(finishesCopy(Duration.ofSeconds(1))).isTrue();
  }

  @Test
  void finishesCopyWhileWritesOutpaceTheLink() {
    assertThat(finishesCopy(Duration.ofMillis(20))).isTrue();
  }

  private static boolean finishesCopy(Duration writeInterval) {
    var options = new ConsensusOptions(1 << 20, 2 << 20, 64 << 20, false);
    var cluster = ReplicaCluster.startCluster(1, options, NODES, 1);
    cluster.getLedger(GROUP).setLoad(Duration.ofMillis(20), 20_000);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(ABSENT).killProcess();
    cluster.waitForWrites(600);
    cluster.getLedger(GROUP).setLoad(writeInterval, 20_000);
    var _ =
        cluster
            .getNetwork()
            .delayFrames(Route.matchClass(TrafficClass.BULK), Duration.ofSeconds(1));

    cluster.startNode(ABSENT);
    cluster.getScheduler().runFor(Duration.ofSeconds(60));

    boolean isFinished = !cluster.findStatus(ABSENT, GROUP).orElseThrow().recovering();
    cluster.verifyConvergence();
    return isFinished;
  }
}
