package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a forced failover, west has only the first, closed run of the workflow ID. */
class EarlierResultTest extends ThreeSiteFixture {
  @BeforeEach
  void completeFirstRun() {
    east.startWorker();
    east.getClient().startWorkflow(WORKFLOW_ID);
    east.getClient().awaitResult(WORKFLOW_ID);
    scenario.awaitReplication();
    east.holdReplication();
  }

  @Test
  void waitWithoutARunIdGetsTheResultOfTheOnlyRun() {
    failOverToWest();

    assertThat(awaitCloseEvent("")).isEqualTo(Code.OK);
  }

  @Test
  @ExpectedToFail(
      value = "West stores the same data as in waitWithoutARunIdGetsTheResultOfTheOnlyRun",
      withExceptions = AssertionError.class)
  void waitWithoutARunIdGetsNoResultFromBeforeAStrandedStart() {
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    failOverToWest();

    assertThat(awaitCloseEvent("")).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void waitThatNamesTheStrandedRunIsUnavailable() {
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    failOverToWest();

    assertThat(awaitCloseEvent(runId)).isEqualTo(Code.UNAVAILABLE);
  }

  private void failOverToWest() {
    east.killNodes();
    west.getClient().failOverByForce();
  }

  private Code awaitCloseEvent(String runId) {
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .toBuilder()
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
    return scenario
        .getScheduler()
        .awaitResult(sendAttempt(west, getGetWorkflowExecutionHistoryMethod(), request.build()));
  }
}
