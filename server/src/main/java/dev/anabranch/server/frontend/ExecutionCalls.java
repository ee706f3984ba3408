package dev.anabranch.server.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.server.matching.CacheEvictions;
import dev.anabranch.server.matching.QueueKey;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.server.workflow.CallKind;
import dev.anabranch.server.workflow.WorkflowMethod;
import dev.anabranch.server.workflow.WorkflowMethods;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The client calls that name one workflow by its ID. */
final class ExecutionCalls {
  /** A lagging replica would return the result of the previous run of a forwarded start. */
  private static final WorkflowMethod<
          GetWorkflowExecutionHistoryRequest, GetWorkflowExecutionHistoryResponse>
      GET_RESULT = WorkflowMethods.GET_HISTORY.withKind(CallKind.FORWARDED_READ);

  private final WorkflowRouter router;
  private final CacheEvictions evictions;

  ExecutionCalls(WorkflowRouter router, CacheEvictions evictions) {
    this.evictions = evictions;
    this.router = router;
  }

  void registerHandlers(ApiDispatcher dispatcher) {
    dispatcher.register(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), this::startWorkflow);
    dispatcher.register(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), this::signalWorkflow);
    dispatcher.register(
        WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), this::signalWithStart);
    dispatcher.register(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        createHandler(
            WorkflowMethods.REQUEST_CANCEL,
            request -> resolveKey(request.getNamespace(), request.getWorkflowExecution())));
    dispatcher.register(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        createHandler(
            WorkflowMethods.TERMINATE,
            request -> resolveKey(request.getNamespace(), request.getWorkflowExecution())));
    dispatcher.register(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        createHandler(
            WorkflowMethods.DELETE,
            request -> resolveKey(request.getNamespace(), request.getWorkflowExecution())));
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
        createReadHandler(
            WorkflowMethods.DESCRIBE,
            request -> resolveKey(request.getNamespace(), request.getExecution())));
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), this::getHistory);
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
        createReadHandler(
            WorkflowMethods.GET_HISTORY_REVERSE,
            request -> resolveKey(request.getNamespace(), request.getExecution())));
    dispatcher.register(
        WorkflowServiceGrpc.getQueryWorkflowMethod(),
        createHandler(
            WorkflowMethods.QUERY,
            request -> resolveKey(request.getNamespace(), request.getExecution())));
    dispatcher.register(
        WorkflowServiceGrpc.getResetStickyTaskQueueMethod(),
        createHandler(
            WorkflowMethods.RESET_STICKY_QUEUE,
            request -> resolveKey(request.getNamespace(), request.getExecution())));
  }

  private <Q extends Message, R extends Message> ApiHandler<Q, R> createHandler(
      WorkflowMethod<Q, R> method, Function<Q, WorkflowKey> keyResolver) {
    return (request, context) ->
        router.callWorkflow(method, keyResolver.apply(request), request, context);
  }

  private <Q extends Message> ApiHandler<Q, ByteString> createReadHandler(
      WorkflowMethod<Q, ?> method, Function<Q, WorkflowKey> keyResolver) {
    return (request, context) ->
        router.readWorkflow(method, keyResolver.apply(request), request, context);
  }

  private WorkflowKey resolveKey(String namespace, WorkflowExecution execution) {
    WorkflowRouter.requireIdLength("RunId", execution.getRunId());
    return router.resolveWorkflow(namespace, execution.getWorkflowId());
  }

  private CompletableFuture<StartWorkflowExecutionResponse> startWorkflow(
      StartWorkflowExecutionRequest request, CallContext context) {
    WorkflowKey key = router.resolveWorkflow(request.getNamespace(), request.getWorkflowId());
    return router.callWorkflow(
        WorkflowMethods.START,
        key,
        request.toBuilder().setRequestId(router.ensureRequestId(request.getRequestId())).build(),
        context,
        request.getRequestEagerExecution()
            ? List.of()
            : getFirstQueue(key, request.getTaskQueue()));
  }

  private CompletableFuture<SignalWorkflowExecutionResponse> signalWorkflow(
      SignalWorkflowExecutionRequest request, CallContext context) {
    return router.callWorkflow(
        WorkflowMethods.SIGNAL,
        resolveKey(request.getNamespace(), request.getWorkflowExecution()),
        request.toBuilder().setRequestId(router.ensureRequestId(request.getRequestId())).build(),
        context);
  }

  private CompletableFuture<SignalWithStartWorkflowExecutionResponse> signalWithStart(
      SignalWithStartWorkflowExecutionRequest request, CallContext context) {
    WorkflowKey key = router.resolveWorkflow(request.getNamespace(), request.getWorkflowId());
    return router.callWorkflow(
        WorkflowMethods.SIGNAL_WITH_START,
        key,
        request.toBuilder().setRequestId(router.ensureRequestId(request.getRequestId())).build(),
        context,
        getFirstQueue(key, request.getTaskQueue()));
  }

  /** A worker that does not have the run of an eviction task replies by reading its history. */
  private CompletableFuture<ByteString> readHistory(
      WorkflowKey key, GetWorkflowExecutionHistoryRequest request, CallContext context) {
    CompletableFuture<ByteString> history =
        router.readWorkflow(WorkflowMethods.GET_HISTORY, key, request, context);
    return CacheEvictions.isEvictionToken(key.workflowId())
        ? history.whenComplete(
            (response, failure) -> evictions.confirmEviction(key.namespaceId(), key.workflowId()))
        : history;
  }

  private CompletableFuture<ByteString> getHistory(
      GetWorkflowExecutionHistoryRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getExecution());
    boolean awaitsResult =
        request.getHistoryEventFilterType()
            == HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
    if (!awaitsResult) {
      return readHistory(key, request, context);
    }
    if (context.getHeaders().followsNextRunId()) {
      return router.callWithoutParsing(GET_RESULT, key, request, context, List.of());
    }
    return router
        .callWorkflow(GET_RESULT, key, request, context)
        .thenApply(response -> SuccessorEvents.presentAsContinuedAsNew(response).toByteString());
  }

  private static List<QueueKey> getFirstQueue(WorkflowKey key, TaskQueue taskQueue) {
    return List.of(QueueKey.forWorkflowTasks(key.namespaceId(), taskQueue.getName()));
  }
}
