package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A cancellation is stranded, and its retry finds the named run closed at the new site. */
class RetriedCancelTest extends PaymentFixture {
  @Test
  void strandedCancelReachesTheNextRunOfTheChain() {
    var request = createCancel();
    NetworkFault hold = strandCancel(request);
    continueAsNew(west);
    west.getClient().call(getRequestCancelWorkflowExecutionMethod(), request);

    hold.heal();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void runThatGotASecondCancelIsNotReplacedByTheTail() {
    var request = createCancel();
    east.getClient().call(getRequestCancelWorkflowExecutionMethod(), request);
    scenario.awaitReplication();
    east.holdReplication();
    continueAsNew(east);
    west.getClient().failOverByForce();

    west.getClient()
        .call(
            getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(WORKFLOW_ID));
    finishScenario();

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  @Test
  void cancelThatALostResetUndidSparesTheRepeatedReset() {
    resetAtBothSitesAfterCancel(/* inheritsCancel= */ false);

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).isEmpty();
    assertThat(listInputOutcomes(west)).contains(InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @Test
  void cancelThatALostResetInheritedReachesTheWinner() {
    resetAtBothSitesAfterCancel(/* inheritsCancel= */ true);

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)).hasSize(1);
  }

  private void resetAtBothSitesAfterCancel(boolean inheritsCancel) {
    var request = createCancel();
    issueCommand(east, WORKFLOW_ID);
    east.holdReplication();
    east.getClient().call(getRequestCancelWorkflowExecutionMethod(), request);
    issueCommand(east, WORKFLOW_ID);
    resetToTask(east, inheritsCancel ? 1 : 0);
    west.getClient().failOverByForce();
    resetToTask(west, 0);
    finishScenario();
  }

  private void resetToTask(SimulatedSite site, int taskIndex) {
    long eventId = getEvents(site, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).get(taskIndex).getEventId();
    site.getClient()
        .call(
            getResetWorkflowExecutionMethod(),
            scenario.getRequests().createReset(describeRun(site, "").getExecution(), eventId));
  }

  private static void continueAsNew(SimulatedSite site) {
    completeWorkflowTask(
        site,
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
            .setContinueAsNewWorkflowExecutionCommandAttributes(
                ContinueAsNewWorkflowExecutionCommandAttributes.getDefaultInstance()));
  }

  private RequestCancelWorkflowExecutionRequest createCancel() {
    return scenario.getRequests().createCancel(WORKFLOW_ID).toBuilder()
        .setWorkflowExecution(
            RequestFactory.createExecution(WORKFLOW_ID, startReplicated(AWAIT_RELEASE)))
        .build();
  }

  private NetworkFault strandCancel(RequestCancelWorkflowExecutionRequest request) {
    NetworkFault hold = east.holdReplication();
    east.getClient().call(getRequestCancelWorkflowExecutionMethod(), request);
    west.getClient().failOverByForce();
    return hold;
  }
}
