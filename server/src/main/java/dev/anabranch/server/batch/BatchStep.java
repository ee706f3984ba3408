package dev.anabranch.server.batch;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.BatchProgressOrBuilder;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.JobStep;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.visibility.ChainLister;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One step of a batch operation: apply it to the next page of runs, and commit the position. The
 * request ID for a run depends only on the job and the workflow, so a repeated page has no second
 * effect. A call that is refused for now stays pending, and the next step repeats only that call.
 * So does one whose effect can roll back, which is repeated only after a failover.
 */
final class BatchStep implements JobStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchStep.class);
  private static final double DEFAULT_OPERATIONS_PER_SECOND = 200;
  private static final int MAX_PAGE_SIZE = 100;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  private final ServerCalls calls;
  private final ChainLister lister;
  private final EffectConfirmations confirmations;

  BatchStep(ServerCalls calls, ChainLister lister, EffectConfirmations confirmations) {
    this.confirmations = confirmations;
    this.lister = lister;
    this.calls = calls;
  }

  @Override
  public CompletableFuture<?> runStep(Partition partition, WorkflowKey key) {
    return partition
        .updateWorkflow(
            key,
            update -> {
              if (update.hasPartialTail()) {
                throw new ApiException(
                    Code.UNAVAILABLE, "The old site's progress of this batch is still arriving.");
              }
              update.getDecision().claimVersion();
              return new Claim(
                  BatchJobs.loadOpenJob(update.getDecision().getRun()),
                  update.getDecision().getFailoverVersion(),
                  partition.getLagWindows().hasOpenLagWindow(key.namespaceId()));
            })
        .thenCompose(
            claim ->
                processPage(claim, calls.getNamespace(key.namespaceId()))
                    .thenComposeAsync(
                        progress ->
                            partition.updateWorkflow(
                                key,
                                update ->
                                    saveProgress(update.getDecision(), claim.job(), progress)),
                        partition.getSession().getLoop()));
  }

  private CompletableFuture<BatchProgress> processPage(Claim claim, NamespaceRecord namespace) {
    Job job = claim.job();
    StartBatchOperationRequest batch = job.definition().getBatch();
    BatchProgress progress = job.progress().getBatch();
    if (!batch.getNamespace().equals(namespace.getName())) {
      LOGGER.warn(
          "Batch operation {} of namespace {} failed: it names the namespace {}",
          batch.getJobId(),
          namespace.getName(),
          batch.getNamespace());
      return CompletableFuture.completedFuture(
          progress.toBuilder().setState(BATCH_OPERATION_STATE_FAILED).build());
    }
    BatchTargets targets = new BatchTargets(calls, batch);
    CompletableFuture<Long> totalCount =
        progress.getTotalCount() == 0
            ? targets.countRuns()
            : CompletableFuture.completedFuture(progress.getTotalCount());
    long cutoffMillis = BatchCutoffs.getCutoffMillis(progress);
    return totalCount
        .thenApply(
            count ->
                progress.toBuilder()
                    .setTotalCount(count)
                    .setMaxStartTimeMillis(cutoffMillis)
                    .build())
        .thenCompose(
            initialized ->
                targets
                    .readPage(
                        lister,
                        namespace,
                        job.definition().getDerivesIdsFromWorkflow(),
                        initialized,
                        getPageSize(batch))
                    .thenCompose(page -> applyToPage(claim, initialized, page)))
        .exceptionally(
            failure -> {
              String cause = ServerCalls.requirePermanentFailure(failure).getMessage();
              LOGGER.warn("Batch operation {} failed: {}", batch.getJobId(), cause);
              return progress.toBuilder().setState(BATCH_OPERATION_STATE_FAILED).build();
            });
  }

  private CompletableFuture<BatchProgress> applyToPage(
      Claim claim, BatchProgress progress, BatchTargets.Page page) {
    return Futures.collectAll(
            page.targets().stream()
                .map(target -> processTarget(claim, target, progress.getMaxStartTimeMillis()))
                .toList())
        .thenApply(results -> addPage(progress, page, results));
  }

  private CompletableFuture<Result> processTarget(
      Claim claim, BatchTarget target, long cutoffMillis) {
    if (target.hasAwaitedId()
        && target.getAwaitedId().getFailoverVersion() == claim.failoverVersion()) {
      return checkEffect(claim.job(), target);
    }
    BatchTarget.Builder applied = target.toBuilder().clearAwaitedId();
    applied.getAwaitedIdBuilder().setFailoverVersion(claim.failoverVersion());
    return canStartBeStranded(claim, target)
        .thenCompose(
            canBeStranded ->
                canBeStranded
                    ? CompletableFuture.completedFuture(Outcome.FAILED)
                    : applyToTarget(claim.job(), target, cutoffMillis))
        .exceptionally(BatchStep::classifyFailure)
        .thenCompose(
            outcome ->
                outcome == Outcome.COMPLETED && EffectConfirmations.isRequired(claim.job())
                    ? checkEffect(claim.job(), applied.build())
                    : CompletableFuture.completedFuture(new Result(target, outcome)));
  }

  private CompletableFuture<Result> checkEffect(Job job, BatchTarget target) {
    return confirmations
        .checkEffect(
            job.definition().getBatch().getNamespace(),
            target.getExecution().getWorkflowId(),
            target.getAwaitedId())
        .thenApply(
            id ->
                new Result(
                    target.toBuilder().setAwaitedId(id).build(),
                    id.equals(TransitionIds.NONE) ? Outcome.COMPLETED : Outcome.PENDING))
        .exceptionally(failure -> new Result(target, classifyFailure(failure)));
  }

  private static Outcome classifyFailure(Throwable failure) {
    return ServerCalls.isPermanentFailure(Futures.requireApiException(failure))
        ? Outcome.FAILED
        : Outcome.PENDING;
  }

  /**
   * Completes with whether the request names {@code target}, and this site lacks it in an open lag
   * window.
   */
  private CompletableFuture<Boolean> canStartBeStranded(Claim claim, BatchTarget target) {
    StartBatchOperationRequest batch = claim.job().definition().getBatch();
    if (!claim.hasOpenLagWindow()
        || !batch.getVisibilityQuery().isEmpty()
        || target.hasAwaitedId()) {
      return CompletableFuture.completedFuture(false);
    }
    return calls
        .describeRun(batch.getNamespace(), target.getExecution())
        .thenApply(_ -> false)
        .exceptionally(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return true;
            });
  }

  /** As in Temporal, a run that is gone counts as completed. */
  private CompletableFuture<Outcome> applyToTarget(Job job, BatchTarget target, long cutoffMillis) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    BatchOperations operations = new BatchOperations(calls, batch);
    return new BatchTargets(calls, batch)
        .resolveTarget(target, cutoffMillis)
        .thenCompose(
            run ->
                resolveRequestId(job, target, cutoffMillis)
                    .thenCompose(requestId -> operations.applyToTarget(run, requestId))
                    .thenApply(_ -> true))
        .thenApply(_ -> Outcome.COMPLETED)
        .exceptionally(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              if (!ServerCalls.isPermanentFailure(error)) {
                return Outcome.PENDING;
              }
              return error.getCode() == Code.NOT_FOUND ? Outcome.COMPLETED : Outcome.FAILED;
            });
  }

  /**
   * A job from before format version 3 derives request IDs from run IDs. A repeated page can select
   * a successor, which therefore gets the request ID of the run that was open at the cutoff.
   */
  private CompletableFuture<String> resolveRequestId(
      Job job, BatchTarget target, long cutoffMillis) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    WorkflowExecution run = target.getExecution();
    boolean usesRequestId =
        batch.hasSignalOperation() || batch.hasCancellationOperation() || batch.hasResetOperation();
    boolean canBeSuccessor = target.getIsOpen() && !run.getRunId().equals(target.getFirstRunId());
    if (job.definition().getDerivesIdsFromWorkflow() || !usesRequestId || !canBeSuccessor) {
      return CompletableFuture.completedFuture(deriveRequestId(job, target));
    }
    return new BatchTargets(calls, batch)
        .readRunIdAtCutoff(run, cutoffMillis)
        .thenApply(runId -> job.deriveRequestId(run.getWorkflowId() + "/" + runId));
  }

  /**
   * An open run has the ID of its workflow. A call to any other run must not count as a duplicate
   * of that one. A reset replaces its run, so it has the ID of the chain.
   */
  private static String deriveRequestId(Job job, BatchTarget target) {
    WorkflowExecution run = target.getExecution();
    String suffix = run.getRunId();
    if (job.definition().getDerivesIdsFromWorkflow() && !target.getFirstRunId().isEmpty()) {
      if (job.definition().getBatch().hasResetOperation()) {
        suffix = target.getFirstRunId();
      } else if (target.getIsOpen()) {
        suffix = "";
      }
    }
    return job.deriveRequestId(run.getWorkflowId() + "/" + suffix);
  }

  private static BatchProgress addPage(
      BatchProgress progress, BatchTargets.Page page, List<Result> results) {
    BatchProgress.Builder next = progress.toBuilder().clearPendingTargets();
    for (Result result : results) {
      switch (result.outcome()) {
        case COMPLETED -> next.setCompletedCount(next.getCompletedCount() + 1);
        case FAILED -> next.setFailedCount(next.getFailedCount() + 1);
        case PENDING -> next.addPendingTargets(result.target());
      }
    }
    if (page.isLast() && next.getPendingTargetsCount() == 0) {
      // The initial count included runs that started later, or that stopped matching.
      next.setState(BATCH_OPERATION_STATE_COMPLETED).clearTotalCount();
    }
    return next.setTotalCount(Math.max(next.getTotalCount(), getProcessedCount(next)))
        .setPageToken(page.nextPageToken())
        .setHasReadLastPage(page.isLast())
        .build();
  }

  private static boolean saveProgress(Decision decision, Job stepJob, BatchProgress progress) {
    Job job = BatchJobs.loadOpenJob(decision.getRun());
    boolean hasPendingTargets = progress.getPendingTargetsCount() > 0;
    if (!job.equals(stepJob) || progress.equals(job.progress().getBatch())) {
      return false;
    }
    long processedCount =
        getProcessedCount(progress) - getProcessedCount(job.progress().getBatch());
    long pageMillis =
        (long) Math.ceil(1_000 * processedCount / getRate(job.definition().getBatch()));
    long delayMillis = Math.max(pageMillis, hasPendingTargets ? RETRY_DELAY_MILLIS : 1);
    BatchJobs.saveBatch(decision, job.definition(), progress, delayMillis);
    return true;
  }

  private static long getProcessedCount(BatchProgressOrBuilder progress) {
    return progress.getCompletedCount() + progress.getFailedCount();
  }

  private static int getPageSize(StartBatchOperationRequest batch) {
    return Math.clamp((long) getRate(batch), 1, MAX_PAGE_SIZE);
  }

  private static double getRate(StartBatchOperationRequest batch) {
    float rate = batch.getMaxOperationsPerSecond();
    return rate > 0 ? Math.clamp(rate, 0.001, 10_000) : DEFAULT_OPERATIONS_PER_SECOND;
  }

  /** The job as a step has read it, and the failover version under which that step runs. */
  private record Claim(Job job, long failoverVersion, boolean hasOpenLagWindow) {}

  private record Result(BatchTarget target, Outcome outcome) {}

  private enum Outcome {
    COMPLETED,
    FAILED,
    PENDING
  }
}
