package dev.anabranch.systemtest.batch;

import static dev.anabranch.systemtest.fixture.BatchSteps.awaitEnd;
import static dev.anabranch.systemtest.fixture.BatchSteps.countSignals;
import static dev.anabranch.systemtest.fixture.BatchSteps.createBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.createSignalRequest;
import static dev.anabranch.systemtest.fixture.BatchSteps.describeBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.startBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.stopBatch;
import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.RateLimits;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BatchScenarioTest {
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 12).mapToObj(index -> "shipment-" + index).toList();

  @Test
  void batchSignalReachesEachRunOnceThroughAForcedFailover() {
    Scenario scenario = startWorkflows(SMALL);
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient west = scenario.getSite("west").getClient();
    StartBatchOperationRequest.Builder request = createRequest().setMaxOperationsPerSecond(1);
    request.getSignalOperationBuilder().setSignal("recalled");
    east.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(2));
    NetworkFault hold = east.holdReplication();
    scenario.runFor(Duration.ofSeconds(4));

    west.failOverByForce();
    DescribeBatchOperationResponse batch = awaitEnd(west);
    hold.heal();
    scenario.finish();

    assertThat(batch.getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(batch.getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    for (String workflowId : WORKFLOW_IDS) {
      assertThat(west.getHistory(workflowId, ""))
          .extracting(HistoryEvent::getEventType)
          .containsOnlyOnce(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
    }
  }

  @Test
  void orderedBatchSignalsEachWorkflowOnceAlthoughItContinuesAsNew() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    WORKFLOW_IDS.forEach(workflowId -> startContinuingWorkflow(client, workflowId));

    startBatch(
        client,
        createSignalRequest()
            .setVisibilityQuery("ExecutionStatus = 'Running' ORDER BY StartTime ASC")
            .setMaxOperationsPerSecond(3));

    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(listSignalCounts(client)).containsOnly(1L);
  }

  @Test
  void rateLimitedBatchSignalsEachWorkflowOnceAlthoughItContinuesAsNew() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    WORKFLOW_IDS.forEach(workflowId -> startContinuingWorkflow(client, workflowId));
    limitCallRate(scenario, "4");

    startBatch(client, createSignalRequest());
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(describeBatch(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    limitCallRate(scenario, "");
    assertThat(listSignalCounts(client)).containsOnly(1L);
  }

  @Test
  void refusedSignalFollowsItsWorkflowToTheNextRun() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    for (String workflowId : WORKFLOW_IDS) {
      client.startWorkflow(
          workflowId,
          new Step.Sleep(Duration.ofSeconds(4)),
          new Step.ContinueAsNew(),
          new Step.AwaitSignal("arrived"));
    }
    limitCallRate(scenario, "2");

    startBatch(client, createSignalRequest());
    scenario.runFor(Duration.ofSeconds(30));

    limitCallRate(scenario, "");
    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(listSignalCounts(client)).containsOnly(1L);
  }

  @Test
  void batchCancelsTheOpenRunAfterAClosedOneOfTheSameWorkflowId() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    client.startWorkflow("reused");
    client.terminateWorkflow("reused");
    client.startWorkflow("reused");
    StartBatchOperationRequest.Builder request =
        createRequest()
            .setVisibilityQuery("WorkflowId = 'reused' ORDER BY StartTime ASC")
            .setMaxOperationsPerSecond(1);
    request.getCancellationOperationBuilder();

    startBatch(client, request);

    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(2);
    assertThat(client.describeRun("reused", "").getWorkflowExtendedInfo().getCancelRequested())
        .isTrue();
  }

  @Test
  void rateLimitedBatchResetsEachWorkflow() {
    Scenario scenario = startWorkflows(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    limitCallRate(scenario, "4");
    StartBatchOperationRequest.Builder request = createRequest();
    request
        .getResetOperationBuilder()
        .getOptionsBuilder()
        .setLastWorkflowTask(Empty.getDefaultInstance());

    startBatch(client, request);
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(describeBatch(client).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(client.listRuns()).hasSize(2 * WORKFLOW_IDS.size());
  }

  @Test
  void reusedJobIdSignalsAgainAlsoAfterTheTombstoneRetention() {
    Scenario scenario =
        startWorkflows(
            SMALL
                .withSites(List.of("east"))
                .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(20)))
                .withConfigValue("reconciliation.tombstone-retention", "60s"));
    ScenarioClient client = scenario.getSite("east").getClient();

    for (int useCount = 1; useCount <= 4; useCount++) {
      startBatch(client, createSignalRequest());
      awaitEnd(client);
      scenario.runFor(Duration.ofMinutes(5));
    }

    assertThat(listSignalCounts(client)).containsOnly(4L);
  }

  @Test
  void retryThatArrivesAfterTheEndOfItsBatchIsRefused() {
    Scenario scenario = startWorkflows(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    startBatch(client, createSignalRequest());
    awaitEnd(client);

    assertThatThrownBy(() -> startBatch(client, createSignalRequest()))
        .hasMessageContaining("has already run");

    scenario.runFor(Duration.ofSeconds(5));
    assertThat(listSignalCounts(client)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ExecutionStatus = 'Running'",
        "ExecutionStatus = 'Running' ORDER BY StartTime ASC",
        "ExecutionStatus = 'Running' ORDER BY CloseTime ASC",
        "WorkflowId STARTS_WITH 'shipment-'"
      })
  void batchSignalsAWorkflowThatContinuesAsNewBeforeItsPage(String query) {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    for (String workflowId : WORKFLOW_IDS) {
      client.startWorkflow(
          workflowId,
          new Step.Sleep(Duration.ofSeconds(4)),
          new Step.ContinueAsNew(),
          new Step.Sleep(Duration.ofSeconds(3)),
          new Step.ContinueAsNew(),
          new Step.AwaitSignal("arrived"));
    }

    startBatch(
        client, createSignalRequest().setVisibilityQuery(query).setMaxOperationsPerSecond(1));

    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(listSignalCounts(client)).containsOnly(1L);
  }

  @Test
  void batchSkipsASuccessorThatDoesNotMatchAndALaterChain() {
    Scenario scenario = startWorkflows(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    startContinuingWorkflow(client, "other");
    String query = "WorkflowId != 'other' AND ExecutionStatus = 'Running' ORDER BY StartTime ASC";
    startBatch(
        client, createSignalRequest().setVisibilityQuery(query).setMaxOperationsPerSecond(1));
    scenario.runFor(Duration.ofSeconds(2));

    client.signalWorkflow("other", "recalled");
    client.terminateWorkflow(WORKFLOW_IDS.getLast());
    client.startWorkflow(WORKFLOW_IDS.getLast(), new Step.AwaitSignal("arrived"));

    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size() - 1);
    assertThat(listSignalCounts(client)).endsWith(1L, 0L);
  }

  @Test
  void batchResetDoesNotResetTheRunsThatItCreates() {
    Scenario scenario = startWorkflows(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(2));
    StartBatchOperationRequest.Builder request = createRequest().setMaxOperationsPerSecond(5);
    request
        .getResetOperationBuilder()
        .getOptionsBuilder()
        .setLastWorkflowTask(Empty.getDefaultInstance());

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());

    assertThat(awaitEnd(client).getCompleteOperationCount()).isEqualTo(WORKFLOW_IDS.size());
    assertThat(
            client
                .call(
                    WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                    scenario.getRequests().createList())
                .getExecutionsList())
        .hasSize(2 * WORKFLOW_IDS.size());
  }

  @Test
  void stoppedBatchLeavesTheRemainingRunsAlone() {
    Scenario scenario = startWorkflows(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    StartBatchOperationRequest.Builder request = createRequest().setMaxOperationsPerSecond(1);
    request.getTerminationOperationBuilder();
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    scenario.runFor(Duration.ofMillis(2_500));

    stopBatch(client);
    scenario.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> stopBatch(client)).hasMessageContaining("already ended");
    assertThat(awaitEnd(client).getState()).isEqualTo(BATCH_OPERATION_STATE_FAILED);
    assertThat(WORKFLOW_IDS)
        .filteredOn(id -> client.describeRun(id, "").getWorkflowExecutionInfo().hasCloseTime())
        .hasSize(3);
  }

  @Test
  void negatedConditionSkipsTheRunsThatLackTheAttribute() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    for (String workflowId : List.of("first", "second")) {
      client.startWorkflow(workflowId, new Step.RunChild(List.of(new Step.AwaitSignal("arrived"))));
      client.awaitEvents(workflowId, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    }
    var request = createRequest().setVisibilityQuery("NOT (ParentWorkflowId = 'first')");
    request.getSignalOperationBuilder().setSignal("recalled");

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
    awaitEnd(client);

    assertThat(List.of("first", "first/0", "second", "second/0"))
        .filteredOn(
            id ->
                client.getHistory(id, "").stream()
                    .anyMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes))
        .containsExactly("second/0");
  }

  @Test
  void batchWithAMalformedQueryIsRefused() {
    Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
    StartBatchOperationRequest.Builder request = createRequest().setVisibilityQuery("Carrier = 1");
    request.getTerminationOperationBuilder();

    assertThatThrownBy(
            () ->
                scenario
                    .getSite("east")
                    .getClient()
                    .call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build()))
        .hasMessageContaining("'Carrier' is not a valid search attribute");
  }

  private static Scenario startWorkflows(ScenarioOptions options) {
    Scenario scenario = Scenario.start(options);
    for (String workflowId : WORKFLOW_IDS) {
      scenario
          .getSite("east")
          .getClient()
          .startWorkflow(workflowId, new Step.AwaitSignal("arrived"));
    }
    return scenario;
  }

  private static StartBatchOperationRequest.Builder createRequest() {
    return createBatch("ExecutionStatus = 'Running'");
  }

  private static void startContinuingWorkflow(ScenarioClient client, String workflowId) {
    client.startWorkflow(
        workflowId,
        new Step.AwaitSignal("recalled"),
        new Step.ContinueAsNew(),
        new Step.AwaitSignal("arrived"));
  }

  private static void limitCallRate(Scenario scenario, String callsPerSecond) {
    RateLimits.setLimit(scenario, "anabranch.max-calls-per-second-per-node", callsPerSecond);
  }

  private static List<Long> listSignalCounts(ScenarioClient client) {
    return WORKFLOW_IDS.stream().map(workflowId -> countSignals(client, workflowId)).toList();
  }
}
