package dev.anabranch.systemtest.batch;

import static dev.anabranch.systemtest.fixture.BatchSteps.createBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.describeBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.startBatch;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of resets or deletions has the effect that it reports. */
final class BatchEffectTest {

  private static final List<String> WORKFLOW_IDS = List.of("first", "second", "third");
  private static final Step AWAIT_END = new Step.AwaitSignal("end");

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchRepeatsTheOperationsThatRolledBack(boolean isDeletion) {
    startWorkflows(AWAIT_END);

    StartBatchOperationRequest.Builder request = createReset("ExecutionStatus = 'Running'");
    if (isDeletion) {
      request.getDeletionOperationBuilder();
    }
    strandEffects(request);

    west.failOverByForce();
    WORKFLOW_IDS.forEach(workflowId -> west.signalWorkflow(workflowId, "quote"));

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(describeBatch(west).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(west.listRuns().size()).isEqualTo(isDeletion ? 0 : 2 * WORKFLOW_IDS.size());
  }

  /** A deletion terminates its run in a transition of its own, after which the query omits it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionThatIsInterruptedAfterItsTerminationIsCompleted(boolean failsOver) {
    startWorkflows(AWAIT_END);
    StartBatchOperationRequest.Builder request = createReset("ExecutionStatus = 'Running'");
    request.getDeletionOperationBuilder();
    startBatch(east, request);
    scenario.waitUntil(
        "a termination",
        () ->
            WORKFLOW_IDS.stream()
                .map(workflowId -> requireNonNull(scenario.getLedger().findTree(workflowId)))
                .anyMatch(tree -> !tree.getWinningTip().isOpen()));

    scenario.getSite("east").cutPower();
    if (failsOver) {
      west.failOverByForce();
    }

    scenario.getSite("east").startNodes();
    scenario.runFor(Duration.ofSeconds(40));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(west.listRuns()).isEmpty();
  }

  @Test
  void batchCompletesOnceItsResetsAreConfirmed() {
    startWorkflows(AWAIT_END);
    strandEffects(createReset("ExecutionStatus = 'Running'"));
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_RUNNING);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(east.listRuns().size()).isEqualTo(2 * WORKFLOW_IDS.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runWithoutACompletedWorkflowTaskIsReset(boolean selectsLastTask) {
    east.startWorkflow("first", AWAIT_END);
    east.signalWorkflow("first", "end");
    east.terminateWorkflow("first");
    StartBatchOperationRequest.Builder request = createReset("ExecutionStatus = 'Terminated'");
    if (selectsLastTask) {
      request.getResetOperationBuilder().getOptionsBuilder().getLastWorkflowTaskBuilder();
    }

    startBatch(east, request);
    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(describeBatch(east).getCompleteOperationCount()).isOne();
    assertThat(
            east.getHistory("first", "").getLast().hasWorkflowExecutionCompletedEventAttributes())
        .isTrue();
  }

  @Test
  void resetSparesASuccessorThatDoesNotMatch() {
    startWorkflows(new Step.AwaitSignal("continue"), new Step.ContinueAsNew(), AWAIT_END);
    String runIds =
        east.listRuns().stream()
            .map(run -> "'" + run.getExecution().getRunId() + "'")
            .collect(Collectors.joining(", "));
    startBatch(east, createReset("RunId IN (" + runIds + ")").setMaxOperationsPerSecond(0.2f));
    scenario.runFor(Duration.ofSeconds(1));
    east.signalWorkflow("first", "continue");

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(east.listRuns())
        .filteredOn(run -> run.getStatus() == WORKFLOW_EXECUTION_STATUS_TERMINATED)
        .map(run -> run.getExecution().getWorkflowId())
        .containsExactlyInAnyOrder("second", "third");
  }

  @Test
  void strandedResetSparesALaterWorkflowWithTheSameId() {
    startWorkflows(AWAIT_END);

    strandEffects(createReset("ExecutionStatus = 'Running'"));

    west.failOverByForce();
    west.terminateWorkflow("first");
    String laterRunId = west.startWorkflow("first", AWAIT_END);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(west.describeRun("first", laterRunId).getWorkflowExecutionInfo().hasCloseTime())
        .isFalse();
  }

  /** Holds east's replication after the batch's page has left, and before its effects have. */
  private void strandEffects(StartBatchOperationRequest.Builder request) {
    List<WorkflowExecutionInfo> runs = east.listRuns();
    int transitionCount = scenario.getLedger().getTransitionCount();
    east.getChannel()
        .sendCall(
            WorkflowServiceGrpc.getStartBatchOperationMethod(),
            request.build(),
            ApiChannel.CALL_TIMEOUT);
    scenario.waitUntil(
        "the start and the page",
        () -> scenario.getLedger().getTransitionCount() >= transitionCount + 2);
    scenario.runFor(Duration.ofMillis(5));
    scenario.getSite("east").holdReplication();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(east.listRuns()).doesNotContainAnyElementsOf(runs);
  }

  private void startWorkflows(Step... steps) {
    scenario.getSite("east").startWorker();
    WORKFLOW_IDS.forEach(workflowId -> east.startWorkflow(workflowId, steps));
    scenario.runFor(Duration.ofSeconds(1));
    scenario.awaitReplication();
  }

  private static StartBatchOperationRequest.Builder createReset(String query) {
    var request = createBatch(query);
    request.getResetOperationBuilder().getOptionsBuilder().getFirstWorkflowTaskBuilder();
    return request;
  }
}
