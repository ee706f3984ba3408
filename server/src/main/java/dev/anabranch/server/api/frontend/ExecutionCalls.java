package dev.anabranch.server.api.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.server.leader.matching.CacheEvictions;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.history.HistoryTokens;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.history.v1.History;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The client calls that name one workflow by its ID. */
final class ExecutionCalls {
  private final WorkflowRouter router;
  private final ReplicaReader reader;
  private final CacheEvictions evictions;

  ExecutionCalls(WorkflowRouter router, ReplicaReader reader, CacheEvictions evictions) {
    this.reader = reader;
    this.evictions = evictions;
    this.router = router;
  }

  void registerHandlers(ApiDispatcher dispatcher) {
    dispatcher.register(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), this::startWorkflow);
    dispatcher.registerSerialized(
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
        (request, context) ->
            reader.describeRun(
                resolveKey(request.getNamespace(), request.getExecution()), request, context));
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), this::getHistory);
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
        (request, context) ->
            readRun(
                WorkflowMethods.GET_HISTORY_REVERSE,
                request.getNamespace(),
                request.getExecution(),
                request,
                context));
    dispatcher.register(
        WorkflowServiceGrpc.getQueryWorkflowMethod(),
        createHandler(
            WorkflowMethods.QUERY,
            request -> {
              WorkflowLimits.DEFAULTS.checkPayloadSize(
                  "QueryArgs", request.getQuery().getQueryArgs());
              return resolveKey(request.getNamespace(), request.getExecution());
            }));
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

  private <Q extends Message> CompletableFuture<ByteString> readRun(
      WorkflowMethod<Q, ?> method,
      String namespace,
      WorkflowExecution execution,
      Q request,
      CallContext context) {
    return reader.readRun(
        method, resolveKey(namespace, execution), execution.getRunId(), request, context);
  }

  private WorkflowKey resolveKey(String namespace, WorkflowExecution execution) {
    WorkflowLimits.DEFAULTS.checkIdLength("RunId", execution.getRunId());
    return router.resolveWorkflow(namespace, execution.getWorkflowId());
  }

  private CompletableFuture<StartWorkflowExecutionResponse> startWorkflow(
      StartWorkflowExecutionRequest request, CallContext context) {
    WorkflowKey key = router.resolveWorkflow(request.getNamespace(), request.getWorkflowId());
    Duration initialRemainingTime = context.getRemainingTime();
    return router
        .callWorkflow(
            WorkflowMethods.START,
            key,
            request.toBuilder()
                .setRequestId(router.ensureRequestId(request.getRequestId()))
                .build(),
            context,
            request.getRequestEagerExecution()
                ? List.of()
                : getFirstQueue(key, request.getTaskQueue()))
        .thenApply(
            response ->
                omitExpiredTask(response, initialRemainingTime.minus(context.getRemainingTime())));
  }

  /** After a pause of this node, the eager task's retry can have been saved. */
  private static StartWorkflowExecutionResponse omitExpiredTask(
      StartWorkflowExecutionResponse response, Duration callDuration) {
    return response.hasEagerWorkflowTask()
            && StartedTasks.canHaveTimedOut(
                StartedTasks.forWorkflow("", response.getEagerWorkflowTask()), callDuration)
        ? response.toBuilder().clearEagerWorkflowTask().build()
        : response;
  }

  private CompletableFuture<ByteString> signalWorkflow(
      SignalWorkflowExecutionRequest request, CallContext context) {
    return router.callWithoutParsing(
        WorkflowMethods.SIGNAL,
        resolveKey(request.getNamespace(), request.getWorkflowExecution()),
        // An unchanged request is forwarded as the bytes that the client sent.
        request.getRequestId().isEmpty()
            ? request.toBuilder().setRequestId(router.ensureRequestId("")).build()
            : request,
        context,
        List.of());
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

  /** A worker that does not have the run of an eviction task reads its history first. */
  private CompletableFuture<ByteString> readHistory(
      WorkflowKey key, GetWorkflowExecutionHistoryRequest request, CallContext context) {
    return evictions
        .findHistory(key.workflowId())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> readPage(key, request, context));
  }

  /** A long poll outlasts any lag by empty pages, because an SDK retries an error only briefly. */
  private CompletableFuture<ByteString> readPage(
      WorkflowKey key, GetWorkflowExecutionHistoryRequest request, CallContext context) {
    String runId = HistoryTokens.getRunId(request);
    return reader
        .readRun(WorkflowMethods.GET_HISTORY, key, runId, request, context)
        .exceptionallyCompose(
            failure ->
                request.getWaitNewEvent() && reader.isNotReplicated(failure)
                    ? CompletableFuture.completedFuture(
                        createEmptyPage(request.getNextPageToken(), runId))
                    : CompletableFuture.failedFuture(failure));
  }

  /** The next page is at the position of {@code pageToken}, in the run {@code runId}. */
  private static ByteString createEmptyPage(ByteString pageToken, String runId) {
    return GetWorkflowExecutionHistoryResponse.newBuilder()
        .setHistory(History.getDefaultInstance())
        .setNextPageToken(
            pageToken.isEmpty() ? HistoryTokens.createFirstPageToken(runId) : pageToken)
        .build()
        .toByteString();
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
    CompletableFuture<ByteString> result = readResult(key, request, context);
    return context.getHeaders().followsNextRunId()
        ? result
        : result
            .thenApply(WorkflowMethods.GET_HISTORY::parseResponse)
            .thenApply(
                response -> SuccessorEvents.presentAsContinuedAsNew(response).toByteString());
  }

  /** The current run of a lagging replica can be the one before a forwarded start. */
  private CompletableFuture<ByteString> readResult(
      WorkflowKey key, GetWorkflowExecutionHistoryRequest request, CallContext context) {
    if (!HistoryTokens.getRunId(request).isEmpty() || !router.forwardsWrites(key, context)) {
      return readHistory(key, request, context);
    }
    return reader
        .findRunAtActiveSite(key, "", request.getWaitNewEvent(), context)
        .thenCompose(
            runId -> {
              GetWorkflowExecutionHistoryRequest.Builder runRequest =
                  request.toBuilder().clearNextPageToken();
              runRequest.getExecutionBuilder().setRunId(runId);
              return readHistory(key, runRequest.build(), context);
            });
  }

  private static List<QueueKey> getFirstQueue(WorkflowKey key, TaskQueue taskQueue) {
    return List.of(QueueKey.forWorkflowTasks(key.namespaceId(), taskQueue.getName()));
  }
}
