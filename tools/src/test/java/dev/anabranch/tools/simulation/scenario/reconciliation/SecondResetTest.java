package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An operator resets one run twice, so that the second base run is not the current one. */
class SecondResetTest extends ThreeSiteFixture {
  @Test
  void updateBeforeTheResetPointDoesNotRunAgain() {
    startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), new Step.AwaitSignal("end"));
    var update = scenario.getRequests().createUpdate(WORKFLOW_ID, "deposit");
    east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(1));
    var baseRun = RequestFactory.createExecution(WORKFLOW_ID, getCurrentRunId(east));
    for (int index = 0; index < 2; index++) {
      awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
      east.getClient()
          .call(
              WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
              scenario.getRequests().createReset(baseRun, 4).toBuilder()
                  .addResetReapplyExcludeTypes(
                      ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_UPDATE)
                  .build());
    }

    var response =
        east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);

    assertThat(response.getOutcome().hasSuccess()).isTrue();
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }
}
