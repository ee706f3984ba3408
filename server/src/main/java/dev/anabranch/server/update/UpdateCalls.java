package dev.anabranch.server.update;

import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hasher;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.frontend.ApiDispatcher;
import dev.anabranch.server.frontend.CallContext;
import dev.anabranch.server.frontend.WorkflowApi;
import dev.anabranch.server.frontend.WorkflowRouter;
import dev.anabranch.server.matching.QueueKey;
import dev.anabranch.server.request.RequestPolicy;
import dev.anabranch.server.request.RunSelector;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.workflow.CallKind;
import dev.anabranch.server.workflow.WorkflowMethod;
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
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/** Registers the update calls, and validates them before they travel to the partition leader. */
public final class UpdateCalls {
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);
  private static final int MAX_ADMITTED_COUNT = 100_000;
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
                          : RequestPolicy.CONTROL_OPERATION)
              .withMaxWait(MAX_WAIT);

  private final WorkflowRouter router;
  private final NodeClock clock;

  /**
   * Hashes of the updates that this node has admitted, and has not seen reach their wait stage.
   * SDKs repeat those. The value is true once a reply has shown that the update is stored.
   */
  private final Map<Long, Boolean> admittedUpdates =
      Collections.synchronizedMap(BoundedMap.createFifoMap(MAX_ADMITTED_COUNT));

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
    workflowApi.getEndpoint().register(UPDATE, UpdateHandlers::updateWorkflow);
    workflowApi.getEndpoint().register(POLL_UPDATE, UpdateHandlers::pollUpdate);
    workflowApi.getEndpoint().register(UPDATE_WITH_START, UpdateHandlers::updateWithStart);
  }

  private CompletableFuture<UpdateWorkflowExecutionResponse> updateWorkflow(
      UpdateWorkflowExecutionRequest request, CallContext context) {
    WorkflowKey key =
        router.resolveWorkflow(
            request.getNamespace(), request.getWorkflowExecution().getWorkflowId());
    UpdateWorkflowExecutionRequest normalized = normalizeUpdate(request);
    return sendUpdate(
        hashUpdate(key, normalized),
        context,
        (callContext, _) -> router.callWorkflow(UPDATE, key, normalized, callContext),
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
    return sendUpdate(
        hashUpdate(key, normalizedUpdate),
        context,
        // A repeat adds no task to the backlog, which is what delays its update.
        (callContext, isAdmitted) ->
            isAdmitted
                ? router.callWorkflow(UPDATE_WITH_START, key, normalized.build(), callContext)
                : router.sendStart(UPDATE_WITH_START, key, normalized.build(), callContext, queue),
        response ->
            hasReachedStage(response.getResponses(1).getUpdateWorkflow().getStageValue(), policy));
  }

  /** Passes to {@code call} whether an earlier call at this node has admitted the update. */
  private <R> CompletableFuture<R> sendUpdate(
      long keyHash,
      CallContext context,
      BiFunction<CallContext, Boolean, CompletableFuture<R>> call,
      Predicate<R> hasReachedStage) {
    return awaitStage(
        context,
        callContext ->
            (admittedUpdates.containsKey(keyHash)
                    ? repeatCall(callContext, repeatContext -> call.apply(repeatContext, true))
                    : recordAdmission(keyHash, call.apply(callContext, false)))
                .thenApply(
                    response -> {
                      admittedUpdates.remove(keyHash);
                      if (!hasReachedStage.test(response)) {
                        admittedUpdates.put(keyHash, true);
                      }
                      return response;
                    }),
        hasReachedStage);
  }

  /**
   * Records the update before {@code firstCall} ends, because a client that loses its connection
   * repeats the call at once. Only a failure that excludes an effect removes the record.
   */
  private <R> CompletableFuture<R> recordAdmission(long keyHash, CompletableFuture<R> firstCall) {
    admittedUpdates.putIfAbsent(keyHash, false);
    return firstCall.exceptionallyCompose(
        failure -> {
          Code code = ApiException.fromFailure(failure).getCode();
          if (code != Code.UNAVAILABLE && code != Code.INTERNAL) {
            admittedUpdates.remove(keyHash, false);
          }
          return CompletableFuture.failedFuture(failure);
        });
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
                    : repeatCall(extendPastDeadline(context), call))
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

  /** The first call can have stored the update, so a refusal must not deny an effect. */
  private <R> CompletableFuture<R> repeatCall(
      CallContext context, Function<CallContext, CompletableFuture<R>> call) {
    return completedFuture(context)
        .thenCompose(call)
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              throw error.getCode() == Code.RESOURCE_EXHAUSTED
                  ? new ApiException(Code.UNAVAILABLE, error.getStatus().getMessage())
                  : error;
            });
  }

  /** Returns a context whose long poll ends after the deadline of {@code context}. */
  private CallContext extendPastDeadline(CallContext context) {
    Duration timeout = context.getRemainingTime().multipliedBy(2);
    CallContext extended = new CallContext(clock, timeout, context.getHeaders());
    context.addCancellationListener(extended::cancelCall);
    extended.setClientProbe(context::probeClient);
    return extended;
  }

  private static long hashUpdate(WorkflowKey key, UpdateWorkflowExecutionRequest request) {
    Hasher hasher = Fingerprints.putString(Fingerprints.createHasher(), key.namespaceId());
    Fingerprints.putString(hasher, key.workflowId());
    return Fingerprints.putString(hasher, request.getRequest().getMeta().getUpdateId())
        .hash()
        .asLong();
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
