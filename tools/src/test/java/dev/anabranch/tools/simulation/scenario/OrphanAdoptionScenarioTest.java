package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.ManualTasks.completeTask;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createChildStart;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createCompletion;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createContinueAsNew;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.startWorkflow;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.NetworkFault;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A parent that adopts an orphan gets its result or a working child, whatever became of it. */
final class OrphanAdoptionScenarioTest {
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
              .withUnconfirmedMessages()
              .withConfigValue("reconciliation.tombstone-retention", "10s"));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient central = scenario.getSite("central").getClient();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptionOfADeletedOrphanGivesItsResult(boolean exceedsTombstoneRetention) {
    String orphanRunId = createOrphan(/* isCompleted= */ true);
    deleteRun(east, "leg", "");
    scenario.runFor(exceedsTombstoneRetention ? RECLAMATION_DELAY : Duration.ZERO);

    completeTask(east, "Shipment", START_CHILD);

    assertChildCompleted(east);
    assertThat(getStartedRunId(east)).isEqualTo(orphanRunId);
  }

  @Test
  void deletedOrphanDoesNotStartAgainAfterItsTerminationRolledBack() {
    String orphanRunId = createOrphan(/* isCompleted= */ true);
    deleteRun(east, "leg", "");
    completeParentOnALosingBranch();
    scenario.runFor(RECLAMATION_DELAY);

    completeTask(west, "Shipment", START_CHILD);

    assertChildCompleted(west);
    assertThat(getStartedRunId(west)).isEqualTo(orphanRunId);
  }

  @Test
  void orphanWhoseResultWasFreedWithAnEarlierRunOfItsParentIsReplaced() {
    NetworkFault hold = scenario.getSite("west").holdReplication();
    completeTask(west, "Shipment", List.of(createContinueAsNew()));
    String orphanRunId = startChild(west, START_CHILD);
    completeTask(west, "Leg", COMPLETE_RUN);
    forkParent(east, hold);
    String firstRunId = getRunId(east, parentId);
    completeTask(east, "Shipment", List.of(createContinueAsNew()));
    deleteRun(east, parentId, firstRunId);
    deleteRun(east, "leg", "");
    scenario.runFor(RECLAMATION_DELAY);

    assertChildIsReplaced(east, START_CHILD, orphanRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanWhoseOwnStartRolledBackIsReplaced(boolean isRivalCompleted) {
    NetworkFault westHold = scenario.getSite("west").holdReplication();
    String orphanRunId = startChild(west, START_CHILD);
    central.failOverByForce();
    scenario.runFor(DELIVERY_DELAY);
    NetworkFault centralHold = scenario.getSite("central").holdReplication();
    startChild(central, List.of(createChildStart("leg", "Rival")));
    if (isRivalCompleted) {
      completeTask(central, "Rival", COMPLETE_RUN);
    }
    forkParent(east, centralHold);
    westHold.heal();
    scenario.runFor(DELIVERY_DELAY.multipliedBy(2));

    assertChildIsReplaced(east, START_CHILD, orphanRunId);
  }

  @Test
  void orphanThatALosingBranchTerminatedIsReplacedWhateverTheReusePolicy() {
    String orphanRunId = createOrphan(/* isCompleted= */ false);
    completeParentOnALosingBranch();
    Command.Builder start = START_CHILD.getFirst().toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE);

    assertChildIsReplaced(west, List.of(start.build()), orphanRunId);
  }

  @Test
  void adoptionOfADeletedOrphanGivesItsResultAfterItsWorkflowIdWasReused() {
    String orphanRunId = createOrphan(/* isCompleted= */ true);
    deleteRun(east, "leg", "");
    startWorkflow(scenario, "leg", "Other");
    deleteRun(east, "leg", "");
    scenario.runFor(RECLAMATION_DELAY);

    completeTask(east, "Shipment", START_CHILD);

    assertChildCompleted(east);
    assertThat(getStartedRunId(east)).isEqualTo(orphanRunId);
  }

  @Test
  void orphanThatNeverStartedTakesItsWorkflowIdFromAnotherOrphan() {
    NetworkFault hold = scenario.getSite("west").holdReplication();
    String rivalRunId =
        startChild(west, List.of(createChildStart("leg", "Rival"), START_CHILD.getFirst()));
    forkParent(east, hold);

    assertChildIsReplaced(east, START_CHILD, rivalRunId);
  }

  @Test
  void completedOrphanCannotBeReset() {
    createOrphan(/* isCompleted= */ true);
    var reset = scenario.getRequests().createReset(RequestFactory.createExecution("leg", ""), 4);

    assertThatThrownBy(
            () -> east.call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION));
  }

  /** Starts the child at west, and rolls its initiation back at east. Returns its run ID. */
  private String createOrphan(boolean isCompleted) {
    NetworkFault hold = scenario.getSite("west").holdReplication();
    String runId = startChild(west, START_CHILD);
    if (isCompleted) {
      completeTask(west, "Leg", COMPLETE_RUN);
    }
    forkParent(east, hold);
    return runId;
  }

  /** The command that terminates the orphan takes effect, and its cause rolls back at west. */
  private void completeParentOnALosingBranch() {
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    completeTask(east, "Shipment", COMPLETE_RUN);
    scenario.runFor(DELIVERY_DELAY);
    forkParent(west, hold);
  }

  private void forkParent(ScenarioClient client, NetworkFault hold) {
    client.failOverByForce();
    client.signalWorkflow(parentId, "rival");
    hold.heal();
    scenario.runFor(DELIVERY_DELAY.multipliedBy(2));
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
