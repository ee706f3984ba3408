package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.frontend.VerifyBranchRequest;
import dev.anabranch.protocol.frontend.VerifyBranchResponse;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.ConfirmationWait;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.ActivityType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Withholds a response whose source transition can have lost already (R9). A partition that was
 * writable throughout the call has the winning branch. At any other, the transition must be
 * confirmed, or the active site must have it on its winning branch. A result with multi-site
 * durability must always be confirmed.
 */
final class BranchVerifier {
  static final PeerMethod<VerifyBranchRequest, VerifyBranchResponse> VERIFY_BRANCH =
      new PeerMethod<>(
          "workflow.VerifyBranch",
          TrafficClass.DATA,
          VerifyBranchRequest.parser(),
          VerifyBranchResponse.parser());

  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(2);

  private final GroupRouter groupRouter;
  private final NamespaceDirectory directory;

  BranchVerifier(GroupRouter groupRouter, NamespaceDirectory directory) {
    this.groupRouter = groupRouter;
    this.directory = directory;
  }

  /** Serves {@link #VERIFY_BRANCH}, under the lease. */
  static CompletableFuture<VerifyBranchResponse> verifyBranch(
      WorkflowLeader leader, VerifyBranchRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return leader
        .partition()
        .updateWorkflow(
            key,
            update -> {
              if (request.getRequiresConfirmation()) {
                ConfirmationWait.requireConfirmedTip(update);
              }
              return update.isOnWinningBranch(request.getTransitionId());
            })
        .thenApply(
            isWinning -> VerifyBranchResponse.newBuilder().setIsOnWinningBranch(isWinning).build());
  }

  /** Completes with {@code response}, or fails with {@code UNAVAILABLE}. */
  <R> CompletableFuture<R> verifyResponse(LeaderCall call, R response) {
    RunState run = call.findSourceRun();
    if (run != null && call.hasStayedWritable() && hasMultiSiteResult(call)) {
      return findSourceId(call, run)
          .thenCompose(
              id -> ConfirmationWait.awaitConfirmed(call.getPartition(), call.getKey(), id))
          .thenApply(_ -> response);
    }
    if (run == null || call.hasStayedWritable()) {
      return completedFuture(response);
    }
    return findSourceId(call, run)
        .thenCompose(id -> isConfirmed(call, id) ? completedFuture(true) : askActiveSite(call, id))
        .thenApply(
            isVerified -> {
              if (!isVerified) {
                throw createUnconfirmedError(call.getKey());
              }
              return response;
            });
  }

  /** Unlike a workflow, a client does not roll back with the result that it has received. */
  private boolean hasMultiSiteResult(LeaderCall call) {
    ActivityType type = call.findResultType();
    NamespaceRecord namespace = directory.findById(call.getKey().namespaceId());
    return type != null
        && namespace != null
        && MultiSiteSteps.isMultiSite(namespace.getSettings(), type);
  }

  /** A lost run has no transition on the winning branch. It is lost if that branch's tip wins. */
  private static CompletableFuture<TransitionId> findSourceId(LeaderCall call, RunState run) {
    if (run.hasLastEventTransitionId()) {
      return completedFuture(run.getLastEventTransitionId());
    }
    Partition partition = call.getPartition();
    return partition
        .readWorkflow(call.getKey())
        .thenCombine(
            partition.readRun(call.getKey(), run.getRunId()),
            (snapshot, currentRun) -> {
              if (!currentRun.equals(run)) {
                throw createUnconfirmedError(call.getKey());
              }
              return snapshot.state().getTipId();
            });
  }

  private CompletableFuture<Boolean> askActiveSite(LeaderCall call, TransitionId id) {
    WorkflowKey key = call.getKey();
    NamespaceRecord namespace = directory.findById(key.namespaceId());
    if (namespace == null) {
      return completedFuture(false);
    }
    VerifyBranchRequest request =
        VerifyBranchRequest.newBuilder()
            .setNamespaceId(key.namespaceId())
            .setWorkflowId(key.workflowId())
            .setTransitionId(id)
            .setRequiresConfirmation(hasMultiSiteResult(call))
            .build();
    LeaderSession session = call.getPartition().getSession();
    return groupRouter
        .callLeader(
            namespace.getActiveSite(),
            session.getGroupId(),
            VERIFY_BRANCH,
            request,
            VERIFICATION_TIMEOUT)
        .handleAsync(
            (response, failure) ->
                failure == null ? response.getIsOnWinningBranch() : isConfirmed(call, id),
            session.getLoop());
  }

  private static boolean isConfirmed(LeaderCall call, TransitionId id) {
    return call.getPartition().getConfirmations().isConfirmed(call.getKey().namespaceId(), id);
  }

  private static ApiException createUnconfirmedError(WorkflowKey key) {
    return new ApiException(
        Code.UNAVAILABLE,
        "This site is not active, and its last events of workflow %s may have rolled back. Retry, or call the active site."
            .formatted(key.workflowId()),
        RetryAtClient.getDefaultInstance());
  }
}
