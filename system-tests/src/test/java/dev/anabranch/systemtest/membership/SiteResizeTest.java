package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the nodes of a simulated site while workflows run. The scenario checks the promises. */
final class SiteResizeTest {
  private static final int PARTITION_COUNT = 9;
  private static final int WORKFLOW_COUNT = 12;
  private static final ScenarioOptions ONE_SITE =
      ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(PARTITION_COUNT);

  private Scenario scenario;
  private SimulatedSite east;

  @Test
  void growsFromThreeToNineNodesAndShrinksToFive() {
    startWorkload(ONE_SITE);

    IntStream.range(0, 6).forEach(_ -> east.addNode());
    SiteStatus grown =
        waitUntilSettled(
            status ->
                status.getNodesCount() == 9
                    && status.getNodesList().stream().allMatch(node -> node.getLeaderCount() <= 2));
    assertThat(grown.getNodesList()).allMatch(node -> node.getReplicaCount() >= 3);
    for (SimulatedNode node : east.getNodes().subList(0, 4)) {
      changeNode(NodeServiceGrpc.getRemoveNodeMethod(), node);
    }
    waitUntilSettled(status -> countNodes(status, MemberState.MEMBER_STATE_REMOVED) == 4);

    for (SimulatedNode node : east.getNodes().subList(0, 4)) {
      scenario.waitUntil(
          "the removed node has no replica",
          () -> node.findNode().getReplicaHost().getStatuses().isEmpty());
    }
    finishWorkload();
  }

  @Test
  void rebuildsADeadNodesReplicasAndSurvivesASecondFailure() {
    startWorkload(
        ONE_SITE.withNodesPerSite(4).withConfigValue("membership.dead-node-timeout", "10s"));

    east.getNodes().get(0).getMachine().cutPower();
    waitUntilSettled(
        status ->
            status.getNodes(0).getReplicaCount() == 0
                && countNodes(status, MemberState.MEMBER_STATE_DEAD) == 1);
    east.getNodes().get(1).getMachine().cutPower();
    east.getClient().startWorkflow("after-two-failures", new Step.Sleep(Duration.ofMillis(1)));
    east.getClient().awaitResult("after-two-failures");
    east.startNodes();

    waitUntilSettled(
        status -> status.getNodesList().stream().allMatch(node -> node.getReplicaCount() >= 6));
    finishWorkload();
  }

  @Test
  void aWorkerThatStaysOnARemovedNodeGetsWaitingTasks() {
    scenario = Scenario.start(ONE_SITE.withNodesPerSite(4));
    east = scenario.getSite("east");
    SimulatedNode removed = east.getNodes().getFirst();
    changeNode(NodeServiceGrpc.getRemoveNodeMethod(), removed);
    waitUntilSettled(status -> countNodes(status, MemberState.MEMBER_STATE_REMOVED) == 1);
    SimulatedWorker.start(
        scenario.getContext("default"), WorkerOptions.JAVA, "worker", removed.getDirectAddress());

    // A restart makes the rendezvous node forget the idle polls.
    for (SimulatedNode node : east.getNodes().subList(1, 4)) {
      node.getMachine().killProcess();
      node.start();
      scenario.waitUntil("the restarted node is ready", node::isReady);
    }
    east.getClient().getChannel().moveToSite(east.getNodes().getLast().getDirectAddress());
    east.getClient().startWorkflow("shipment", Step.runActivity());

    east.getClient().awaitResult("shipment");
  }

  @Test
  void aPauseOfTheWholeSiteMovesNoReplica() {
    startWorkload(
        ONE_SITE.withNodesPerSite(5).withConfigValue("membership.dead-node-timeout", "10s"));
    List<Set<String>> votersBefore = listVoters(waitUntilSettled(_ -> true));

    east.getNodes().forEach(node -> node.getMachine().pauseProcess());
    scenario.runFor(Duration.ofSeconds(30));
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(listVoters(waitUntilSettled(_ -> true))).isEqualTo(votersBefore);
  }

  @Test
  void eachNodeRejoinsWithAnEmptyDisk() {
    startWorkload(ONE_SITE);

    for (SimulatedNode node : east.getNodes()) {
      node.getMachine().killProcess();
      node.getMachine().getDisk().wipe();
      node.start();
      scenario.waitUntil("the wiped node is ready", node::isReady);

      assertThat(node.findNode().getReplicaHost().getStatuses())
          .filteredOn(status -> status.group().kind() == GroupKind.PARTITION)
          .hasSize(PARTITION_COUNT)
          .noneMatch(ReplicaStatus::recovering);
      waitUntilSettled(
          status ->
              status.getNodesList().stream()
                  .allMatch(member -> member.getLaggingReplicaCount() == 0));
    }
    finishWorkload();
  }

  @Test
  void aStoppingNodeLeadsNothingAndGetsItsLeadersBack() {
    startWorkload(ONE_SITE);

    for (SimulatedNode node : east.getNodes()) {
      scenario.getScheduler().awaitResult(node.findNode().drainNode());
      assertThat(node.isReady()).isFalse();
      assertThat(node.findNode().getReplicaHost().getStatuses())
          .noneMatch(status -> node.getNodeId().equals(status.leader()));
      node.getMachine().killProcess();
      node.start();
      scenario.waitUntil("the restarted node is ready", node::isReady);
    }

    waitUntilSettled(
        status -> status.getNodesList().stream().allMatch(node -> node.getLeaderCount() >= 2));
    finishWorkload();
  }

  @Test
  void replacesEveryGlobalVoterOfASiteThatThenFailsOver() {
    startWorkload(ScenarioOptions.DEFAULT);

    IntStream.range(0, 3).forEach(_ -> east.addNode());
    waitUntilSettled(status -> status.getNodesCount() == 6);
    east.getNodes()
        .subList(0, 3)
        .forEach(node -> changeNode(NodeServiceGrpc.getRemoveNodeMethod(), node));
    waitUntilSettled(status -> countNodes(status, MemberState.MEMBER_STATE_REMOVED) == 3);
    SimulatedSite west = scenario.getSite("west");
    west.startWorker();
    west.getClient().failOverGracefully();

    assertThat(
            west.getNodes().getFirst().findNode().getMembership().getTopology().getGlobalVoters())
        .filteredOn(voter -> voter.site().equals("east"))
        .extracting(NodeId::name)
        .containsExactly("east-4", "east-5", "east-6");
    finishWorkload(west.getClient());
  }

  @Test
  void aSiteWhoseVotersAreAllDrainedNeverHasMoreThanFourGlobalVoters() {
    startWorkload(ScenarioOptions.DEFAULT);
    IntStream.range(0, 3).forEach(_ -> east.addNode());
    waitUntilSettled(status -> status.getNodesCount() == 6);
    SimulatedNode observer = scenario.getSite("west").getNodes().getFirst();

    east.getNodes()
        .subList(0, 3)
        .forEach(node -> changeNode(NodeServiceGrpc.getDrainNodeMethod(), node));

    for (int second = 0; second < 120; second++) {
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(listEastVoters(observer)).hasSizeBetween(3, 4);
    }
    assertThat(listEastVoters(observer)).containsExactly("east-4", "east-5", "east-6");
  }

  @Test
  void aDrainAtAnIsolatedSiteMovesAllButTheTwoMetadataGroups() {
    startWorkload(ScenarioOptions.DEFAULT);
    east.addNode();
    waitUntilSettled(status -> status.getNodesCount() == 4);
    NetworkFault isolation = east.isolate();

    changeNode(NodeServiceGrpc.getDrainNodeMethod(), east.getNodes().getFirst());
    scenario.runFor(Duration.ofSeconds(20));

    SiteStatus isolated =
        east.getClient()
            .call(NodeServiceGrpc.getListNodesMethod(), ListNodesRequest.getDefaultInstance());
    assertThat(isolated.getMovingGroupCount()).isEqualTo(2);
    assertThat(isolated.getNodes(0).getReplicaCount()).isEqualTo(2);
    isolation.heal();
    waitUntilSettled(status -> status.getNodes(0).getReplicaCount() == 0);
    assertThat(listEastVoters(east.getNodes().getLast())).doesNotContain("east-1");
  }

  @Test
  void survivesLossOfASiteThatHasMoreNodesThanTheOthersTogether() {
    startWorkloadWithLargeSite(4);

    east.cutPower();

    SimulatedSite west = scenario.getSite("west");
    west.startWorker();
    west.getClient().failOverByForce();
    west.getClient().startWorkflow("after-loss", Step.runActivity());
    west.getClient().awaitResult("after-loss");
    finishWorkload(west.getClient());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void replacesTheOnlyGlobalVoterOfALargeSiteAfterItsDeath(int nodeCount) {
    startWorkloadWithLargeSite(nodeCount);
    SimulatedNode observer = scenario.getSite("west").getNodes().getFirst();
    assertThat(listEastVoters(observer)).containsExactly("east-1");

    east.getNodes().getFirst().getMachine().cutPower();

    scenario.runFor(Duration.ofSeconds(60));

    assertThat(listEastVoters(observer)).singleElement().isNotEqualTo("east-1");
  }

  /** East grows to {@code nodeCount} nodes, and the other sites keep one. */
  private void startWorkloadWithLargeSite(int nodeCount) {
    startWorkload(
        ScenarioOptions.DEFAULT
            .withNodesPerSite(1)
            .withConfigValue("membership.dead-node-timeout", "10s"));
    IntStream.range(1, nodeCount).forEach(_ -> east.addNode());
    scenario.runFor(Duration.ofSeconds(60));
  }

  private static List<String> listEastVoters(SimulatedNode observer) {
    return observer.findNode().getMembership().getTopology().getGlobalVoters().stream()
        .filter(voter -> voter.site().equals("east"))
        .map(NodeId::name)
        .toList();
  }

  @Test
  void aFounderOfAGrownSiteRejoinsWithAnEmptyDisk() {
    startWorkload(ONE_SITE.withNodesPerSite(2).withConfigValue("replicas", 3));
    SimulatedNode founder = east.getNodes().getFirst();
    east.addNode();
    waitUntilSettled(status -> status.getNodesCount() == 3);

    founder.getMachine().killProcess();
    founder.getMachine().getDisk().wipe();
    founder.start();

    finishWorkload();
  }

  @Test
  void refusesToDrainANodeThatHasNoReplacement() {
    startWorkload(ONE_SITE);

    assertThatThrownBy(
            () -> changeNode(NodeServiceGrpc.getDrainNodeMethod(), east.getNodes().getFirst()))
        .hasMessageContaining("no other active node to take the replicas of east-1");
    assertThat(countNodes(waitUntilSettled(_ -> true), MemberState.MEMBER_STATE_ACTIVE))
        .isEqualTo(3);
  }

  private void startWorkload(ScenarioOptions options) {
    scenario = Scenario.start(options);
    east = scenario.getSite("east");
    east.startWorker();
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      steps.add(new Step.RunActivities(1, Duration.ofSeconds(2), 0, false));
    }
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("shipment-" + index, steps.toArray(Step[]::new));
    }
  }

  private void finishWorkload() {
    finishWorkload(east.getClient());
  }

  private void finishWorkload(ScenarioClient client) {
    IntStream.range(0, WORKFLOW_COUNT).forEach(index -> client.awaitResult("shipment-" + index));
    scenario.finish();
  }

  private void changeNode(MethodDescriptor<NodeRequest, SiteStatus> method, SimulatedNode node) {
    east.getClient()
        .call(method, NodeRequest.newBuilder().setName(node.getNodeId().name()).build());
  }

  private SiteStatus waitUntilSettled(Predicate<SiteStatus> condition) {
    return east.getClient()
        .pollUntil(
            "the site has settled",
            () ->
                east.getClient()
                    .call(
                        NodeServiceGrpc.getListNodesMethod(),
                        ListNodesRequest.getDefaultInstance()),
            status ->
                status.getMovingGroupCount() == 0
                    && status.getLeaderlessGroupCount() == 0
                    && condition.test(status));
  }

  private static List<Set<String>> listVoters(SiteStatus status) {
    return status.getPartitionsList().stream()
        .map(partition -> Set.copyOf(partition.getVotersList()))
        .toList();
  }

  private static long countNodes(SiteStatus status, MemberState state) {
    return status.getNodesList().stream()
        .filter(node -> node.getMember().getState() == state)
        .count();
  }
}
