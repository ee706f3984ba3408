package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.FailoverFixture.SMALL;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StopBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchScenarioTest {
  private static final String JOB_ID = "recall";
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

    var stopMethod = WorkflowServiceGrpc.getStopBatchOperationMethod();
    var stop =
        StopBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .build();
    client.call(stopMethod, stop);
    scenario.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> client.call(stopMethod, stop)).hasMessageContaining("already ended");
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
    return StartBatchOperationRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setJobId(JOB_ID)
        .setReason("test")
        .setVisibilityQuery("ExecutionStatus = 'Running'");
  }

  private static DescribeBatchOperationResponse awaitEnd(ScenarioClient client) {
    DescribeBatchOperationRequest request =
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .build();
    return client.pollUntil(
        "the end of the batch",
        () -> client.call(WorkflowServiceGrpc.getDescribeBatchOperationMethod(), request),
        batch -> batch.getState() != BATCH_OPERATION_STATE_RUNNING);
  }
}
