package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A workflow task handles a signal while a reset reads the history. */
final class ResetDuringTaskTest extends ThreeSiteFixture {
  @Test
  void secondResetOfTheSameRunDeliversTheSignalOnce() {
    String runId = startReplicated(AWAIT_RELEASE);
    completeTask(pollWorkflowTask(east));
    sendSignal(east, "note");
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(east);
    BackgroundTaskHold read =
        east.getNodes().getFirst().getMachine().holdBackgroundTask("HistoryReader");
    var method = WorkflowServiceGrpc.getResetWorkflowExecutionMethod();
    CompletableFuture<Code> firstReset = sendAttempt(east, method, createReset(runId));
    scenario.waitUntil("the read of the history", read::hasTask);
    completeTask(task);
    read.releaseTask();
    assertThat(scenario.getScheduler().awaitResult(firstReset)).isEqualTo(Code.OK);

    east.getClient().call(method, createReset(runId));

    assertThat(getSignals(east)).hasSize(1);
  }

  private ResetWorkflowExecutionRequest createReset(String runId) {
    return scenario
        .getRequests()
        .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), /* eventId= */ 4);
  }

  private void completeTask(PollWorkflowTaskQueueResponse task) {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .build());
  }
}
