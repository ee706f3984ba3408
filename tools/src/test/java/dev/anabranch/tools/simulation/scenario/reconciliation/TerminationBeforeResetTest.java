package dev.anabranch.tools.simulation.scenario.reconciliation;

import static com.google.common.base.Preconditions.checkState;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A termination is stranded, and its run is reset at the old site, the new site or both. */
class TerminationBeforeResetTest extends PaymentFixture {
  private static final int SIGNAL_COUNT = 20;

  private final String baseRunId = startReplicated(AWAIT_RELEASE);
  private final ResetWorkflowExecutionRequest reset =
      scenario.getRequests().createReset(RequestFactory.createExecution(WORKFLOW_ID, baseRunId), 5);

  @BeforeEach
  void strandTermination() {
    issueCommand(east, WORKFLOW_ID);
    east.holdReplication();
    sendSignal(east, "note");
    east.getClient().terminateWorkflow(WORKFLOW_ID);
  }

  @Test
  void strandedResetStaysWithoutAFork() {
    String runId = resetRun(east);
    central.getClient().failOverByForce();

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  @Test
  void lostResetIsReportedAndCanBeRepeated() {
    String lostRunId = resetRun(east);

    rollBackParent(central);

    assertThat(getCurrentRunId(central)).isEqualTo(baseRunId);
    assertThat(describeRun(central, "").getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(listRollbacks(central).toString()).contains(lostRunId);
    String runId = resetRun(central);
    finishScenario();
    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  @Test
  void terminationReachesAChainThatOnlyTheWinnerHasReset() {
    central.getClient().failOverByForce();
    String runId = resetRun(central);

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void terminationSparesTheRetryOfTheResetThatFollowedIt() {
    resetRun(east);
    central.getClient().failOverByForce();
    String runId = resetRun(central);

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
    assertThat(listInputOutcomes(central))
        .containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED, InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @Test
  void terminationAfterTheLostResetReachesItsRetry() {
    resetRun(east);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().failOverByForce();
    String runId = resetRun(central);

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void terminationWaitsForTheResetInTheRestOfTheTail() {
    sendLargeSignalsToNewChain();
    resetRun(east);
    String runId = resetAndReceivePartialTail();

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  @Test
  void terminationIsDeliveredAfterTheTailStalls() {
    sendLargeSignalsToNewChain();
    String runId = resetAndReceivePartialTail();

    scenario.runFor(Duration.ofMinutes(6));

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  @ExpectedToFail(
      value = "A termination waits for an idle tail for only 5 minutes",
      withExceptions = AssertionError.class)
  void terminationSparesTheRetryOfAResetInAStalledTail() {
    sendLargeSignalsToNewChain();
    resetRun(east);
    String runId = resetAndReceivePartialTail();

    scenario.runFor(Duration.ofMinutes(6));

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  /** Sends more bytes than a site ships before its first acknowledgement. */
  private void sendLargeSignalsToNewChain() {
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      var request = scenario.getRequests().createSignal(WORKFLOW_ID, "large").toBuilder();
      request
          .getInputBuilder()
          .addPayloadsBuilder()
          .setData(ByteString.copyFrom(new byte[200_000]));
      east.getClient().sendSignal(request.build());
    }
  }

  /** Returns the run of the reset at central. Ends with east down. */
  private String resetAndReceivePartialTail() {
    east.killNodes();
    central.getClient().failOverByForce();
    String runId = resetRun(central);
    // The next commit re-injects the signal that preceded the termination.
    scenario.runAfterNextCommit(east::killNodes);
    scenario.healFaults();
    central
        .getClient()
        .pollUntil(
            "the termination", () -> listInputOutcomes(central), outcomes -> outcomes.size() >= 2);
    scenario.runFor(Duration.ofSeconds(10));
    checkState(listInputOutcomes(central).size() < SIGNAL_COUNT, "The whole tail has arrived");
    return runId;
  }

  private String resetRun(SimulatedSite site) {
    return site.getClient()
        .call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset)
        .getRunId();
  }
}
