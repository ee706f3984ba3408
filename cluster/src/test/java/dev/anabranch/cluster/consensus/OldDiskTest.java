package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.raft.ElectionWait;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With default settings, a restarted replica counts only on proof. */
class OldDiskTest extends OldDiskFixture {

  static Stream<Arguments> getHardCases() {
    return Stream.of(Absence.values())
        .flatMap(absence -> Stream.of(DiskLoss.values()).map(loss -> Arguments.of(absence, loss)));
  }

  @Test
  void reportsReplicasAsRecoveringBeforeTheirFirstCycle() {
    cluster.getMachine(FORGETFUL).killProcess();
    cluster.startNode(FORGETFUL);

    assertThat(cluster.getHost(FORGETFUL).getStatuses())
        .hasSize(cluster.getLedgers().size())
        .allMatch(ReplicaStatus::recovering);
  }

  @ParameterizedTest
  @MethodSource("getHardCases")
  void waitsForOnlyReplicaThatStillHasWrite(Absence absence, DiskLoss loss) {
    VirtualMachine forgetful = cluster.getMachine(FORGETFUL);
    if (loss == DiskLoss.COPIED_WHILE_STOPPED) {
      forgetful.killProcess();
    }
    VirtualDisk.Image image = forgetful.getDisk().copyImage();
    if (loss == DiskLoss.COPIED_WHILE_STOPPED) {
      cluster.startNode(FORGETFUL);
      cluster.waitUntilCaughtUp();
    } else if (absence == Absence.KILLED) {
      cluster.getScheduler().runFor(WITNESS_WINDOW);
    }
    Runnable bystanderReturn = removeBystander(absence);
    if (loss == DiskLoss.COPIED_DURING_ABSENCE) {
      cluster.getScheduler().runFor(absence == Absence.KILLED ? WITNESS_WINDOW : Duration.ZERO);
      image = forgetful.getDisk().copyImage();
    }
    cluster.waitForWrites(50);
    cluster.getMachine(INTACT).killProcess();
    forgetful.killProcess();
    cluster.getScheduler().runFor(Duration.ofMillis(10));
    if (loss == DiskLoss.EMPTY) {
      forgetful.getDisk().wipe();
    } else {
      forgetful.getDisk().restoreImage(image);
    }
    cluster.startNode(FORGETFUL);
    bystanderReturn.run();

    assertNoWritesFor(Duration.ofSeconds(30));
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  /**
   * A disk heartbeat takes up to 200 ms to be written, and as long again to be durable at the
   * witness.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 300, 400})
  void refusesCopyFromHalfASecondBeforeOnlyWitnessStopped(int phaseMillis) {
    cluster.getScheduler().runFor(WITNESS_WINDOW.plusMillis(phaseMillis));
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.getScheduler().runFor(Duration.ofMillis(500));
    cluster.getMachine(BYSTANDER).cutPower();
    cluster.waitForWrites(50);
    cluster.getMachine(INTACT).cutPower();
    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getMachine(FORGETFUL).getDisk().restoreImage(image);
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);

    assertNoWritesFor(Duration.ofSeconds(15));
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void refusesOldDiskIfWitnessWasCutOffFromThatNodeOnly() {
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.getNetwork().cutRoutes(Route.matchOneWay(FORGETFUL, BYSTANDER));
    cluster.waitForWrites(100);
    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getScheduler().runFor(WITNESS_WINDOW.multipliedBy(2));
    cluster.getMachine(INTACT).cutPower();
    cluster.getScheduler().runFor(Duration.ofMillis(10));
    cluster.getMachine(FORGETFUL).getDisk().restoreImage(image);
    cluster.getNetwork().healAll();
    cluster.startNode(FORGETFUL);

    assertNoWritesFor(Duration.ofSeconds(30));
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopyFromOneSecondAfterLocalWitnessStopped(boolean hasRemoteWitnesses) {
    if (hasRemoteWitnesses) {
      startGlobalCluster();
    }
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cluster.getMachine(BYSTANDER).cutPower();
    cluster.getScheduler().runFor(Duration.ofSeconds(1));
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.getScheduler().runFor(Duration.ofMillis(300));
    cluster.getMachine(INTACT).cutPower();
    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getMachine(FORGETFUL).getDisk().restoreImage(image);
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    cluster.getScheduler().runFor(Duration.ofSeconds(15));

    assertThat(isRecovering(FORGETFUL, GroupId.forPartition(0))).isTrue();
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  /** No witness has seen anything after the copy. */
  @ParameterizedTest
  @EnumSource
  void refusesCopyFromTheMomentAtWhichOnlyWitnessLeft(Absence absence) {
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.getNetwork().resetConnections(Route.matchNode(BYSTANDER));
    Runnable bystanderReturn = removeBystander(absence);
    cluster.waitForWrites(50);

    verifyWaitOnCopy(image, bystanderReturn);
  }

  @Test
  void refusesCopyOfStoppedNodeThatRanAgainWithoutItsWitness() {
    cluster.getMachine(FORGETFUL).killProcess();
    cluster.getScheduler().runFor(EXCLUSION_TIME);
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    Runnable bystanderReturn = removeBystander(Absence.CUT_OFF);
    cluster.startNode(FORGETFUL);
    cluster.getScheduler().runFor(Duration.ofSeconds(10));

    verifyWaitOnCopy(image, bystanderReturn);
  }

  @Test
  void refusesCopyOfStoppedSite() {
    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    VirtualDisk.Image image = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    cluster.startNode(FORGETFUL);
    cluster.startNode(INTACT);
    cluster.getScheduler().runFor(Duration.ofSeconds(10));

    verifyWaitOnCopy(image, () -> cluster.startNode(BYSTANDER));
  }

  /** The copies say that the intact node is excluded, but it has been included since. */
  @Test
  void refusesTwoCopiesFromWhileTheThirdNodeWasDown() {
    cluster.getMachine(INTACT).killProcess();
    cluster.getScheduler().runFor(EXCLUSION_TIME);
    VirtualDisk.Image firstImage = cluster.getMachine(FORGETFUL).getDisk().copyImage();
    VirtualDisk.Image secondImage = cluster.getMachine(BYSTANDER).getDisk().copyImage();
    cluster.startNode(INTACT);
    cluster.waitUntilCaughtUp();
    NODES.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.getMachine(BYSTANDER).getDisk().restoreImage(secondImage);

    verifyWaitOnCopy(firstImage, () -> cluster.startNode(BYSTANDER));
  }

  static Stream<Arguments> getRestartCases() {
    return Stream.of(Absence.values())
        .flatMap(
            absence -> Stream.of("own", "old", "empty").map(disk -> Arguments.of(absence, disk)));
  }

  @ParameterizedTest
  @MethodSource("getRestartCases")
  void resumesWithAnyDiskWhileAnotherNodeIsAbsent(Absence absence, String disk) {
    VirtualMachine forgetful = cluster.getMachine(FORGETFUL);
    VirtualDisk.Image image = forgetful.getDisk().copyImage();
    Runnable bystanderReturn = removeBystander(absence);
    cluster.getScheduler().runFor(EXCLUSION_TIME.plus(WITNESS_WINDOW));

    // No connection closes, as when the kernel takes long to free a killed process's memory.
    forgetful.cutPower();
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    if (disk.equals("old")) {
      forgetful.getDisk().restoreImage(image);
    } else if (disk.equals("empty")) {
      forgetful.getDisk().wipe();
    }
    cluster.startNode(FORGETFUL);
    cluster.waitForWrites(50);
    cluster.getMachine(INTACT).killProcess();
    cluster.startNode(INTACT);
    cluster.waitForWrites(50);

    bystanderReturn.run();
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsLeaderWithNodeThatIsStillCatchingUp(boolean trustsDisks) {
    if (trustsDisks) {
      trustDisks();
    }
    cluster.getMachine(BYSTANDER).killProcess();
    cluster.getScheduler().runFor(EXCLUSION_TIME);
    VirtualDisk slowDisk = cluster.getMachine(BYSTANDER).getDisk();
    cluster.startNode(BYSTANDER);
    // Each sync takes at least half of this, so none ends before the next failure.
    slowDisk.setSyncLatency(Duration.ofSeconds(2));
    cluster.getScheduler().runFor(Duration.ofMillis(900));
    assertThat(cluster.getHost(BYSTANDER).getStatuses()).allMatch(ReplicaStatus::recovering);

    cluster.getMachine(FORGETFUL).killProcess();
    slowDisk.setSyncLatency(Duration.ofMillis(1));
    cluster.waitForWrites(50);

    cluster.startNode(FORGETFUL);
    cluster.verifyConvergence();
  }

  /** The end of an exclusion needs both other disks, and the admission only the leader's. */
  @Test
  void survivesAnotherFailureOnceReturnedNodeHasRecovered() {
    cluster = ReplicaCluster.startCluster(1, options, NODES, 1);
    cluster.waitUntilCaughtUp();
    cluster.getMachine(BYSTANDER).killProcess();
    cluster.getScheduler().runFor(EXCLUSION_TIME);
    cluster.getMachine(INTACT).getDisk().setSyncLatency(Duration.ofSeconds(1));
    cluster.startNode(BYSTANDER);
    cluster
        .getScheduler()
        .runUntil("recovery", () -> !isRecovering(BYSTANDER, GroupId.forPartition(0)));

    cluster.getMachine(FORGETFUL).cutPower();
    cluster.getMachine(INTACT).getDisk().setSyncLatency(Duration.ofMillis(1));

    cluster.waitForWrites(50);
  }

  @Test
  void resumesAfterRestartWhileDiskOfAnotherNodeHangs() {
    verifyRestartWhileDiskHangs(false);
  }

  @Test
  void idleGroupResumesAfterRestartWhileDiskOfAnotherNodeHangs() {
    verifyRestartWhileDiskHangs(true);
  }

  /** Each of the three nodes leads one group. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleGroupsResumeAfterLongAbsenceWhileDiskOfAnotherNodeHangs(boolean isRestart) {
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(false));
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cluster.getMachine(BYSTANDER).getDisk().setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(Duration.ofMillis(15_500));
    VirtualMachine absent = cluster.getMachine(FORGETFUL);
    if (isRestart) {
      absent.killProcess();
      cluster.getScheduler().runFor(WITNESS_WINDOW);
      cluster.startNode(FORGETFUL);
    } else {
      absent.pauseProcess();
      cluster.getScheduler().runFor(EXCLUSION_TIME);
      absent.resumeProcess();
    }

    // A virtual sync ends after 15 s, so later writes would prove nothing.
    List<Long> initialCounts = cluster.getAcknowledgedCounts();
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(true));
    cluster.getScheduler().runFor(Duration.ofSeconds(8));

    assertThat(cluster.getAcknowledgedCounts())
        .zipSatisfy(initialCounts, (count, initial) -> assertThat(count).isGreaterThan(initial));
  }

  @Test
  void resumesWhenDiskRecoversFromHangDuringWhichAnotherNodeDied() {
    VirtualDisk hangingDisk = cluster.getMachine(BYSTANDER).getDisk();
    hangingDisk.setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(Duration.ofSeconds(10));

    cluster.getMachine(FORGETFUL).cutPower();
    hangingDisk.setSyncLatency(Duration.ofMillis(1));

    cluster.waitForWrites(50);
    cluster.startNode(FORGETFUL);
    cluster.verifyConvergence();
  }

  private void verifyRestartWhileDiskHangs(boolean isIdle) {
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(!isIdle));
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    cluster.getMachine(BYSTANDER).getDisk().setSyncLatency(Duration.ofMinutes(10));
    cluster.getScheduler().runFor(Duration.ofSeconds(20));

    cluster.getMachine(FORGETFUL).killProcess();
    cluster.startNode(FORGETFUL);
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(true));
    // A virtual sync ends after 15 s, so a later election would prove nothing.
    cluster.getScheduler().runFor(Duration.ofSeconds(7));
    assertThat(cluster.getHost(FORGETFUL).getStatuses()).noneMatch(ReplicaStatus::recovering);
    cluster.waitForWrites(50);

    cluster.getMachine(BYSTANDER).killProcess();
    cluster.getMachine(BYSTANDER).getDisk().setSyncLatency(Duration.ofMillis(1));
    cluster.startNode(BYSTANDER);
    cluster.verifyConvergence();
  }

  @Test
  void countsVoterThatOnlyTheFailedLeaderCouldNotReach() {
    cluster = ReplicaCluster.startCluster(1, options, NODES, 1);
    cluster.waitUntilCaughtUp();
    cluster.getNetwork().cutRoutes(Route.matchOneWay(FORGETFUL, BYSTANDER));
    cluster.getNetwork().cutRoutes(Route.matchOneWay(BYSTANDER, FORGETFUL));
    cluster.getScheduler().runFor(Duration.ofSeconds(10));

    cluster.getMachine(FORGETFUL).cutPower();

    cluster.waitForWrites(50);
  }

  @Test
  void waitsAfterPowerCutThatOneNodeDoesNotSurviveUntilItIsReplaced() {
    NODES.forEach(node -> cluster.getMachine(node).cutPower());
    cluster.startNode(FORGETFUL);
    cluster.startNode(BYSTANDER);
    assertNoWritesFor(Duration.ofSeconds(30));
    assertThat(cluster.getHost(BYSTANDER).getStatuses())
        .extracting(ReplicaStatus::electionWait)
        .containsOnly(new ElectionWait(List.of(INTACT), List.of()));

    cluster.getMachine(INTACT).getDisk().wipe();
    cluster.startNode(INTACT);
    cluster.verifyConvergence();
  }

  @Test
  void resumesWithTwoEmptyDisksOnlyOnTheOperatorsDecision() {
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(false));
    cluster.getScheduler().runFor(WITNESS_WINDOW);
    for (NodeId node : List.of(FORGETFUL, BYSTANDER)) {
      cluster.getMachine(node).killProcess();
      cluster.getMachine(node).getDisk().wipe();
      cluster.startNode(node);
    }
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(true));
    assertNoWritesFor(Duration.ofSeconds(30));
    assertThat(cluster.getHost(INTACT).getStatuses())
        .allSatisfy(
            status ->
                assertThat(status.electionWait().emptyVoters())
                    .containsExactlyInAnyOrder(FORGETFUL, BYSTANDER));

    cluster.getMachine(FORGETFUL).killProcess();
    cluster.startNode(FORGETFUL, options.withAcceptsDataLoss(true));
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void globalGroupSurvivesRestartOfBothSitesWhileTheThirdIsDown(boolean isSilent) {
    startGlobalCluster();
    WEST_NODES.stream()
        .map(cluster::getMachine)
        .forEach(isSilent ? VirtualMachine::cutPower : VirtualMachine::killProcess);
    cluster.getScheduler().runFor(EXCLUSION_TIME.plusSeconds(isSilent ? 3 : 0));

    List<NodeId> survivors = Stream.concat(NODES.stream(), CENTRAL_NODES.stream()).toList();
    survivors.forEach(node -> cluster.getMachine(node).cutPower());
    survivors.forEach(cluster::startNode);
    cluster.waitForWrites(20);

    WEST_NODES.forEach(cluster::startNode);
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void globalGroupResumesAfterAllNodesStopAndOneStaysDown(boolean hasSiteOnCopies) {
    startGlobalCluster();
    List<VirtualDisk.Image> images = copyDisks(WEST_NODES);
    cluster.waitForWrites(20);

    GLOBAL_VOTERS.forEach(node -> cluster.getMachine(node).cutPower());
    if (hasSiteOnCopies) {
      restoreDisks(WEST_NODES, images);
    }
    NodeId lostNode = CENTRAL_NODES.getFirst();
    GLOBAL_VOTERS.stream().filter(node -> !node.equals(lostNode)).forEach(cluster::startNode);
    cluster.waitForWrites(20);

    cluster.startNode(lostNode);
    cluster.verifyConvergence();
  }

  /** The restarted voters have the disks of a power cut in which the missing one had lagged. */
  @Test
  @ExpectedToFail(
      value = "The global group assumes that only one site's disks are old at once",
      withExceptions = AssertionError.class)
  void globalGroupWaitsIfOldDisksAtTwoSitesAndTheMissingVoterAreAMajority() {
    startGlobalCluster();
    List<NodeId> revertedNodes =
        Stream.concat(WEST_NODES.stream(), Stream.of(CENTRAL_NODES.getLast())).toList();
    List<VirtualDisk.Image> images = copyDisks(revertedNodes);
    Stream.concat(NODES.stream(), Stream.of(CENTRAL_NODES.get(1)))
        .forEach(node -> cluster.getMachine(node).cutPower());
    cluster.getScheduler().runFor(Duration.ofSeconds(1));

    GLOBAL_VOTERS.forEach(node -> cluster.getMachine(node).cutPower());
    restoreDisks(revertedNodes, images);
    NodeId missingNode = CENTRAL_NODES.getFirst();
    GLOBAL_VOTERS.stream().filter(node -> !node.equals(missingNode)).forEach(cluster::startNode);
    cluster.getScheduler().runFor(Duration.ofSeconds(30));

    assertThat(isRecovering(INTACT, GroupId.GLOBAL_METADATA)).isTrue();
  }

  /** The last writes are on one site, whose disks are reverted, and on the two missing voters. */
  @Test
  void globalGroupWaitsIfOneSiteAndTheMissingVotersAreAMajority() {
    startGlobalCluster();
    List<VirtualDisk.Image> images = copyDisks(WEST_NODES);
    List<NodeId> missingNodes = CENTRAL_NODES.subList(0, 2);
    Stream.concat(NODES.stream(), Stream.of(CENTRAL_NODES.getLast()))
        .forEach(node -> cluster.getMachine(node).cutPower());
    cluster.getScheduler().runFor(Duration.ofSeconds(1));

    GLOBAL_VOTERS.forEach(node -> cluster.getMachine(node).cutPower());
    restoreDisks(WEST_NODES, images);
    GLOBAL_VOTERS.stream().filter(node -> !missingNodes.contains(node)).forEach(cluster::startNode);
    cluster.getScheduler().runFor(Duration.ofSeconds(30));

    assertThat(isRecovering(INTACT, GroupId.GLOBAL_METADATA)).isTrue();
    cluster.startNode(missingNodes.getFirst());
    cluster.waitForWrites(20);
    cluster.startNode(missingNodes.getLast());
    cluster.verifyConvergence();
  }

  @Test
  void globalGroupSurvivesLossOfASiteSoonAfterAnotherHasRestarted() {
    startGlobalCluster();
    WEST_NODES.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.getScheduler().runFor(EXCLUSION_TIME);
    WEST_NODES.forEach(cluster::startNode);
    cluster.getScheduler().runFor(Duration.ofMillis(1500));

    CENTRAL_NODES.forEach(node -> cluster.getMachine(node).killProcess());
    cluster.waitForWrites(20);

    CENTRAL_NODES.forEach(cluster::startNode);
    cluster.verifyConvergence();
  }
}
