package dev.anabranch.server.api.batch;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.server.api.job.ServerCalls;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.BatchOperationType;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionOptionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Translates a batch operation into the call for one run. */
@SuppressWarnings("deprecation") // Current CLIs know only the older types and reset fields.
record BatchOperations(ServerCalls calls, StartBatchOperationRequest batch) {
  /** Returns the type of {@code batch}, or throws if its operation is absent or unsupported. */
  static BatchOperationType getType(StartBatchOperationRequest batch) {
    return switch (batch.getOperationCase()) {
      case TERMINATION_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_TERMINATE;
      case CANCELLATION_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_CANCEL;
      case SIGNAL_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_SIGNAL;
      case DELETION_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_DELETE;
      case RESET_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_RESET;
      case UNPAUSE_ACTIVITIES_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_UNPAUSE_ACTIVITY;
      case RESET_ACTIVITIES_OPERATION -> BatchOperationType.BATCH_OPERATION_TYPE_RESET_ACTIVITY;
      case UPDATE_ACTIVITY_OPTIONS_OPERATION ->
          BatchOperationType.BATCH_OPERATION_TYPE_UPDATE_ACTIVITY_OPTIONS;
      case UPDATE_WORKFLOW_OPTIONS_OPERATION ->
          BatchOperationType.BATCH_OPERATION_TYPE_UPDATE_EXECUTION_OPTIONS;
      case OPERATION_NOT_SET ->
          throw Errors.createInvalidArgument("Batch operation is not set on request.");
      default -> throw createUnsupportedError(batch);
    };
  }

  /** Returns the identity of the client that started {@code batch}. */
  static String getIdentity(StartBatchOperationRequest batch) {
    return switch (batch.getOperationCase()) {
      case TERMINATION_OPERATION -> batch.getTerminationOperation().getIdentity();
      case CANCELLATION_OPERATION -> batch.getCancellationOperation().getIdentity();
      case SIGNAL_OPERATION -> batch.getSignalOperation().getIdentity();
      case DELETION_OPERATION -> batch.getDeletionOperation().getIdentity();
      case RESET_OPERATION -> batch.getResetOperation().getIdentity();
      case UNPAUSE_ACTIVITIES_OPERATION -> batch.getUnpauseActivitiesOperation().getIdentity();
      case RESET_ACTIVITIES_OPERATION -> batch.getResetActivitiesOperation().getIdentity();
      case UPDATE_WORKFLOW_OPTIONS_OPERATION ->
          batch.getUpdateWorkflowOptionsOperation().getIdentity();
      default -> batch.getUpdateActivityOptionsOperation().getIdentity();
    };
  }

  /** A repeated call with the same {@code requestId} signals, cancels or resets only once. */
  CompletableFuture<?> applyToTarget(BatchTarget target, String requestId) {
    WorkflowExecution run = target.getExecution();
    String firstRunId = target.getIsOpen() ? target.getFirstRunId() : "";
    return switch (batch.getOperationCase()) {
      case TERMINATION_OPERATION -> terminateRun(run, firstRunId);
      case CANCELLATION_OPERATION -> cancelRun(run, firstRunId, requestId);
      case SIGNAL_OPERATION ->
          applyToChain(run, firstRunId, current -> signalRun(current, requestId));
      case DELETION_OPERATION -> deleteRun(run);
      case RESET_OPERATION -> resetRun(run, requestId);
      case UNPAUSE_ACTIVITIES_OPERATION -> unpauseActivities(run);
      case RESET_ACTIVITIES_OPERATION -> resetActivities(run);
      case UPDATE_ACTIVITY_OPTIONS_OPERATION -> updateActivityOptions(run);
      case UPDATE_WORKFLOW_OPTIONS_OPERATION ->
          applyToChain(run, firstRunId, this::updateWorkflowOptions);
      default -> CompletableFuture.failedFuture(createUnsupportedError(batch));
    };
  }

  private static ApiException createUnsupportedError(StartBatchOperationRequest batch) {
    return new ApiException(
        Code.UNIMPLEMENTED, "Anabranch does not support the batch " + batch.getOperationCase());
  }

  /**
   * Applies {@code call} to {@code run}, or to its successor if the chain {@code firstRunId} is
   * open. It is for the requests that cannot name a chain.
   */
  private CompletableFuture<Boolean> applyToChain(
      WorkflowExecution run,
      String firstRunId,
      Function<WorkflowExecution, CompletableFuture<?>> call) {
    WorkflowExecution currentRun = run.toBuilder().clearRunId().build();
    return call.apply(run)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              if (error.getCode() != Code.NOT_FOUND || firstRunId.isEmpty()) {
                throw error;
              }
              return calls
                  .describeRun(batch.getNamespace(), currentRun)
                  .thenCompose(
                      current ->
                          current.getWorkflowExecutionInfo().getFirstRunId().equals(firstRunId)
                              ? call.apply(currentRun).thenApply(_ -> true)
                              : CompletableFuture.failedFuture(error));
            });
  }

  private CompletableFuture<?> terminateRun(WorkflowExecution run, String firstRunId) {
    return calls.callMethod(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        TerminateWorkflowExecutionRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setWorkflowExecution(run)
            .setReason(batch.getReason())
            .setFirstExecutionRunId(firstRunId)
            .setDetails(batch.getTerminationOperation().getDetails())
            .setIdentity(getIdentity(batch))
            .build());
  }

  private CompletableFuture<?> cancelRun(
      WorkflowExecution run, String firstRunId, String requestId) {
    return calls.callMethod(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        RequestCancelWorkflowExecutionRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setWorkflowExecution(run)
            .setFirstExecutionRunId(firstRunId)
            .setReason(batch.getReason())
            .setRequestId(requestId)
            .setIdentity(getIdentity(batch))
            .build());
  }

  private CompletableFuture<?> signalRun(WorkflowExecution run, String requestId) {
    return calls.callMethod(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setWorkflowExecution(run)
            .setSignalName(batch.getSignalOperation().getSignal())
            .setInput(batch.getSignalOperation().getInput())
            .setHeader(batch.getSignalOperation().getHeader())
            .setRequestId(requestId)
            .setIdentity(getIdentity(batch))
            .build());
  }

  private CompletableFuture<?> deleteRun(WorkflowExecution run) {
    return calls.callMethod(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setWorkflowExecution(run)
            .build());
  }

  private CompletableFuture<?> resetRun(WorkflowExecution run, String requestId) {
    var operation = batch.getResetOperation();
    ResetWorkflowExecutionRequest.Builder request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setReason(batch.getReason())
            .setRequestId(requestId)
            .setIdentity(getIdentity(batch))
            .setResetReapplyTypeValue(
                operation.hasOptions()
                    ? operation.getOptions().getResetReapplyTypeValue()
                    : operation.getResetReapplyTypeValue())
            .addAllResetReapplyExcludeTypesValue(
                operation.getOptions().getResetReapplyExcludeTypesValueList())
            .addAllPostResetOperations(operation.getPostResetOperationsList());
    return new ResetPoints(calls, batch.getNamespace(), run)
        .findResetPoint(operation)
        .thenCompose(
            point ->
                calls.callMethod(
                    WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
                    request
                        .setWorkflowExecution(point.run())
                        .setWorkflowTaskFinishEventId(point.eventId())
                        .build()));
  }

  private CompletableFuture<?> updateWorkflowOptions(WorkflowExecution run) {
    var operation = batch.getUpdateWorkflowOptionsOperation();
    return calls.callMethod(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
        UpdateWorkflowExecutionOptionsRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setWorkflowExecution(run)
            .setIdentity(getIdentity(batch))
            .setWorkflowExecutionOptions(operation.getWorkflowExecutionOptions())
            .setUpdateMask(operation.getUpdateMask())
            .build());
  }

  private CompletableFuture<?> unpauseActivities(WorkflowExecution run) {
    var operation = batch.getUnpauseActivitiesOperation();
    UnpauseActivityRequest.Builder request =
        UnpauseActivityRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setExecution(run)
            .setIdentity(getIdentity(batch))
            .setResetAttempts(operation.getResetAttempts())
            .setResetHeartbeat(operation.getResetHeartbeat())
            .setJitter(operation.getJitter());
    return calls.callMethod(
        WorkflowServiceGrpc.getUnpauseActivityMethod(),
        (operation.getMatchAll()
                ? request.setUnpauseAll(true)
                : request.setType(operation.getType()))
            .build());
  }

  private CompletableFuture<?> resetActivities(WorkflowExecution run) {
    var operation = batch.getResetActivitiesOperation();
    ResetActivityRequest.Builder request =
        ResetActivityRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setExecution(run)
            .setIdentity(getIdentity(batch))
            .setResetHeartbeat(operation.getResetHeartbeat())
            .setKeepPaused(operation.getKeepPaused())
            .setJitter(operation.getJitter())
            .setRestoreOriginalOptions(operation.getRestoreOriginalOptions());
    return calls.callMethod(
        WorkflowServiceGrpc.getResetActivityMethod(),
        (operation.getMatchAll() ? request.setMatchAll(true) : request.setType(operation.getType()))
            .build());
  }

  private CompletableFuture<?> updateActivityOptions(WorkflowExecution run) {
    var operation = batch.getUpdateActivityOptionsOperation();
    UpdateActivityOptionsRequest.Builder request =
        UpdateActivityOptionsRequest.newBuilder()
            .setNamespace(batch.getNamespace())
            .setExecution(run)
            .setIdentity(getIdentity(batch))
            .setActivityOptions(operation.getActivityOptions())
            .setUpdateMask(operation.getUpdateMask())
            .setRestoreOriginal(operation.getRestoreOriginal());
    return calls.callMethod(
        WorkflowServiceGrpc.getUpdateActivityOptionsMethod(),
        (operation.getMatchAll() ? request.setMatchAll(true) : request.setType(operation.getType()))
            .build());
  }
}
