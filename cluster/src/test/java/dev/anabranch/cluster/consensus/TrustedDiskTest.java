package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with {@code membership.trust-restarted-disks} on. */
class TrustedDiskTest extends OldDiskFixture {
  @BeforeEach
  @Override
  void startCluster() {
    options = TRUSTED_DISKS;
    super.startCluster();
  }

  @Test
  void resumesAfterPowerCutThatOneNodeDoesNotSurvive() {
    for (int round = 0; round < 3; round++) {
      cluster.getScheduler().runFor(WITNESS_WINDOW);
      NODES.stream()
          .map(cluster::getMachine)
          .filter(VirtualMachine::isRunning)
          .forEach(VirtualMachine::cutPower);
      cluster.startNode(FORGETFUL);
      cluster.startNode(BYSTANDER);
      cluster.waitForWrites(20);
    }
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void resumesAfterRestartWhileAnotherNodeIsDead() {
    cluster.getMachine(INTACT).cutPower();
    cluster.waitForWrites(100);
    cluster.getMachine(FORGETFUL).killProcess();
    cluster.startNode(FORGETFUL);
    cluster.waitForWrites(100);
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void resumesIfBothWitnessesSawNodeGoSilentBeforeOneDied() {
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getScheduler().runFor(WITNESS_WINDOW.multipliedBy(2));
    cluster.getMachine(INTACT).cutPower();
    cluster.startNode(FORGETFUL);
    cluster.waitForWrites(100);
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void attestsNodeWhoseDiskWasStalledAtPowerCut() {
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cluster.getMachine(INTACT).cutPower();
    cluster.getMachine(FORGETFUL).getDisk().setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(WITNESS_WINDOW.multipliedBy(3));
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.getMachine(FORGETFUL).getDisk().setSyncLatency(Duration.ofMillis(1));
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    cluster.getScheduler().runFor(Duration.ofSeconds(7));

    assertThat(cluster.getHost(FORGETFUL).getStatuses()).noneMatch(ReplicaStatus::recovering);
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @CsvSource({"1200, true", "2500, true", "1200, false", "2500, false"})
  void resumesAfterPowerCutDuringStallOfWitness(int stallMillis, boolean hasRemoteWitnesses) {
    if (hasRemoteWitnesses) {
      startGlobalCluster();
    }
    VirtualDisk witnessDisk = cluster.getMachine(BYSTANDER).getDisk();
    witnessDisk.setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(Duration.ofMillis(stallMillis));
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    witnessDisk.setSyncLatency(Duration.ofMillis(1));
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    cluster.getScheduler().runFor(Duration.ofSeconds(7));

    assertThat(isRecovering(FORGETFUL, GroupId.forPartition(0))).isFalse();
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void neverAttestsDiskThatWasDeclaredRestored() {
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(FORGETFUL, options.withRestored(true));
    cluster.startNode(BYSTANDER);
    assertNoWritesFor(Duration.ofSeconds(15));

    cluster.getMachine(FORGETFUL).killProcess();
    cluster.startNode(FORGETFUL);
    assertNoWritesFor(Duration.ofSeconds(15));

    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void refusesOldDiskThatOnlyWitnessAtAnotherSiteHasSeenRunOn() {
    var observer = new NodeId("west", "west-1");
    cluster.declareGroup(GroupId.GLOBAL_METADATA, List.of(FORGETFUL, INTACT, observer));
    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    NODES.forEach(cluster::startNode);
    cluster.startNode(observer);
    cluster.waitUntilCaughtUp();
    cluster.getScheduler().runFor(WITNESS_WINDOW);

    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.getMachine(BYSTANDER).killProcess();
    cluster.waitForWrites(50);
    cluster.getMachine(INTACT).killProcess();
    cluster.getMachine(FORGETFUL).killProcess();
    cluster.getScheduler().runFor(Duration.ofSeconds(1));
    cluster.getMachine(FORGETFUL).getDisk().restoreImage(image);
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);

    assertNoWritesFor(Duration.ofSeconds(30));
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void attestsGlobalVotersThatRestartAgainBeforeTheirAdmission(int restartCount) {
    startGlobalCluster();
    for (int restart = 0; restart < restartCount; restart++) {
      NODES.forEach(node -> cluster.getMachine(node).killProcess());
      NODES.forEach(cluster::startNode);
      runUntilOnlyGlobalVoterIsRecovering(FORGETFUL);
    }

    verifyGlobalGroupSurvivesOneKillPerSite();
  }

  /** The second restart finds a current disk, on which the global replica is still the old copy. */
  @ParameterizedTest
  @EnumSource(names = {"COPIED_WHILE_RUNNING", "COPIED_WHILE_STOPPED"})
  void neverAttestsGlobalVoterWhoseDiskWasOldBeforeAnEarlierRestart(DiskLoss loss) {
    restartGlobalVoterOnOldDisk(loss);

    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    cluster.getScheduler().runFor(Duration.ofSeconds(15));

    assertThat(isRecovering(FORGETFUL, GroupId.forPartition(0))).isFalse();
    assertThat(isRecovering(FORGETFUL, GroupId.GLOBAL_METADATA)).isTrue();
    cluster.startNode(INTACT);
    REMOTE_NODES.forEach(cluster::startNode);
    cluster.verifyConvergence();
  }

  @Test
  void trustedDisksResumeIfOneSurvivorLostPowerEarlier() {
    cluster.getMachine(BYSTANDER).cutPower();
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    cluster.waitForWrites(20);

    cluster.startNode(INTACT);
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
    nodes.subList(0, 5).forEach(node -> cluster.getMachine(node).killProcess());

    cluster.startNode(nodes.getFirst());

    cluster.waitForWrites(20);
  }
}
