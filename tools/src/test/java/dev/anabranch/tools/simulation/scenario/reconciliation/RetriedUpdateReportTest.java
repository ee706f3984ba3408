package dev.anabranch.tools.simulation.scenario.reconciliation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranded update is not reported as dropped if its retry has reached another chain. */
class RetriedUpdateReportTest extends ThreeSiteFixture {
  private final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "reroute");

  @BeforeEach
  void strandUpdateOfRivalChain() {
    east.holdReplication();
    east.startWorker();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    sendUpdate(east, update);
    central.getClient().failOverByForce();
    central.startWorker();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryMakesTheUpdateAccepted(boolean isTailFirst) {
    if (isTailFirst) {
      finishScenario();
      assertThat(getStatus(west).getDroppedInputCount()).isOne();
    }

    sendUpdate(central, update);
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_ACCEPTED);
    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }

  @Test
  void updateStaysAcceptedAfterTheDeletionOfTheRun() {
    sendUpdate(central, update);
    finishScenario();

    deleteRun(central, "");
    scenario.waitUntil("the purge", () -> countRows(west, PartitionTable.LATE_SIGNAL) == 0);

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_ACCEPTED);
  }

  @Test
  void lostRetryIsAcceptedIfTheFirstAttemptWinsAfterAFailback() {
    central.holdReplication();
    String firstRunId = getCurrentRunId(east);
    sendUpdate(central, update);
    east.getClient().failOverByForce();
    sendSignal(east, "fork");

    finishScenario();
    checkState(getCurrentRunId(west).equals(firstRunId), "The run of the first attempt has lost");

    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }

  @Test
  void otherUpdateWithTheSameIdLeavesItDropped() {
    var otherUpdate = update.toBuilder();
    otherUpdate.getRequestBuilder().getInputBuilder().setName("cancel");

    sendUpdate(central, otherUpdate.build());
    finishScenario();

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_DROPPED);
    assertThat(getStatus(west).getDroppedInputCount()).isOne();
  }

  @Test
  void otherUpdateWithTheSameIdLeavesItDroppedAfterAPurge() {
    var otherUpdate = update.toBuilder();
    otherUpdate.getRequestBuilder().getInputBuilder().setName("cancel");
    sendUpdate(central, otherUpdate.build());
    finishScenario();

    deleteRun(central, "");
    scenario.waitUntil("the purge", () -> countRows(west, PartitionTable.LATE_SIGNAL) == 0);

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateThatNamesItsChainIsNoRetryOfAnEqualUpdateOfAnother(boolean namesFirstRun) {
    central.holdReplication();
    var boundUpdate = update.toBuilder();
    if (namesFirstRun) {
      boundUpdate.setFirstExecutionRunId(getCurrentRunId(central));
    } else {
      boundUpdate.getWorkflowExecutionBuilder().setRunId(getCurrentRunId(central));
    }
    sendUpdate(central, boundUpdate.build());
    east.getClient().failOverByForce();
    sendSignal(east, "fork");

    finishScenario();

    assertThat(getStatus(west).getDroppedInputCount()).isOne();
  }

  private static void sendUpdate(SimulatedSite site, UpdateWorkflowExecutionRequest request) {
    site.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request);
  }
}
