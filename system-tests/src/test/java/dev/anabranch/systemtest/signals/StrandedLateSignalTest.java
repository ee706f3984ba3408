package dev.anabranch.systemtest.signals;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The acknowledged delivery of a late signal survives a failover. */
class StrandedLateSignalTest extends PaymentFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedDeliveryIsReinjectedInItsOrder(boolean isByOperator) {
    SignalWorkflowExecutionRequest signal = createLateSignal();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.awaitReplication();
    central.holdReplication();
    String earlierId = sendSignal(central, "earlier");
    if (isByOperator) {
      deliverSignal(central, signal.getRequestId());
    } else {
      central.getClient().sendSignal(signal);
    }
    String laterId = sendSignal(central, "later");

    west.getClient().failOverByForce();
    String forkId = sendSignal(west, "fork");
    finishScenario();

    assertThat(getSignals(west)).containsExactly(forkId, earlierId, signal.getRequestId(), laterId);
    assertThat(listLateSignalIds(west)).isEmpty();
  }

  @Test
  void deliveryDoesNotUndoATermination() {
    SignalWorkflowExecutionRequest signal = createLateSignal();

    assertThat(
            catchApiException(
                () -> deliverSignal(central, signal.getRequestId(), /* overridesStop= */ false)))
        .hasMessageContaining("--override-stop");

    assertThat(describeRun(central, "").hasCloseTime()).isTrue();
    assertThat(listLateSignalIds(central)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deletion", "deletion by run ID", "cancellation", "termination"})
  void deliveryDoesNotUndoAStopOfTheClosedRunAfterReconciliation(String stopKind) {
    updateSettings(scenario, SettingsUpdate.newBuilder().setKeepRunsClosed(true).build());
    String runId = startReplicated(Step.runActivity());
    east.holdReplication();
    String requestId = sendSignal(east, "paid");
    central.getClient().failOverByForce();
    central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
    finishScenario();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(listLateSignalIds(central)).hasSize(1);

    switch (stopKind) {
      case "deletion" -> deleteRun(central, "");
      case "deletion by run ID" -> deleteRun(central, runId);
      case "cancellation" -> cancelWorkflow(central);
      default ->
          assertThat(catchApiException(() -> central.getClient().terminateWorkflow(WORKFLOW_ID)))
              .returns(Code.NOT_FOUND, ApiException::getCode);
    }

    assertThat(
            catchApiException(() -> deliverSignal(central, requestId, /* overridesStop= */ false)))
        .hasMessageContaining("--override-stop");
    finishScenario();
  }

  @Test
  void strandedSignalWithStartDoesNotUndoTheDeletionOfAClosedRunById() {
    String runId = startReplicated(Step.runActivity());
    east.holdReplication();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createSignalWithStart(
                    WORKFLOW_ID,
                    scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)),
                    "paid"));
    central.getClient().failOverByForce();
    central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
    deleteRun(central, runId);
    finishScenario();

    assertThat(catchApiException(() -> describeRun(central, "")).getCode())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(listLateSignalIds(central)).hasSize(1);
  }

  @Test
  void deliveryThatResetsARunIsAnsweredOnceItIsConfirmed() {

    SignalWorkflowExecutionRequest signal = createLateSignal();

    deliverSignal(central, signal.getRequestId());
    central.isolate();
    west.getClient().failOverByForce();

    assertThat(getSignals(west)).contains(signal.getRequestId());
  }

  @Test
  void retryOfALateSignalThatWasNeverConfirmedIsRefused() {
    updateSettings(
        scenario,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "paid");
    sendUnacknowledged(east, WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal);
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    assertThat(listLateSignalIds(central)).hasSize(1);

    var error = catchApiException(() -> central.getClient().sendSignal(signal));
    assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(error).hasMessageContaining("stored as a late signal");
    assertThat(listLateSignalIds(central)).hasSize(1);

    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().sendSignal(signal);
    assertThat(getSignals(central)).containsExactly(signal.getRequestId());
  }

  private SignalWorkflowExecutionRequest createLateSignal() {
    startReplicated(AWAIT_RELEASE);
    scheduleCharges(east);
    scenario.awaitReplication();
    east.holdReplication();
    SignalWorkflowExecutionRequest signal = east.getClient().signalWorkflow(WORKFLOW_ID, "paid");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    assertThat(listLateSignalIds(central)).hasSize(1);
    return signal;
  }
}
