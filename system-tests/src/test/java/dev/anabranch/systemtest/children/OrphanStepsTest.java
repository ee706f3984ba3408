package dev.anabranch.systemtest.children;

import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_REPEATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The report matches the steps of an orphan with those of whatever replaces it. */
class OrphanStepsTest extends PaymentFixture {
  @BeforeEach
  void startParent() {
    startReplicated(AWAIT_RELEASE);
    DeclaredLoss.holdReplicationTo(scenario, "central");
  }

  @Test
  void stepOfAChildThatIsStartedAgainIsRepeated() {
    runChargingChild(east, WORKFLOW_ID, "payment", "first start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment", "second start", "x");
    runChargingChild(central, WORKFLOW_ID, "payment", "third start", "x");
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_REPEATED, "payment", "payment");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "another ciphertext"})
  void stepOfAChildWithAnotherWorkflowIdIsPossiblyRepeated(String secondInput) {
    runChargingChild(east, WORKFLOW_ID, "payment-1", "start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment-2", "start", secondInput);
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment-1", "payment-2");
  }

  @Test
  void equalInputIsPreferredToAnEarlierChild() {
    runChargingChild(east, WORKFLOW_ID, "payment-1", "start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment-2", "start", "y");
    runChargingChild(central, WORKFLOW_ID, "payment-3", "start", "x");
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment-1", "payment-3");
    assertThat(readReport(west, "payment-2").getStepsList()).isEmpty();
  }

  @Test
  void stepOfADescendantIsRepeated() {
    startChild(east, WORKFLOW_ID, "order-1", "start");
    runChargingChild(east, "order-1", "payment", "start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    startChild(central, WORKFLOW_ID, "order-2", "start");
    runChargingChild(central, "order-2", "payment", "start", "x");
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_REPEATED, "payment", "payment");
  }

  @Test
  void stepOfAnOrphanIsMatchedWithAStepOfItsParent() {
    runChargingChild(east, WORKFLOW_ID, "payment", "start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    List.of("y", "z", "x").forEach(input -> runChargeIn(central, WORKFLOW_ID, input));
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, "payment", WORKFLOW_ID);
  }

  @Test
  void lostStepOfAParentIsMatchedWithAStepOfItsChild() {
    runChargeIn(east, WORKFLOW_ID, "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment", "start", "x");
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_POSSIBLY_REPEATED, WORKFLOW_ID, "payment");
  }

  @Test
  void stepOfAnOpenChildWhoseStartIsRepeatedIsRepeated() {
    startChild(east, WORKFLOW_ID, "payment", "start");
    runChargeIn(east, "payment", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);

    runChargingChild(central, WORKFLOW_ID, "payment", "start", "x");
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_REPEATED, "payment", "payment");
  }

  @Test
  void stepThatAlsoTimedOutHasOneRow() {
    runChargingChild(east, WORKFLOW_ID, "payment", "first start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    startChild(central, WORKFLOW_ID, "payment", "second start");
    issueCommand(central, "payment", createCharge(1, TextPayloads.encodeText("x")));
    startCharge(central);
    completeCharge(central, startCharge(central));
    finishScenario();

    assertOnlyStep(STEP_OUTCOME_REPEATED, "payment", "payment", "payment");
  }

  @Test
  void largeReportOfOneParentIsPaged() {
    List<String> inputs =
        IntStream.range(0, 50).mapToObj(index -> index + "x".repeat(5_000)).toList();
    startChild(east, WORKFLOW_ID, "payment-1", "start");
    inputs.forEach(input -> runChargeIn(east, "payment-1", input));
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    startChild(central, WORKFLOW_ID, "payment-2", "start");
    inputs.forEach(input -> runChargeIn(central, "payment-2", input));
    finishScenario();

    var request = ListRepeatedStepsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    var firstPage = west.getClient().call(AdminServiceGrpc.getListRepeatedStepsMethod(), request);
    assertThat(firstPage.getStepsCount()).isBetween(1, inputs.size() - 1);
    assertThat(readReport(west, "").getStepsList()).hasSameSizeAs(inputs);
    assertThat(readReport(west, "payment-2").getStepsList()).hasSameSizeAs(inputs);
  }

  @Test
  void deletedOrphanMakesTheReportIncomplete() {
    runChargingChild(east, WORKFLOW_ID, "payment-1", "start", "x");
    DeclaredLoss.rollBackWorkflow(scenario, "central", WORKFLOW_ID);
    runChargingChild(central, WORKFLOW_ID, "payment-2", "start", "x");
    deleteRun(central, "payment-1", "");
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(readReport(west, "").getUnreadWorkflowCount()).isOne();
    assertThat(readReport(west, "payment-2").getUnreadWorkflowCount()).isOne();
  }

  /** Checks the reports of the namespace, of the parent, and of each execution's workflow. */
  private void assertOnlyStep(StepOutcome expectedOutcome, String... expectedWorkflowIds) {
    for (SimulatedSite site : scenario.getSites()) {
      for (String workflowId : Lists.asList("", WORKFLOW_ID, expectedWorkflowIds)) {
        ListRepeatedStepsResponse report = readReport(site, workflowId);
        assertThat(report.getStepsList())
            .as("the report of '%s' at %s", workflowId, site.getName())
            .map(RepeatedStep::getOutcome)
            .containsExactly(expectedOutcome);
        assertThat(report.getSteps(0).getExecutionsList())
            .map(StepExecution::getWorkflowId)
            .containsExactly(expectedWorkflowIds);
        assertThat(report.getUnreadWorkflowCount()).isZero();
      }
    }
  }
}
