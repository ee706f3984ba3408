package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The founders of a site return after other nodes have replaced all of them. */
final class ReturningNodeTest {
  private static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT
          .withSites(List.of("east"))
          .withPartitionCount(4)
          .withConfigValue("membership.dead-node-timeout", "5s");

  private Scenario scenario;
  private SimulatedSite east;
  private List<SimulatedNode> founders;
  private Set<NodeId> founderIds;

  @BeforeEach
  void startSite() {
    scenario = Scenario.start(OPTIONS);
    east = scenario.getSite("east");
    founders = east.getNodes();
    founderIds = founders.stream().map(SimulatedNode::getNodeId).collect(Collectors.toSet());
    founderIds.forEach(node -> scenario.getNetwork().setConfiguredPeers(node, founderIds));
  }

  @Test
  void rejoinsWithoutTheAddressOfTheMetadataLeader() {
    replaceFounders(node -> node.getMachine().killProcess());

    founders.getFirst().start();

    scenario.waitUntil("the first founder is ready", founders.getFirst()::isReady);
    runWorkflow("after-return");
    scenario.finish();
  }

  @Test
  void removedNodeThatKnowsNoLiveNodeDropsItsReplicas() {
    SimulatedNode removed = founders.getFirst();
    replaceFounders(node -> node.getMachine().killProcess());
    east.getClient()
        .call(
            NodeServiceGrpc.getRemoveNodeMethod(),
            NodeRequest.newBuilder().setName(removed.getNodeId().name()).build());
    scenario.runFor(Duration.ofSeconds(5));

    removed.start();

    scenario.waitUntil(
        "the removed node has no replica",
        () -> removed.isReady() && removed.findNode().getReplicaHost().getStatuses().isEmpty());
  }

  /** It accepts its own heartbeat before it learns that it is deposed. */
  @Test
  void pausedMetadataLeaderJoinsAgainAfterItsIdWasRemoved() {
    SimulatedNode leader = founders.getFirst();
    replaceFounders(
        node -> {
          node.getMachine().pauseProcess();
          scenario.getNetwork().cutRoutes(Route.matchNode(node.getNodeId()));
        });

    leader.getMachine().resumeProcess();
    scenario.runFor(Duration.ofMillis(100));
    scenario.getNetwork().healAll();

    waitUntilPlaced(Set.of("east-2", "east-3"));
    assertThat(leader.getMachine().getHaltCauses()).isEmpty();
  }

  @Test
  void emptyFoundersJoinTheSiteThatLivesOnOtherNodes() {
    replaceFounders(node -> node.getMachine().killProcess());
    runWorkflow("before-return");

    founders.forEach(ReturningNodeTest::startWithEmptyDisk);

    waitUntilPlaced(Set.of());
    assertThat(east.getClient().listRuns()).hasSize(1);
    scenario.finish();
  }

  @Test
  void isolatedEmptyFoundersFoundNoSecondSite() {
    replaceFounders(node -> node.getMachine().killProcess());
    cutOffFounders();
    east.expectSecondFounding();

    founders.forEach(ReturningNodeTest::startWithEmptyDisk);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(founders).noneMatch(SimulatedNode::isReady);
  }

  /** An operator runs {@code site init} by mistake. */
  @Test
  void nodesOfASecondFoundingHaltWhenTheyReachTheSite() {
    replaceFounders(node -> node.getMachine().killProcess());
    NetworkFault cut = cutOffFounders();
    east.expectSecondFounding();
    founders.forEach(ReturningNodeTest::startWithEmptyDisk);
    founders.forEach(node -> node.getMachine().expectHalts(_ -> true));
    east.initSite();
    scenario.waitUntil("the second founding", founders.getFirst()::isReady);
    scenario.runFor(Duration.ofSeconds(2));

    cut.heal();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(founders)
        .allSatisfy(
            node ->
                assertThat(node.getMachine().getHaltCauses())
                    .singleElement()
                    .asString()
                    .contains("another founding of site east"));
  }

  /** The founders reach only each other, so nothing tells them that they have been replaced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyFoundersElectNoOutdatedOne(boolean isPaused) {
    runWorkflow("before-failure");
    SimulatedNode outdated = founders.getFirst();
    List<NetworkFault> cuts = new ArrayList<>();
    replaceFounders(
        node -> {
          if (isPaused) {
            node.getMachine().pauseProcess();
          }
          cuts.add(scenario.getNetwork().cutRoutes(Route.matchNode(node.getNodeId())));
        });
    NetworkFault cut = cutOffFounders();
    cuts.forEach(NetworkFault::heal);
    founders.subList(1, 3).forEach(ReturningNodeTest::startWithEmptyDisk);
    outdated.getMachine().resumeProcess();

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(outdated.findNode().getReplicaHost().getStatuses())
        .isNotEmpty()
        .allSatisfy(status -> assertThat(status.leader()).isNull());
    cut.heal();
    waitUntilPlaced(Set.of());
    runWorkflow("after-return");
    scenario.finish();
  }

  @Test
  void foundersOnDiskCopiesJoinTheSiteThatLivesOnOtherNodes() {
    runWorkflow("before-copy");
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders(node -> node.getMachine().pauseProcess());
    runWorkflow("after-copy");

    for (int index = 1; index < founders.size(); index++) {
      founders.get(index).getMachine().getDisk().restoreImage(images.get(index));
      founders.get(index).start();
    }
    founders.getFirst().getMachine().resumeProcess();

    waitUntilPlaced(Set.of());
    runWorkflow("after-return");
    assertThat(east.getClient().listRuns()).hasSize(3);
    scenario.finish();
  }

  /** The founders have formed a second group, because the current nodes were down. */
  @Test
  void foundersOnDiskCopiesHaltWithTheirDataWhenTheCurrentNodesReachThem() {
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders(node -> node.getMachine().killProcess());
    runWorkflow("after-copy");
    List<SimulatedNode> currentNodes = east.getNodes().subList(3, 6);
    east.killNodes();
    east.expectSecondFounding();
    scenario.expectLossOfGlobalLog();
    scenario.expectLossOfConfirmedHistory();
    for (int index = 0; index < founders.size(); index++) {
      founders.get(index).getMachine().getDisk().restoreImage(images.get(index));
      founders.get(index).start();
    }
    scenario.waitUntil("the founders are ready", founders.getFirst()::isReady);

    runWorkflow("on-copies");
    founders.forEach(node -> node.getMachine().expectHalts(_ -> true));

    startOtherNodes(currentNodes);
    // A restart must not delete the writes of the second group either.
    founders.getFirst().start();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(founders)
        .allSatisfy(
            node ->
                assertThat(node.getMachine().getHaltCauses())
                    .last()
                    .asString()
                    .contains("both sets of nodes"))
        .noneMatch(node -> node.getMachine().isRunning());
    assertThat(listWorkflowIds()).containsExactly("after-copy");
    east.killNodes();
    startOtherNodes(founders);
    assertThat(listWorkflowIds()).containsExactly("on-copies");
  }

  private void startOtherNodes(List<SimulatedNode> nodes) {
    east.expectSecondFounding();
    scenario.expectLossOfGlobalLog();
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(Duration.ofSeconds(10));
  }

  private List<String> listWorkflowIds() {
    return east.getClient().listRuns().stream()
        .map(run -> run.getExecution().getWorkflowId())
        .toList();
  }

  private static void startWithEmptyDisk(SimulatedNode node) {
    node.getMachine().getDisk().wipe();
    node.start();
  }

  private NetworkFault cutOffFounders() {
    return scenario.getNetwork().cutRoutes(this::isBetweenFoundersAndOthers);
  }

  private boolean isBetweenFoundersAndOthers(Route route) {
    return founderIds.contains(route.source()) != founderIds.contains(route.target());
  }

  /** {@code firstFault} removes the first founder, and the others are killed. */
  private void replaceFounders(Consumer<SimulatedNode> firstFault) {
    for (int index = 0; index < founders.size(); index++) {
      SimulatedNode founder = founders.get(index);
      SimulatedNode replacement = east.addNode();
      scenario.waitUntil("the replacement is ready", replacement::isReady);
      if (index == 0) {
        firstFault.accept(founder);
      } else {
        founder.getMachine().killProcess();
      }
      waitUntilPlaced(
          founders.subList(0, index + 1).stream()
              .map(node -> node.getNodeId().name())
              .collect(Collectors.toSet()));
    }
  }

  private void waitUntilPlaced(Set<String> nodesWithoutReplica) {
    east.getClient()
        .pollUntil(
            "only " + nodesWithoutReplica + " have no replica",
            () ->
                east.getClient()
                    .call(
                        NodeServiceGrpc.getListNodesMethod(),
                        ListNodesRequest.getDefaultInstance()),
            status ->
                status.getMovingGroupCount() == 0
                    && status.getLeaderlessGroupCount() == 0
                    && listNodesWithoutReplica(status).equals(nodesWithoutReplica));
  }

  private static Set<String> listNodesWithoutReplica(SiteStatus status) {
    return status.getNodesList().stream()
        .filter(node -> node.getReplicaCount() == 0)
        .map(MemberStatus::getMember)
        .map(member -> member.getName())
        .collect(Collectors.toSet());
  }

  private void runWorkflow(String workflowId) {
    east.startWorker();
    east.getClient().startWorkflow(workflowId, Step.runActivity());
    east.getClient().awaitResult(workflowId);
  }
}
