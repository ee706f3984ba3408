package dev.anabranch.server.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.store.WorkflowRows;
import dev.anabranch.server.workflow.LeaderCall.NotFoundContext;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A write that this site refuses in an open lag window. Its first attempt can be in the tail of the
 * earlier site, and must not take effect after a refusal that hides it from the application. After
 * the retry period, an application has seen that attempt fail or time out.
 */
record StrandedRequest(LeaderCall call, Message request, LagWindowErrors errors) {
  /** Like {@link #checkRefusal}, for a read that a site also serves while it is not active. */
  <R> CompletableFuture<R> checkPoll(Throwable failure) {
    return ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
            && !call.hasStayedWritable()
        ? CompletableFuture.failedFuture(
            new ApiException(
                Code.UNAVAILABLE, "This site is not active, and has not received the update."))
        : checkRefusal(failure);
  }

  /**
   * Like {@link #checkRefusal}, for a report on the activity {@code token}. No site re-injects it,
   * but the tail can hold the activity's start, and then the report must be repeated.
   */
  <R> CompletableFuture<R> checkActivityReport(TaskToken token, Throwable failure) {
    Partition partition = call.getPartition();
    if (ApiException.fromFailure(failure).getCode() != Code.NOT_FOUND
        || listAwaitedVersions().isEmpty()) {
      return CompletableFuture.failedFuture(failure);
    }
    return partition
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                token.hasStartTransitionId()
                        && snapshot.getBranch().contains(token.getStartTransitionId())
                        && !TransitionIds.isAfter(
                            token.getStartTransitionId(), getRefusedTipId(snapshot))
                    ? CompletableFuture.failedFuture(failure)
                    : checkRefusal(failure));
  }

  /** Fails with {@code failure} if the refusal stands, and otherwise with {@code UNAVAILABLE}. */
  <R> CompletableFuture<R> checkRefusal(Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    Partition partition = call.getPartition();
    String namespaceId = call.getKey().namespaceId();
    boolean isRefusal = error.getCode() == Code.NOT_FOUND || error.getCode() == Code.ALREADY_EXISTS;
    // A schedule or a batch operation sends no second request, and must not wait for a lost site.
    if (!isRefusal || call.isServerCall()) {
      return CompletableFuture.failedFuture(failure);
    }
    NotFoundContext context = call.findNotFoundContext();
    if (context != null && context.canPendingInputOpenRun() && isChainRequest()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              "Workflow %s has no open run, and inputs that can start one await their re-injection."
                  .formatted(call.getKey().workflowId()),
              RetryAtClient.getDefaultInstance()));
    }
    List<Long> awaitedVersions = listAwaitedVersions();
    if (awaitedVersions.isEmpty()) {
      return CompletableFuture.failedFuture(failure);
    }
    return partition
        .readWorkflow(call.getKey())
        .thenCompose(snapshot -> isOutcomeUnknown(error, snapshot, awaitedVersions))
        .thenCompose(
            isUnknown ->
                !isUnknown && error.getCode() == Code.ALREADY_EXISTS
                    ? partition.updateWorkflow(call.getKey(), this::claimRefusingBranch)
                    : completedFuture(!isUnknown))
        .thenCompose(
            isDefinite ->
                CompletableFuture.failedFuture(
                    isDefinite ? failure : errors.createUnknownOutcomeError(namespaceId, error)));
  }

  /** Returns the versions whose lag windows were open at the refusal. */
  private List<Long> listAwaitedVersions() {
    NotFoundContext context = call.findNotFoundContext();
    return context == null
        ? call.getPartition().getLagWindows().listAwaitedVersions(call.getKey().namespaceId())
        : context.awaitedVersions();
  }

  private TransitionId getRefusedTipId(WorkflowSnapshot snapshot) {
    NotFoundContext context = call.findNotFoundContext();
    return context == null ? snapshot.state().getTipId() : context.tipId();
  }

  /**
   * The tail can hold the start of any workflow ID, so no target is known to be missing. That
   * delays every call to a missing workflow, and therefore lasts only while SDKs retry.
   */
  private CompletableFuture<Boolean> isOutcomeUnknown(
      ApiException error, WorkflowSnapshot snapshot, List<Long> awaitedVersions) {
    String namespaceId = call.getKey().namespaceId();
    boolean canBeReinjected = canBeReinjected(snapshot.state().getRun());
    long tipVersion = getRefusedTipId(snapshot).getFailoverVersion();
    boolean canTailWin = awaitedVersions.stream().anyMatch(version -> tipVersion <= version);
    if (error.getCode() == Code.NOT_FOUND
        && (canBeReinjected || isChainRequest() || canTailWin)
        && errors.isInRetryPeriod(namespaceId, LagWindowErrors.SDK_RETRY_PERIOD)) {
      return completedFuture(true);
    }
    return canBeReinjected
            && !snapshot.tree().isEmpty()
            && errors.isInRetryPeriod(namespaceId, LagWindowErrors.APPLICATION_RETRY_PERIOD)
        ? call.getPartition()
            .readRows(call.getKey(), rows -> hadOpenRun(rows, snapshot, awaitedVersions))
        : completedFuture(false);
  }

  /** A signal moves to any later run. Other inputs need their chain of runs to be open (R7). */
  private boolean canBeReinjected(RunState currentRun) {
    return request instanceof SignalWorkflowExecutionRequest
        || request instanceof SignalWithStartWorkflowExecutionRequest
        || (isChainRequest()
            && (Runs.isOpen(currentRun) || ReinjectionHandler.canReopen(currentRun)));
  }

  /** Such a request also reaches a chain that a re-injected signal-with-start starts again. */
  private boolean isChainRequest() {
    return request instanceof RequestCancelWorkflowExecutionRequest
        || request instanceof TerminateWorkflowExecutionRequest
        || request instanceof UpdateWorkflowExecutionRequest
        || request instanceof PollWorkflowExecutionUpdateRequest
        || canUpdateExistingChain();
  }

  /** Any other update-with-start reaches only the chain that it starts. */
  private boolean canUpdateExistingChain() {
    return request instanceof ExecuteMultiOperationRequest operations
        && operations.getOperations(0).getStartWorkflow().getWorkflowIdConflictPolicy()
            == WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
  }

  /** Returns whether an earlier site is known to have had an open run where its stored log ends. */
  private static boolean hadOpenRun(
      WorkflowRows rows, WorkflowSnapshot snapshot, List<Long> awaitedVersions) {
    for (long version : awaitedVersions) {
      boolean existed =
          snapshot.tree().getSegments().stream()
              .anyMatch(segment -> segment.getFailoverVersion() <= version);
      if (existed
          && (wasCurrentRunOpen(snapshot.state(), version)
              || rows.hasRunRecord(record -> wasOpen(record, version)))) {
        return true;
      }
    }
    return false;
  }

  /** A deleted run has no close event, so it can have been open until its deletion. */
  private static boolean wasCurrentRunOpen(WorkflowState state, long version) {
    return state.hasRun()
        ? wasOpen(state.getRun(), version)
        : state.getTipId().getFailoverVersion() > version;
  }

  private static boolean wasOpen(RunRecord record, long version) {
    long recordVersion = record.getTransitionId().getFailoverVersion();
    return switch (record.getFate()) {
      case RUN_FATE_LOST -> recordVersion == version;
      case RUN_FATE_DELETED -> recordVersion > version;
      default -> wasOpen(record.getRun(), version);
    };
  }

  private static boolean wasOpen(RunState run, long version) {
    return run.getFirstTransitionId().getFailoverVersion() <= version
        && (Runs.isOpen(run) || run.getCloseEvent().getVersion() > version);
  }

  /** Makes a stranded start lose (R2). Returns false if a tail has arrived since the refusal. */
  private boolean claimRefusingBranch(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    TransitionId refusedTipId = call.findRefusedTipId();
    if (refusedTipId == null
        || refusedTipId.getFailoverVersion() == decision.getFailoverVersion()) {
      return true;
    }
    boolean isUnchanged = refusedTipId.equals(decision.getParentState().getTipId());
    if (isUnchanged) {
      decision.claimVersion();
    }
    return isUnchanged;
  }
}
