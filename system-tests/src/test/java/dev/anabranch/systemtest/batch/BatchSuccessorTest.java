package dev.anabranch.systemtest.batch;

import static dev.anabranch.systemtest.fixture.BatchSteps.awaitEnd;
import static dev.anabranch.systemtest.fixture.BatchSteps.countSignals;
import static dev.anabranch.systemtest.fixture.BatchSteps.createBatch;
import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.RateLimits;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which runs a batch selects in a chain that continues after the batch's cutoff. */
final class BatchSuccessorTest {

  private static final String CALL_RATE_KEY = "anabranch.max-calls-per-second-per-node";
  private static final ScenarioOptions OPTIONS = SMALL.withSites(List.of("east"));
  private static final ScenarioOptions SHORT_RETENTION =
      OPTIONS.withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(3)));

  /** The quote and the backslash must be escaped in a query. */
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 12).mapToObj(index -> "shipment-'\\" + index).toList();

  @Test
  void repeatedPageSignalsEachWorkflowOnceAtFormatVersion3() {
    Scenario scenario = startAtFormatVersion3();
    ScenarioClient client = startWorkflows(scenario, new Step.AwaitSignal("recalled"));
    StartBatchOperationRequest.Builder request = createBatch("ExecutionStatus = 'Running'");
    request.getSignalOperationBuilder().setSignal("recalled");
    RateLimits.setLimit(scenario, CALL_RATE_KEY, "4");

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(20));
    RateLimits.setLimit(scenario, CALL_RATE_KEY, "");

    awaitCompletion(client);
    assertThat(WORKFLOW_IDS).map(workflowId -> countSignals(client, workflowId)).containsOnly(1L);
  }

  @Test
  void repeatedPageResetsEachWorkflowOnceAtFormatVersion3() {
    Scenario scenario = startAtFormatVersion3();
    ScenarioClient client = startWorkflows(scenario, new Step.AwaitSignal("recalled"));
    scenario.runFor(Duration.ofSeconds(1));
    StartBatchOperationRequest.Builder request = createBatch("ExecutionStatus = 'Running'");
    request.getResetOperationBuilder().getOptionsBuilder().getFirstWorkflowTaskBuilder();
    RateLimits.setLimit(scenario, CALL_RATE_KEY, "4");

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(20));
    RateLimits.setLimit(scenario, CALL_RATE_KEY, "");

    awaitCompletion(client);
    assertThat(client.listRuns().size()).isEqualTo(2 * WORKFLOW_IDS.size());
  }

  @Test
  void totalOfACompletedBatchOmitsRunsThatStoppedMatching() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient client = startWorkflows(scenario, new Step.AwaitSignal("never"));
    StartBatchOperationRequest.Builder request =
        createBatch("ExecutionStatus = 'Running'").setMaxOperationsPerSecond(1);
    request.getSignalOperationBuilder().setSignal("recalled");
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofMillis(1_500));

    WORKFLOW_IDS.forEach(client::terminateWorkflow);

    DescribeBatchOperationResponse batch = awaitCompletion(client);
    assertThat(batch.getCompleteOperationCount())
        .isLessThan(WORKFLOW_IDS.size())
        .isEqualTo(batch.getTotalOperationCount());
  }

  @Test
  void batchSignalsAWorkflowThatContinuesBeforeItsPageAtFormatVersion3() {
    Scenario scenario = startAtFormatVersion3();
    ScenarioClient client = startWorkflows(scenario, new Step.Sleep(Duration.ofSeconds(4)));
    StartBatchOperationRequest.Builder request =
        createBatch("ExecutionStatus = 'Running'").setMaxOperationsPerSecond(1);
    request.getSignalOperationBuilder().setSignal("recalled");

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());

    awaitCompletion(client);
    assertThat(WORKFLOW_IDS).map(workflowId -> countSignals(client, workflowId)).containsOnly(1L);
  }

  @Test
  void deletionWithoutAStatusFilterDeletesARunAndItsOpenSuccessor() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient client = startWorkflows(scenario, new Step.Sleep(Duration.ofSeconds(4)));
    StartBatchOperationRequest.Builder request =
        createBatch("WorkflowId STARTS_WITH 'shipment-'").setMaxOperationsPerSecond(1);
    request.getDeletionOperationBuilder();

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    awaitCompletion(client);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(client.listRuns()).map(run -> run.getExecution().getWorkflowId()).isEmpty();
  }

  @Test
  void batchThatOutlastsTheRetentionSignalsEachContinuedWorkflow() {
    Scenario scenario = Scenario.start(SHORT_RETENTION);
    ScenarioClient client = startWorkflows(scenario, new Step.Sleep(Duration.ofSeconds(4)));

    startSlowSignalBatch(client);

    assertThat(awaitCompletion(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    scenario.runFor(Duration.ofSeconds(6));
    assertThat(client.listRuns())
        .hasSameSizeAs(WORKFLOW_IDS)
        .noneMatch(WorkflowExecutionInfo::hasCloseTime);
    // The first page signaled a run that has now expired.
    assertThat(WORKFLOW_IDS)
        .map(workflowId -> countSignals(client, workflowId))
        .containsOnly(0L, 1L)
        .containsOnlyOnce(0L);
  }

  @Test
  void runningBatchDoesNotDelayTheExpiryOfRuns() {
    Scenario scenario = Scenario.start(SHORT_RETENTION);
    ScenarioClient client = startWorkflows(scenario, new Step.AwaitSignal("never"));
    startSlowSignalBatch(client);
    scenario.runFor(Duration.ofSeconds(1));

    client.terminateWorkflow(WORKFLOW_IDS.get(1));
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(client.listRuns()).hasSize(WORKFLOW_IDS.size() - 1);
  }

  @Test
  void batchSignalsAWorkflowWhoseEarlierRunAClientHasDeleted() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient client = startWorkflows(scenario, new Step.Sleep(Duration.ofSeconds(4)));
    startSlowSignalBatch(client);
    scenario.runFor(Duration.ofSeconds(6));

    for (WorkflowExecutionInfo run : client.listRuns()) {
      if (run.hasCloseTime()) {
        client.call(
            WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
            DeleteWorkflowExecutionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setWorkflowExecution(run.getExecution())
                .build());
      }
    }

    assertThat(awaitCompletion(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
  }

  @Test
  void batchSparesALaterChainWhoseFirstRunHasExpired() {
    Scenario scenario = Scenario.start(SHORT_RETENTION);
    ScenarioClient client = startWorkflows(scenario, new Step.AwaitSignal("never"));
    startSlowSignalBatch(client);
    scenario.runFor(Duration.ofSeconds(1));

    client.startWorkflow("later", new Step.ContinueAsNew(), new Step.AwaitSignal("never"));

    assertThat(awaitCompletion(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(countSignals(client, "later")).isZero();
  }

  private static void startSlowSignalBatch(ScenarioClient client) {
    StartBatchOperationRequest.Builder request =
        createBatch("ExecutionStatus = 'Running'").setMaxOperationsPerSecond(0.2f);
    request.getSignalOperationBuilder().setSignal("recalled");
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
  }

  private static Scenario startAtFormatVersion3() {
    return Scenario.start(
        OPTIONS, new VirtualEnvironment(OPTIONS.seed()), FormatVersions.VERSION_3);
  }

  /** Starts workflows that continue as new after {@code firstStep}, and then stay open. */
  private static ScenarioClient startWorkflows(Scenario scenario, Step firstStep) {
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    for (String workflowId : WORKFLOW_IDS) {
      client.startWorkflow(
          workflowId, firstStep, new Step.ContinueAsNew(), new Step.AwaitSignal("arrived"));
    }
    return client;
  }

  private static DescribeBatchOperationResponse awaitCompletion(ScenarioClient client) {
    DescribeBatchOperationResponse batch = awaitEnd(client);
    assertThat(batch.getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    return batch;
  }
}
