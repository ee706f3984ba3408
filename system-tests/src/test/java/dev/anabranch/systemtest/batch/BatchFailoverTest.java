package dev.anabranch.systemtest.batch;

import static dev.anabranch.systemtest.fixture.BatchSteps.awaitEnd;
import static dev.anabranch.systemtest.fixture.BatchSteps.countSignals;
import static dev.anabranch.systemtest.fixture.BatchSteps.createBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.createSignalRequest;
import static dev.anabranch.systemtest.fixture.BatchSteps.describeBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.startBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.stopBatch;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch reaches each of its workflows once through a forced failover, even a stranded one. */
final class BatchFailoverTest {
  private static final List<String> REPLICATED_IDS = List.of("a", "c", "e");
  private static final List<String> STRANDED_IDS = List.of("b", "d", "f");
  private static final Step AWAIT_END = new Step.AwaitSignal("end");

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final SimulatedSite eastSite = scenario.getSite("east");
  private final ScenarioClient east = eastSite.getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @BeforeEach
  void startReplicatedWorkflows() {
    REPLICATED_IDS.forEach(workflowId -> east.startWorkflow(workflowId, AWAIT_END));
    scenario.awaitReplication();
  }

  /** The site dies before a page, its signals or its counts are confirmed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75, 100, 150, 200, 1_100})
  void acknowledgedBatchSignalsEachWorkflowOnce(int delayMillis) {
    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(2));
    scenario.runFor(Duration.ofMillis(delayMillis));

    loseEast();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listSignalCounts()).containsExactly(1L, 1L, 1L);
    assertCompletionAfterReturn(REPLICATED_IDS.size());
  }

  @Test
  void batchThatPrecedesTheLagWindowCompletesWithoutTheOldSite() {
    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(0.1f));
    scenario.runFor(Duration.ofSeconds(5));

    loseEast();

    assertThat(awaitEnd(west).getCompleteOperationCount()).isEqualTo(REPLICATED_IDS.size());
  }

  @Test
  void acknowledgedStopStands() {
    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(0.1f));
    scenario.runFor(Duration.ofSeconds(2));
    stopBatch(east);

    loseEast();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_FAILED);
    assertThat(listSignalCounts()).containsExactlyInAnyOrder(1L, 0L, 0L);
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unacknowledgedBatchDoesNothingAndItsRepetitionSignalsOnce(boolean hasTailArrived) {
    eastSite.holdReplication();
    assertThatThrownBy(
            () ->
                east.callOnce(
                    WorkflowServiceGrpc.getStartBatchOperationMethod(),
                    createSignalRequest().build()))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE));
    assertThat(REPLICATED_IDS).map(workflowId -> countSignals(east, workflowId)).containsOnly(0L);
    west.failOverByForce();

    if (hasTailArrived) {
      scenario.finish();
      assertThatThrownBy(() -> startBatch(west, createSignalRequest()))
          .hasMessageContaining("already");
    } else {
      startBatch(west, createSignalRequest());
    }

    assertCompletionAfterReturn(REPLICATED_IDS.size());
  }

  /** The tail arrives during the first pass over the query, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void querySelectsTheWorkflowsWhoseStartsWereStranded(int returnSeconds) {
    strandStarts();
    startBatch(west, createSignalRequest().setMaxOperationsPerSecond(0.1f));
    scenario.runFor(Duration.ofSeconds(returnSeconds));

    assertThat(describeBatch(west).getState()).isEqualTo(BATCH_OPERATION_STATE_RUNNING);
    assertCompletionAfterReturn(REPLICATED_IDS.size() + STRANDED_IDS.size());
  }

  @Test
  void batchInAnOpenLagWindowProcessesTheKnownWorkflowsAndSaysWhyItWaits() {
    strandStarts();
    startBatch(west, createSignalRequest());
    scenario.runFor(Duration.ofSeconds(5));
    int transitionCount = scenario.getLedger().getTransitionCount();

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeBatch(west).getCompleteOperationCount()).isEqualTo(REPLICATED_IDS.size());
    assertThat(describeBatch(west).getReason()).contains("open lag window");
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void signalWaitsForANamedWorkflowWhoseStartIsStranded() {
    strandStarts();
    StartBatchOperationRequest.Builder request =
        createSignalRequest().clearVisibilityQuery().setMaxOperationsPerSecond(1);
    Stream.concat(STRANDED_IDS.stream(), REPLICATED_IDS.stream())
        .forEach(workflowId -> request.addTargetExecutionsBuilder().setBusinessId(workflowId));

    startBatch(west, request);
    scenario.runFor(Duration.ofMinutes(5));

    assertThat(describeBatch(west).getCompleteOperationCount()).isEqualTo(REPLICATED_IDS.size());
    assertCompletionAfterReturn(REPLICATED_IDS.size() + STRANDED_IDS.size());
  }

  @ParameterizedTest
  @EnumSource(names = {"TERMINATION_OPERATION", "DELETION_OPERATION"})
  void noStrandedRequestOpensANamedWorkflowAfterItsStop(
      StartBatchOperationRequest.OperationCase operation) {
    east.terminateWorkflow("a");
    east.terminateWorkflow("c");
    eastSite.holdReplication();
    east.startWorkflow("a", AWAIT_END);
    east.startWorkflow("b", AWAIT_END);
    Payloads script = scenario.getScripts().registerScript(List.of(AWAIT_END));
    for (String workflowId : List.of("c", "d", "e")) {
      east.call(
          WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
          scenario.getRequests().createSignalWithStart(workflowId, script, "quote"));
    }
    west.failOverByForce();
    scenario.getSite("west").startWorker();
    west.signalWorkflow("e", "end");
    west.awaitResult("e");
    StartBatchOperationRequest.Builder request = createBatch("");
    switch (operation) {
      case TERMINATION_OPERATION -> request.getTerminationOperationBuilder();
      default -> request.getDeletionOperationBuilder();
    }
    List<String> workflowIds = List.of("a", "b", "c", "d", "e");
    workflowIds.forEach(
        workflowId -> request.addTargetExecutionsBuilder().setBusinessId(workflowId));

    startBatch(west, request);

    assertThat(awaitEnd(west).getCompleteOperationCount()).isEqualTo(workflowIds.size());
    scenario.finish();
    assertThat(west.listRuns()).filteredOn(run -> !run.hasCloseTime()).isEmpty();
  }

  @Test
  void cancellationWaitsForTheStrandedStartsThatItNames() {
    strandStarts();
    StartBatchOperationRequest.Builder request = createBatch("");
    request.getCancellationOperationBuilder();
    STRANDED_IDS.forEach(
        workflowId -> request.addTargetExecutionsBuilder().setBusinessId(workflowId));
    startBatch(west, request);
    scenario.runFor(Duration.ofSeconds(10));

    scenario.healFaults();

    assertThat(awaitEnd(west).getCompleteOperationCount()).isEqualTo(STRANDED_IDS.size());
    for (String workflowId : STRANDED_IDS) {
      assertThat(west.getHistory(workflowId, ""))
          .anyMatch(event -> event.hasWorkflowExecutionCancelRequestedEventAttributes());
    }
  }

  private void loseEast() {
    eastSite.holdReplication();
    eastSite.cutPower();
    west.failOverByForce();
  }

  private void strandStarts() {
    eastSite.holdReplication();
    STRANDED_IDS.forEach(workflowId -> east.startWorkflow(workflowId, AWAIT_END));
    west.failOverByForce();
  }

  private void assertCompletionAfterReturn(int workflowCount) {
    scenario.healFaults();
    DescribeBatchOperationResponse batch = awaitEnd(west);
    scenario.finish();
    assertThat(batch.getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(batch.getCompleteOperationCount()).isEqualTo(workflowCount);
    assertThat(listSignalCounts()).hasSize(workflowCount).containsOnly(1L);
  }

  private List<Long> listSignalCounts() {
    return west.listRuns().stream()
        .map(run -> countSignals(west, run.getExecution().getWorkflowId()))
        .toList();
  }
}
