package dev.anabranch.server.api.update;

import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.frontend.WorkflowRouter;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.request.RunSelector;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowEndpoint;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.update.v1.WaitPolicy;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Registers the update calls, and validates them before they travel to the partition leader. */
public final class UpdateCalls {
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);

  private static final WorkflowMethod<
          UpdateWorkflowExecutionRequest, UpdateWorkflowExecutionResponse>
      UPDATE =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), CallKind.CLIENT_WRITE)
              .withPolicy(
                  request ->
                      RequestPolicy.forControlOperation(
                          new RunSelector(
                              request.getWorkflowExecution(), request.getFirstExecutionRunId())))
              .withMaxWait(MAX_WAIT);
  private static final WorkflowMethod<
          PollWorkflowExecutionUpdateRequest, PollWorkflowExecutionUpdateResponse>
      POLL_UPDATE =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), CallKind.RELAYED)
              .withPolicy(
                  request ->
                      RequestPolicy.forControlOperation(
                          new RunSelector(request.getUpdateRef().getWorkflowExecution(), "")))
              .withMaxWait(MAX_WAIT);
  private static final WorkflowMethod<ExecuteMultiOperationRequest, ExecuteMultiOperationResponse>
      UPDATE_WITH_START =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getExecuteMultiOperationMethod(), CallKind.CLIENT_WRITE)
              .withPolicy(
                  request ->
                      StartHandler.terminatesOpenRun(request.getOperations(0).getStartWorkflow())
                          ? RequestPolicy.REPLACING_START
                          : RequestPolicy.UPDATE_WITH_START)
              .withMaxWait(MAX_WAIT);

  private final WorkflowRouter router;
  private final NodeClock clock;

  private UpdateCalls(WorkflowRouter router, NodeClock clock) {
    this.clock = clock;
    this.router = router;
  }

  /** Call it before the node starts. */
  public static void registerCalls(
      WorkflowApi workflowApi, ApiDispatcher dispatcher, NodeClock clock) {
    UpdateCalls calls = new UpdateCalls(workflowApi.getRouter(), clock);
    dispatcher.register(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), calls::updateWorkflow);
    dispatcher.register(
        WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), calls::pollUpdate);
    dispatcher.register(
        WorkflowServiceGrpc.getExecuteMultiOperationMethod(), calls::updateWithStart);
    WorkflowEndpoint endpoint = workflowApi.getEndpoint();
    endpoint.register(POLL_UPDATE, UpdateHandlers::pollUpdate);
    for (var method : List.of(UPDATE, UPDATE.toRepeatOnly())) {
      endpoint.register(method, new UpdateHandlers(method.isRepeatOnly())::updateWorkflow);
    }
    for (var method : List.of(UPDATE_WITH_START, UPDATE_WITH_START.toRepeatOnly())) {
      endpoint.register(method, new UpdateHandlers(method.isRepeatOnly())::updateWithStart);
    }
  }

  private CompletableFuture<UpdateWorkflowExecutionResponse> updateWorkflow(
      UpdateWorkflowExecutionRequest request, CallContext context) {
    WorkflowKey key =
        router.resolveWorkflow(
            request.getNamespace(), request.getWorkflowExecution().getWorkflowId());
    UpdateWorkflowExecutionRequest normalized = normalizeUpdate(request);
    Function<CallContext, CompletableFuture<UpdateWorkflowExecutionResponse>> call =
        callContext -> router.callWorkflow(UPDATE, key, normalized, callContext);
    return awaitStage(
        context,
        callContext -> sendUpdate(UPDATE, key, normalized, callContext, call),
        response -> hasReachedStage(response.getStageValue(), normalized.getWaitPolicy()));
  }

  private CompletableFuture<PollWorkflowExecutionUpdateResponse> pollUpdate(
      PollWorkflowExecutionUpdateRequest request, CallContext context) {
    WorkflowKey key =
        router.resolveWorkflow(
            request.getNamespace(), request.getUpdateRef().getWorkflowExecution().getWorkflowId());
    WorkflowLimits.DEFAULTS.checkRequiredId("UpdateId", request.getUpdateRef().getUpdateId());
    return awaitStage(
        context,
        callContext -> router.callWorkflow(POLL_UPDATE, key, request, callContext),
        response -> hasReachedStage(response.getStageValue(), request.getWaitPolicy()));
  }

  private CompletableFuture<ExecuteMultiOperationResponse> updateWithStart(
      ExecuteMultiOperationRequest request, CallContext context) {
    if (request.getOperationsCount() != 2
        || !request.getOperations(0).hasStartWorkflow()
        || !request.getOperations(1).hasUpdateWorkflow()) {
      throw Errors.createInvalidArgument("Operations have to be exactly [Start, Update].");
    }
    StartWorkflowExecutionRequest start = request.getOperations(0).getStartWorkflow();
    UpdateWorkflowExecutionRequest update = request.getOperations(1).getUpdateWorkflow();
    WorkflowKey key = router.resolveWorkflow(request.getNamespace(), start.getWorkflowId());
    ExecuteMultiOperationRequest.Builder normalized = request.toBuilder();
    normalized
        .getOperationsBuilder(0)
        .setStartWorkflow(MultiOperationErrors.runStart(() -> normalizeStart(start)));
    normalized
        .getOperationsBuilder(1)
        .setUpdateWorkflow(
            MultiOperationErrors.runUpdate(() -> normalizeUpdateOfStart(update, key)));
    UpdateWorkflowExecutionRequest normalizedUpdate =
        normalized.getOperations(1).getUpdateWorkflow();
    WaitPolicy policy = normalizedUpdate.getWaitPolicy();
    QueueKey queue = QueueKey.forWorkflowTasks(key.namespaceId(), start.getTaskQueue().getName());
    ExecuteMultiOperationRequest operations = normalized.build();
    Function<CallContext, CompletableFuture<ExecuteMultiOperationResponse>> call =
        callContext -> router.sendStart(UPDATE_WITH_START, key, operations, callContext, queue);
    return awaitStage(
        context,
        callContext -> sendUpdate(UPDATE_WITH_START, key, operations, callContext, call),
        response ->
            hasReachedStage(response.getResponses(1).getUpdateWorkflow().getStageValue(), policy));
  }

  /**
   * Runs {@code call}. A refusal for load denies an effect, and SDKs repeat an update until it
   * reaches its stage. So the refusal stands only if the workflow lacks {@code request}.
   */
  private <Q extends Message, R extends Message> CompletableFuture<R> sendUpdate(
      WorkflowMethod<Q, R> method,
      WorkflowKey key,
      Q request,
      CallContext context,
      Function<CallContext, CompletableFuture<R>> call) {
    return completedFuture(context)
        .thenCompose(call)
        .exceptionallyCompose(
            failure -> {
              ApiException refusal = ApiException.fromFailure(failure);
              if (refusal.getCode() != Code.RESOURCE_EXHAUSTED) {
                throw refusal;
              }
              return completedFuture(method.toRepeatOnly())
                  .thenCompose(repeat -> router.callWorkflow(repeat, key, request, context))
                  .exceptionally(
                      lookupFailure -> {
                        throw translateLookupFailure(lookupFailure);
                      })
                  .thenApply(
                      response -> {
                        if (response.getSerializedSize() == 0) {
                          throw refusal;
                        }
                        return response;
                      });
            });
  }

  /** The lookup can exceed a limit too, and a site of release 0.3.0 lacks its method. */
  private static ApiException translateLookupFailure(Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    return error.getCode() == Code.RESOURCE_EXHAUSTED || error.getCode() == Code.UNIMPLEMENTED
        ? new ApiException(Code.UNAVAILABLE, error.getStatus().getMessage())
        : error;
  }

  /**
   * Runs the idempotent {@code call}. A long poll returns shortly before the deadline, and SDKs
   * repeat one that has not reached its stage with a new deadline, so the caller's timeout would
   * never elapse. A call whose deadline is within {@link #MAX_WAIT} therefore waits until that
   * deadline.
   */
  private <R> CompletableFuture<R> awaitStage(
      CallContext context,
      Function<CallContext, CompletableFuture<R>> call,
      Predicate<R> hasReachedStage) {
    if (context.getRemainingTime().compareTo(MAX_WAIT) > 0) {
      return call.apply(context);
    }
    return call.apply(context)
        .thenCompose(
            response ->
                hasReachedStage.test(response) || context.isCancelled()
                    ? completedFuture(response)
                    : call.apply(extendPastDeadline(context)))
        .thenApply(
            response -> {
              if (!hasReachedStage.test(response) && context.getRemainingTime().isZero()) {
                throw new ApiException(
                    Code.DEADLINE_EXCEEDED,
                    "The update did not reach its wait stage before the deadline.");
              }
              return response;
            });
  }

  /** Returns a context whose long poll ends after the deadline of {@code context}. */
  private CallContext extendPastDeadline(CallContext context) {
    Duration timeout = context.getRemainingTime().multipliedBy(2);
    CallContext extended = new CallContext(clock, timeout, context.getHeaders());
    context.addCancellationListener(extended::cancelCall);
    extended.copyClientProbe(context);
    return extended;
  }

  private static boolean hasReachedStage(int stageValue, WaitPolicy policy) {
    return stageValue >= policy.getLifecycleStageValue();
  }

  private StartWorkflowExecutionRequest normalizeStart(StartWorkflowExecutionRequest start) {
    if (!start.getCronSchedule().isEmpty()) {
      throw Errors.createInvalidArgument("CronSchedule is not allowed.");
    }
    if (start.getRequestEagerExecution()) {
      throw Errors.createInvalidArgument("RequestEagerExecution is not supported.");
    }
    if (Times.toMillis(start.getWorkflowStartDelay()) > 0) {
      throw Errors.createInvalidArgument("WorkflowStartDelay is not supported.");
    }
    return start.toBuilder().setRequestId(router.ensureRequestId(start.getRequestId())).build();
  }

  private UpdateWorkflowExecutionRequest normalizeUpdateOfStart(
      UpdateWorkflowExecutionRequest update, WorkflowKey key) {
    WorkflowExecution execution = update.getWorkflowExecution();
    if (!execution.getWorkflowId().equals(key.workflowId())) {
      throw Errors.createInvalidArgument(
          "WorkflowId is not consistent with previous operation(s): %s.",
          execution.getWorkflowId());
    }
    if (!execution.getRunId().isEmpty() || !update.getFirstExecutionRunId().isEmpty()) {
      throw Errors.createInvalidArgument("RunId and FirstExecutionRunId are not allowed.");
    }
    return normalizeUpdate(update);
  }

  private UpdateWorkflowExecutionRequest normalizeUpdate(UpdateWorkflowExecutionRequest request) {
    UpdateWorkflowExecutionRequest.Builder normalized = request.toBuilder();
    Meta.Builder meta = normalized.getRequestBuilder().getMetaBuilder();
    meta.setUpdateId(router.ensureRequestId(meta.getUpdateId()));
    switch (request.getWaitPolicy().getLifecycleStage()) {
      case UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED,
          UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED -> {}
      case UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_UNSPECIFIED ->
          normalized
              .getWaitPolicyBuilder()
              .setLifecycleStage(UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED);
      case UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ADMITTED, UNRECOGNIZED ->
          throw Errors.createInvalidArgument(
              "The wait stage %s is not supported.", request.getWaitPolicy().getLifecycleStage());
    }
    UpdateHandler.checkRequest(normalized.build(), WorkflowLimits.DEFAULTS);
    return normalized.build();
  }
}
