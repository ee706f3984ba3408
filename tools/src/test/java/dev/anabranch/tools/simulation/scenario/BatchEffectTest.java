package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A batch of resets or deletions, which no site re-injects, has the effect that it reports. */
final class BatchEffectTest {
  private static final String JOB_ID = "withdrawal";
  private static final List<String> WORKFLOW_IDS = List.of("first", "second", "third");
  private static final Step AWAIT_END = new Step.AwaitSignal("end");

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchRepeatsTheOperationsThatRolledBack(boolean isDeletion) {
    startWorkflows(AWAIT_END);
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(route -> route.source().site().equals("east")));
    StartBatchOperationRequest.Builder request = createReset("ExecutionStatus = 'Running'");
    if (isDeletion) {
      request.getDeletionOperationBuilder();
    }
    startBatch(request);
    scenario.runFor(Duration.ofSeconds(5));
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
    startBatch(request);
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
  void batchSelectsTheRunsWhoseStartsAreStranded() {
    scenario.getSite("east").holdReplication();
    WORKFLOW_IDS.forEach(workflowId -> east.startWorkflow(workflowId, AWAIT_END));
    west.failOverByForce();
    StartBatchOperationRequest.Builder request = createReset("ExecutionStatus = 'Running'");
    request.getTerminationOperationBuilder();
    west.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(5));

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(west.listRuns())
        .hasSize(WORKFLOW_IDS.size())
        .allMatch(run -> run.getStatus() == WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void namedWorkflowWhoseStartIsStrandedCountsAsFailed() {
    east.startWorkflow("open", AWAIT_END);
    east.startWorkflow("closed", AWAIT_END);
    east.terminateWorkflow("closed");
    scenario.awaitReplication();
    scenario.getSite("east").holdReplication();
    east.startWorkflow("stranded", AWAIT_END);
    west.failOverByForce();
    StartBatchOperationRequest.Builder request = createReset("");
    request.getTerminationOperationBuilder();
    for (String workflowId : List.of("open", "closed", "stranded")) {
      request.addExecutionsBuilder().setWorkflowId(workflowId);
    }

    west.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(describeBatch(west).getCompleteOperationCount()).isEqualTo(2);
    assertThat(describeBatch(west).getFailureOperationCount()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "A batch counts the closed run of a workflow ID whose next start is stranded",
      withExceptions = AssertionError.class)
  void namedWorkflowWhoseNextStartIsStrandedIsTerminatedOrCountsAsFailed() {
    east.startWorkflow("reused", AWAIT_END);
    east.terminateWorkflow("reused");
    scenario.awaitReplication();
    var hold = scenario.getSite("east").holdReplication();
    east.startWorkflow("reused", AWAIT_END);
    west.failOverByForce();
    StartBatchOperationRequest.Builder request = createReset("");
    request.getTerminationOperationBuilder();
    request.addExecutionsBuilder().setWorkflowId("reused");

    west.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(5));
    hold.heal();
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(west.listRuns().stream().filter(run -> !run.hasCloseTime()).count())
        .as("open runs")
        .isEqualTo(describeBatch(west).getFailureOperationCount());
  }

  @Test
  void batchCompletesOnceItsResetsAreConfirmed() {
    startWorkflows(AWAIT_END);
    NetworkFault hold = scenario.getSite("east").holdReplication();
    startBatch(createReset("ExecutionStatus = 'Running'"));
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_RUNNING);

    hold.heal();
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

    startBatch(request);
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
    startBatch(createReset("RunId IN (" + runIds + ")").setMaxOperationsPerSecond(0.2f));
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
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(route -> route.source().site().equals("east")));
    startBatch(createReset("ExecutionStatus = 'Running'"));
    scenario.runFor(Duration.ofSeconds(5));
    west.failOverByForce();
    west.terminateWorkflow("first");
    String laterRunId = west.startWorkflow("first", AWAIT_END);

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(west.describeRun("first", laterRunId).getWorkflowExecutionInfo().hasCloseTime())
        .isFalse();
  }

  private void startWorkflows(Step... steps) {
    scenario.getSite("east").startWorker();
    WORKFLOW_IDS.forEach(workflowId -> east.startWorkflow(workflowId, steps));
    scenario.runFor(Duration.ofSeconds(1));
    scenario.awaitReplication();
  }

  private static StartBatchOperationRequest.Builder createReset(String query) {
    var request =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .setReason("test")
            .setVisibilityQuery(query);
    request.getResetOperationBuilder().getOptionsBuilder().getFirstWorkflowTaskBuilder();
    return request;
  }

  private void startBatch(StartBatchOperationRequest.Builder request) {
    east.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
  }

  private static DescribeBatchOperationResponse describeBatch(ScenarioClient client) {
    return client.call(
        WorkflowServiceGrpc.getDescribeBatchOperationMethod(),
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .build());
  }
}
