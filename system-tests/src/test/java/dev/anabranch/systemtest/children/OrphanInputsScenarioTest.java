package dev.anabranch.systemtest.children;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ManualTasks;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What clients have sent to an orphan reaches its replacement, or is reported. */
final class OrphanInputsScenarioTest {
  private static final String PARENT_ID = "shipment";
  private static final String CHILD_ID = "leg";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final List<String> signalIds = new ArrayList<>();

  @BeforeEach
  void signalOrphan() {
    ManualTasks.startWorkflow(scenario, PARENT_ID, "parent");
    scenario.awaitReplication();
    DeclaredLoss.holdReplicationTo(scenario, "west");
    ManualTasks.completeTask(
        east, "parent", List.of(ManualTasks.createChildStart(CHILD_ID, "orphan")));
    east.awaitEvents(CHILD_ID, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED, 1);
    signalChild(east);
    ManualTasks.completeTask(east, "orphan", List.of(ManualTasks.createContinueAsNew()));
    // More than one page of the recovery.
    IntStream.range(0, 150).forEach(_ -> signalChild(east));
    east.call(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        scenario.getRequests().createCancel(CHILD_ID));
  }

  @Test
  void replacementGetsTheSignalsInOrder() {
    DeclaredLoss.rollBackWorkflow(scenario, "west", PARENT_ID);
    ManualTasks.completeTask(
        west, "parent", List.of(ManualTasks.createChildStart(CHILD_ID, "replacement")));
    west.awaitEvents(PARENT_ID, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    scenario.finish();

    assertThat(west.getHistory(CHILD_ID, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getRequestId())
        .isEqualTo(signalIds);
    assertThat(listUndeliveredInputs().getSignalsList()).isEmpty();
    assertThat(listUndeliveredInputs().getDroppedInputsList()).hasSize(1);
  }

  @Test
  void replacementOfAClosedOrphanGetsItsSignals() {
    east.terminateWorkflow(CHILD_ID);
    DeclaredLoss.rollBackWorkflow(scenario, "west", PARENT_ID);

    ManualTasks.completeTask(
        west, "parent", List.of(ManualTasks.createChildStart(CHILD_ID, "orphan")));
    west.awaitEvents(PARENT_ID, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);

    assertThat(listUndeliveredInputs().getSignalsList()).isEmpty();
    assertThat(west.getHistory(CHILD_ID, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSameSizeAs(signalIds);
  }

  @Test
  void signalsAreLateWithoutAReplacement() {
    DeclaredLoss.rollBackWorkflow(scenario, "west", PARENT_ID);
    scenario.finish();

    assertThat(listUndeliveredInputs().getSignalsList())
        .map(
            signal ->
                signal
                    .getInput()
                    .getEvent()
                    .getWorkflowExecutionSignaledEventAttributes()
                    .getRequestId())
        .containsExactlyInAnyOrderElementsOf(signalIds);
  }

  @Test
  void lateSignalDoesNotReopenATerminatedOrphan() {
    DeclaredLoss.rollBackWorkflow(scenario, "west", PARENT_ID);
    var method = AdminServiceGrpc.getDeliverLateSignalMethod();
    var delivery =
        DeliverLateSignalRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(CHILD_ID)
            .setInputId(InputIds.forSignal(signalIds.getLast()))
            .setOverrideStop(true)
            .build();

    assertThatThrownBy(() -> west.callOnce(method, delivery))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION));
    west.startWorkflow(CHILD_ID);
    west.callOnce(method, delivery);

    assertThat(west.getHistory(CHILD_ID, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSize(1);
  }

  private void signalChild(ScenarioClient client) {
    signalIds.add(client.signalWorkflow(CHILD_ID, "scan").getRequestId());
  }

  private ListLateSignalsResponse listUndeliveredInputs() {
    return west.call(
        AdminServiceGrpc.getListLateSignalsMethod(),
        ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
  }
}
