package dev.anabranch.systemtest.children;

import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_REPEATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A child loses its workflow ID to a rival run, and ancestors without a rollback react. */
class LostChildStepsTest extends PaymentFixture {
  private static final String PARENT_ID = "order";

  @BeforeEach
  void loseChild() {
    startReplicated(AWAIT_RELEASE);
    DeclaredLoss.holdReplicationTo(scenario, "central");
    startChild(east, WORKFLOW_ID, PARENT_ID, "start");
    startChild(east, PARENT_ID, "payment", "start");
    runChargeIn(east, "payment", "x");
    runChargingChild(east, PARENT_ID, "sibling", "start", "x");
    DeclaredLoss.declareOtherSitesLost(scenario, "central");
    central.getClient().startWorkflow("payment", AWAIT_RELEASE);
    DeclaredLoss.returnLostSites(scenario);
    central.getClient().awaitEvents(PARENT_ID, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED, 1);
  }

  @Test
  void stepOfARetryUnderAnotherWorkflowIdIsPossiblyRepeated() {
    runChargingChild(central, PARENT_ID, "retry", "start", "x");

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment", "retry");
  }

  @Test
  void stepOfARetryUnderTheSameWorkflowIdHasOneRow() {
    completeWorkflow(central, "payment");
    runChargingChild(central, PARENT_ID, "payment", "start", "x");

    assertOnlyStep(STEP_OUTCOME_REPEATED, "payment", "payment");
  }

  @Test
  void stepOfTheParentIsPossiblyRepeated() {
    runChargeIn(central, PARENT_ID, "x");

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment", PARENT_ID);
  }

  @Test
  void stepOfARetryOfTheFailedParentIsPossiblyRepeated() {
    Command.Builder failure =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION);
    failure
        .getFailWorkflowExecutionCommandAttributesBuilder()
        .getFailureBuilder()
        .setMessage("no payment");
    issueCommand(central, PARENT_ID, failure.build());
    runChargingChild(central, WORKFLOW_ID, "retry", "start", "x");

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment", "retry");
  }

  @Test
  void stepFromBeforeTheFailoverIsNotMatched() {
    finishScenario();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(readReport(west, "")).isEqualTo(ListRepeatedStepsResponse.getDefaultInstance());
  }

  @Test
  void deletedParentMakesTheReportIncomplete() {
    runChargeIn(central, PARENT_ID, "x");
    completeWorkflow(central, PARENT_ID);
    deleteRun(central, PARENT_ID, "");
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(readReport(west, "").getUnreadWorkflowCount()).isOne();
  }

  private void assertOnlyStep(StepOutcome expectedOutcome, String... expectedWorkflowIds) {
    finishScenario();
    assertThat(listRollbacks(west)).map(RollbackRecord::getWorkflowId).containsOnly("payment");
    for (String workflowId : Lists.asList("", expectedWorkflowIds)) {
      ListRepeatedStepsResponse report = readReport(west, workflowId);
      assertThat(report.getStepsList())
          .as("the report of '%s'", workflowId)
          .map(RepeatedStep::getOutcome)
          .containsExactly(expectedOutcome);
      assertThat(report.getSteps(0).getExecutionsList())
          .map(StepExecution::getWorkflowId)
          .containsExactly(expectedWorkflowIds);
      assertThat(report.getUnreadWorkflowCount()).isZero();
    }
  }
}
