package dev.anabranch.server.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.WorkflowSnapshot;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Replaces the refusal of a request that this site has stored, on any branch, with {@code
 * UNAVAILABLE}. An SDK retries an attempt with an unknown outcome and shows only the last error, so
 * its caller would conclude that nothing was stored, and send a second request.
 */
final class StoredRequests {
  /** Twice the longest time for which an SDK retries a call by default. */
  private static final Duration RETRY_WINDOW = Duration.ofMinutes(2);

  private final String localSite;
  private final NamespaceDirectory directory;
  private final NodeClock clock;

  StoredRequests(String localSite, NamespaceDirectory directory, NodeClock clock) {
    this.localSite = localSite;
    this.directory = directory;
    this.clock = clock;
  }

  /** Fails with {@code failure}, unless that refuses a write which an earlier attempt stored. */
  <R> CompletableFuture<R> checkRefusal(LeaderCall call, Message request, Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    // A signal on a losing branch is re-injected even if the winning branch has no open run.
    boolean isRefusal =
        error.hasDetail(NamespaceNotActiveFailure.class)
            || (error.getCode() == Code.NOT_FOUND
                && request instanceof SignalWorkflowExecutionRequest);
    if (!isRefusal) {
      return failedFuture(failure);
    }
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                snapshot.tree().isEmpty()
                    ? completedFuture(false)
                    : mayBeStored(call, snapshot, request))
        .thenCompose(
            mayBeStored -> failedFuture(mayBeStored ? createUnknownOutcomeError(error) : failure));
  }

  private CompletableFuture<Boolean> mayBeStored(
      LeaderCall call, WorkflowSnapshot snapshot, Message request) {
    RunState run = snapshot.state().getRun();
    return switch (request) {
      case SignalWorkflowExecutionRequest signal ->
          hasInput(call, InputIds.forSignal(signal.getRequestId()));
      case SignalWithStartWorkflowExecutionRequest signal ->
          hasInput(call, InputIds.forSignal(signal.getRequestId()));
      case RequestCancelWorkflowExecutionRequest cancel when !cancel.getRequestId().isEmpty() ->
          hasInput(call, InputIds.forCancel(cancel.getRequestId()));
      case TerminateWorkflowExecutionRequest _ ->
          hasInput(call, InputIds.forTermination(run.getRunId()));
      case StartWorkflowExecutionRequest start -> hasStart(call, snapshot, start.getRequestId());
      case StartActivityExecutionRequest start -> hasStart(call, snapshot, start.getRequestId());
      case ResetWorkflowExecutionRequest reset -> hasStart(call, snapshot, reset.getRequestId());
      case UpdateWorkflowExecutionRequest update -> hasUpdate(call, run, update);
      case ExecuteMultiOperationRequest operations ->
          hasStart(call, snapshot, operations.getOperations(0).getStartWorkflow().getRequestId())
              .thenCombine(
                  hasUpdate(call, run, operations.getOperations(1).getUpdateWorkflow()),
                  Boolean::logicalOr);
      default -> hasRecentLocalWrite(call, snapshot);
    };
  }

  private static CompletableFuture<Boolean> hasInput(LeaderCall call, String inputId) {
    return call.getPartition()
        .readRows(call.getKey(), rows -> !rows.readInputOccurrences(inputId).isEmpty());
  }

  private static CompletableFuture<Boolean> hasUpdate(
      LeaderCall call, RunState run, UpdateWorkflowExecutionRequest request) {
    String updateId = request.getRequest().getMeta().getUpdateId();
    return Updates.hasUpdate(run, updateId)
        ? completedFuture(true)
        : hasInput(call, Updates.getInputId(run, updateId));
  }

  private static CompletableFuture<Boolean> hasStart(
      LeaderCall call, WorkflowSnapshot snapshot, String requestId) {
    Predicate<RunState> hasRequestId =
        run -> StartHandler.findEarlierResult(run, requestId) != null;
    boolean isOnWinningBranch =
        hasRequestId.test(snapshot.state().getRun())
            || hasRequestId.test(snapshot.state().getDeletedRun());
    if (isOnWinningBranch || snapshot.tree().getLosingBranches().isEmpty()) {
      return completedFuture(isOnWinningBranch);
    }
    return call.getPartition()
        .readRows(
            call.getKey(),
            rows ->
                rows.readAllRunRecords().stream().map(RunRecord::getRun).anyMatch(hasRequestId));
  }

  /** Without an index of a request's ID, any recent transition of this site can be its effect. */
  private CompletableFuture<Boolean> hasRecentLocalWrite(
      LeaderCall call, WorkflowSnapshot snapshot) {
    for (HistorySegment segment : snapshot.tree().getSegments().reversed()) {
      if (isLocalVersion(call.getKey().namespaceId(), segment.getFailoverVersion())) {
        TransitionId lastId =
            TransitionId.newBuilder()
                .setFailoverVersion(segment.getFailoverVersion())
                .setOriginSequence(segment.getLastSequence())
                .build();
        long minTimestampMillis = clock.getWallClockMillis() - RETRY_WINDOW.toMillis();
        return call.getPartition()
            .readRows(
                call.getKey(),
                rows -> {
                  Transition transition = rows.findTransition(lastId);
                  return transition != null && transition.getTimestampMillis() > minTimestampMillis;
                });
      }
    }
    return completedFuture(false);
  }

  private boolean isLocalVersion(String namespaceId, long failoverVersion) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace != null
        && namespace.getFailoversList().stream()
            .anyMatch(
                failover ->
                    failover.getSourceVersion() == failoverVersion
                        && failover.getSourceSite().equals(localSite));
  }

  private static ApiException createUnknownOutcomeError(ApiException refusal) {
    String message =
        "An earlier attempt of this request may have been stored. Repeat it at the active site with the same request ID. "
            + refusal.getMessage();
    // The router needs the details to follow a failover, and removes them for the client.
    return new ApiException(
        refusal.getStatus().toBuilder()
            .setCode(Code.UNAVAILABLE_VALUE)
            .setMessage(message)
            .build());
  }
}
