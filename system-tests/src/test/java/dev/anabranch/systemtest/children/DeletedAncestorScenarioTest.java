package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.fixture.ManualTasks.completeTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.createChildStart;
import static dev.anabranch.systemtest.fixture.ManualTasks.startWorkflow;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A child start conflicts with the descendant of a deleted run, while the termination of an orphan
 * waits in an outbox. It waits only if that termination will reach the descendant.
 */
final class DeletedAncestorScenarioTest {
  private static final int NODE_COUNT = 3;
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);
  private static final Duration RECONCILIATION_DELAY = Duration.ofSeconds(40);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(NODE_COUNT));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final PartitionLeaders leaders = new PartitionLeaders(scenario, NODE_COUNT);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyTheDescendantOfTheOrphanYieldsItsWorkflowId(int deletedDepth) {
    scenario.runFor(Duration.ofSeconds(15));
    List<NodeId> nodes =
        scenario.getSite("east").getNodes().stream().map(SimulatedNode::getNodeId).toList();
    // Only the termination passes from the second node to the third.
    String parentId = findWorkflowId("shipment", nodes.get(0));
    List<String> orphanIds =
        List.of(
            findWorkflowId("leg", nodes.get(1)),
            findWorkflowId("stop", nodes.get(2)),
            findWorkflowId("dock", nodes.get(0)),
            findWorkflowId("pallet", nodes.get(0)));
    List<String> unrelatedIds =
        List.of(findWorkflowId("invoice", nodes.get(0)), findWorkflowId("payment", nodes.get(0)));
    startWorkflow(scenario, parentId, parentId);
    startWorkflow(scenario, unrelatedIds.getFirst(), unrelatedIds.getFirst());
    west.failOverGracefully();
    startDescendants(unrelatedIds.getFirst(), List.of(unrelatedIds.getLast()));
    deleteRun(unrelatedIds.getFirst());
    scenario.awaitReplication();
    DeclaredLoss.holdReplicationTo(scenario, "east");
    startDescendants(parentId, orphanIds);
    deleteRun(orphanIds.get(deletedDepth));
    DeclaredLoss.declareOtherSitesLost(scenario, "east");
    east.signalWorkflow(parentId, "rival");
    scenario.healFaults();
    NetworkFault slowLink =
        scenario
            .getNetwork()
            .holdFrames(
                Route.matchOneWay(nodes.get(1), nodes.get(2))
                    .and(Route.matchClass(TrafficClass.DATA)));
    scenario.runFor(RECONCILIATION_DELAY);
    // A read at east can be forwarded over the held link.
    west.awaitEvents(orphanIds.getFirst(), EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);

    completeTask(
        east,
        parentId,
        List.of(
            createChildStart(orphanIds.getLast(), "Detour"),
            createChildStart(unrelatedIds.getLast(), "Detour")));
    scenario.runFor(DELIVERY_DELAY);

    assertThat(listStartOutcomes(parentId))
        .containsExactly(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED);
    slowLink.heal();
    scenario.runFor(RECONCILIATION_DELAY);
    assertThat(listStartOutcomes(parentId))
        .containsExactly(
            EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED,
            EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    assertThat(west.describeRun(orphanIds.getLast(), "").getWorkflowExecutionInfo().getTaskQueue())
        .isEqualTo("Detour");
    scenario.finish();
  }

  private String findWorkflowId(String prefix, NodeId leader) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + "-" + index)
        .filter(id -> leaders.findLeader(id).equals(leader))
        .findFirst()
        .orElseThrow();
  }

  /** Each workflow starts the next. Its task queue has its ID. */
  private void startDescendants(String rootId, List<String> descendantIds) {
    String parentId = rootId;
    for (String childId : descendantIds) {
      completeTask(west, parentId, List.of(createChildStart(childId, childId)));
      west.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
      parentId = childId;
    }
  }

  private void deleteRun(String workflowId) {
    west.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        scenario.getRequests().createDelete(RequestFactory.createExecution(workflowId, "")));
    scenario.runFor(DELIVERY_DELAY);
  }

  private List<EventType> listStartOutcomes(String parentId) {
    return west.getHistory(parentId, "").stream()
        .map(HistoryEvent::getEventType)
        .filter(
            type ->
                type == EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED
                    || type == EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
        .toList();
  }
}
