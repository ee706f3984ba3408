package dev.anabranch.server.api.standalone;

import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.frontend.WorkflowRouter;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowEndpoint;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.DeleteActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.DeleteActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.PollActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.RequestCancelActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Routes the calls for a standalone activity to the partition of its run. Cancellation, termination
 * and deletion are those of the run.
 */
public final class StandaloneActivityCalls {
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);
  private static final WorkflowMethod<StartActivityExecutionRequest, StartActivityExecutionResponse>
      START =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getStartActivityExecutionMethod(), CallKind.CLIENT_WRITE)
              .withPolicy(_ -> RequestPolicy.SINGLE_SITE);
  private static final WorkflowMethod<
          DescribeActivityExecutionRequest, DescribeActivityExecutionResponse>
      DESCRIBE =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getDescribeActivityExecutionMethod(), CallKind.FORWARDED_READ)
              .withMaxWait(MAX_WAIT);
  private static final WorkflowMethod<PollActivityExecutionRequest, PollActivityExecutionResponse>
      POLL =
          WorkflowMethod.forGrpcMethod(
                  WorkflowServiceGrpc.getPollActivityExecutionMethod(), CallKind.FORWARDED_READ)
              .withMaxWait(MAX_WAIT);

  private final WorkflowRouter router;
  private final ActivityIndex index;

  /** Registers the handlers at this node's partition leaders. Call it before the node starts. */
  public StandaloneActivityCalls(WorkflowApi workflowApi, ServerCalls calls) {
    this.router = workflowApi.getRouter();
    this.index = new ActivityIndex(calls);
    WorkflowEndpoint endpoint = workflowApi.getEndpoint();
    endpoint.register(START, StandaloneActivityHandlers::startActivity);
    endpoint.register(DESCRIBE, StandaloneActivityHandlers::describeActivity);
    endpoint.register(POLL, StandaloneActivityHandlers::pollOutcome);
  }

  public void registerCalls(ApiDispatcher api) {
    api.register(WorkflowServiceGrpc.getStartActivityExecutionMethod(), this::startActivity);
    api.register(
        WorkflowServiceGrpc.getDescribeActivityExecutionMethod(),
        (request, context) ->
            router.readDescription(
                DESCRIBE,
                resolveKey(request.getNamespace(), request.getActivityId()),
                request,
                context));
    api.register(
        WorkflowServiceGrpc.getPollActivityExecutionMethod(),
        (request, context) ->
            router.callWorkflow(
                POLL,
                resolveKey(request.getNamespace(), request.getActivityId()),
                request,
                context));
    api.register(
        WorkflowServiceGrpc.getRequestCancelActivityExecutionMethod(), this::requestCancel);
    api.register(
        WorkflowServiceGrpc.getTerminateActivityExecutionMethod(), this::terminateActivity);
    api.register(WorkflowServiceGrpc.getDeleteActivityExecutionMethod(), this::deleteActivity);
    api.register(
        WorkflowServiceGrpc.getListActivityExecutionsMethod(),
        (request, _) -> index.listActivities(request));
    api.register(
        WorkflowServiceGrpc.getCountActivityExecutionsMethod(),
        (request, _) -> index.countActivities(request));
  }

  private CompletableFuture<StartActivityExecutionResponse> startActivity(
      StartActivityExecutionRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getActivityId());
    return router.sendStart(
        START,
        key,
        request.toBuilder().setRequestId(router.ensureRequestId(request.getRequestId())).build(),
        context,
        QueueKey.forActivities(key.namespaceId(), request.getTaskQueue().getName()));
  }

  private CompletableFuture<RequestCancelActivityExecutionResponse> requestCancel(
      RequestCancelActivityExecutionRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getActivityId());
    WorkflowLimits.DEFAULTS.checkIdLength("Reason", request.getReason());
    var cancel =
        RequestCancelWorkflowExecutionRequest.newBuilder()
            .setWorkflowExecution(Runs.toExecution(key.workflowId(), request.getRunId()))
            .setIdentity(request.getIdentity())
            .setRequestId(request.getRequestId())
            .setReason(request.getReason());
    return router
        .callWorkflow(WorkflowMethods.REQUEST_CANCEL, key, cancel.build(), context)
        .thenApply(_ -> RequestCancelActivityExecutionResponse.getDefaultInstance());
  }

  private CompletableFuture<TerminateActivityExecutionResponse> terminateActivity(
      TerminateActivityExecutionRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getActivityId());
    var termination =
        TerminateWorkflowExecutionRequest.newBuilder()
            .setWorkflowExecution(Runs.toExecution(key.workflowId(), request.getRunId()))
            .setIdentity(request.getIdentity())
            .setReason(request.getReason());
    return router
        .callWorkflow(WorkflowMethods.TERMINATE, key, termination.build(), context)
        .thenApply(_ -> TerminateActivityExecutionResponse.getDefaultInstance());
  }

  private CompletableFuture<DeleteActivityExecutionResponse> deleteActivity(
      DeleteActivityExecutionRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getActivityId());
    var deletion =
        DeleteWorkflowExecutionRequest.newBuilder()
            .setWorkflowExecution(Runs.toExecution(key.workflowId(), request.getRunId()));
    return router
        .callWorkflow(WorkflowMethods.DELETE, key, deletion.build(), context)
        .thenApply(_ -> DeleteActivityExecutionResponse.getDefaultInstance());
  }

  private WorkflowKey resolveKey(String namespace, String activityId) {
    return router.resolveWorkflow(
        namespace,
        WorkflowLimits.DEFAULTS.toCheckedWorkflowId(
            "ActivityId", activityId, StandaloneActivityHandler::toWorkflowId));
  }
}
