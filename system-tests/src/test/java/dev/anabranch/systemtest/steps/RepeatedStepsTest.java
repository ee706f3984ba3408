package dev.anabranch.systemtest.steps;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_COMPLETED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_FAILED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_NO_RESULT;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_TIMED_OUT;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_REPEATED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_ROLLED_BACK;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_SALVAGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reports name every step that ran or may have run twice, and no step that ran once. */
class RepeatedStepsTest extends PaymentFixture {
  @BeforeEach
  void startWorkflow() {
    startReplicated(AWAIT_RELEASE);
  }

  @Test
  void stepThatOnlyStartedOnALosingBranchIsReported() {
    east.holdReplication();
    scheduleCharges(east, "x");
    startCharge(east);
    central.getClient().failOverByForce();
    runCharge(central, "x");
    finishScenario();

    assertRepetition(
        STEP_OUTCOME_POSSIBLY_REPEATED, EXECUTION_STATUS_NO_RESULT, EXECUTION_STATUS_COMPLETED);
    assertThat(listRollbacks(east))
        .flatMap(RollbackRecord::getUnfinishedStepsList)
        .map(RolledBackStep::getOutcome)
        .containsExactly(STEP_OUTCOME_POSSIBLY_REPEATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stepThatWasRunningWhenItsSiteDiedIsReported(boolean failsOver) {
    scheduleCharges(east, "x");
    startCharge(east);
    scenario.awaitReplication();
    east.killNodes();
    if (failsOver) {
      central.getClient().failOverByForce();
    } else {
      east.startNodes();
      east.getClient().awaitActive();
    }
    SimulatedSite activeSite = failsOver ? central : east;
    completeCharge(activeSite, startCharge(activeSite));
    finishScenario();

    assertThat(listRollbacks(central)).isEmpty();
    assertRepetition(
        STEP_OUTCOME_POSSIBLY_REPEATED, EXECUTION_STATUS_TIMED_OUT, EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void stepThatCompletedOnTwoLosingBranchesIsRepeatedAlthoughItIsSalvaged() {
    scheduleCharges(east, "x");
    scenario.awaitReplication();
    east.holdReplication();
    completeCharge(east, startCharge(east));
    central.getClient().failOverByForce();
    central.holdReplication();
    completeCharge(central, startCharge(central));
    west.getClient().failOverByForce();
    sendSignal(west, "third branch");
    finishScenario();

    assertThat(listStepOutcomes(west))
        .containsExactly(STEP_OUTCOME_REPEATED, STEP_OUTCOME_REPEATED);
    assertRepetition(STEP_OUTCOME_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void stepThatCompletedInAnotherOrderIsRepeated() {
    east.holdReplication();
    runCharge(east, "x");
    east.killNodes();
    central.getClient().failOverByForce();
    runCharge(central, "y");
    runCharge(central, "x");
    finishScenario();

    assertThat(listStepOutcomes(central)).containsExactly(STEP_OUTCOME_REPEATED);
    assertThat(listRepeatedSteps(west))
        .flatMap(RepeatedStep::getExecutionsList)
        .map(
            StepExecution::getSite,
            StepExecution::getWorkerIdentity,
            StepExecution::getWinning,
            execution -> TextPayloads.decodeText(execution.getInput()),
            execution -> TextPayloads.decodeText(execution.getResult()))
        .containsExactly(
            tuple("east", "east-worker", false, "x", "x@east"),
            tuple("central", "central-worker", true, "x", "x@central"));
  }

  @Test
  void stepOfRivalRunsIsRepeated() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    runCharge(east, "x");
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    runCharge(central, "x");
    finishScenario();

    assertThat(listStepOutcomes(central)).containsExactly(STEP_OUTCOME_REPEATED);
  }

  @Test
  void stepThatIsSalvagedDuringItsSecondExecutionIsReported() {
    east.holdReplication();
    runCharge(east, "x");
    central.getClient().failOverByForce();
    scheduleCharges(central, "x");
    startCharge(central);
    finishScenario();

    assertThat(listStepOutcomes(central)).containsExactly(STEP_OUTCOME_POSSIBLY_REPEATED);
    assertRepetition(
        STEP_OUTCOME_POSSIBLY_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_NO_RESULT);
  }

  @Test
  void stepWhoseInputDiffersBetweenBranchesIsPossiblyRepeated() {
    east.holdReplication();
    runCharge(east, "ciphertext 1");
    central.getClient().failOverByForce();
    runCharge(central, "ciphertext 2");
    finishScenario();

    assertRepetition(
        STEP_OUTCOME_POSSIBLY_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void failureThatRolledBackIsReported() {
    east.holdReplication();
    scheduleCharges(east, "x");
    failCharge(east, startCharge(east));
    central.getClient().failOverByForce();
    runCharge(central, "x");
    finishScenario();

    assertRepetition(
        STEP_OUTCOME_POSSIBLY_REPEATED, EXECUTION_STATUS_FAILED, EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void oneExecutionWhoseResultReachesBothBranchesIsNotRepeated() {
    scheduleCharges(east, "x");
    failCharge(east, startCharge(east));
    PollActivityTaskQueueResponse task = startCharge(east);
    scenario.awaitReplication();
    east.holdReplication();
    completeCharge(east, task);
    central.getClient().failOverByForce();
    completeCharge(central, task);
    finishScenario();

    assertThat(listStepOutcomes(central)).containsExactly(STEP_OUTCOME_SALVAGED);
    assertThat(listRepeatedSteps(central)).isEmpty();
  }

  @Test
  void equalStepsOfOneBranchAreMatchedOneToOne() {
    runCharge(east, "x");
    scenario.awaitReplication();
    east.holdReplication();
    runCharge(east, "x");
    runCharge(east, "x");
    central.getClient().failOverByForce();
    runCharge(central, "x");
    finishScenario();

    assertThat(listStepOutcomes(east))
        .containsExactly(STEP_OUTCOME_REPEATED, STEP_OUTCOME_ROLLED_BACK);
    assertRepetition(STEP_OUTCOME_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void equalStepOfTheSameRunIsMatchedBeforeThatOfAnotherRun() {
    DeclaredLoss.holdReplicationTo(scenario, "central");
    runChargingChild(east, WORKFLOW_ID, "payment", "first start", "x");
    runChargingChild(east, WORKFLOW_ID, "payment", "second start", "x");
    DeclaredLoss.declareOtherSitesLost(scenario, "central");
    runChargingChild(central, WORKFLOW_ID, "payment", "second start", "x");
    finishScenario();

    assertRepetition(STEP_OUTCOME_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_COMPLETED);
    List<StepExecution> executions = listRepeatedSteps(west).getFirst().getExecutionsList();
    assertThat(executions.getFirst().getRunId()).isEqualTo(executions.getLast().getRunId());
  }

  @Test
  void repeatedStepExcludesALostStepWithAnotherInput() {
    east.holdReplication();
    runCharge(east, "y");
    central.getClient().failOverByForce();
    central.holdReplication();
    runCharge(central, "x");
    west.getClient().failOverByForce();
    runCharge(west, "x");
    finishScenario();

    assertRepetition(STEP_OUTCOME_REPEATED, EXECUTION_STATUS_COMPLETED, EXECUTION_STATUS_COMPLETED);
    assertThat(listStepOutcomes(west))
        .containsExactlyInAnyOrder(STEP_OUTCOME_ROLLED_BACK, STEP_OUTCOME_REPEATED);
  }

  @Test
  void otherInputOfARepeatedStepThatWasScheduledOnceHasItsOwnRow() {
    east.holdReplication();
    runCharge(east, "ciphertext 1");
    central.getClient().failOverByForce();
    scheduleCharges(central, "ciphertext 2");
    scenario.runFor(Duration.ofSeconds(1));
    central.holdReplication();
    completeCharge(central, startCharge(central));
    west.getClient().failOverByForce();
    completeCharge(west, startCharge(west));
    finishScenario();

    assertThat(listRepeatedSteps(west))
        .map(
            RepeatedStep::getOutcome,
            step -> Lists.transform(step.getExecutionsList(), StepExecution::getSite))
        .containsExactly(
            tuple(STEP_OUTCOME_POSSIBLY_REPEATED, List.of("east", "west")),
            tuple(STEP_OUTCOME_REPEATED, List.of("central", "west")));
  }

  @Test
  void largeReportIsPagedAndItsPayloadsAreTruncated() {
    String[] inputs =
        IntStream.range(0, 100).mapToObj(index -> index + "x".repeat(5_000)).toArray(String[]::new);
    east.holdReplication();
    for (SimulatedSite site : List.of(east, central)) {
      site.getClient().failOverByForce();
      scheduleCharges(site, inputs);
      Arrays.stream(inputs).forEach(_ -> completeCharge(site, startCharge(site)));
    }
    finishScenario();

    assertThat(readFirstPage(ListRepeatedStepsRequest.newBuilder()).getStepsCount())
        .isBetween(1, inputs.length - 1);
    assertThat(listRepeatedSteps(central))
        .hasSameSizeAs(inputs)
        .doesNotHaveDuplicates()
        .flatMap(RepeatedStep::getExecutionsList)
        .allMatch(StepExecution::getTruncated);
  }

  @Test
  void reportIsFilteredAndSaysThatHistoryWasDeleted() {
    scheduleCharges(east, "x");
    startCharge(east);
    completeCharge(east, startCharge(east));
    scenario.awaitReplication();
    var request = ListRepeatedStepsRequest.newBuilder();
    StepExecution lastExecution = listRepeatedSteps(central).getFirst().getExecutions(1);

    assertThat(readFirstPage(request.clone().setWorkflowId(WORKFLOW_ID)).getStepsCount()).isOne();
    assertThat(readFirstPage(request.clone().setWorkflowId("other")).getStepsCount()).isZero();
    assertThat(
            readFirstPage(request.clone().setSinceTime(lastExecution.getEndTime())).getStepsCount())
        .isZero();
    assertThat(
            catchApiException(
                    () ->
                        readFirstPage(request.clone().setPageToken(ByteString.copyFromUtf8("bad"))))
                .getCode())
        .isEqualTo(Code.INVALID_ARGUMENT);

    deleteRun(east, lastExecution.getRunId());
    central
        .getClient()
        .pollUntil(
            "the deletion",
            () -> readFirstPage(request),
            page -> page.getDeletedWorkflowCount() == 1);
    assertThat(listRepeatedSteps(central))
        .singleElement()
        .returns(2, RepeatedStep::getExecutionCount);
    assertThat(readFirstPage(request.clone().setWorkflowId(WORKFLOW_ID)).getStepsCount()).isOne();
  }

  @Test
  void concurrentReportsOfOneNodeAreLimited() {
    var request = ListRepeatedStepsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    ApiChannel channel = central.getClient().getChannel();
    List<CompletableFuture<ListRepeatedStepsResponse>> calls =
        Stream.generate(
                () ->
                    channel.call(
                        AdminServiceGrpc.getListRepeatedStepsMethod(), request, ATTEMPT_TIMEOUT))
            .limit(500)
            .toList();
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(calls)
        .allMatch(CompletableFuture::isDone)
        .anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(listRepeatedSteps(central)).isEmpty();
  }

  private ListRepeatedStepsResponse readFirstPage(ListRepeatedStepsRequest.Builder request) {
    return central
        .getClient()
        .call(
            AdminServiceGrpc.getListRepeatedStepsMethod(),
            request.setNamespace(Scenario.NAMESPACE).build());
  }

  private void assertRepetition(StepOutcome expectedOutcome, ExecutionStatus... expectedStatuses) {
    for (SimulatedSite site : scenario.getSites()) {
      List<RepeatedStep> steps = listRepeatedSteps(site);
      assertThat(steps).map(RepeatedStep::getOutcome).containsExactly(expectedOutcome);
      assertThat(steps.getFirst().getExecutionsList())
          .map(StepExecution::getStatus)
          .containsExactly(expectedStatuses);
    }
  }
}
