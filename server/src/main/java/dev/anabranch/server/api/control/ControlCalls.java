package dev.anabranch.server.api.control;

import com.google.protobuf.Message;
import dev.anabranch.engine.activity.ActivityControlHandler;
import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.versioning.OverrideHandler;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.PauseActivityResponse;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Registers reset, versioning overrides, and the calls that pause and unpause runs, and that pause,
 * unpause, reset and reconfigure activities.
 */
public final class ControlCalls {
  private final WorkflowApi workflowApi;
  private final ApiDispatcher dispatcher;

  public ControlCalls(WorkflowApi workflowApi, ApiDispatcher dispatcher) {
    this.workflowApi = workflowApi;
    this.dispatcher = dispatcher;
  }

  /** Call it before the node starts. */
  public void registerCalls() {
    registerCall(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        request -> resolveKey(request.getNamespace(), request.getWorkflowExecution()),
        (call, request) -> new WorkflowReset(call, request).resetWorkflow());
    registerCall(
        WorkflowServiceGrpc.getPauseActivityMethod(),
        request -> resolveKey(request.getNamespace(), request.getExecution()),
        (call, request) ->
            call.updateWorkflowOnce(
                getActivityPauseKey(call, request.getRequestId()),
                PauseActivityResponse.parser(),
                update -> ActivityControlHandler.pauseActivities(update.getDecision(), request)));
    registerDecision(
        WorkflowServiceGrpc.getUnpauseActivityMethod(),
        request -> resolveKey(request.getNamespace(), request.getExecution()),
        ActivityControlHandler::unpauseActivities);
    registerDecision(
        WorkflowServiceGrpc.getResetActivityMethod(),
        request -> resolveKey(request.getNamespace(), request.getExecution()),
        ActivityControlHandler::resetActivities);
    registerDecision(
        WorkflowServiceGrpc.getUpdateActivityOptionsMethod(),
        request -> resolveKey(request.getNamespace(), request.getExecution()),
        ActivityControlHandler::updateOptions);
    registerDecision(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
        request -> resolveKey(request.getNamespace(), request.getWorkflowExecution()),
        OverrideHandler::updateOptions);
    registerCall(
        WorkflowServiceGrpc.getPauseWorkflowExecutionMethod(),
        request ->
            resolveKey(
                request.getNamespace(),
                Runs.toExecution(request.getWorkflowId(), request.getRunId())),
        (call, request) ->
            call.updateWorkflowOnce(
                getPauseKey(call, /* isPause= */ true, request.getRequestId()),
                PauseWorkflowExecutionResponse.parser(),
                update -> PauseHandler.pauseRun(update.getDecision(), request)));
    registerCall(
        WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod(),
        request ->
            resolveKey(
                request.getNamespace(),
                Runs.toExecution(request.getWorkflowId(), request.getRunId())),
        (call, request) ->
            call.updateWorkflowOnce(
                getPauseKey(call, /* isPause= */ false, request.getRequestId()),
                UnpauseWorkflowExecutionResponse.parser(),
                update -> PauseHandler.unpauseRun(update.getDecision(), request)));
  }

  private static String getPauseKey(LeaderCall call, boolean isPause, String requestId) {
    WorkflowLimits.DEFAULTS.checkIdLength("RequestId", requestId);
    return InputIds.forPause(isPause, requestId.isEmpty() ? call.getCallId() : requestId);
  }

  private static String getActivityPauseKey(LeaderCall call, String requestId) {
    WorkflowLimits.DEFAULTS.checkIdLength("RequestId", requestId);
    return requestId.isEmpty()
        ? InputIds.forCall(call.getCallId())
        : InputIds.forActivityPause(requestId);
  }

  private WorkflowKey resolveKey(String namespace, WorkflowExecution execution) {
    WorkflowLimits.DEFAULTS.checkIdLength("RunId", execution.getRunId());
    return workflowApi.getRouter().resolveWorkflow(namespace, execution.getWorkflowId());
  }

  private <Q extends Message, R extends Message> void registerDecision(
      MethodDescriptor<Q, R> grpcMethod,
      Function<Q, WorkflowKey> keyResolver,
      BiFunction<Decision, Q, R> handler) {
    registerCall(
        grpcMethod,
        keyResolver,
        (call, request) ->
            call.updateWorkflowOnce(
                WorkflowMethod.getParser(grpcMethod.getResponseMarshaller()),
                update -> handler.apply(update.getDecision(), request)));
  }

  private <Q extends Message, R extends Message> void registerCall(
      MethodDescriptor<Q, R> grpcMethod,
      Function<Q, WorkflowKey> keyResolver,
      BiFunction<LeaderCall, Q, CompletableFuture<R>> handler) {
    WorkflowMethod<Q, R> method = WorkflowMethod.forGrpcMethod(grpcMethod, CallKind.CLIENT_WRITE);
    workflowApi.getEndpoint().register(method, handler);
    dispatcher.register(
        grpcMethod,
        (request, context) ->
            workflowApi
                .getRouter()
                .callWorkflow(method, keyResolver.apply(request), request, context));
  }
}
