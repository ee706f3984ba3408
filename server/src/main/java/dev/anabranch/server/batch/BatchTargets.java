package dev.anabranch.server.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.server.job.ServerCalls;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The runs that a batch operation applies to: those of its query, or those that it lists. */
record BatchTargets(ServerCalls calls, StartBatchOperationRequest batch) {
  @SuppressWarnings("deprecation") // Current CLIs still send the field executions.
  List<WorkflowExecution> listExplicitRuns() {
    return Stream.concat(
            batch.getExecutionsList().stream(),
            batch.getTargetExecutionsList().stream()
                .map(target -> Runs.toExecution(target.getBusinessId(), target.getRunId())))
        .toList();
  }

  /** Counts the runs, and fails with {@code INVALID_ARGUMENT} for a malformed query. */
  CompletableFuture<Long> countRuns() {
    if (batch.getVisibilityQuery().isEmpty()) {
      return completedFuture((long) listExplicitRuns().size());
    }
    return calls
        .callMethod(
            WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(batch.getNamespace())
                .setQuery(batch.getVisibilityQuery())
                .build())
        .thenApply(CountWorkflowExecutionsResponse::getCount);
  }

  /** Returns the runs after {@code progress}. A query's page token is valid at every site. */
  CompletableFuture<Page> readPage(BatchProgress progress, int pageSize) {
    if (batch.getVisibilityQuery().isEmpty()) {
      List<WorkflowExecution> remaining =
          listExplicitRuns().stream()
              .skip(progress.getCompletedCount() + progress.getFailedCount())
              .toList();
      return completedFuture(
          new Page(
              remaining.stream().limit(pageSize).toList(),
              ByteString.EMPTY,
              remaining.size() <= pageSize));
    }
    return calls
        .callMethod(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(batch.getNamespace())
                .setQuery(batch.getVisibilityQuery())
                .setPageSize(pageSize)
                .setNextPageToken(progress.getPageToken())
                .build())
        .thenApply(
            list ->
                new Page(
                    list.getExecutionsList().stream()
                        .filter(run -> isOlderThanBatch(run, progress))
                        .map(WorkflowExecutionInfo::getExecution)
                        .toList(),
                    list.getNextPageToken(),
                    list.getNextPageToken().isEmpty()));
  }

  /** Excludes the runs that the batch's own resets have created, when a page is repeated. */
  private boolean isOlderThanBatch(WorkflowExecutionInfo run, BatchProgress progress) {
    return !batch.hasResetOperation()
        || Times.toMillis(run.getStartTime()) <= progress.getStartTimeMillis();
  }

  record Page(List<WorkflowExecution> runs, ByteString nextPageToken, boolean isLast) {}
}
