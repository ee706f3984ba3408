package dev.anabranch.server.api.frontend;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads runs from the site's own replica. Thread-safe.
 *
 * <p>A site that forwards writes can lack a run that its client has started. It asks the active
 * site whether the run exists, and then waits for it to arrive. It never returns the active site's
 * events, because its next read would end before them, and it could not report their rollback.
 */
final class ReplicaReader {
  private static final WorkflowMethod<
          DescribeWorkflowExecutionRequest, DescribeWorkflowExecutionResponse>
      DESCRIBE_AT_ACTIVE_SITE = WorkflowMethods.DESCRIBE.withKind(CallKind.FORWARDED_READ);
  private static final WorkflowMethod<
          GetWorkflowExecutionHistoryRequest, GetWorkflowExecutionHistoryResponse>
      WAIT_AT_ACTIVE_SITE = WorkflowMethods.GET_HISTORY.withKind(CallKind.FORWARDED_READ);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private static final int MAX_RETRY_COUNT = 200;
  private final ApiException notReplicatedError =
      new ApiException(Code.UNAVAILABLE, "The run has not replicated from the active site yet.");

  private final WorkflowRouter router;
  private final EventLoop loop;

  private final NamespaceAuthority authority;

  ReplicaReader(WorkflowRouter router, EventLoop loop, NamespaceAuthority authority) {
    this.authority = authority;

    this.router = router;
    this.loop = loop;
  }

  /**
   * Serves {@code request}, which names the run {@code runId}, or the current one if it is empty.
   */
  <Q extends Message> CompletableFuture<ByteString> readRun(
      WorkflowMethod<Q, ?> method, WorkflowKey key, String runId, Q request, CallContext context) {
    Supplier<CompletableFuture<ByteString>> read =
        () -> router.callWithoutParsing(method, key, request, context, List.of());
    return read.get()
        .exceptionallyCompose(
            failure ->
                isNotFound(failure) && router.forwardsWrites(key, context)
                    ? findRunAtActiveSite(key, runId, isWait(request), context)
                        .thenCompose(_ -> readAfterArrival(read, context, MAX_RETRY_COUNT))
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * The Go SDK describes the current run, and then waits for that run's result. The description
   * therefore waits for a run that a forwarded start or reset has created. Only the active site
   * knows that run, so the description fails without its answer.
   */
  CompletableFuture<ByteString> describeRun(
      WorkflowKey key, DescribeWorkflowExecutionRequest request, CallContext context) {
    String runId = request.getExecution().getRunId();
    CompletableFuture<ByteString> local =
        readRun(WorkflowMethods.DESCRIBE, key, runId, request, context);
    if (!runId.isEmpty() || !relaysWrites(key, context)) {
      return local;
    }
    return local.thenCompose(
        response ->
            describeAtActiveSite(key, request, context)
                .thenCompose(
                    active -> {
                      if (active.isEmpty() || leadsToRun(response, active.get())) {
                        return local;
                      }
                      var current = active.get().getWorkflowExecutionInfo().getExecution();
                      var named = request.toBuilder().setExecution(current).build();
                      // The named run can be an earlier one on a local branch that has lost.
                      return readRun(
                              WorkflowMethods.DESCRIBE, key, current.getRunId(), named, context)
                          .thenCompose(
                              _ -> readRun(WorkflowMethods.DESCRIBE, key, runId, request, context));
                    }));
  }

  private boolean relaysWrites(WorkflowKey key, CallContext context) {
    return router.forwardsWrites(key, context)
        && !(authority.getAuthority(key.namespaceId()) instanceof Authority.Active);
  }

  /** Returns no run if the active site has none. The replica's run can be stranded here. */
  private CompletableFuture<Optional<DescribeWorkflowExecutionResponse>> describeAtActiveSite(
      WorkflowKey key, DescribeWorkflowExecutionRequest request, CallContext context) {
    return router
        .callWorkflow(DESCRIBE_AT_ACTIVE_SITE, key, request, context)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              return switch (error.getCode()) {
                case NOT_FOUND -> Optional.empty();
                case RESOURCE_EXHAUSTED -> throw error;
                default ->
                    throw new ApiException(
                        Code.UNAVAILABLE,
                        "No active site has named the current run of workflow %s. To read this site's replica, pass a run ID or the header xdc-redirection: false. %s"
                            .formatted(key.workflowId(), error.getMessage()));
              };
            });
  }

  /** Returns whether {@code localResponse} describes the run {@code active} or a predecessor. */
  private static boolean leadsToRun(
      ByteString localResponse, DescribeWorkflowExecutionResponse active) {
    var local = WorkflowMethods.DESCRIBE.parseResponse(localResponse);
    var localRun = local.getWorkflowExecutionInfo();
    var activeRun = active.getWorkflowExecutionInfo();
    return localRun.getExecution().equals(activeRun.getExecution())
        || (!localRun.hasCloseTime()
            && localRun.getFirstRunId().equals(activeRun.getFirstRunId())
            && getOriginRequestIds(local).equals(getOriginRequestIds(active)));
  }

  /** A reset replaces the request ID of the start, and later runs keep it. */
  private static Set<String> getOriginRequestIds(DescribeWorkflowExecutionResponse response) {
    return Maps.filterValues(
            response.getWorkflowExtendedInfo().getRequestIdInfosMap(),
            info -> info.getEventType() == EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
        .keySet();
  }

  /**
   * Returns the ID of the run {@code runId}, or of the current one, at the active site. For a
   * stranded start, a description gets {@code NOT_FOUND} or an earlier, closed run. Either ends a
   * wait only if the active site does not answer a wait with {@code UNAVAILABLE}.
   */
  CompletableFuture<String> findRunAtActiveSite(
      WorkflowKey key, String runId, boolean isWait, CallContext context) {
    CompletableFuture<WorkflowExecutionInfo> description = describeActiveRun(key, runId, context);
    var firstEventRequest =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setExecution(Runs.toExecution(key.workflowId(), runId))
            .setWaitNewEvent(true)
            .setMaximumPageSize(1)
            .build();
    return description
        .handle(
            (run, failure) ->
                failure == null ? runId.isEmpty() && run.hasCloseTime() : isNotFound(failure))
        .thenCompose(
            canBeStranded ->
                isWait && canBeStranded
                    ? router
                        .callWorkflow(WAIT_AT_ACTIVE_SITE, key, firstEventRequest, context)
                        .thenCompose(_ -> describeActiveRun(key, runId, context))
                    : description)
        .thenApply(run -> run.getExecution().getRunId());
  }

  private static boolean isWait(Message request) {
    return request instanceof GetWorkflowExecutionHistoryRequest read && read.getWaitNewEvent();
  }

  private CompletableFuture<WorkflowExecutionInfo> describeActiveRun(
      WorkflowKey key, String runId, CallContext context) {
    DescribeWorkflowExecutionRequest request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setExecution(Runs.toExecution(key.workflowId(), runId))
            .build();
    return router
        .callWorkflow(DESCRIBE_AT_ACTIVE_SITE, key, request, context)
        .thenApply(DescribeWorkflowExecutionResponse::getWorkflowExecutionInfo);
  }

  private CompletableFuture<ByteString> readAfterArrival(
      Supplier<CompletableFuture<ByteString>> read, CallContext context, int retryCount) {
    return read.get()
        .exceptionallyCompose(
            failure -> {
              if (!isNotFound(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (retryCount == 0
                  || context.isCancelled()
                  || context.getReplyTime().compareTo(RETRY_DELAY.multipliedBy(2)) < 0) {
                throw notReplicatedError;
              }
              return Futures.awaitDelay(loop, RETRY_DELAY)
                  .thenCompose(_ -> readAfterArrival(read, context, retryCount - 1));
            });
  }

  /** Returns whether {@code failure} ended the wait for a run that the active site has. */
  boolean isNotReplicated(Throwable failure) {
    return ApiException.fromFailure(failure).equals(notReplicatedError);
  }

  private static boolean isNotFound(Throwable failure) {
    return ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND;
  }
}
