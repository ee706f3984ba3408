package dev.anabranch.server.api.batch;

import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_FAILED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.BatchFailure;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.BatchProgressOrBuilder;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobIntents;
import dev.anabranch.server.api.job.JobStep;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.api.visibility.ChainLister;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One step of a batch operation: store the next page of runs as pending, call them when that is
 * confirmed, and count the outcomes. A page therefore takes two round trips to a standby.
 *
 * <p>A run whose call has no final answer stays pending. Later steps repeat up to one page of such
 * calls, beside their own page.
 */
record BatchStep(
    ServerCalls calls,
    ChainLister lister,
    TargetInspector inspector,
    JobIntents intents,
    NodeRuntime runtime)
    implements JobStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchStep.class);

  private static final double DEFAULT_OPERATIONS_PER_SECOND = 200;
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 2_500;

  /** Each step stores the list of pending runs twice. */
  private static final int MAX_PENDING_COUNT = 1_000;

  /** A batch with large pages can exceed that count, up to two pages or this size. */
  private static final int MAX_PENDING_BYTES = 1 << 20;

  /** Each step also stores the list of failures twice. */
  private static final int MAX_FAILURE_LIST_BYTES = 32 << 10;

  private static final int MAX_REASON_LENGTH = 300;

  @Override
  public CompletableFuture<?> runStep(Partition partition, WorkflowKey key) {
    long startMillis = runtime.getClock().getWallClockMillis();
    return partition
        .readWorkflow(key)
        .thenApply(snapshot -> BatchJobs.loadOpenJob(snapshot.state().getRun()))
        .thenCompose(job -> commitPage(partition, key, job))
        .thenCompose(
            job ->
                callTargets(job)
                    .thenComposeAsync(
                        progress ->
                            partition.updateWorkflow(
                                key,
                                update ->
                                    saveOutcomes(update.getDecision(), job, progress, startMillis)),
                        partition.getSession().getLoop()));
  }

  private CompletableFuture<Job> commitPage(Partition partition, WorkflowKey key, Job job) {
    return readPage(job, calls.getNamespaceName(key.namespaceId()))
        .thenComposeAsync(
            progress ->
                JobIntents.commitIntent(
                    partition, key, decision -> savePage(decision, job, progress)),
            partition.getSession().getLoop())
        .thenApply(BatchJobs::loadOpenJob);
  }

  private CompletableFuture<BatchProgress> readPage(Job job, String namespace) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    BatchProgress.Builder progress = job.progress().getBatch().toBuilder();
    if (!batch.getNamespace().equals(namespace)) {
      LOGGER.warn(
          "Batch operation {} of namespace {} failed: it names the namespace {}",
          batch.getJobId(),
          namespace,
          batch.getNamespace());
      return completedFuture(progress.setState(BATCH_OPERATION_STATE_FAILED).build());
    }
    // Releases before 0.3.0 stored no cutoff.
    progress.setMaxStartTimeMillis(
        Math.max(progress.getMaxStartTimeMillis(), progress.getStartTimeMillis()));
    BatchTargets targets = new BatchTargets(calls, lister, inspector, batch);
    int pageSize =
        Math.min(
            getPageSize(batch),
            getPendingLimit(batch, progress.build()) - progress.getPendingTargetsCount());
    boolean isFirstPage = progress.getNextPageToken().isEmpty() && !progress.getIsRereading();
    return (progress.getTotalCount() == 0 && isFirstPage
            ? targets.estimateRunCount()
            : completedFuture(progress.getTotalCount()))
        .thenCompose(count -> targets.addPage(progress.setTotalCount(count).build(), pageSize))
        .exceptionally(
            failure -> {
              String cause = ServerCalls.requirePermanentFailure(failure).getMessage();
              LOGGER.warn("Batch operation {} failed: {}", batch.getJobId(), cause);
              return progress.setState(BATCH_OPERATION_STATE_FAILED).build();
            });
  }

  private static RunState savePage(Decision decision, Job job, BatchProgress progress) {
    requireUnchanged(decision, job);
    BatchProgress stored = job.progress().getBatch();
    // A new wake time makes the next step follow an empty page at once.
    boolean isEmptyPage =
        !progress.equals(stored)
            && progress.getPendingTargetsCount() == stored.getPendingTargetsCount();
    BatchJobs.saveBatch(
        decision,
        job.definition(),
        progress,
        isEmptyPage ? decision.getTimeMillis() : job.progress().getWakeTimeMillis());
    return decision.getRun();
  }

  private CompletableFuture<BatchProgress> callTargets(Job job) {
    BatchProgress progress = job.progress().getBatch();
    int pageSize = getPageSize(job.definition().getBatch());
    int earlierCount = Math.max(0, progress.getPendingTargetsCount() - pageSize);
    // A random offset gives each earlier run its turn, and needs no write while all are refused.
    int offset = earlierCount > pageSize ? runtime.getRandom().nextInt(earlierCount) : 0;
    InspectionWindow window = new InspectionWindow(runtime.getDataLoops().getFirst());
    return Futures.collectAll(
            IntStream.range(0, progress.getPendingTargetsCount())
                .mapToObj(
                    index ->
                        index >= earlierCount || (index + offset) % earlierCount < pageSize
                            ? new TargetCall(
                                    calls,
                                    inspector,
                                    intents,
                                    job,
                                    progress.getPendingTargets(index))
                                .applyOperation(window)
                            : completedFuture(
                                new TargetCall.Result(TargetCall.Outcome.UNANSWERED, "")))
                .toList())
        .thenApply(outcomes -> countOutcomes(job, outcomes));
  }

  private static BatchProgress countOutcomes(Job job, List<TargetCall.Result> outcomes) {
    BatchProgress progress = job.progress().getBatch();
    // Deferred runs must not keep the remaining pages from being read.
    boolean isFull =
        outcomes.size() >= getPendingLimit(job.definition().getBatch(), progress)
            && !progress.getHasReadLastPage();
    BatchProgress.Builder next = progress.toBuilder().clearPendingTargets();
    for (int index = 0; index < outcomes.size(); index++) {
      TargetCall.Outcome outcome = outcomes.get(index).outcome();
      if (outcome == TargetCall.Outcome.COMPLETED) {
        next.setCompletedCount(next.getCompletedCount() + 1);
      } else if (outcome == TargetCall.Outcome.FAILED
          || (outcome == TargetCall.Outcome.DEFERRED && isFull)) {
        addFailure(next, progress.getPendingTargets(index), outcomes.get(index).reason());
      } else {
        next.addPendingTargets(progress.getPendingTargets(index));
      }
    }
    if (next.getHasReadLastPage() && next.getPendingTargetsCount() == 0) {
      // The initial count included runs that started later, or that stopped matching.
      next.setState(BATCH_OPERATION_STATE_COMPLETED).clearTotalCount();
    }
    return next.setTotalCount(Math.max(next.getTotalCount(), getProcessedCount(next))).build();
  }

  private static void addFailure(
      BatchProgress.Builder progress, BatchTarget target, String reason) {
    progress.setFailedCount(progress.getFailedCount() + 1);
    if (progress.getFailuresList().stream().mapToInt(BatchFailure::getSerializedSize).sum()
        < MAX_FAILURE_LIST_BYTES) {
      progress
          .addFailuresBuilder()
          .setExecution(target.getExecution())
          .setReason(Ascii.truncate(reason, MAX_REASON_LENGTH, "..."));
    }
  }

  /** The runner repeats a step that has stored no new wake time after a second. */
  private static boolean saveOutcomes(
      Decision decision, Job job, BatchProgress progress, long startMillis) {
    requireUnchanged(decision, job);
    if (progress.equals(job.progress().getBatch())) {
      return false;
    }
    long processedCount =
        getProcessedCount(progress) - getProcessedCount(job.progress().getBatch());
    long pageMillis =
        (long) Math.ceil(1_000 * processedCount / getRate(job.definition().getBatch()));
    BatchJobs.saveBatch(decision, job.definition(), progress, startMillis + pageMillis);
    return true;
  }

  private static void requireUnchanged(Decision decision, Job job) {
    if (!BatchJobs.loadOpenJob(decision.getRun()).equals(job)) {
      throw new ApiException(Code.ABORTED, "The batch operation has changed during its step.");
    }
  }

  private static long getProcessedCount(BatchProgressOrBuilder progress) {
    return progress.getCompletedCount() + progress.getFailedCount();
  }

  private static int getPendingLimit(StartBatchOperationRequest batch, BatchProgress progress) {
    return progress.getSerializedSize() > MAX_PENDING_BYTES
        ? MAX_PENDING_COUNT
        : Math.max(MAX_PENDING_COUNT, 2 * getPageSize(batch));
  }

  /** A high rate needs larger pages, because each one takes two round trips. */
  private static int getPageSize(StartBatchOperationRequest batch) {
    long rate = (long) getRate(batch);
    return Math.clamp(rate, 1, Math.clamp(rate / 2, DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE));
  }

  private static double getRate(StartBatchOperationRequest batch) {
    float rate = batch.getMaxOperationsPerSecond();
    return rate > 0 ? Math.clamp(rate, 0.001, 10_000) : DEFAULT_OPERATIONS_PER_SECOND;
  }
}
