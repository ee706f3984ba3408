package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void waitThatNamesTheClosedRunGetsItsResult() {
    failOverToWest();

    assertThat(awaitCloseEvent(getCurrentRunId(west))).isEqualTo(Code.OK);
  }

  @Test
  void waitWithoutARunIdGetsTheResultOfTheOnlyRunWhenTheOldSiteReturns() {
    failOverToWest();

    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(awaitCloseEvent("")).isEqualTo(Code.OK);
  }

  @Test
  void waitWithoutARunIdGetsTheResultOfARunOfTheNewSite() {
    failOverToWest();
    west.startWorker();
    west.getClient().startWorkflow(WORKFLOW_ID);
    west.getClient().awaitResult(WORKFLOW_ID);

    assertThat(awaitCloseEvent("")).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @CsvSource({"west, false", "west, true", "central, true"})
  void waitWithoutARunIdGetsNoResultFromBeforeAStrandedStart(
      String siteName, boolean forwardsWrites) {
    PaymentFixture.updateSettings(
        scenario, SettingsUpdate.newBuilder().setForwardWrites(forwardsWrites).build());
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    failOverToWest();

    assertThat(awaitCloseEvent(scenario.getSite(siteName), "")).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "West gets the same requests as in waitThatNamesTheClosedRunGetsItsResult",
      withExceptions = AssertionError.class)
  void goClientGetsNoResultFromBeforeAStrandedStart() {
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    failOverToWest();

    assertThat(awaitCloseEvent(getCurrentRunId(west))).isEqualTo(Code.UNAVAILABLE);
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
    return awaitCloseEvent(west, runId);
  }

  private Code awaitCloseEvent(SimulatedSite site, String runId) {
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .toBuilder()
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
    return scenario
        .getScheduler()
        .awaitResult(sendAttempt(site, getGetWorkflowExecutionHistoryMethod(), request.build()));
  }
}
