package dev.anabranch.systemtest.branches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.Test;

/** A stranded signal that arrives after its workflow has completed. */
class ReopenedRunTest extends PaymentFixture {
  private final StartWorkflowExecutionRequest start =
      scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
  private final String firstRunId = sendStart(east);

  ReopenedRunTest() {
    scenario.awaitReplication();
  }

  /** The TypeScript SDK takes the response's run for the first one of the chain. */
  @Test
  void retryOfTheStartNamesTheRunThatItStarted() {
    completeBeforeStrandedSignal();

    String runId = sendStart(central);
    var termination = scenario.getRequests().createTerminate(WORKFLOW_ID).toBuilder();
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
            termination.setFirstExecutionRunId(runId).build());

    assertThat(runId).isEqualTo(firstRunId);
  }

  @Test
  void reopeningIsReportedAtEverySite() {
    String signal = completeBeforeStrandedSignal();

    assertThat(getCurrentRunId(central)).isNotEqualTo(firstRunId);
    assertThat(getSignals(central)).contains(signal);
    assertThat(central.getCounterTotal("anabranch.reconciliation.runs.reopened")).isOne();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listRollbacks(site))
          .flatMap(RollbackRecord::getInputsList)
          .map(RolledBackInput::getReopenedRun)
          .containsExactly(true);
    }
  }

  @Test
  void signalIsLateIfTheNamespaceKeepsRunsClosed() {
    updateSettings(scenario, SettingsUpdate.newBuilder().setKeepRunsClosed(true).build());

    String signal = completeBeforeStrandedSignal();

    assertThat(getCurrentRunId(central)).isEqualTo(firstRunId);
    assertThat(listLateSignalIds(central)).containsExactly(InputIds.forSignal(signal));
  }

  private String sendStart(SimulatedSite site) {
    return site.getClient()
        .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start)
        .getRunId();
  }

  private String completeBeforeStrandedSignal() {
    east.holdReplication();
    String signal = sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    finishScenario();
    return signal;
  }
}
