package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.Test;

/** A client cancels by the ID of a run whose start has rolled back. */
class LostRunCancelTest extends PaymentFixture {

  @Test
  void cancelOfALostStartReachesItsRetry() {
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    east.holdReplication();
    String lostRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start)
            .getRunId();
    central.getClient().failOverByForce();
    central.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    finishScenario();

    cancelRun(lostRunId);

    assertThat(getCurrentRunId(central)).isNotEqualTo(lostRunId);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void cancelOfALostStartReachesItsRetryAfterAReset() {
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    east.holdReplication();
    String lostRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start)
            .getRunId();
    central.getClient().failOverByForce();
    central.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    issueCommand(central, WORKFLOW_ID);
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario.getRequests().createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), 5));
    finishScenario();

    cancelRun(lostRunId);

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void cancelOfALostChainReachesTheRunThatItsSignalHasStarted() {
    east.holdReplication();
    var start =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "note");
    String lostRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), start)
            .getRunId();
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    completeWorkflow(central, WORKFLOW_ID);
    finishScenario();

    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID).toBuilder()
                .setFirstExecutionRunId(lostRunId)
                .build());

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void cancelOfALostStartSparesAnotherChain() {
    east.holdReplication();
    String lostRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();

    cancelRun(lostRunId);

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).isEmpty();
  }

  private void cancelRun(String runId) {
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID).toBuilder()
                .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
                .build());
  }
}
