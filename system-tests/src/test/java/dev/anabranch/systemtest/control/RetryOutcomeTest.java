package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.systemtest.fixture.ManualUpdateFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The answer to a repeated request agrees with the workflow's state. */
class RetryOutcomeTest extends ManualUpdateFixture {
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void repeatGetsTheOutcomeOfTheResetRun(boolean isAcceptanceInherited, boolean isResetAgain) {
    var _ = startUpdate(east);
    completeTask(east, ACCEPTANCE);
    if (isAcceptanceInherited) {
      sendSignal(east, "adds a workflow task");
      completeTask(east);
      resetToLastTask();
      completeTask(east, result);
    } else {
      resetToLastTask();
      completeTask(east, ACCEPTANCE, result);
    }
    continueAsNew(east);
    if (isResetAgain) {
      completeTask(east);
      resetToLastTask();
    }

    assertThat(awaitOutcome(startUpdate(east))).isEqualTo(success);
    assertThat(pollOutcome()).isEqualTo(success);
  }

  @Test
  void repeatFailsIfTheResetRunHasRejectedTheUpdate() {
    assertThat(runUpdate(east, ACCEPTANCE, result)).isEqualTo(success);
    resetToLastTask();
    completeTask(east, REJECTION);
    assertThat(awaitOutcome(startUpdate(east)).getFailure()).isEqualTo(REJECTION.getFailure());

    continueAsNew(east);

    Outcome outcome = awaitOutcome(startUpdate(east));
    assertThat(outcome.getFailure().getMessage()).contains("did not accept");
    assertThat(pollOutcome()).isEqualTo(outcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfAnUpdateWithStartNamesTheRunThatItStarted(boolean isAcceptedByFirstRun) {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    var request = createUpdateWithStart().build();
    sendUntilTimeout(request);
    String firstRunId = getCurrentRunId(east);
    if (isAcceptedByFirstRun) {
      completeTask(east, ACCEPTANCE, result);
      continueAsNew(east);
    } else {
      completeTask(east, REJECTION);
      continueAsNew(east);
      sendUntilTimeout(request);
      completeTask(east, ACCEPTANCE, result);
    }

    var response =
        east.getClient().call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request);

    assertThat(getCurrentRunId(east)).isNotEqualTo(firstRunId);
    assertThat(response.getResponses(0).getStartWorkflow().getRunId()).isEqualTo(firstRunId);
    assertThat(response.getResponses(0).getStartWorkflow().getStarted()).isTrue();
    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
  }

  @Test
  void retryOfAnUpdateWithStartDoesNotUpdateALaterChain() {
    east.startWorker();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = createUpdateWithStart();
    var expected = east.getClient().call(method, request.build());
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    assertThat(east.getClient().call(method, request.build())).isEqualTo(expected);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @Test
  void retryOfAnUpdateWithStartGetsTheOutcomeOfTheChainThatItStarted() {
    var request = createUpdateWithStart().build();
    sendUntilTimeout(request);
    completeTask(east, REJECTION);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    sendUntilTimeout(request);
    completeTask(east, ACCEPTANCE, result);

    var response =
        east.getClient().call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request);

    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
  }

  @Test
  void retryOfAWithdrawnUpdateWithStartUpdatesALaterChain() {
    var request = createUpdateWithStart().build();
    sendUntilTimeout(request);
    scenario.awaitReplication();
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    var response =
        central.getClient().call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request);

    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(success);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
  }

  private void sendUntilTimeout(ExecuteMultiOperationRequest request) {
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var _ = east.getClient().getChannel().call(method, request, Duration.ofSeconds(2));
    scenario.runFor(Duration.ofSeconds(3));
  }

  @Test
  void retryOfAReplacingUpdateWithStartSparesALaterChain() {
    east.startWorker();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = createUpdateWithStart();
    request
        .getOperationsBuilder(0)
        .getStartWorkflowBuilder()
        .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    var expected = east.getClient().call(method, request.build());
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String laterRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.awaitReplication();
    central.getClient().failOverByForce();

    assertThat(central.getClient().call(method, request.build())).isEqualTo(expected);
    assertThat(getCurrentRunId(central)).isEqualTo(laterRunId);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void retryThatNamesAReplacedChainGetsItsOutcome(boolean namesRun, boolean isReset) {
    var request = update.toBuilder();
    if (namesRun) {
      request.getWorkflowExecutionBuilder().setRunId(getCurrentRunId(east));
    } else {
      request.setFirstExecutionRunId(getCurrentRunId(east));
    }
    if (isReset) {
      resetToLastTask();
    }
    var firstAttempt = startUpdate(east);
    completeTask(east, ACCEPTANCE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    assertThat(
            east.getClient()
                .call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request.build()))
        .isEqualTo(scenario.getScheduler().awaitResult(firstAttempt));
  }

  @Test
  void retryOfAStartNamesItsRunAfterALaterChainHasClosed() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    String runId = east.getClient().call(method, start).getRunId();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(east.getClient().call(method, start).getRunId()).isEqualTo(runId);
  }

  @Test
  void receiptThatFollowsTheStoredHeadIsFoundAfterARestart() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    String runId = east.getClient().call(method, start).getRunId();
    // A run with a pending task is unsealed, so its head row lacks the receipt's hash.
    east.getClient()
        .call(
            method,
            start.toBuilder()
                .setRequestId("replacement")
                .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING)
                .build());

    east.killNodes();
    east.startNodes();

    assertThat(east.getClient().call(method, start).getRunId()).isEqualTo(runId);
  }
}
