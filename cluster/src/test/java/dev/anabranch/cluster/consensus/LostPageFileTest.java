package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.transport.NodeId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that starts with its log and its rows, but without all of its page file. */
final class LostPageFileTest {
  private static final GroupId GROUP = GroupId.forPartition(0);
  private static final String PAGE_FILE = "pages/" + GROUP.getNumber();
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final NodeId INTACT = NODES.get(0);
  private static final NodeId DAMAGED = NODES.get(1);
  private static final NodeId LAGGING = NODES.get(2);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void copyStartsAgainAfterAKill(int seed) throws IOException {
    ReplicaCluster cluster = startCluster(seed, ReplicaCluster.SMALL_LOG);
    var machine = cluster.getMachine(DAMAGED);
    machine.killProcess();
    long formerSize = machine.getDisk().getFileSize(PAGE_FILE);
    machine.getDisk().deleteFile(PAGE_FILE);
    cluster.startNode(DAMAGED);
    machine.killProcess();
    // The first write of a late page gives the file its former size.
    try (DiskFile file = machine.startProcess().getDisk().openFile(PAGE_FILE)) {
      file.write(formerSize - 1, ByteBuffer.allocate(1));
    }
    machine.killProcess();

    cluster.startNode(DAMAGED);

    cluster.verifyConvergence();
    assertThat(cluster.getCounter(DAMAGED, "anabranch.consensus.transferred.bytes")).isPositive();
  }

  @Test
  void attestedVoterElectsNoLogThatLacksItsEntries() {
    ReplicaCluster cluster = startCluster(1, ReplicaCluster.SMALL_LOG.withTrustsDisks(true));
    stopWithUnappliedEntries(cluster);

    cluster.startNode(DAMAGED);
    cluster.startNode(LAGGING);

    assertNoLeaderIsElected(cluster);
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void voterElectsNoLogThatLacksItsEntriesWithAnEmptyVoter() {
    ReplicaCluster cluster = startCluster(1, ReplicaCluster.SMALL_LOG);
    stopWithUnappliedEntries(cluster);
    var image = cluster.getMachine(INTACT).getDisk().copyImage();
    cluster.getMachine(INTACT).getDisk().wipe();

    NODES.forEach(cluster::startNode);

    assertNoLeaderIsElected(cluster);
    cluster.getMachine(INTACT).killProcess();
    cluster.getMachine(INTACT).getDisk().restoreImage(image);
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  /** The damaged voter has the longest log and cannot lead, so it must not block the others. */
  @Test
  void intactVotersElectALeaderWithoutAnUncommittedEntryOfTheDamagedOne() {
    ReplicaCluster cluster = startCluster(1, ReplicaCluster.SMALL_LOG);
    NodeId leader = cluster.getLedger(GROUP).getLastWriter();
    NODES.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> cluster.getMachine(node).killProcess());
    cluster.getScheduler().runFor(Duration.ofMillis(500));
    cluster.getMachine(leader).killProcess();
    cluster.getMachine(leader).getDisk().deleteFile(PAGE_FILE);

    NODES.forEach(cluster::startNode);

    cluster.verifyConvergence();
  }

  private static ReplicaCluster startCluster(long seed, ConsensusOptions options) {
    ReplicaCluster cluster = ReplicaCluster.startCluster(seed, options, NODES, 1);
    cluster.getLedger(GROUP).enablePages();
    cluster.waitForWrites(600);
    return cluster;
  }

  /** Two nodes acknowledge writes that the third lacks. One of them then loses its last page. */
  private static void stopWithUnappliedEntries(ReplicaCluster cluster) {
    Ledger ledger = cluster.getLedger(GROUP);
    ledger.setWriting(false);
    cluster.getScheduler().runFor(Duration.ofSeconds(35));
    cluster.getMachine(LAGGING).killProcess();
    ledger.setWriting(true);
    cluster.waitForWrites(3);
    cluster.getMachine(INTACT).killProcess();
    cluster.getMachine(DAMAGED).killProcess();
    cluster.getMachine(DAMAGED).getDisk().truncateFile(PAGE_FILE, 4096);
  }

  private static void assertNoLeaderIsElected(ReplicaCluster cluster) {
    int sessionCount = cluster.getLedger(GROUP).getSessionCount();
    cluster.getScheduler().runFor(Duration.ofSeconds(30));
    assertThat(cluster.getLedger(GROUP).getSessionCount()).isEqualTo(sessionCount);
  }
}
