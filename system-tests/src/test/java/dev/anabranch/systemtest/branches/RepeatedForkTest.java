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
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfALostResultIsAcknowledgedOnlyOnceItIsSalvaged(boolean isMultiSite) {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAtCentral();
    if (isMultiSite) {
      markSteps(ACTIVITY_TYPE);
    }
    assertResultFailsWith(Code.UNAVAILABLE, charge);
    scenario.runFor(Duration.ofMinutes(3));
    assertResultFailsWith(Code.UNAVAILABLE, charge);
    finishScenario();
    assertResultFailsWith(Code.UNAVAILABLE, charge);

    completeTask(central, pollWorkflowTask(central), CHARGE);

    reportResult(charge, "x@east");
    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void retryByActivityIdIsNotRefusedBeforeItIsSalvaged() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAtCentral();
    Runnable report =
        () ->
            central
                .getClient()
                .callOnce(
                    WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
                    RespondActivityTaskCompletedByIdRequest.newBuilder()
                        .setNamespace(Scenario.NAMESPACE)
                        .setWorkflowId(WORKFLOW_ID)
                        .setActivityId(charge.getActivityId())
                        .setResult(TextPayloads.encodeText("x@east"))
                        .build());
    assertThat(catchApiException(report).getCode()).isEqualTo(Code.UNAVAILABLE);
    finishScenario();
    assertThat(catchApiException(report).getCode()).isEqualTo(Code.UNAVAILABLE);

    completeTask(central, pollWorkflowTask(central), CHARGE);

    // As for any saved result: the report could be meant for the next activity with this ID.
    assertThat(catchApiException(report).getCode()).isEqualTo(Code.NOT_FOUND);
    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void strandedResultIsRefusedWithoutTheTailOnceTheWinnerHasItsOwn() {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAtCentral();

    runCharge(central, "x");

    assertResultFailsWith(Code.NOT_FOUND, charge);
  }

  @Test
  void retryOfALostResultIsRefusedIfTheWinnerHasAnotherOfAnEarlierVersion() {
    runCharge(east, "x");
    central.getClient().failOverByForce();
    central.holdReplication();
    scheduleCharges(central, "x");
    var charge = startCharge(central);
    completeCharge(central, charge);
    east.getClient().failOverByForce();
    sendSignal(east, "failback");
    finishScenario();

    assertThat(getStepResults(east)).containsExactly("x@east");
    assertThat(catchApiException(() -> reportResult(charge, "x@central")).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"other result", "closed run"})
  void retryOfALostResultIsRefusedIfItCannotStand(String cause) {
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    completeCharge(east, charge);
    forkAtCentral();
    if (cause.equals("other result")) {
      runCharge(central, "x");
    } else {
      central.getClient().terminateWorkflow(WORKFLOW_ID);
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

    assertResultFailsWith(Code.NOT_FOUND, charge);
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

  private void assertResultFailsWith(Code code, PollActivityTaskQueueResponse task) {
    assertThat(catchApiException(() -> reportResult(task, "x@east")).getCode()).isEqualTo(code);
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
