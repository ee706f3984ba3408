package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An update is retried after a reset has abandoned the run that accepted it. */
class UpdateAfterResetTest extends ThreeSiteFixture {
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void retryGetsItsOutcomeIfAResetRunHasClosedWithoutTheUpdate(
      boolean isReapplied, boolean isDeleted) {
    SimulatedWorker worker = east.startWorker();
    String runId = startReplicated(AWAIT_RELEASE);
    awaitEvents(east, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    var request = scenario.getRequests().createUpdate(WORKFLOW_ID, "approve");
    var expectedResponse = sendUpdate(request);
    worker.kill();
    var reset =
        scenario
            .getRequests()
            .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4)
            .toBuilder();
    if (!isReapplied) {
      reset.addResetReapplyExcludeTypes(ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_UPDATE);
    }
    String resetRunId =
        east.getClient()
            .call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset.build())
            .getRunId();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    if (isDeleted) {
      deleteRun(east, resetRunId);
    }

    assertThat(sendUpdate(request)).isEqualTo(expectedResponse);
    var newRequest = scenario.getRequests().createUpdate(WORKFLOW_ID, "approve");
    assertThat(catchApiException(() -> sendUpdate(newRequest)).getCode()).isEqualTo(Code.NOT_FOUND);
  }

  private UpdateWorkflowExecutionResponse sendUpdate(UpdateWorkflowExecutionRequest request) {
    return east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request);
  }
}
