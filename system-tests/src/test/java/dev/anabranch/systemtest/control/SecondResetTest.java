package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator resets a run that does not continue into the current one. */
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

  @Test
  void updateOfAnAbandonedRetryRunsAgainAfterAResetOfTheFirstAttempt() {
    east.startWorker();
    var start =
        scenario
            .getRequests()
            .createStart(
                WORKFLOW_ID,
                scenario.getScripts().registerScript(List.of(AWAIT_RELEASE, new Step.Fail())))
            .toBuilder();
    start.getRetryPolicyBuilder().setMaximumAttempts(2);
    String firstRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build())
            .getRunId();
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getCurrentRunId(east)).isNotEqualTo(firstRunId);
    var update = scenario.getRequests().createUpdate(WORKFLOW_ID, "hold");
    east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, firstRunId), 4)
                .toBuilder()
                .addResetReapplyExcludeTypes(
                    ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL)
                .build());

    east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
  }
}
