package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.fixture.ManualTasks.completeTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.createChildStart;
import static dev.anabranch.systemtest.fixture.ManualTasks.createCompletion;
import static dev.anabranch.systemtest.fixture.ManualTasks.startWorkflow;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A parent that repeats the start of an orphan gets a working child, whatever became of it. */
final class OrphanReplacementScenarioTest {
  private static final int PARTITION_COUNT = 3;
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);
  private static final Duration RECLAMATION_DELAY = Duration.ofSeconds(40);
  private static final List<Command> START_CHILD = List.of(createChildStart("leg", "Leg"));
  private static final List<Command> COMPLETE_RUN = List.of(createCompletion());
  private static final List<EventType> CHILD_EVENT_TYPES =
      List.of(
          EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED);

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withPartitionCount(PARTITION_COUNT)
              .withConfigValue("reconciliation.tombstone-retention", "10s"));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
  private String parentId;

  @BeforeEach
  void startParent() {
    scenario.runFor(Duration.ofSeconds(15));
    parentId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader("leg")))
            .findFirst()
            .orElseThrow();
    startWorkflow(scenario, parentId, "Shipment");
    west.failOverGracefully();
    scenario.awaitReplication();
  }

  enum OrphanState {
    OPEN,
    COMPLETED,
    DELETED,
    RECLAIMED
  }

  @ParameterizedTest
  @EnumSource
  void orphanIsReplacedWhateverTheReusePolicy(OrphanState state) {
    DeclaredLoss.holdReplicationTo(scenario, "east");
    String orphanRunId = startChild(west, START_CHILD);
    if (state != OrphanState.OPEN) {
      completeTask(west, "Leg", COMPLETE_RUN);
    }
    DeclaredLoss.rollBackWorkflow(scenario, "east", parentId);
    ManualTasks.assertNoTask(scenario, east, "Leg");
    if (state == OrphanState.DELETED || state == OrphanState.RECLAIMED) {
      deleteRun(east, "leg", "");
      scenario.runFor(state == OrphanState.RECLAIMED ? RECLAMATION_DELAY : Duration.ZERO);
    }
    Command.Builder start = START_CHILD.getFirst().toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);

    assertChildIsReplaced(east, List.of(start.build()), orphanRunId);
  }

  @Test
  void orphanWhoseOwnStartRolledBackIsReplaced() {
    DeclaredLoss.holdReplicationTo(scenario, "east");
    String orphanRunId = startChild(west, START_CHILD);
    DeclaredLoss.declareOtherSitesLost(scenario, "east");
    east.signalWorkflow(parentId, "rival");
    startWorkflow(scenario, "leg", "Rival");
    completeTask(east, "Rival", COMPLETE_RUN);
    DeclaredLoss.returnLostSites(scenario);

    assertChildIsReplaced(east, START_CHILD, orphanRunId);
  }

  @Test
  void orphanThatNeverStartedTakesItsWorkflowIdFromAnotherOrphan() {
    DeclaredLoss.holdReplicationTo(scenario, "east");
    String rivalRunId =
        startChild(west, List.of(createChildStart("leg", "Rival"), START_CHILD.getFirst()));
    DeclaredLoss.rollBackWorkflow(scenario, "east", parentId);

    assertChildIsReplaced(east, START_CHILD, rivalRunId);
  }

  /** The termination of the orphan's child is slower than the start of its replacement. */
  @ParameterizedTest
  @EnumSource(names = {"OPEN", "COMPLETED"})
  void childOfAnOrphanYieldsItsWorkflowIdToAnotherParent(OrphanState state) {
    String childId =
        IntStream.range(0, 100)
            .mapToObj(index -> "stop-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader("leg")))
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader(parentId)))
            .findFirst()
            .orElseThrow();
    DeclaredLoss.holdReplicationTo(scenario, "east");
    startChild(west, START_CHILD);
    completeTask(west, "Leg", List.of(createChildStart(childId, "Stop")));
    completeTask(west, "Stop", state == OrphanState.OPEN ? List.of() : COMPLETE_RUN);
    scenario.runFor(DELIVERY_DELAY);
    DeclaredLoss.declareOtherSitesLost(scenario, "east");
    east.signalWorkflow(parentId, "rival");
    scenario.healFaults();
    NetworkFault slowLink =
        scenario
            .getNetwork()
            .holdFrames(
                Route.matchOneWay(leaders.findLeader("leg"), leaders.findLeader(childId))
                    .and(Route.matchClass(TrafficClass.DATA)));
    scenario.runFor(RECLAMATION_DELAY);
    // A read at east can be forwarded over the held link.
    west.awaitEvents("leg", EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    Command.Builder start = createChildStart(childId, "Detour").toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);
    completeTask(east, "Shipment", List.of(start.build()));
    scenario.runFor(DELIVERY_DELAY);
    slowLink.heal();
    scenario.runFor(RECLAMATION_DELAY);

    assertThat(listChildEventTypes(east))
        .containsExactly(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    completeTask(east, "Detour", COMPLETE_RUN);
    assertChildCompleted(east);
  }

  private String startChild(ScenarioClient client, List<Command> commands) {
    completeTask(client, "Shipment", commands);
    client.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    return getRunId(client, "leg");
  }

  private void deleteRun(ScenarioClient client, String workflowId, String runId) {
    client.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        scenario.getRequests().createDelete(RequestFactory.createExecution(workflowId, runId)));
  }

  private void assertChildIsReplaced(
      ScenarioClient client, List<Command> commands, String orphanRunId) {
    completeTask(client, "Shipment", commands);
    scenario.runFor(DELIVERY_DELAY);
    assertThat(listChildEventTypes(client))
        .containsExactly(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    assertThat(getStartedRunId(client))
        .isEqualTo(getRunId(client, "leg"))
        .isNotEqualTo(orphanRunId);

    completeTask(client, "Leg", COMPLETE_RUN);
    assertChildCompleted(client);
  }

  private void assertChildCompleted(ScenarioClient client) {
    scenario.runFor(DELIVERY_DELAY);
    scenario.finish();
    assertThat(listChildEventTypes(client))
        .containsExactly(
            EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED,
            EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED);
  }

  private List<EventType> listChildEventTypes(ScenarioClient client) {
    return client.getHistory(parentId, "").stream()
        .map(HistoryEvent::getEventType)
        .filter(CHILD_EVENT_TYPES::contains)
        .toList();
  }

  private String getStartedRunId(ScenarioClient client) {
    return client.getHistory(parentId, "").stream()
        .filter(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes)
        .map(HistoryEvent::getChildWorkflowExecutionStartedEventAttributes)
        .map(started -> started.getWorkflowExecution().getRunId())
        .findFirst()
        .orElseThrow();
  }

  private static String getRunId(ScenarioClient client, String workflowId) {
    return client.describeRun(workflowId, "").getWorkflowExecutionInfo().getExecution().getRunId();
  }
}
