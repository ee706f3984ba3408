package dev.anabranch.systemtest.control;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause and an unpause are control operations, also where they can roll back. */
class PauseRollbackTest extends PaymentFixture {
  private final PauseWorkflowExecutionRequest pause =
      scenario.getRequests().createPause(WORKFLOW_ID);
  private final UnpauseWorkflowExecutionRequest unpause =
      scenario.getRequests().createUnpause(WORKFLOW_ID);

  @Test
  void scheduledActivityWaitsForTheConfirmationOfAnUnpause() {
    startReplicated(AWAIT_RELEASE);
    scheduleCharges(east, "x");
    east.getClient().call(getPauseWorkflowExecutionMethod(), pause);
    NetworkFault hold = east.holdReplication();
    CompletableFuture<Code> code = sendAttempt(east, getUnpauseWorkflowExecutionMethod(), unpause);

    var poll =
        sendCall(
            east,
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(poll).isNotDone();

    hold.heal();
    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.OK);
    assertThat(scenario.getScheduler().awaitResult(poll).getActivityId()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operationThatADeclarationLostIsListedUntilItIsRepeated(boolean isPause) {
    startReplicated(AWAIT_RELEASE);
    if (!isPause) {
      east.getClient().call(getPauseWorkflowExecutionMethod(), pause);
      scenario.awaitReplication();
    }
    DeclaredLoss.holdReplicationTo(scenario, "central");
    sendOperation(east, isPause);

    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);

    assertThat(listDroppedInputIds())
        .containsExactly(
            isPause ? "pause/" + pause.getRequestId() : "unpause/" + unpause.getRequestId());
    sendOperation(central, isPause);
    finishScenario();
    assertThat(listDroppedInputIds()).isEmpty();
  }

  private void sendOperation(SimulatedSite site, boolean isPause) {
    if (isPause) {
      site.getClient().call(getPauseWorkflowExecutionMethod(), pause);
    } else {
      site.getClient().call(getUnpauseWorkflowExecutionMethod(), unpause);
    }
  }

  private List<String> listDroppedInputIds() {
    return readUndeliveredInputs(west).getDroppedInputsList().stream()
        .map(dropped -> dropped.getInput().getReceipt().getInputId())
        .toList();
  }
}
