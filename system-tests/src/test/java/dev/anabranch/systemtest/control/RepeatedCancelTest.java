package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.enums.v1.CommandType;
import org.junit.jupiter.api.Test;

/** A run that has been asked to cancel itself is asked again after a failover. */
class RepeatedCancelTest extends PaymentFixture {

  @Test
  void runThatGotASecondCancelIsNotReplacedByTheTail() {
    startReplicated(AWAIT_RELEASE);
    cancelWorkflow(east);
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

  private static void continueAsNew(SimulatedSite site) {
    completeWorkflowTask(
        site,
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
            .setContinueAsNewWorkflowExecutionCommandAttributes(
                ContinueAsNewWorkflowExecutionCommandAttributes.getDefaultInstance()));
  }
}
