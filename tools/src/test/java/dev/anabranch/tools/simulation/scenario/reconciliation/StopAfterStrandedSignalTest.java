package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.Scenario;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cancellations and terminations of a workflow ID that a stranded signal starts or reopens. */
class StopAfterStrandedSignalTest extends PaymentFixture {
  private final String firstRunId = startReplicated(AWAIT_RELEASE);

  @Test
  void cancelByWorkflowIdWaitsForAStrandedSignalWithStart() {
    strandRestart();
    var cancel = scenario.getRequests().createCancel(WORKFLOW_ID);

    var error =
        catchApiException(
            () -> central.getClient().callOnce(getRequestCancelWorkflowExecutionMethod(), cancel));
    finishScenario();
    central.getClient().call(getRequestCancelWorkflowExecutionMethod(), cancel);

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "After 2 minutes, a cancellation of the closed run succeeds",
      withExceptions = AssertionError.class)
  void cancelAfterTheRetryPeriodReachesAStrandedSignalWithStart() {
    strandRestart();
    scenario.runFor(Duration.ofMinutes(3));

    central
        .getClient()
        .callOnce(
            getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID));
    finishScenario();

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void cancelByAnotherWorkflowReachesTheReopenedRun() {
    closeRunWithStrandedSignal();
    central.getClient().startWorkflow("sender", AWAIT_RELEASE);

    issueCommand(central, "sender", createExternalCancel());
    finishScenario();

    assertThat(getCurrentRunId(central)).isNotEqualTo(firstRunId);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void strandedCancelByAnotherWorkflowReachesTheReopenedRun() {
    east.holdReplication();
    east.getClient().startWorkflow("sender", AWAIT_RELEASE);
    issueCommand(east, "sender", createExternalCancel());
    sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);

    finishScenario();

    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void terminationByABatchPreventsTheReopening() {
    closeRunWithStrandedSignal();
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("job")
            .setReason("test")
            .addExecutions(RequestFactory.createExecution(WORKFLOW_ID, ""));
    batch.getTerminationOperationBuilder();

    central.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());
    scenario.runFor(Duration.ofSeconds(5));
    finishScenario();

    assertThat(describeRun(central, "").getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
    assertThat(listLateSignalIds(central)).hasSize(1);
  }

  @Test
  void signalWithStartPreservesLaterInputsOfTheNewSite() {
    east.holdReplication();
    String signal = signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    central.getClient().failOverByForce();
    var laterSignal = scenario.getRequests().createSignal(WORKFLOW_ID, "note");
    central.getClient().sendSignal(laterSignal);
    central
        .getClient()
        .call(
            getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID));

    finishScenario();

    assertThat(getSignals(central)).containsExactly(laterSignal.getRequestId(), signal);
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Re-injection does not apply TERMINATE_EXISTING",
      withExceptions = AssertionError.class)
  void signalWithStartReplacesTheRunThatAnEarlierSignalReopened() {
    east.holdReplication();
    sendSignal(east, "note");
    String signal = signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);

    finishScenario();

    assertThat(getSignals(central)).containsExactly(signal);
  }

  @Test
  @ExpectedToFail(
      value = "Re-injection does not apply TERMINATE_EXISTING",
      withExceptions = AssertionError.class)
  void signalWithStartReplacesTheRunThatItHadTerminated() {
    east.holdReplication();
    String signal = signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);

    rollBackParent(central);
    finishScenario();

    assertThat(describeRun(central, firstRunId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(getSignals(central)).containsExactly(signal);
  }

  @Test
  void signalWithStartSparesARunThatTheNewSiteStarted() {
    east.holdReplication();
    String signal = signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    String runId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    finishScenario();

    assertThat(getCurrentRunId(central)).isEqualTo(runId);
    assertThat(getSignals(central)).containsExactly(signal);
  }

  @Test
  @ExpectedToFail(
      value = "Re-injection does not apply TERMINATE_EXISTING",
      withExceptions = AssertionError.class)
  void secondSignalWithStartReplacesTheRunOfTheFirst() {
    east.holdReplication();
    signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    String signal = signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);

    rollBackParent(central);
    finishScenario();

    assertThat(getSignals(central)).containsExactly(signal);
  }

  static Command createExternalCancel() {
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(WORKFLOW_ID);
    return command.build();
  }

  private void strandRestart() {
    completeWorkflow(east, WORKFLOW_ID);
    east.holdReplication();
    signalWithStartAtEast(WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING);
    central.getClient().failOverByForce();
  }

  private void closeRunWithStrandedSignal() {
    east.holdReplication();
    sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
  }

  /** Returns the request ID, which is also the signal's payload. */
  private String signalWithStartAtEast(WorkflowIdConflictPolicy policy) {
    var request =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "note")
            .toBuilder()
            .setWorkflowIdConflictPolicy(policy)
            .build();
    east.getClient().call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), request);
    return request.getRequestId();
  }
}
