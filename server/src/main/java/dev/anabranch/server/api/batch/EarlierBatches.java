package dev.anabranch.server.api.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.api.visibility.ChainLister;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Continues a batch that an earlier release began. Its position and, before format version 3, its
 * request IDs refer to the run of each chain that was open at the cutoff.
 */
record EarlierBatches(ServerCalls calls, String namespace, BatchProgress progress) {
  /** Completes with whether the earlier release has read the page of the chain of {@code run}. */
  CompletableFuture<Boolean> isProcessed(WorkflowExecutionInfo run) {
    if (progress.getPageToken().isEmpty()) {
      return completedFuture(false);
    }
    if (Times.toMillis(run.getStartTime()) <= progress.getMaxStartTimeMillis()) {
      return completedFuture(ChainLister.precedesPage(run, progress.getPageToken()));
    }
    return findRunAtCutoff(run.getExecution().getWorkflowId())
        .thenApply(
            earlier ->
                earlier.isPresent()
                    && ChainLister.precedesPage(earlier.get(), progress.getPageToken()));
  }

  /** Returns the last run of {@code workflowId} that had started at the cutoff. */
  CompletableFuture<Optional<WorkflowExecutionInfo>> findRunAtCutoff(String workflowId) {
    String escapedId = workflowId.replace("\\", "\\\\").replace("'", "\\'");
    String query =
        "WorkflowId = '%s' AND StartTime < '%s' ORDER BY StartTime DESC"
            .formatted(escapedId, Instant.ofEpochMilli(progress.getMaxStartTimeMillis() + 1));
    return calls
        .callMethod(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(namespace)
                .setQuery(query)
                .setPageSize(1)
                .build())
        .thenApply(list -> list.getExecutionsList().stream().findFirst());
  }
}
