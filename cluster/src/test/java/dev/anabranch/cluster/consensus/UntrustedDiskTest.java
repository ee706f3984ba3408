package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.raft.ElectionWait;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The faults of {@link TrustedDiskTest} with default settings. A group resumes, or waits for one
 * named node and then has every write.
 */
class UntrustedDiskTest extends OldDiskFixture {
  private static final GroupId PARTITION = GroupId.forPartition(0);
  private static final Duration WAIT_TIME = Duration.ofSeconds(30);

  @Test
  void waitsThroughRepeatedPowerCutsThatOneNodeDoesNotSurvive() {
    for (int round = 0; round < 3; round++) {
      cutPowerAndRestartSurvivors();
      assertNoWritesFor(Duration.ofSeconds(10));
    }

    verifyWaitForIntactNode();
  }

  @Test
  void waitsForNodeThatFailedAfterAnotherWentSilent() {
    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getScheduler().runFor(EXCLUSION_TIME.plus(WITNESS_WINDOW));
    cluster.getMachine(INTACT).cutPower();
    cluster.getScheduler().runFor(Duration.ofMillis(10));
    cluster.startNode(FORGETFUL);

    verifyWaitForIntactNode();
  }

  @Test
  void waitsIfOneSurvivorLostPowerEarlier() {
    cluster.getMachine(BYSTANDER).cutPower();
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cutPowerAndRestartSurvivors();

    verifyWaitForIntactNode();
  }

  @ParameterizedTest
  @CsvSource({"1200, true", "6000, true", "1200, false", "6000, false"})
  void waitsAfterPowerCutDuringStallOfOneDisk(int stallMillis, boolean hasRemoteWitnesses) {
    if (hasRemoteWitnesses) {
      startGlobalCluster();
    }
    VirtualDisk stalledDisk = cluster.getMachine(BYSTANDER).getDisk();
    stalledDisk.setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(Duration.ofMillis(stallMillis));
    stalledDisk.setSyncLatency(Duration.ofMillis(1));
    cutPowerAndRestartSurvivors();

    verifyWaitForIntactNode();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void globalGroupSurvivesLossOfOneNodePerSiteAfterRepeatedRestarts(int restartCount) {
    startGlobalCluster();
    for (int restart = 0; restart < restartCount; restart++) {
      NODES.forEach(node -> cluster.getMachine(node).killProcess());
      NODES.forEach(cluster::startNode);
      cluster.getScheduler().runUntil("the admission", () -> !isRecovering(FORGETFUL, PARTITION));
      cluster.getScheduler().runFor(Duration.ofSeconds(1));
    }

    verifyGlobalGroupSurvivesOneKillPerSite();
  }

  /** The second restart finds a current disk, on which the global replica is still the old copy. */
  @ParameterizedTest
  @EnumSource(names = {"COPIED_WHILE_RUNNING", "COPIED_WHILE_STOPPED"})
  void neverCountsGlobalVoterWhoseDiskWasOldBeforeAnEarlierRestart(DiskLoss loss) {
    restartGlobalVoterOnOldDisk(loss);

    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    NODES.forEach(cluster::startNode);
    cluster.getScheduler().runFor(WAIT_TIME);

    assertThat(isRecovering(FORGETFUL, PARTITION)).isFalse();
    assertThat(isRecovering(FORGETFUL, GroupId.GLOBAL_METADATA)).isTrue();
    REMOTE_NODES.forEach(cluster::startNode);
    cluster.verifyConvergence();
  }

  /** The node's four witnesses are the next peers in name order. */
  @Test
  void resumesWhileAllWitnessesAreDown() {
    List<NodeId> nodes = ReplicaCluster.createNodeIds("east", 6);
    cluster = new ReplicaCluster(1, options);
    for (int index = 1; index <= 4; index++) {
      cluster.declareGroup(
          GroupId.forPartition(index),
          List.of(nodes.getFirst(), nodes.get(index), nodes.getLast()));
    }
    nodes.forEach(cluster::startNode);
    cluster.waitUntilCaughtUp();
    nodes.subList(1, 5).forEach(node -> cluster.getMachine(node).killProcess());
    cluster.getScheduler().runFor(EXCLUSION_TIME);

    cluster.getMachine(nodes.getFirst()).killProcess();
    cluster.startNode(nodes.getFirst());

    cluster.waitForWrites(20);
  }

  private void cutPowerAndRestartSurvivors() {
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
  }

  private void verifyWaitForIntactNode() {
    long acknowledgedCount = cluster.getLedger(PARTITION).getAcknowledgedCount();
    cluster.getScheduler().runFor(WAIT_TIME);
    assertThat(cluster.getLedger(PARTITION).getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(cluster.findStatus(BYSTANDER, PARTITION).orElseThrow().electionWait())
        .isEqualTo(new ElectionWait(List.of(INTACT), List.of()));

    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }
}
