package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A retry arrives after the deletions of its chain's last run and of a later chain. */
final class RetryAfterDeletionsTest extends ThreeSiteFixture {
  @Test
  void startWhoseOnlyRunIsDeletedStartsNoSecondRun() {
    StartWorkflowExecutionRequest start = createStart(AWAIT_RELEASE);
    String runId = sendStart(start);
    deleteCurrentRunAndLaterChain();

    assertThat(sendStart(start)).isEqualTo(runId);
  }

  @Test
  void startWhoseRunHasContinuedAsNewStartsNoSecondRun() {
    StartWorkflowExecutionRequest start = createStart(new Step.ContinueAsNew(), AWAIT_RELEASE);
    String runId = sendStart(start);

    deleteCurrentRunAndLaterChain();

    assertThat(sendStart(start)).isEqualTo(runId);
  }

  @Test
  void startWhoseRunWasResetStartsNoSecondRun() {
    StartWorkflowExecutionRequest start = createStart(AWAIT_RELEASE);
    String runId = sendStart(start);
    sendReset(createReset(runId));

    deleteCurrentRunAndLaterChain();

    assertThat(sendStart(start)).isEqualTo(runId);
  }

  @Test
  void resetStartsNoSecondRun() {
    ResetWorkflowExecutionRequest reset = createReset(sendStart(createStart(AWAIT_RELEASE)));
    String runId = sendReset(reset);

    deleteCurrentRunAndLaterChain();

    assertThat(sendReset(reset)).isEqualTo(runId);
  }

  private void deleteCurrentRunAndLaterChain() {
    deleteRun(east, getCurrentRunId(east));
    deleteRun(east, east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE));
    scenario.runFor(Duration.ofMinutes(1));
  }

  private StartWorkflowExecutionRequest createStart(Step... steps) {
    east.startWorker();
    return scenario
        .getRequests()
        .createStart(WORKFLOW_ID, scenario.getScripts().registerScript(List.of(steps)));
  }

  private ResetWorkflowExecutionRequest createReset(String runId) {
    return scenario
        .getRequests()
        .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), /* eventId= */ 4);
  }

  private String sendStart(StartWorkflowExecutionRequest request) {
    var response =
        east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request);
    scenario.runFor(Duration.ofSeconds(1));
    return response.getRunId();
  }

  private String sendReset(ResetWorkflowExecutionRequest request) {
    return east.getClient()
        .call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), request)
        .getRunId();
  }
}
