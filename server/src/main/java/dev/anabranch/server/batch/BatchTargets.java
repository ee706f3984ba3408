package dev.anabranch.server.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.visibility.ChainLister;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The runs that a batch operation applies to: those of its query, or those that it lists. */
record BatchTargets(ServerCalls calls, StartBatchOperationRequest batch) {
  @SuppressWarnings("deprecation") // Current CLIs still send the field executions.
  static List<WorkflowExecution> listExplicitRuns(StartBatchOperationRequest batch) {
    return Stream.concat(
            batch.getExecutionsList().stream(),
            batch.getTargetExecutionsList().stream()
                .map(target -> Runs.toExecution(target.getBusinessId(), target.getRunId())))
        .toList();
  }

  /** Counts the runs, and fails with {@code INVALID_ARGUMENT} for a malformed query. */
  CompletableFuture<Long> countRuns() {
    if (batch.getVisibilityQuery().isEmpty()) {
      return completedFuture((long) listExplicitRuns(batch).size());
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

  /** The wall clock of the newest run's node can be ahead of that of the batch. */
  CompletableFuture<Long> readNewestStartTimeMillis() {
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

  /**
   * Returns {@code target} with a run ID. Fails with {@code NOT_FOUND} if the request names only
   * its workflow ID, and the current chain of that ID started after {@code cutoffMillis}.
   */
  CompletableFuture<BatchTarget> resolveTarget(BatchTarget target, long cutoffMillis) {
    if (batch.hasResetOperation() && !batch.getVisibilityQuery().isEmpty()) {
      return checkNotReplaced(target, cutoffMillis).thenApply(_ -> target);
    }
    if (!target.getExecution().getRunId().isEmpty()) {
      return completedFuture(target);
    }
    return calls
        .describeRun(batch.getNamespace(), target.getExecution())
        .thenApply(DescribeWorkflowExecutionResponse::getWorkflowExecutionInfo)
        .thenCompose(
            run ->
                isLaterChain(run, cutoffMillis)
                    .thenApply(
                        isLater -> {
                          if (isLater) {
                            throw Errors.createNotFound("The workflow started after the batch.");
                          }
                          return createTarget(run);
                        }));
  }

  /**
   * Fails with {@code NOT_FOUND} if {@code target} has closed since {@code cutoffMillis} and
   * another run is open. The query did not select that one, and a reset would terminate it. A
   * target that was open at its selection stands for its chain, so only another chain replaces it.
   */
  private CompletableFuture<?> checkNotReplaced(BatchTarget target, long cutoffMillis) {
    WorkflowExecution run = target.getExecution();
    CompletableFuture<Boolean> hasReplacement =
        target.getIsOpen()
            ? hasOpenRun(run, current -> !current.getFirstRunId().equals(target.getFirstRunId()))
            : calls
                .describeRun(batch.getNamespace(), run)
                .thenCompose(
                    selected ->
                        Times.toMillis(selected.getWorkflowExecutionInfo().getCloseTime())
                                <= cutoffMillis
                            ? completedFuture(false)
                            : hasOpenRun(run, current -> !current.getExecution().equals(run)));
    return hasReplacement.thenAccept(
        isReplaced -> {
          if (isReplaced) {
            throw Errors.createNotFound("The open run of the workflow does not match the query.");
          }
        });
  }

  private CompletableFuture<Boolean> hasOpenRun(
      WorkflowExecution run, Predicate<WorkflowExecutionInfo> condition) {
    return calls
        .describeRun(batch.getNamespace(), run.toBuilder().clearRunId().build())
        .thenApply(DescribeWorkflowExecutionResponse::getWorkflowExecutionInfo)
        .thenApply(current -> !current.hasCloseTime() && condition.test(current))
        .exceptionally(
            failure -> {
              ServerCalls.requirePermanentFailure(failure);
              return false;
            });
  }

  private CompletableFuture<Boolean> isLaterChain(WorkflowExecutionInfo run, long cutoffMillis) {
    boolean isLaterRun = Times.toMillis(run.getStartTime()) > cutoffMillis;
    if (!isLaterRun || run.getFirstRunId().equals(run.getExecution().getRunId())) {
      return completedFuture(isLaterRun);
    }
    return calls
        .describeRun(
            batch.getNamespace(),
            Runs.toExecution(run.getExecution().getWorkflowId(), run.getFirstRunId()))
        .thenApply(
            first -> Times.toMillis(first.getWorkflowExecutionInfo().getStartTime()) > cutoffMillis)
        .exceptionally(
            failure -> {
              // Retention removes the first run of an old chain.
              ServerCalls.requirePermanentFailure(failure);
              return false;
            });
  }

  /**
   * Returns the ID of the last run of the workflow of {@code run} that had started at {@code
   * cutoffMillis}, or the ID of {@code run} if that one has been deleted.
   */
  CompletableFuture<String> readRunIdAtCutoff(WorkflowExecution run, long cutoffMillis) {
    String escapedId = run.getWorkflowId().replace("\\", "\\\\").replace("'", "\\'");
    String query =
        "WorkflowId = '%s' AND StartTime < '%s' ORDER BY StartTime DESC"
            .formatted(escapedId, Instant.ofEpochMilli(cutoffMillis + 1));
    return calls
        .callMethod(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            ListWorkflowExecutionsRequest.newBuilder()
                .setNamespace(batch.getNamespace())
                .setQuery(query)
                .setPageSize(1)
                .build())
        .thenApply(
            list ->
                list.getExecutionsCount() == 0
                    ? run.getRunId()
                    : list.getExecutions(0).getExecution().getRunId());
  }

  /**
   * Returns the pending targets of {@code progress}, and the next ones up to {@code pageSize}. A
   * query's page token is valid at every site.
   */
  CompletableFuture<Page> readPage(
      ChainLister lister,
      NamespaceRecord namespace,
      boolean mayReorder,
      BatchProgress progress,
      int pageSize) {
    List<BatchTarget> pending = progress.getPendingTargetsList();
    int freeCount = pageSize - pending.size();
    if (freeCount <= 0 || progress.getHasReadLastPage()) {
      return completedFuture(
          new Page(pending, progress.getPageToken(), progress.getHasReadLastPage()));
    }
    if (batch.getVisibilityQuery().isEmpty()) {
      List<WorkflowExecution> remaining =
          listExplicitRuns(batch).stream()
              .skip(progress.getCompletedCount() + progress.getFailedCount() + pending.size())
              .toList();
      Stream<BatchTarget> next =
          remaining.stream()
              .limit(freeCount)
              .map(run -> BatchTarget.newBuilder().setExecution(run).build());
      return completedFuture(
          new Page(
              Stream.concat(pending.stream(), next).toList(),
              ByteString.EMPTY,
              remaining.size() <= freeCount));
    }
    // The cutoff excludes the runs that the batch itself causes, by a reset or continue-as-new.
    var selection =
        new ChainLister.Selection(
            namespace, batch.getVisibilityQuery(), progress.getMaxStartTimeMillis(), mayReorder);
    return calls
        .runList(context -> lister.listPage(selection, freeCount, progress.getPageToken(), context))
        .thenApply(
            page -> {
              Stream<BatchTarget> next =
                  page.matches().stream().flatMap(this::selectRuns).map(BatchTargets::createTarget);
              return new Page(
                  Stream.concat(pending.stream(), next).toList(),
                  page.nextPageToken(),
                  page.nextPageToken().isEmpty());
            });
  }

  /** A deletion is for each matching run, and every other operation for the chain's open run. */
  private Stream<WorkflowExecutionInfo> selectRuns(ChainLister.Match match) {
    return batch.hasDeletionOperation()
        ? Stream.concat(Stream.ofNullable(match.successor()), Stream.ofNullable(match.run()))
        : Stream.of(Objects.requireNonNullElse(match.successor(), match.run()));
  }

  private static BatchTarget createTarget(WorkflowExecutionInfo run) {
    return BatchTarget.newBuilder()
        .setExecution(run.getExecution())
        .setFirstRunId(run.getFirstRunId())
        .setIsOpen(!run.hasCloseTime())
        .build();
  }

  record Page(List<BatchTarget> targets, ByteString nextPageToken, boolean isLast) {}
}
