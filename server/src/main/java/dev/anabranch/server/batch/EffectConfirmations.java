package dev.anabranch.server.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.frontend.WorkflowApi;
import dev.anabranch.server.frontend.WorkflowRouter;
import dev.anabranch.server.job.Job;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.workflow.CallKind;
import dev.anabranch.server.workflow.LeaderCall;
import dev.anabranch.server.workflow.WorkflowMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a batch whether an operation that no site re-injects can still roll back. The batch and its
 * target are in different partitions, so the batch could otherwise report an effect that has lost.
 */
final class EffectConfirmations {
  private static final WorkflowMethod<TransitionId, TransitionId> CHECK_EFFECT =
      new WorkflowMethod<>(
          new PeerMethod<>(
              "workflow.CheckEffect",
              TrafficClass.DATA,
              WorkflowCall.parser(),
              WorkflowReply.parser()),
          CallKind.READ,
          Duration.ZERO,
          TransitionId.parser(),
          TransitionId.parser());

  /** Exceeds a round trip, and is short because the step delays the partition's other jobs. */
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private final WorkflowRouter router;
  private final ServerCalls calls;

  /** Registers the handler at this node's partition leaders. */
  EffectConfirmations(WorkflowApi workflowApi, ServerCalls calls) {
    this.router = workflowApi.getRouter();
    this.calls = calls;
    workflowApi.getEndpoint().register(CHECK_EFFECT, EffectConfirmations::awaitConfirmation);
  }

  /** A job from before format version 3 can run at a site that cannot wait. */
  static boolean isRequired(Job job) {
    return job.definition().getDerivesIdsFromWorkflow()
        && switch (job.definition().getBatch().getOperationCase()) {
          case RESET_OPERATION,
              DELETION_OPERATION,
              UNPAUSE_ACTIVITIES_OPERATION,
              RESET_ACTIVITIES_OPERATION,
              UPDATE_ACTIVITY_OPTIONS_OPERATION ->
              true;
          default -> false;
        };
  }

  /**
   * Completes with {@link TransitionIds#NONE} if {@code awaitedId} is confirmed, and otherwise with
   * the ID for the next check. An ID without a sequence stands for the workflow's tip.
   */
  CompletableFuture<TransitionId> checkEffect(
      String namespace, String workflowId, TransitionId awaitedId) {
    return router.callWorkflow(
        CHECK_EFFECT,
        router.resolveWorkflow(namespace, workflowId),
        awaitedId,
        calls.createContext());
  }

  private static CompletableFuture<TransitionId> awaitConfirmation(
      LeaderCall call, TransitionId awaitedId) {
    Confirmations confirmations = call.getPartition().getConfirmations();
    String namespaceId = call.getKey().namespaceId();
    return call.makeDecision(
            decision ->
                awaitedId.getOriginSequence() == 0 ? claimTip(confirmations, decision) : awaitedId)
        .thenCompose(
            id ->
                id.equals(TransitionIds.NONE) || !confirmations.hasConfirmationQuorum(namespaceId)
                    ? completedFuture(TransitionIds.NONE)
                    : confirmations
                        .awaitConfirmed(namespaceId, id, MAX_WAIT)
                        .handle((_, failure) -> failure == null ? TransitionIds.NONE : id));
  }

  private static TransitionId claimTip(Confirmations confirmations, Decision decision) {
    TransitionId tipId = decision.getParentState().getTipId();
    if (tipId.equals(TransitionIds.NONE)
        || confirmations.isConfirmed(decision.getContext().namespaceId(), tipId)) {
      return TransitionIds.NONE;
    }
    // Only a descendant can confirm a tip of an earlier version.
    decision.claimVersion();
    return decision.hasRecords() ? decision.getContext().transitionId() : tipId;
  }
}
