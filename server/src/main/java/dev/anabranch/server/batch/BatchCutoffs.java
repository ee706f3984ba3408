package dev.anabranch.server.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.JobType;
import dev.anabranch.server.job.ServerCalls;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the cutoffs of the batches that still page through a query. Such a batch finds a chain
 * through the run that was open at its cutoff, so that run must not expire.
 */
public record BatchCutoffs(ServerCalls calls) {
  private static final int PAGE_SIZE = 100;

  /** In ascending order, a job whose run is replaced during the read stays ahead of the cursor. */
  private static final String QUERY =
      JobType.BATCH.createQuery("ExecutionStatus = 'Running' ORDER BY StartTime ASC");

  /** A site of an earlier release stores no cutoff. */
  static long getCutoffMillis(BatchProgress progress) {
    return Math.max(progress.getMaxStartTimeMillis(), progress.getStartTimeMillis());
  }

  /** Returns {@link Long#MAX_VALUE} if {@code namespaceId} has no such batch. */
  public CompletableFuture<Long> readOldestCutoffMillis(String namespaceId) {
    return readPages(calls.getNamespaceName(namespaceId), ByteString.EMPTY, Long.MAX_VALUE);
  }

  private CompletableFuture<Long> readPages(
      String namespace, ByteString pageToken, long previousMillis) {
    return calls
        .callMethod(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(namespace)
                .setQuery(QUERY)
                .setPageSize(PAGE_SIZE)
                .setNextPageToken(pageToken)
                .build())
        .thenCompose(
            page -> {
              long oldestMillis =
                  page.getExecutionsList().stream()
                      .map(run -> Job.findInMemo(run.getMemo()))
                      .filter(Objects::nonNull)
                      .filter(job -> !job.definition().getBatch().getVisibilityQuery().isEmpty())
                      .map(job -> job.progress().getBatch())
                      .filter(progress -> !progress.getHasReadLastPage())
                      .map(BatchCutoffs::getCutoffMillis)
                      .reduce(previousMillis, Math::min);
              return page.getNextPageToken().isEmpty()
                  ? completedFuture(oldestMillis)
                  : readPages(namespace, page.getNextPageToken(), oldestMillis);
            });
  }
}
