package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_RUNNING;

import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StopBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;

/** The calls on one batch operation that its scenario tests share. */
final class BatchSteps {
  static final String JOB_ID = "recall";

  private BatchSteps() {}

  /** Returns a request without an operation. */
  static StartBatchOperationRequest.Builder createBatch(String query) {
    return StartBatchOperationRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setJobId(JOB_ID)
        .setReason("test")
        .setVisibilityQuery(query);
  }

  static StartBatchOperationRequest.Builder createSignalRequest() {
    StartBatchOperationRequest.Builder request = createBatch("ExecutionStatus = 'Running'");
    request.getSignalOperationBuilder().setSignal("recalled");
    return request;
  }

  static void startBatch(ScenarioClient client, StartBatchOperationRequest.Builder request) {
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
  }

  static void stopBatch(ScenarioClient client) {
    client.call(
        WorkflowServiceGrpc.getStopBatchOperationMethod(),
        StopBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .build());
  }

  static DescribeBatchOperationResponse describeBatch(ScenarioClient client) {
    return client.call(
        WorkflowServiceGrpc.getDescribeBatchOperationMethod(),
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId(JOB_ID)
            .build());
  }

  static DescribeBatchOperationResponse awaitEnd(ScenarioClient client) {
    return client.pollUntil(
        "the end of the batch",
        () -> describeBatch(client),
        batch -> batch.getState() != BATCH_OPERATION_STATE_RUNNING);
  }

  /** Returns the number of signals in all runs of {@code workflowId}. */
  static long countSignals(ScenarioClient client, String workflowId) {
    return client.listRuns().stream()
        .map(WorkflowExecutionInfo::getExecution)
        .filter(run -> run.getWorkflowId().equals(workflowId))
        .flatMap(run -> client.getHistory(workflowId, run.getRunId()).stream())
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .count();
  }
}
