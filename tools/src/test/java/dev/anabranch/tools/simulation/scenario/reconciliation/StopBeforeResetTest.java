package dev.anabranch.tools.simulation.scenario.reconciliation;

import static com.google.common.base.Preconditions.checkState;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cancellation or termination from before a reset must not stop the workflow after it. */
class StopBeforeResetTest extends PaymentFixture {
  private static final int RESET_EVENT_ID = 5;

  private final String baseRunId = startReplicated(AWAIT_RELEASE);

  @BeforeEach
  void completeFirstTask() {
    issueCommand(east, WORKFLOW_ID);
  }

  @Test
  void externalCancelOfARolledBackSenderSparesTheRunThatALaterSignalReopens() {
    completeWorkflow(east, WORKFLOW_ID);
    east.getClient().startWorkflow("sender", AWAIT_RELEASE);
    scenario.awaitReplication();
    east.holdReplication();
    issueCommand(east, "sender", StopAfterStrandedSignalTest.createExternalCancel());
    strandResetAndSignal();
    central.getClient().signalWorkflow("sender", "rival");

    rollBackReset();

    assertRunningWithoutCancel();
  }

  @Test
  @ExpectedToFail(
      value = "The cancellation of a stranded sender reaches the reopened run",
      withExceptions = AssertionError.class)
  void strandedExternalCancelOfAClosedRunSparesTheRunThatALaterSignalReopens() {
    completeWorkflow(east, WORKFLOW_ID);
    east.holdReplication();
    east.getClient().startWorkflow("sender", AWAIT_RELEASE);
    issueCommand(east, "sender", StopAfterStrandedSignalTest.createExternalCancel());
    strandResetAndSignal();

    rollBackReset();

    assertRunningWithoutCancel();
  }

  @Test
  void externalCancelOfAClosedRunSparesTheRunThatALaterSignalReopens() {
    completeWorkflow(east, WORKFLOW_ID);
    east.getClient().startWorkflow("sender", AWAIT_RELEASE);
    issueCommand(east, "sender", StopAfterStrandedSignalTest.createExternalCancel());
    scenario.awaitReplication();
    east.holdReplication();
    strandResetAndSignal();

    rollBackReset();

    assertRunningWithoutCancel();
  }

  @Test
  @ExpectedToFail(
      value = "A reopening applies every client's cancellation that found the run closed",
      withExceptions = AssertionError.class)
  void clientCancelOfAClosedRunSparesTheRunThatALaterSignalReopens() {
    completeWorkflow(east, WORKFLOW_ID);
    cancelAtEast();
    scenario.awaitReplication();
    east.holdReplication();
    strandResetAndSignal();

    rollBackReset();

    assertRunningWithoutCancel();
  }

  @Test
  @ExpectedToFail(
      value = "A cancellation that found its run closed is re-injected into any run of the chain",
      withExceptions = AssertionError.class)
  void strandedCancelOfAClosedRunSparesALaterReset() {
    completeWorkflow(east, WORKFLOW_ID);
    east.holdReplication();
    cancelAtEast();
    central.getClient().failOverByForce();
    resetRun(central);

    finishScenario();

    assertRunningWithoutCancel();
  }

  @Test
  @ExpectedToFail(
      value = "LostResetMatcher.precedesReset requires an open run",
      withExceptions = AssertionError.class)
  void cancelThatALostResetUndidSparesTheReopenedRun() {
    east.holdReplication();
    cancelAtEast();
    resetRun(east);
    sendSignal(east, "note");
    central.getClient().failOverByForce();
    resetRun(central);
    completeWorkflow(central, WORKFLOW_ID);

    finishScenario();

    assertRunningWithoutCancel();
  }

  @Test
  @ExpectedToFail(
      value = "RetriedInputs.tryRecordTermination reads only the close event of the current run",
      withExceptions = AssertionError.class)
  void terminationThatTheNewSiteRepeatedSparesALaterReset() {
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    command.getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    east.holdReplication();
    issueCommand(east, WORKFLOW_ID, command.build());
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    resetRun(central);

    finishScenario();

    assertRunningWithoutCancel();
  }

  private void strandResetAndSignal() {
    resetRun(east);
    sendSignal(east, "note");
    central.getClient().failOverByForce();
  }

  private void rollBackReset() {
    // The refused start forks the history, so the reset rolls back.
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)
            .build();
    var error =
        catchApiException(
            () ->
                central
                    .getClient()
                    .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start));
    checkState(error.getCode() == Code.ALREADY_EXISTS, "The start failed with %s", error);
    finishScenario();
    checkState(!listRollbacks(central).isEmpty(), "The reset did not roll back");
  }

  private void assertRunningWithoutCancel() {
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).isEmpty();
    assertThat(describeRun(central, "").getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  private void cancelAtEast() {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID));
  }

  private void resetRun(SimulatedSite site) {
    var execution = RequestFactory.createExecution(WORKFLOW_ID, baseRunId);
    site.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario.getRequests().createReset(execution, RESET_EVENT_ID));
  }
}
