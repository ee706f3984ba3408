package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A termination is stranded, and its run is reset at the old site, the new site or both. */
class TerminationBeforeResetTest extends PaymentFixture {
  private final String baseRunId = startReplicated(AWAIT_RELEASE);
  private final ResetWorkflowExecutionRequest reset =
      scenario.getRequests().createReset(RequestFactory.createExecution(WORKFLOW_ID, baseRunId), 5);

  @BeforeEach
  void strandTermination() {
    issueCommand(east, WORKFLOW_ID);
    east.holdReplication();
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
  @ExpectedToFail(
      value = "A re-injected termination ignores the reset that followed it",
      withExceptions = AssertionError.class)
  void terminationSparesTheRetryOfTheResetThatFollowedIt() {
    resetRun(east);
    central.getClient().failOverByForce();
    String runId = resetRun(central);

    finishScenario();

    assertThat(describeRun(central, runId).getStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  private String resetRun(SimulatedSite site) {
    return site.getClient()
        .call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), reset)
        .getRunId();
  }
}
