package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of east's partitions has moved to added nodes. The founders, which are still the metadata
 * voters, return on disk copies from before or during that move, while the added nodes are down.
 */
final class MovedPartitionTest extends FormerNodesFixture {
  /** After 300 s the added nodes are dead, and the partitions are placed on the founders again. */
  @ParameterizedTest
  @ValueSource(ints = {40, 340})
  void formerVotersOnDiskCopiesWaitForTheNewNodes(int outageSeconds) {
    createLocalNamespace();
    NetworkFault cut = cutDataRoutesOfAddedNodes();
    List<SimulatedNode> addedNodes = addNodes();
    List<VirtualDisk.Image> images = east.copyDisks();
    cut.heal();

    List<String> workflowIds = verifyCopiesRefuseStarts(images, addedNodes, outageSeconds);

    addedNodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);
    assertThat(east.getNodes()).allMatch(SimulatedNode::isReady);
    ScenarioClient laterClient = createClient(founders.getFirst(), LOCAL_NAMESPACE);
    workflowIds.forEach(id -> laterClient.signalWorkflow(id, "released"));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 340})
  void copiesFromBeforeTheNewNodesJoinedServeNothing(int outageSeconds) {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    List<SimulatedNode> addedNodes = addNodes();

    List<String> workflowIds = verifyCopiesRefuseStarts(images, addedNodes, outageSeconds);

    verifyDataAfterFoundersAreWiped(addedNodes, workflowIds);
  }

  /** The copies know all nodes and their IDs, so only the placement has changed since. */
  @Test
  void copiesFromBeforeAMoveToKnownNodesServeNothing() {
    createLocalNamespace();
    List<SimulatedNode> addedNodes = addNodes();
    addedNodes.forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofMinutes(7));
    List<VirtualDisk.Image> images = east.copyDisks();
    addedNodes.forEach(SimulatedNode::start);

    List<String> workflowIds =
        verifyCopiesRefuseStarts(images, addedNodes, /* outageSeconds= */ 40);

    verifyDataAfterFoundersAreWiped(addedNodes, workflowIds);
  }

  @Test
  void wholeSiteOnCopiesFromBeforeAMoveResumesUnattended() {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    List<SimulatedNode> addedNodes = addNodes();
    scenario.runFor(SETTLING_TIME);
    east.killNodes();
    addedNodes.forEach(node -> node.getMachine().getDisk().wipe());
    // No other site has the local namespace.
    scenario.expectLossOfConfirmedHistory();

    startFounders(images);
    addedNodes.forEach(SimulatedNode::start);

    waitUntilFoundersServe();
  }

  /** Returns the IDs of the workflows that only {@code addedNodes} store. */
  private List<String> verifyCopiesRefuseStarts(
      List<VirtualDisk.Image> images, List<SimulatedNode> addedNodes, int outageSeconds) {
    scenario.runFor(SETTLING_TIME);
    ScenarioClient client = createClient(founders.getFirst(), LOCAL_NAMESPACE);
    List<String> workflowIds = selectWorkflowIds(client, addedNodes);
    workflowIds.forEach(id -> client.startWorkflow(id, new Step.AwaitSignal("released")));

    east.killNodes();
    startFounders(images);
    scenario.runFor(Duration.ofSeconds(outageSeconds));

    assertThat(startWorkflowsAgain(workflowIds))
        .noneMatch(start -> start.state() == Future.State.SUCCESS);
    return workflowIds;
  }

  /** Follows the message with which the founders' metadata leader halts. */
  private void verifyDataAfterFoundersAreWiped(
      List<SimulatedNode> addedNodes, List<String> workflowIds) {
    addedNodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);
    assertThat(founders.stream().flatMap(node -> node.getMachine().getHaltCauses().stream()))
        .isNotEmpty();
    assertThat(addedNodes).allMatch(node -> node.getMachine().isRunning());

    // The partition that has not moved has only the founders' disks.
    scenario.expectLossOfConfirmedHistory();
    founders.forEach(founder -> founder.getMachine().killProcess());
    founders.forEach(founder -> founder.getMachine().getDisk().wipe());
    // The founders have used the next terms of the added nodes.
    east.expectSecondFounding();
    founders.forEach(SimulatedNode::startAcceptingDataLoss);
    scenario.runFor(SETTLING_TIME);
    ScenarioClient client = createClient(founders.getFirst(), LOCAL_NAMESPACE);
    workflowIds.forEach(id -> client.signalWorkflow(id, "released"));
  }

  /** Returns IDs in the partition that has moved. The other one has only the founders' disks. */
  private static List<String> selectWorkflowIds(
      ScenarioClient client, List<SimulatedNode> addedNodes) {
    int partitionIndex =
        addedNodes.stream()
            .flatMap(node -> node.findNode().getReplicaHost().getStatuses().stream())
            .map(ReplicaStatus::group)
            .distinct()
            .collect(MoreCollectors.onlyElement())
            .index();
    String namespaceId = client.describeNamespace().getNamespace().getId();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "shipment-" + index)
        .filter(id -> new WorkflowKey(namespaceId, id).getPartitionIndex(2) == partitionIndex)
        .limit(4)
        .toList();
  }

  private NetworkFault cutDataRoutesOfAddedNodes() {
    List<NodeId> founderIds = founders.stream().map(SimulatedNode::getNodeId).toList();
    return scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.trafficClass() == TrafficClass.DATA
                    && route.source().site().equals(route.target().site())
                    && founderIds.contains(route.source()) != founderIds.contains(route.target()));
  }

  private List<CompletableFuture<?>> startWorkflowsAgain(List<String> workflowIds) {
    ApiChannel channel = createClient(founders.getFirst(), LOCAL_NAMESPACE).getChannel();
    List<CompletableFuture<?>> starts = new ArrayList<>();
    for (String workflowId : workflowIds) {
      var request =
          scenario
              .getContext(LOCAL_NAMESPACE)
              .requests()
              .createStart(workflowId, scenario.getScripts().registerScript(List.of()));
      starts.add(
          channel.call(
              WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
              request,
              Duration.ofSeconds(5)));
    }
    scenario.runFor(Duration.ofSeconds(6));
    return starts;
  }
}
