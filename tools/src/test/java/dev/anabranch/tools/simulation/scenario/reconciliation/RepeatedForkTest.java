package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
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
