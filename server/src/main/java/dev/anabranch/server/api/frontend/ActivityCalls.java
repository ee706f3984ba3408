package dev.anabranch.server.api.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatByIdRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatByIdResponse;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledByIdResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedByIdResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls in which a worker reports on an activity, by task token or by activity ID. */
final class ActivityCalls {
  private final WorkflowRouter router;

  ActivityCalls(WorkflowRouter router) {
    this.router = router;
  }

  void registerHandlers(ApiDispatcher dispatcher) {
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), this::completeActivity);
    dispatcher.register(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
        this::completeActivityById);
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(), this::failActivity);
    dispatcher.register(
        WorkflowServiceGrpc.getRespondActivityTaskFailedByIdMethod(), this::failActivityById);
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getRespondActivityTaskCanceledMethod(), this::cancelActivity);
    dispatcher.register(
        WorkflowServiceGrpc.getRespondActivityTaskCanceledByIdMethod(), this::cancelActivityById);
    dispatcher.register(
        WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod(), this::recordHeartbeat);
    dispatcher.register(
        WorkflowServiceGrpc.getRecordActivityTaskHeartbeatByIdMethod(), this::recordHeartbeatById);
  }

  private CompletableFuture<ByteString> completeActivity(
      RespondActivityTaskCompletedRequest request, CallContext context) {
    return reportOutcome(
        WorkflowMethods.COMPLETE_ACTIVITY,
        request,
        request.getNamespace(),
        request.getTaskToken(),
        context);
  }

  private CompletableFuture<ByteString> failActivity(
      RespondActivityTaskFailedRequest request, CallContext context) {
    return reportOutcome(
        WorkflowMethods.FAIL_ACTIVITY,
        request,
        request.getNamespace(),
        request.getTaskToken(),
        context);
  }

  private CompletableFuture<ByteString> cancelActivity(
      RespondActivityTaskCanceledRequest request, CallContext context) {
    return reportOutcome(
        WorkflowMethods.CANCEL_ACTIVITY,
        request,
        request.getNamespace(),
        request.getTaskToken(),
        context);
  }

  private CompletableFuture<RecordActivityTaskHeartbeatResponse> recordHeartbeat(
      RecordActivityTaskHeartbeatRequest request, CallContext context) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    WorkflowKey key =
        router.resolveToken(request.getNamespace(), token.getNamespaceId(), token.getWorkflowId());
    return router.callWorkflow(WorkflowMethods.RECORD_HEARTBEAT, key, request, context);
  }

  private <Q extends Message> CompletableFuture<ByteString> reportOutcome(
      WorkflowMethod<Q, ?> method,
      Q request,
      String namespace,
      ByteString tokenBytes,
      CallContext context) {
    TaskToken token = TaskTokens.parseToken(tokenBytes);
    WorkflowKey key = router.resolveToken(namespace, token.getNamespaceId(), token.getWorkflowId());
    QueueKey nextQueue = QueueKey.forWorkflowTasks(key.namespaceId(), token.getWorkflowTaskQueue());
    return router.callWithoutParsing(method, key, request, context, List.of(nextQueue));
  }

  private CompletableFuture<RespondActivityTaskCompletedByIdResponse> completeActivityById(
      RespondActivityTaskCompletedByIdRequest request, CallContext context) {
    var tokenRequest =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setTaskToken(
                createToken(
                    request.getNamespace(),
                    request.getWorkflowId(),
                    request.getRunId(),
                    request.getActivityId()))
            .setIdentity(request.getIdentity());
    if (request.hasResult()) {
      tokenRequest.setResult(request.getResult());
    }
    return completeActivity(tokenRequest.build(), context)
        .thenApply(response -> RespondActivityTaskCompletedByIdResponse.getDefaultInstance());
  }

  private CompletableFuture<RespondActivityTaskFailedByIdResponse> failActivityById(
      RespondActivityTaskFailedByIdRequest request, CallContext context) {
    var tokenRequest =
        RespondActivityTaskFailedRequest.newBuilder()
            .setTaskToken(
                createToken(
                    request.getNamespace(),
                    request.getWorkflowId(),
                    request.getRunId(),
                    request.getActivityId()))
            .setIdentity(request.getIdentity());
    if (request.hasFailure()) {
      tokenRequest.setFailure(request.getFailure());
    }
    if (request.hasLastHeartbeatDetails()) {
      tokenRequest.setLastHeartbeatDetails(request.getLastHeartbeatDetails());
    }
    return failActivity(tokenRequest.build(), context)
        .thenApply(WorkflowMethods.FAIL_ACTIVITY::parseResponse)
        .thenApply(
            response ->
                RespondActivityTaskFailedByIdResponse.newBuilder()
                    .addAllFailures(response.getFailuresList())
                    .build());
  }

  private CompletableFuture<RespondActivityTaskCanceledByIdResponse> cancelActivityById(
      RespondActivityTaskCanceledByIdRequest request, CallContext context) {
    var tokenRequest =
        RespondActivityTaskCanceledRequest.newBuilder()
            .setTaskToken(
                createToken(
                    request.getNamespace(),
                    request.getWorkflowId(),
                    request.getRunId(),
                    request.getActivityId()))
            .setIdentity(request.getIdentity());
    if (request.hasDetails()) {
      tokenRequest.setDetails(request.getDetails());
    }
    return cancelActivity(tokenRequest.build(), context)
        .thenApply(response -> RespondActivityTaskCanceledByIdResponse.getDefaultInstance());
  }

  private CompletableFuture<RecordActivityTaskHeartbeatByIdResponse> recordHeartbeatById(
      RecordActivityTaskHeartbeatByIdRequest request, CallContext context) {
    var tokenRequest =
        RecordActivityTaskHeartbeatRequest.newBuilder()
            .setTaskToken(
                createToken(
                    request.getNamespace(),
                    request.getWorkflowId(),
                    request.getRunId(),
                    request.getActivityId()))
            .setIdentity(request.getIdentity());
    if (request.hasDetails()) {
      tokenRequest.setDetails(request.getDetails());
    }
    return recordHeartbeat(tokenRequest.build(), context)
        .thenApply(
            response ->
                RecordActivityTaskHeartbeatByIdResponse.newBuilder()
                    .setCancelRequested(response.getCancelRequested())
                    .setActivityPaused(response.getActivityPaused())
                    .setActivityReset(response.getActivityReset())
                    .build());
  }

  /** An empty {@code workflowId} names a standalone activity. */
  private ByteString createToken(
      String namespace, String workflowId, String runId, String activityId) {
    WorkflowLimits.DEFAULTS.checkRequiredId("ActivityId", activityId);
    WorkflowKey key =
        router.resolveWorkflow(
            namespace,
            workflowId.isEmpty() ? StandaloneActivityHandler.toWorkflowId(activityId) : workflowId);
    return TaskTokens.forActivityId(key.namespaceId(), key.workflowId(), runId, activityId)
        .toByteString();
  }
}
