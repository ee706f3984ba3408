package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.StrandedTailFixture;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps and retried requests that several losing branches contain. */
class RepeatedForkTest extends StrandedTailFixture {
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

  @ParameterizedTest
  @ValueSource(strings = {"other result", "closed run", "multi-site step"})
  void retryOfALostResultIsRefusedIfItCannotStand(String cause) {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAtCentral();
    switch (cause) {
      case "other result" -> runCharge(central, "x");
      case "closed run" -> central.getClient().terminateWorkflow(WORKFLOW_ID);
      default -> markSteps(ACTIVITY_TYPE);
    }
    finishScenario();

    assertThat(catchApiException(() -> reportResult(charge, "x@east")).getCode())
        .isEqualTo(Code.NOT_FOUND);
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
