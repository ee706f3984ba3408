package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Steps and retried requests that several losing branches contain. */
class RepeatedForkTest extends HeldInputFixture {
  @Test
  void failureOfAReplicatedAttemptIsSalvagedAlthoughAnEarlierBranchFailedToo() {
    scheduleCharges(east, "x");
    scenario.healFaults();
    scenario.awaitReplication();
    east.holdReplication();
    declineCharge(east, startCharge(east));
    central.getClient().failOverByForce();
    var secondAttempt = startCharge(central);
    scenario.healFaults();
    scenario.awaitReplication();
    central.holdReplication();
    declineCharge(central, secondAttempt);
    west.getClient().failOverByForce();
    sendSignal(west, "fork");

    finishScenario();

    assertThat(getEvents(west, EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED)).hasSize(1);
  }

  @Test
  void retryOfASalvagedResultIsAcknowledged() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAndHeal();
    completeTask(central, pollWorkflowTask(central), CHARGE);

    reportResult(charge, "x@east");

    assertThat(catchApiException(() -> reportResult(charge, "x@west")).getCode())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(getStepResults(central)).containsExactly("x@east");
    finishScenario();
  }

  @Test
  void retryOfAResultThatIsSalvagedLaterIsAcknowledged() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAndHeal();

    reportResult(charge, "x@east");

    completeTask(central, pollWorkflowTask(central), CHARGE);
    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void retryOfALostResultDoesNotCompleteAnotherStepOfTheWinner() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAndHeal();
    completeTask(central, pollWorkflowTask(central), createCharge(1, TextPayloads.encodeText("y")));
    var otherCharge = startCharge(central);

    reportResult(charge, "x@east");
    completeCharge(central, otherCharge);

    assertThat(getStepResults(central)).containsExactly("y@central");
    assertThat(catchApiException(() -> reportResult(charge, "x@west")).getCode())
        .isEqualTo(Code.NOT_FOUND);
    finishScenario();
  }

  @Test
  void retryOfASalvagedFailureIsAcknowledged() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    declineCharge(east, charge);
    forkAndHeal();
    completeTask(central, pollWorkflowTask(central), CHARGE);

    declineCharge(central, charge);

    assertThat(getEvents(central, EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED)).hasSize(1);
    finishScenario();
  }

  @Test
  void stepOfABranchThatWinsAgainIsReportedAsKept() {
    runCharge(east, "x");
    central.getClient().failOverByForce();
    central.holdReplication();
    sendSignal(central, "fork");
    east.getClient().failOverByForce();
    sendSignal(east, "failback");
    finishScenario();

    assertThat(getStepResults(central)).containsExactly("x@east");
    assertThat(listStepOutcomes(central)).containsExactly(StepOutcome.STEP_OUTCOME_SALVAGED);
  }

  @Test
  void lostRetryOfACancelReachesItsChainAlthoughTheFirstAttemptIsDropped() {
    var cancel = scenario.getRequests().createCancel(WORKFLOW_ID);
    east.getClient().call(WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(), cancel);
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    String runId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(2));
    central.holdReplication();
    central.getClient().call(WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(), cancel);
    west.getClient().failOverByForce();
    sendSignal(west, "fork");

    finishScenario();

    assertThat(getCurrentRunId(west)).isEqualTo(runId);
    assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED))
        .hasSize(1);
    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }

  @Test
  void cancelOfALostRunWaitsForTheReinjectionOfItsStart() {
    runUpdate();
    completeWorkflow(east, WORKFLOW_ID);
    var start =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "open");
    var cancel = scenario.getRequests().createCancel(WORKFLOW_ID).toBuilder();
    cancel
        .getWorkflowExecutionBuilder()
        .setRunId(
            east.getClient()
                .call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), start)
                .getRunId());
    forkAndHeal();
    var method = WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod();

    assertThat(
            catchApiException(() -> central.getClient().callOnce(method, cancel.build())).getCode())
        .isEqualTo(Code.UNAVAILABLE);
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().call(method, cancel.build());

    assertThat(getEvents(central, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED))
        .hasSize(1);
    finishScenario();
  }

  @Test
  void retryOfAnUpdateThatNamesALostRunGetsTheResultOfItsCopy() {
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    UpdateRef reference = runUpdate();
    forkAtCentral();
    completeWorkflow(central, WORKFLOW_ID);
    central.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));
    completeTask(central, pollWorkflowTask(central));
    var retry = scenario.getRequests().createUpdate(WORKFLOW_ID, "ship").toBuilder();
    retry.setWorkflowExecution(reference.getWorkflowExecution());
    retry.getRequestBuilder().getMetaBuilder().setUpdateId(reference.getUpdateId());

    var response =
        central
            .getClient()
            .callOnce(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), retry.build());

    assertThat(response.getOutcome().hasSuccess()).isTrue();
    assertThat(getEvents(central, UPDATE)).hasSize(1);
  }

  private void reportResult(PollActivityTaskQueueResponse task, String result) {
    central
        .getClient()
        .callOnce(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .setResult(TextPayloads.encodeText(result))
                .build());
  }

  private static void declineCharge(SimulatedSite site, PollActivityTaskQueueResponse task) {
    var request =
        RespondActivityTaskFailedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    request.getFailureBuilder().getApplicationFailureInfoBuilder().setNonRetryable(true);
    site.getClient()
        .call(WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(), request.build());
  }
}
