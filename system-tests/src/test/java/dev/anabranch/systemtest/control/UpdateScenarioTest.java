package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Commands;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates and resets through the whole server. */
class UpdateScenarioTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private String firstRunId;

  @BeforeEach
  void startWorkflow() {
    scenario.getSite("east").startWorker();
    scenario.getSite("west").startWorker();
    firstRunId =
        east.startWorkflow(
            WORKFLOW_ID,
            new Step.AwaitSignal("departed"),
            new Step.ContinueAsNew(),
            new Step.AwaitSignal("arrived"));
    east.awaitEvents(WORKFLOW_ID, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    scenario.awaitReplication();
  }

  @Test
  void rejectedUpdateLeavesTheHistoryUnchanged() {
    List<HistoryEvent> history = east.getHistory(WORKFLOW_ID, "");

    assertThat(sendUpdate(east, createUpdate(Commands.REJECTED_UPDATE_NAME)).hasFailure()).isTrue();
    assertThat(east.getHistory(WORKFLOW_ID, "")).isEqualTo(history);
    scenario.finish();
  }

  @Test
  void acceptedUpdateBeforeAStrandedTailAppliesOnce() {

    UpdateWorkflowExecutionRequest update = createUpdate("reroute");
    Outcome outcome = sendUpdate(east, update);
    NetworkFault hold = scenario.getSite("east").holdReplication();
    east.signalWorkflow(WORKFLOW_ID, "stranded");
    west.failOverByForce();
    west.signalWorkflow(WORKFLOW_ID, "scanned");
    hold.heal();
    west.awaitEvents(WORKFLOW_ID, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED, 1);
    continueAsNew(west);

    assertThat(sendUpdate(west, update)).isEqualTo(outcome);
    assertThat(countEvents(west, firstRunId, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED))
        .isOne();
    assertThat(countEvents(west, "", EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isZero();
    scenario.finish();
  }

  @Test
  void retryAfterContinueAsNewGetsTheStoredOutcome() {
    UpdateWorkflowExecutionRequest update = createUpdate("reroute");
    Outcome outcome = sendUpdate(east, update);
    continueAsNew(east);

    assertThat(sendUpdate(east, update)).isEqualTo(outcome);
    assertThat(countEvents(east, "", EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isZero();
  }

  @Test
  void resetReappliesTheSignalsOfLaterRuns() {
    continueAsNew(east);
    east.signalWorkflow(WORKFLOW_ID, "scanned");
    ResetWorkflowExecutionRequest reset =
        scenario
            .getRequests()
            .createReset(RequestFactory.createExecution(WORKFLOW_ID, firstRunId), 4);

    String runId =
        east.call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset).getRunId();
    assertThat(countEvents(east, runId, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).isEqualTo(2);
    assertThat(east.call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset).getRunId())
        .isEqualTo(runId);
  }

  private void continueAsNew(ScenarioClient client) {
    client.signalWorkflow(WORKFLOW_ID, "departed");
    client.pollUntil(
        "continue-as-new",
        () -> countEvents(client, firstRunId, EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW),
        count -> count == 1);
  }

  private UpdateWorkflowExecutionRequest createUpdate(String name) {
    return scenario.getRequests().createUpdate(WORKFLOW_ID, name);
  }

  private static Outcome sendUpdate(ScenarioClient client, UpdateWorkflowExecutionRequest request) {
    return client
        .call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request)
        .getOutcome();
  }

  private static long countEvents(ScenarioClient client, String runId, EventType type) {
    return client.getHistory(WORKFLOW_ID, runId).stream()
        .filter(event -> event.getEventType() == type)
        .count();
  }
}
