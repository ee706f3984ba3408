package dev.anabranch.server.batch;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.JobStep;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One step of a batch operation: apply it to the next page of runs, and commit the position. The
 * request ID for a run depends only on the job and the run, so a repeated page has no second
 * effect.
 */
public final class BatchStep implements JobStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchStep.class);
  private static final double DEFAULT_OPERATIONS_PER_SECOND = 200;
  private static final int MAX_PAGE_SIZE = 100;

  private final ServerCalls calls;

  public BatchStep(ServerCalls calls) {
    this.calls = calls;
  }

  @Override
  public CompletableFuture<?> runStep(Partition partition, WorkflowKey key) {
    return partition
        .updateWorkflow(
            key,
            update -> {
              update.getDecision().claimVersion();
              return BatchJobs.loadOpenJob(update.getDecision().getRun());
            })
        .thenCompose(
            job ->
                processPage(job, calls.getNamespaceName(key.namespaceId()))
                    .thenComposeAsync(
                        progress ->
                            partition.updateWorkflow(
                                key, update -> saveProgress(update.getDecision(), job, progress)),
                        partition.getSession().getLoop()));
  }

  private CompletableFuture<BatchProgress> processPage(Job job, String namespace) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    BatchProgress progress = job.progress().getBatch();
    if (!batch.getNamespace().equals(namespace)) {
      LOGGER.warn(
          "Batch operation {} of namespace {} failed: it names the namespace {}",
          batch.getJobId(),
          namespace,
          batch.getNamespace());
      return CompletableFuture.completedFuture(
          progress.toBuilder().setState(BATCH_OPERATION_STATE_FAILED).build());
    }
    BatchTargets targets = new BatchTargets(calls, batch);
    CompletableFuture<Long> totalCount =
        progress.getTotalCount() == 0
            ? targets.countRuns()
            : CompletableFuture.completedFuture(progress.getTotalCount());
    return totalCount
        .thenCompose(_ -> targets.readPage(progress, getPageSize(batch)))
        .thenCompose(
            page ->
                Futures.collectAll(page.runs().stream().map(run -> applyToRun(job, run)).toList())
                    .thenCombine(
                        totalCount, (results, total) -> addPage(progress, page, results, total)))
        .exceptionally(
            failure -> {
              String cause = ServerCalls.requirePermanentFailure(failure).getMessage();
              LOGGER.warn("Batch operation {} failed: {}", batch.getJobId(), cause);
              return progress.toBuilder().setState(BATCH_OPERATION_STATE_FAILED).build();
            });
  }

  /** Returns whether the operation succeeded. As in Temporal, a run that is gone counts as done. */
  private CompletableFuture<Boolean> applyToRun(Job job, WorkflowExecution run) {
    String requestId = job.deriveRequestId(run.getWorkflowId() + "/" + run.getRunId());
    return new BatchOperations(calls, job.definition().getBatch())
        .applyToRun(run, requestId)
        .handle((_, failure) -> failure == null || isNotFound(failure));
  }

  private static boolean isNotFound(Throwable failure) {
    ApiException error = ServerCalls.requirePermanentFailure(failure);
    return error.getCode() == Code.NOT_FOUND;
  }

  private static BatchProgress addPage(
      BatchProgress progress, BatchTargets.Page page, List<Boolean> results, long totalCount) {
    long completedCount = progress.getCompletedCount() + Collections.frequency(results, true);
    long failedCount = progress.getFailedCount() + Collections.frequency(results, false);
    return progress.toBuilder()
        .setState(page.isLast() ? BATCH_OPERATION_STATE_COMPLETED : progress.getState())
        .setTotalCount(Math.max(totalCount, completedCount + failedCount))
        .setCompletedCount(completedCount)
        .setFailedCount(failedCount)
        .setPageToken(page.nextPageToken())
        .build();
  }

  private static boolean saveProgress(Decision decision, Job stepJob, BatchProgress progress) {
    Job job = BatchJobs.loadOpenJob(decision.getRun());
    if (!job.equals(stepJob)) {
      return false;
    }
    StartBatchOperationRequest batch = job.definition().getBatch();
    long pageMillis = (long) Math.ceil(1_000 * getPageSize(batch) / getRate(batch));
    BatchJobs.saveBatch(decision, job.definition(), progress, pageMillis);
    return true;
  }

  private static int getPageSize(StartBatchOperationRequest batch) {
    return Math.clamp((long) getRate(batch), 1, MAX_PAGE_SIZE);
  }

  private static double getRate(StartBatchOperationRequest batch) {
    float rate = batch.getMaxOperationsPerSecond();
    return rate > 0 ? Math.clamp(rate, 0.001, 10_000) : DEFAULT_OPERATIONS_PER_SECOND;
  }
}
