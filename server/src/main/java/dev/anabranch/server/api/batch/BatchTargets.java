package dev.anabranch.server.api.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.BatchSegment;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.job.TargetStatus;
import dev.anabranch.protocol.visibility.AwaitedVersions;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.api.visibility.ChainLister;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The runs that a batch operation applies to: those of its query, or those that it lists.
 *
 * <p>A page that is read in an open lag window lacks the workflows whose start is stranded. The
 * first pass over the query therefore omits all of those, and a second pass selects only them, once
 * the window has closed.
 */
record BatchTargets(
    ServerCalls calls,
    ChainLister lister,
    TargetInspector inspector,
    StartBatchOperationRequest batch) {
  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(2);

  @SuppressWarnings("deprecation") // Current CLIs still send the field executions.
  static List<WorkflowExecution> listExplicitRuns(StartBatchOperationRequest batch) {
    return Stream.concat(
            batch.getExecutionsList().stream(),
            batch.getTargetExecutionsList().stream()
                .map(target -> Runs.toExecution(target.getBusinessId(), target.getRunId())))
        .toList();
  }

  /** Returns the number of runs, or 0 if their count fails or is too expensive. */
  CompletableFuture<Long> estimateRunCount() {
    if (batch.getVisibilityQuery().isEmpty()) {
      return completedFuture((long) listExplicitRuns(batch).size());
    }
    return calls
        .callMethod(
            WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(batch.getNamespace())
                .setQuery(batch.getVisibilityQuery())
                .build(),
            COUNT_TIMEOUT)
        .thenApply(CountWorkflowExecutionsResponse::getCount)
        // The count is only an estimate, and the first page reports a lasting failure.
        .exceptionally(_ -> 0L);
  }

  /** Returns a progress with only the fields that separate the existing runs from later ones. */
  CompletableFuture<BatchProgress> readCutoff() {
    return lister
        .listNextIds(batch.getNamespace(), calls.createContext())
        .thenCompose(
            ids ->
                readNewestStartTimeMillis()
                    .thenApply(
                        millis ->
                            BatchProgress.newBuilder()
                                .addAllCutoffIds(ids)
                                .setMaxStartTimeMillis(millis)
                                .build()));
  }

  /** The wall clock of the newest run's node can be ahead of that of the batch. */
  private CompletableFuture<Long> readNewestStartTimeMillis() {
    return calls
        .callMethod(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(batch.getNamespace())
                .setPageSize(1)
                .build())
        .thenApply(
            list ->
                list.getExecutionsList().stream()
                    .map(run -> Times.toMillis(run.getStartTime()))
                    .reduce(0L, Math::max));
  }

  /** Returns {@code progress} with up to {@code pageSize} further pending targets. */
  CompletableFuture<BatchProgress> addPage(BatchProgress progress, int pageSize) {
    if (pageSize <= 0 || progress.getHasReadLastPage()) {
      return completedFuture(progress);
    }
    if (batch.getVisibilityQuery().isEmpty()) {
      return completedFuture(addExplicitRuns(progress, pageSize));
    }
    // The cutoff excludes the workflows that start while the batch runs.
    var selection =
        new ChainLister.Selection(
            batch.getNamespace(), batch.getVisibilityQuery(), progress.getMaxStartTimeMillis());
    return lister
        .listAwaitedVersions(selection, progress.getIsRereading(), calls.createContext())
        .thenCompose(
            versions -> {
              if (!progress.getIsRereading()) {
                return addMatches(addSegment(progress, versions), selection, pageSize);
              }
              return progress.getSegmentsList().stream()
                      .allMatch(
                          segment ->
                              Collections.disjoint(
                                  versions.getVersionsList(), segment.getAwaitedVersionsList()))
                  ? addMatches(progress, selection, pageSize)
                  : completedFuture(progress);
            });
  }

  private BatchProgress addExplicitRuns(BatchProgress progress, int pageSize) {
    List<WorkflowExecution> runs = listExplicitRuns(batch);
    long selectedCount =
        progress.getCompletedCount()
            + progress.getFailedCount()
            + progress.getPendingTargetsCount();
    BatchProgress.Builder next = progress.toBuilder();
    runs.stream()
        .skip(selectedCount)
        .limit(pageSize)
        .forEach(run -> next.addPendingTargetsBuilder().setExecution(run));
    return next.setHasReadLastPage(selectedCount + pageSize >= runs.size()).build();
  }

  /** Only a failover opens a window, so the first page of a version finds all of them. */
  private static BatchProgress addSegment(BatchProgress progress, AwaitedVersions versions) {
    boolean isRequired =
        progress.getSegmentsCount() == 0
            ? versions.getVersionsCount() > 0
            : progress.getSegmentsList().getLast().getFailoverVersion()
                != versions.getFailoverVersion();
    BatchProgress.Builder next = progress.toBuilder();
    if (isRequired) {
      next.addSegmentsBuilder()
          .setPageToken(progress.getNextPageToken())
          .setFailoverVersion(versions.getFailoverVersion())
          .addAllAwaitedVersions(versions.getVersionsList());
    }
    return next.build();
  }

  private static BatchSegment findSegment(BatchProgress progress, WorkflowExecutionInfo run) {
    return progress.getSegmentsList().reversed().stream()
        .filter(
            segment ->
                segment.getPageToken().isEmpty()
                    || !ChainLister.precedesPage(run, segment.getPageToken()))
        .findFirst()
        .orElse(BatchSegment.getDefaultInstance());
  }

  /** A page token is valid at every site. */
  private CompletableFuture<BatchProgress> addMatches(
      BatchProgress progress, ChainLister.Selection selection, int pageSize) {
    return calls
        .runList(
            context -> lister.listPage(selection, pageSize, progress.getNextPageToken(), context))
        .thenCompose(
            page ->
                Futures.collectAll(
                        page.runs().stream().map(run -> selectRun(progress, run)).toList())
                    .thenApply(
                        targets ->
                            advanceCursor(progress, page.nextPageToken())
                                .addAllPendingTargets(
                                    targets.stream().flatMap(Optional::stream).toList())
                                .build()));
  }

  private static BatchProgress.Builder advanceCursor(
      BatchProgress progress, ByteString nextPageToken) {
    BatchProgress.Builder next = progress.toBuilder();
    return nextPageToken.isEmpty() && progress.getSegmentsCount() > 0 && !progress.getIsRereading()
        ? next.setIsRereading(true).setNextPageToken(progress.getSegments(0).getPageToken())
        : next.setHasReadLastPage(nextPageToken.isEmpty()).setNextPageToken(nextPageToken);
  }

  /** A deletion is for each matching run, and every other operation for the chain's open run. */
  private CompletableFuture<Optional<BatchTarget>> selectRun(
      BatchProgress progress, WorkflowExecutionInfo run) {
    BatchTarget target = createTarget(run);
    BatchSegment segment = findSegment(progress, run);
    long changeMillis =
        Times.toMillis(run.hasCloseTime() ? run.getCloseTime() : run.getStartTime());
    CompletableFuture<TargetStatus> inspection =
        changeMillis <= progress.getMaxStartTimeMillis() && segment.getAwaitedVersionsCount() == 0
            ? completedFuture(TargetStatus.getDefaultInstance())
            : inspector.inspectTarget(batch.getNamespace(), progress, segment, target);
    return inspection
        .thenCombine(
            new EarlierBatches(calls, batch.getNamespace(), progress).isProcessed(run),
            (status, isProcessed) ->
                !isProcessed
                    && !status.getIsLaterChain()
                    && (!status.getIsReplaced() || batch.hasDeletionOperation())
                    && status.getHasStrandedStart() == progress.getIsRereading())
        .thenApply(isSelected -> isSelected ? Optional.of(target) : Optional.empty());
  }

  private static BatchTarget createTarget(WorkflowExecutionInfo run) {
    return BatchTarget.newBuilder()
        .setExecution(run.getExecution())
        .setFirstRunId(run.getFirstRunId())
        .setIsOpen(!run.hasCloseTime())
        .build();
  }
}
