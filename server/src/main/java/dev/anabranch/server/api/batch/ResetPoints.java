package dev.anabranch.server.api.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.job.ServerCalls;
import io.temporal.api.batch.v1.BatchOperationReset;
import io.temporal.api.common.v1.ResetOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ResetType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the event of one run that a batch reset goes back to. */
@SuppressWarnings("deprecation") // Old CLIs send reset_type instead of the options.
record ResetPoints(ServerCalls calls, String namespace, WorkflowExecution run) {
  private static final int MAX_SEARCHED_RUN_COUNT = 100;

  /** Returns the kind of event that {@code reset} names, or throws {@code INVALID_ARGUMENT}. */
  static ResetOptions.TargetCase getTarget(BatchOperationReset reset) {
    ResetOptions.TargetCase target = reset.getOptions().getTargetCase();
    if (reset.getResetType() == ResetType.RESET_TYPE_FIRST_WORKFLOW_TASK) {
      return ResetOptions.TargetCase.FIRST_WORKFLOW_TASK;
    }
    if (reset.getResetType() == ResetType.RESET_TYPE_LAST_WORKFLOW_TASK) {
      return ResetOptions.TargetCase.LAST_WORKFLOW_TASK;
    }

    if (target == ResetOptions.TargetCase.TARGET_NOT_SET
        || (target == ResetOptions.TargetCase.BUILD_ID
            && reset.getOptions().getBuildId().isEmpty())) {
      throw Errors.createInvalidArgument(
          "A batch reset needs the first workflow task, the last one, an event ID or a build ID as its target.");
    }
    return target;
  }

  CompletableFuture<ResetPoint> findResetPoint(BatchOperationReset reset) {
    return switch (getTarget(reset)) {
      case FIRST_WORKFLOW_TASK ->
          findFirstEvent(HistoryEvent::hasWorkflowTaskCompletedEventAttributes, ByteString.EMPTY)
              .thenCompose(this::resolveTaskEnd);
      case LAST_WORKFLOW_TASK ->
          findLastCompletion(ByteString.EMPTY).thenCompose(this::resolveTaskEnd);
      case BUILD_ID ->
          findBuildPoint(reset.getOptions(), Optional.empty(), MAX_SEARCHED_RUN_COUNT)
              .thenApply(
                  point ->
                      point.orElseThrow(
                          () ->
                              Errors.createInvalidArgument(
                                  "Build ID '%s' has completed no workflow task of workflow %s.",
                                  reset.getOptions().getBuildId(), run.getWorkflowId())))
              .thenCompose(point -> requireOtherBuild(reset, point));
      default -> completedFuture(new ResetPoint(run, reset.getOptions().getWorkflowTaskId()));
    };
  }

  /**
   * Finds the first task that the build completed in {@code run} and the retained runs that it
   * continues. The search ends at the first run that precedes the build.
   */
  private CompletableFuture<Optional<ResetPoint>> findBuildPoint(
      ResetOptions options, Optional<ResetPoint> laterPoint, int remainingRunCount) {
    return findFirstEvent(event -> isCompletedBy(event, options.getBuildId()), ByteString.EMPTY)
        .thenCompose(
            completion -> {
              Optional<ResetPoint> point =
                  completion
                      .map(event -> new ResetPoint(run, event.getEventId()))
                      .or(() -> laterPoint);
              boolean precedesBuild = completion.isEmpty() && laterPoint.isPresent();
              return options.getCurrentRunOnly() || precedesBuild || remainingRunCount == 1
                  ? completedFuture(point)
                  : searchPreviousRun(options, point, remainingRunCount - 1);
            });
  }

  private CompletableFuture<Optional<ResetPoint>> searchPreviousRun(
      ResetOptions options, Optional<ResetPoint> laterPoint, int remainingRunCount) {
    return findFirstEvent(
            HistoryEvent::hasWorkflowExecutionStartedEventAttributes, ByteString.EMPTY)
        .thenCompose(
            started -> {
              String runId =
                  started
                      .orElseThrow()
                      .getWorkflowExecutionStartedEventAttributes()
                      .getContinuedExecutionRunId();
              ResetPoints previous =
                  new ResetPoints(calls, namespace, run.toBuilder().setRunId(runId).build());
              return runId.isEmpty()
                  ? completedFuture(laterPoint)
                  : previous.findBuildPoint(options, laterPoint, remainingRunCount);
            })
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return laterPoint;
            });
  }

  /** The search ends early at a deleted run or its limit, where the run has inherited its pin. */
  private CompletableFuture<ResetPoint> requireOtherBuild(
      BatchOperationReset reset, ResetPoint point) {
    ResetOptions options = reset.getOptions();
    if (options.getCurrentRunOnly() || reset.getPostResetOperationsCount() > 0) {
      return completedFuture(point);
    }
    return new ResetPoints(calls, namespace, point.run())
        .findFirstEvent(HistoryEvent::hasWorkflowExecutionStartedEventAttributes, ByteString.EMPTY)
        .thenApply(
            event -> {
              var started = event.orElseThrow().getWorkflowExecutionStartedEventAttributes();
              if (!started.getContinuedExecutionRunId().isEmpty()
                  && started
                      .getInheritedPinnedVersion()
                      .getBuildId()
                      .equals(options.getBuildId())) {
                throw Errors.createFailedPrecondition(
                    "Run %s would stay pinned to build '%s': the build's first run is deleted, or over %d runs back. Reset it with a versioning override.",
                    point.run().getRunId(), options.getBuildId(), MAX_SEARCHED_RUN_COUNT);
              }
              return point;
            });
  }

  private static boolean isCompletedBy(HistoryEvent event, String buildId) {
    var completed = event.getWorkflowTaskCompletedEventAttributes();
    return completed.getWorkerVersion().getBuildId().equals(buildId)
        || completed.getBinaryChecksum().equals(buildId);
  }

  /** As in Temporal, a run without a {@code completion} is reset to its first scheduled task. */
  private CompletableFuture<ResetPoint> resolveTaskEnd(Optional<HistoryEvent> completion) {
    if (completion.isPresent()) {
      return completedFuture(new ResetPoint(run, completion.get().getEventId()));
    }
    return findFirstEvent(HistoryEvent::hasWorkflowTaskScheduledEventAttributes, ByteString.EMPTY)
        .thenApply(
            scheduled ->
                scheduled
                    .map(event -> new ResetPoint(run, event.getEventId() + 1))
                    .orElseThrow(
                        () ->
                            Errors.createInvalidArgument(
                                "Workflow %s has no workflow task.", run.getWorkflowId())));
  }

  private CompletableFuture<Optional<HistoryEvent>> findFirstEvent(
      Predicate<HistoryEvent> filter, ByteString pageToken) {
    return calls
        .callMethod(
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
            GetWorkflowExecutionHistoryRequest.newBuilder()
                .setNamespace(namespace)
                .setExecution(run)
                .setNextPageToken(pageToken)
                .build())
        .thenCompose(
            page ->
                searchPage(
                    page.getHistory(),
                    filter,
                    page.getNextPageToken(),
                    nextToken -> findFirstEvent(filter, nextToken)));
  }

  private CompletableFuture<Optional<HistoryEvent>> findLastCompletion(ByteString pageToken) {
    return calls
        .callMethod(
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
            GetWorkflowExecutionHistoryReverseRequest.newBuilder()
                .setNamespace(namespace)
                .setExecution(run)
                .setNextPageToken(pageToken)
                .build())
        .thenCompose(
            page ->
                searchPage(
                    page.getHistory(),
                    HistoryEvent::hasWorkflowTaskCompletedEventAttributes,
                    page.getNextPageToken(),
                    this::findLastCompletion));
  }

  private static CompletableFuture<Optional<HistoryEvent>> searchPage(
      History page,
      Predicate<HistoryEvent> filter,
      ByteString nextPageToken,
      Function<ByteString, CompletableFuture<Optional<HistoryEvent>>> search) {
    Optional<HistoryEvent> event = page.getEventsList().stream().filter(filter).findFirst();
    return event.isPresent() || nextPageToken.isEmpty()
        ? completedFuture(event)
        : search.apply(nextPageToken);
  }

  /** The base run of a reset, and the first of its events that the reset discards. */
  record ResetPoint(WorkflowExecution run, long eventId) {}
}
