package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.consensus.ReplicaCluster.SMALL_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemberChangeTest {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 6);
  private static final GroupId GROUP = GroupId.forPartition(0);

  private ReplicaCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = ReplicaCluster.startCluster(1, SMALL_LOG, NODES.subList(0, 3), 1);
    NODES.subList(3, 6).forEach(cluster::startNode);
    cluster.waitForWrites(500);
  }

  @Test
  void movesGroupToOtherNodesAndBackWithoutPause() {
    cluster.getLedger(GROUP).pollLongestPause();
    for (int index = 0; index < NODES.size(); index++) {
      NodeId removed = NODES.get(index);
      replaceMember(removed, NODES.get((index + 3) % NODES.size()));
      awaitResult(cluster.getHost(removed).dropReplica(GROUP));
      assertThat(cluster.getHost(removed).getStatuses()).isEmpty();
    }
    assertThat(cluster.getLedger(GROUP).pollLongestPause()).isLessThan(Duration.ofSeconds(1));
    cluster.verifyConvergence();
  }

  @Test
  void keepsRemovedMembersFromFormingSecondGroup() {
    NodeId outdated = NODES.get(2);
    cluster.getMachine(outdated).killProcess();
    awaitResult(getLeaderHost().removeMember(GROUP, outdated));
    replaceMember(NODES.get(0), NODES.get(3));
    replaceMember(NODES.get(1), NODES.get(4));
    for (NodeId removed : NODES.subList(0, 2)) {
      awaitResult(cluster.getHost(removed).dropReplica(GROUP));
      cluster.getScheduler().runFor(Duration.ofSeconds(1));
      cluster.getMachine(removed).cutPower();
      cluster.startNode(removed);
      awaitResult(cluster.getHost(removed).createGroup(GROUP, NODES.subList(0, 3)));
    }
    cluster.startNode(outdated);
    cluster.getScheduler().runFor(Duration.ofSeconds(30));

    assertThat(cluster.findStatus(outdated, GROUP).orElseThrow().leader()).isNull();
    cluster.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEmptyFormerMembersFromElectingOutdatedOne(boolean isPaused) {
    NodeId outdated = NODES.get(0);
    if (isPaused) {
      cluster.getMachine(outdated).pauseProcess();
    } else {
      cluster.getNetwork().cutRoutes(Route.matchNode(outdated));
    }
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    awaitResult(getLeaderHost().removeMember(GROUP, outdated));
    replaceMember(NODES.get(1), NODES.get(3));
    replaceMember(NODES.get(2), NODES.get(4));
    for (NodeId removed : NODES.subList(1, 3)) {
      cluster.getMachine(removed).killProcess();
      cluster.getMachine(removed).getDisk().wipe();
      cluster.startNode(removed);
    }

    cluster.getMachine(outdated).resumeProcess();
    cluster.getNetwork().healAll();
    cluster.getScheduler().runFor(Duration.ofSeconds(30));

    assertThat(cluster.findStatus(outdated, GROUP).orElseThrow().leader()).isNull();
    cluster.verifyConvergence();
  }

  /** The drop replaces the replica that has received the notices. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedDataLossDoesNotCoverAGroupThatHasSentARemovalNotice(boolean hasDroppedReplica) {
    wipeFormerMembers();
    cluster.startNode(NODES.get(1), SMALL_LOG.withAcceptsDataLoss(true));
    cluster.startNode(NODES.get(2));
    cluster.getScheduler().runFor(Duration.ofSeconds(5));

    cutOffFormerMembers();
    if (hasDroppedReplica) {
      cluster.getScheduler().runFor(Duration.ofSeconds(1));
      awaitResult(cluster.getHost(NODES.get(1)).dropReplica(GROUP));
    }
    cluster.getMachine(NODES.get(0)).resumeProcess();

    verifyFormerMembersElectNoLeader();
    cluster.getNetwork().healAll();
    cluster.verifyConvergence();
  }

  @Test
  void acceptedDataLossEndsWithItsProcess() {
    wipeFormerMembers();
    cutOffFormerMembers();
    cluster.startNode(NODES.get(1), SMALL_LOG.withAcceptsDataLoss(true));
    cluster.getMachine(NODES.get(0)).resumeProcess();
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    assertThat(cluster.findStatus(NODES.get(1), GROUP)).isPresent();

    cluster.getMachine(NODES.get(0)).killProcess();
    cluster.getMachine(NODES.get(1)).killProcess();
    NODES.subList(0, 3).forEach(cluster::startNode);

    verifyFormerMembersElectNoLeader();
  }

  /** The first founder is paused while all three are replaced. The other two lose their disks. */
  private void wipeFormerMembers() {
    cluster
        .getNetwork()
        .cutRoutes(route -> isBetween(route, NODES.subList(0, 1), NODES.subList(3, 6)));
    cluster.getMachine(NODES.get(0)).pauseProcess();
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    awaitResult(getLeaderHost().removeMember(GROUP, NODES.get(0)));
    replaceMember(NODES.get(1), NODES.get(3));
    replaceMember(NODES.get(2), NODES.get(4));
    for (NodeId removed : NODES.subList(1, 3)) {
      cluster.getMachine(removed).killProcess();
      cluster.getMachine(removed).getDisk().wipe();
    }
  }

  private void cutOffFormerMembers() {
    cluster
        .getNetwork()
        .cutRoutes(route -> isBetween(route, NODES.subList(0, 3), NODES.subList(3, 6)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFormerMembersOnDiskCopiesFromElectingOutdatedOne(boolean hasPowerCut) {
    startFormerMembersOnCopies();
    cluster.getMachine(NODES.get(0)).resumeProcess();
    if (hasPowerCut) {
      for (NodeId node : NODES.subList(3, 5)) {
        cluster.getMachine(node).cutPower();
        cluster.startNode(node);
      }
    }

    verifyFormerMembersElectNoLeader();
    cluster.verifyConvergence();
  }

  /** These disks look like those after a power cut, which must resume. */
  @Test
  @ExpectedToFail(
      value = "Former members on disk copies form a second group",
      withExceptions = AssertionError.class)
  void isolatedFormerMembersOnDiskCopiesFormNoSecondGroup() {
    isolateFormerMembersOnCopies(List.of());

    verifyFormerMembersElectNoLeader();
  }

  @Test
  @ExpectedToFail(
      value = "One former member on a copy and one on an empty disk form a second group",
      withExceptions = AssertionError.class)
  void isolatedFormerMembersOnACopyAndAnEmptyDiskFormNoSecondGroup() {
    isolateFormerMembersOnCopies(NODES.subList(2, 3));

    verifyFormerMembersElectNoLeader();
  }

  @Test
  void isolatedFormerMembersFormNoGroupIfTheirDiskCopiesAreWiped() {
    isolateFormerMembersOnCopies(NODES.subList(1, 3));

    verifyFormerMembersElectNoLeader();
    cluster.getNetwork().healAll();
    cluster.verifyConvergence();
  }

  private void isolateFormerMembersOnCopies(List<NodeId> wipedNodes) {
    cluster
        .getNetwork()
        .cutRoutes(route -> isBetween(route, NODES.subList(0, 1), NODES.subList(3, 6)));
    startFormerMembersOnCopies();
    for (NodeId node : wipedNodes) {
      cluster.getMachine(node).killProcess();
      cluster.getMachine(node).getDisk().wipe();
      cluster.startNode(node);
    }
    cluster.getMachine(NODES.get(0)).resumeProcess();
    cutOffFormerMembers();
  }

  @Test
  void keepsFormerOnlyVoterOnDiskCopyFromElectingItself() {
    NodeId former = NODES.get(0);
    cluster = ReplicaCluster.startCluster(1, SMALL_LOG, List.of(former), 1);
    cluster.startNode(NODES.get(1));
    cluster.waitForWrites(50);
    var image = cluster.getMachine(former).getDisk().copyImage();
    replaceMember(former, NODES.get(1));

    cluster.getMachine(former).killProcess();
    cluster.getMachine(former).getDisk().restoreImage(image);
    cluster.startNode(former);

    verifyFormerMembersElectNoLeader();
    cluster.verifyConvergence();
  }

  /** The nodes of a wiped site create the global group as founders, so they do not look empty. */
  @Test
  void keepsWipedFoundersFromElectingOutdatedOne() {
    NodeId outdated = NODES.get(0);
    cluster.getMachine(outdated).pauseProcess();
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    awaitResult(getLeaderHost().removeMember(GROUP, outdated));
    awaitResult(getLeaderHost().addLearner(GROUP, NODES.get(3)));
    cluster.waitUntilCaughtUp();
    awaitResult(getLeaderHost().promoteLearner(GROUP, NODES.get(3)));
    // The current member must not win the founders first.
    cluster.getMachine(NODES.get(3)).getDisk().setSyncLatency(Duration.ofSeconds(5));
    for (NodeId founder : NODES.subList(1, 3)) {
      cluster.getMachine(founder).killProcess();
      cluster.getMachine(founder).getDisk().wipe();
    }
    for (NodeId founder : NODES.subList(1, 3)) {
      cluster.startNode(founder);
      awaitResult(cluster.getHost(founder).createGroup(GROUP, NODES.subList(0, 3)));
    }
    cluster.getMachine(outdated).resumeProcess();

    verifyFormerMembersElectNoLeader();
  }

  private static boolean isBetween(Route route, List<NodeId> first, List<NodeId> second) {
    return (first.contains(route.source()) && second.contains(route.target()))
        || (second.contains(route.source()) && first.contains(route.target()));
  }

  private void verifyFormerMembersElectNoLeader() {
    cluster.getScheduler().runFor(Duration.ofSeconds(30));
    assertThat(cluster.findStatus(NODES.get(0), GROUP).orElseThrow().leader()).isNull();
  }

  /** The first founder is paused while all three are replaced. The other two return on copies. */
  private void startFormerMembersOnCopies() {
    NodeId outdated = NODES.get(0);
    List<NodeId> removedNodes = NODES.subList(1, 3);
    var images =
        removedNodes.stream().map(node -> cluster.getMachine(node).getDisk().copyImage()).toList();
    cluster.getMachine(outdated).pauseProcess();
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    awaitResult(getLeaderHost().removeMember(GROUP, outdated));
    replaceMember(NODES.get(1), NODES.get(3));
    replaceMember(NODES.get(2), NODES.get(4));
    for (int index = 0; index < removedNodes.size(); index++) {
      cluster.getMachine(removedNodes.get(index)).killProcess();
      cluster.getMachine(removedNodes.get(index)).getDisk().restoreImage(images.get(index));
      cluster.startNode(removedNodes.get(index));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsLeaderWithMemberOnCopyFromWhileItWasRemoved(boolean hasPowerCut) {
    NodeId returning = NODES.get(2);
    cluster.waitUntilCaughtUp();
    awaitResult(getLeaderHost().removeMember(GROUP, returning));
    awaitResult(cluster.getHost(returning).dropReplica(GROUP));
    cluster.getScheduler().runFor(Duration.ofSeconds(1));
    var image = cluster.getMachine(returning).getDisk().copyImage();
    awaitResult(getLeaderHost().addLearner(GROUP, returning));
    cluster.waitUntilCaughtUp();
    awaitResult(getLeaderHost().promoteLearner(GROUP, returning));
    awaitResult(getLeaderHost().transferLeadership(GROUP, returning));
    cluster.waitForWrites(20);

    cluster.getMachine(NODES.get(1)).killProcess();
    if (hasPowerCut) {
      cluster.getMachine(NODES.get(0)).killProcess();
      NODES.subList(0, 2).forEach(cluster::startNode);
    } else {
      cluster.getScheduler().runFor(Duration.ofSeconds(4));
    }
    cluster.getMachine(returning).killProcess();
    cluster.getMachine(returning).getDisk().restoreImage(image);
    cluster.startNode(returning);

    cluster.waitForWrites(20);
    if (!hasPowerCut) {
      cluster.startNode(NODES.get(1));
    }
    cluster.verifyConvergence();
  }

  @Test
  void addsDroppedReplicaThatHasAHigherTerm() {
    NodeId returning = NODES.get(2);
    cluster.waitUntilCaughtUp();
    var cut = cluster.getNetwork().cutRoutes(Route.matchNode(returning));
    long term = cluster.findStatus(returning, GROUP).orElseThrow().term();
    awaitResult(cluster.getHost(returning).takeOverLeadership(GROUP, term));
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    awaitResult(getLeaderHost().removeMember(GROUP, returning));
    awaitResult(cluster.getHost(returning).dropReplica(GROUP));
    cut.heal();

    assertFailure(getLeaderHost().addLearner(GROUP, returning), "leadership was lost");
    cluster.waitForWrites(20);
    awaitResult(getLeaderHost().addLearner(GROUP, returning));

    cluster.verifyConvergence();
  }

  @Test
  void refusesChangesThatWouldStopGroup() {
    NodeId dead = NODES.get(2);
    NodeId learner = NODES.get(3);
    cluster.getMachine(dead).killProcess();
    cluster.getMachine(learner).killProcess();
    cluster.waitForWrites(50);
    awaitResult(getLeaderHost().addLearner(GROUP, learner));

    assertFailure(getLeaderHost().promoteLearner(GROUP, learner), "has not caught up");
    assertFailure(getLeaderHost().promoteLearner(GROUP, NODES.get(4)), "is not a member");
    assertFailure(getLeaderHost().transferLeadership(GROUP, dead), "has not caught up");
    assertFailure(getLeaderHost().transferLeadership(GROUP, learner), "is not a voter");
    assertFailure(getLeaderHost().removeMember(GROUP, NODES.get(1)), "would have no majority");
    assertFailure(getLeaderHost().removeMember(GROUP, NODES.get(0)), "must transfer leadership");
    assertFailure(cluster.getHost(NODES.get(1)).addLearner(GROUP, NODES.get(4)), "not the leader");
  }

  @Test
  void resumesLeadershipIfTargetOfTransferDies() {
    cluster.waitUntilCaughtUp();
    cluster.getMachine(NODES.get(1)).cutPower();
    assertFailure(getLeaderHost().transferLeadership(GROUP, NODES.get(1)), "was not elected");
    cluster.waitForWrites(10);
    assertThat(cluster.getLedger(GROUP).getLastWriter()).isEqualTo(NODES.get(0));
  }

  private void replaceMember(NodeId removed, NodeId added) {
    awaitResult(getLeaderHost().addLearner(GROUP, added));
    cluster.waitUntilCaughtUp();
    awaitResult(getLeaderHost().promoteLearner(GROUP, added));
    awaitResult(getLeaderHost().transferLeadership(GROUP, added));
    cluster.waitUntilCaughtUp();
    awaitResult(getLeaderHost().removeMember(GROUP, removed));
    cluster.waitForWrites(5);
  }

  private ReplicaHost getLeaderHost() {
    return cluster.getHost(cluster.getLedger(GROUP).getLastWriter());
  }

  private void awaitResult(CompletableFuture<Void> future) {
    cluster.getScheduler().awaitResult(future);
  }

  private void assertFailure(CompletableFuture<Void> future, String expectedMessage) {
    assertThatThrownBy(() -> awaitResult(future)).hasMessageContaining(expectedMessage);
  }
}
