package dev.anabranch.server.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.job.ServerCalls;
import io.temporal.api.batch.v1.BatchOperationReset;
import io.temporal.api.common.v1.ResetOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ResetType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds the event of one run that a batch reset goes back to. */
@SuppressWarnings("deprecation") // Old CLIs send reset_type instead of the options.
record ResetPoints(ServerCalls calls, String namespace, WorkflowExecution run) {
  /** Returns the kind of event that {@code reset} names, or throws {@code INVALID_ARGUMENT}. */
  static ResetOptions.TargetCase getTarget(BatchOperationReset reset) {
    ResetOptions.TargetCase target = reset.getOptions().getTargetCase();
    if (reset.getResetType() == ResetType.RESET_TYPE_FIRST_WORKFLOW_TASK) {
      return ResetOptions.TargetCase.FIRST_WORKFLOW_TASK;
    }
    if (reset.getResetType() == ResetType.RESET_TYPE_LAST_WORKFLOW_TASK) {
      return ResetOptions.TargetCase.LAST_WORKFLOW_TASK;
    }
    if (target == ResetOptions.TargetCase.BUILD_ID
        || target == ResetOptions.TargetCase.TARGET_NOT_SET) {
      throw Errors.createInvalidArgument(
          "A batch reset needs the first workflow task, the last one or an event ID as its target.");
    }
    return target;
  }

  CompletableFuture<Long> findEventId(BatchOperationReset reset) {
    return switch (getTarget(reset)) {
      case FIRST_WORKFLOW_TASK -> findFirstCompletion(ByteString.EMPTY);
      case LAST_WORKFLOW_TASK -> findLastCompletion(ByteString.EMPTY);
      default -> completedFuture(reset.getOptions().getWorkflowTaskId());
    };
  }

  private CompletableFuture<Long> findFirstCompletion(ByteString pageToken) {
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
                searchPage(page.getHistory(), page.getNextPageToken(), this::findFirstCompletion));
  }

  private CompletableFuture<Long> findLastCompletion(ByteString pageToken) {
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
                searchPage(page.getHistory(), page.getNextPageToken(), this::findLastCompletion));
  }

  private CompletableFuture<Long> searchPage(
      History page,
      ByteString nextPageToken,
      Function<ByteString, CompletableFuture<Long>> search) {
    for (HistoryEvent event : page.getEventsList()) {
      if (event.hasWorkflowTaskCompletedEventAttributes()) {
        return completedFuture(event.getEventId());
      }
    }
    if (nextPageToken.isEmpty()) {
      throw Errors.createInvalidArgument(
          "Workflow %s has no completed workflow task.", run.getWorkflowId());
    }
    return search.apply(nextPageToken);
  }
}
