package dev.anabranch.server.partition;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Delays the outcome of one update until the state on which it depends is confirmed (R9). */
public final class ConfirmationWait {
  private boolean isRequired;
  private long elapsedNanos;

  /** Completes once {@code tipId}, the tip of an earlier read, is confirmed. */
  public static CompletableFuture<?> awaitConfirmed(
      Partition partition, WorkflowKey key, TransitionId tipId) {
    Confirmations confirmations = partition.getConfirmations();
    String namespaceId = key.namespaceId();
    if (confirmations.isConfirmed(namespaceId, tipId)) {
      return CompletableFuture.completedFuture(true);
    }
    if (!partition.getWriteLease().isWritable(namespaceId)) {
      return confirmations.awaitConfirmed(namespaceId, tipId, Confirmations.TIMEOUT);
    }
    return partition.updateWorkflow(
        key,
        update -> {
          if (!update.isOnWinningBranch(tipId)) {
            throw new ApiException(Code.UNAVAILABLE, "The winning branch changed during the call.");
          }
          requireConfirmedTip(update);
          return true;
        });
  }

  /** Makes {@code update} wait for its branch. Only a descendant confirms an earlier version. */
  public static void requireConfirmedTip(WorkflowTransaction update) {
    if (!update.isWorkflowUnknown() || !update.isTipFinal()) {
      update.getDecision().claimVersion();
    }
    update.getConfirmationWait().requireConfirmation();
  }

  /** Makes the update wait, whatever the namespace's durability. */
  public void requireConfirmation() {
    isRequired = true;
  }

  /** Returns how long the outcome was delayed. Call it once the update has completed. */
  public long getElapsedNanos() {
    return elapsedNanos;
  }

  /** Returns {@code outcome}, a result or an error of {@code decision}, after any required wait. */
  <R> CompletableFuture<R> delayOutcome(
      CompletableFuture<R> outcome,
      Decision decision,
      ReplicationServices replication,
      NodeClock clock) {
    if (!isRequired && !MultiSiteSteps.coversEveryWrite(decision.getContext().settings())) {
      return outcome;
    }
    return outcome
        .handle((_, failure) -> selectAwaitedId(decision, failure))
        .thenCompose(
            id -> {
              if (id.getFailoverVersion() != decision.getFailoverVersion()) {
                return outcome;
              }
              long startNanos = clock.getMonotonicNanos();
              // The wait must not refer to the decision, which would keep its state in memory.
              String namespaceId = decision.getContext().namespaceId();
              return replication
                  .confirmations()
                  .awaitConfirmed(namespaceId, id, Confirmations.TIMEOUT)
                  .thenCompose(
                      _ -> {
                        elapsedNanos = clock.getMonotonicNanos() - startNanos;
                        replication.lease().requireLease(namespaceId, id.getFailoverVersion());
                        return outcome;
                      });
            });
  }

  /**
   * Gives a decision without records a transition, if its result depends on an unconfirmed tip of
   * an earlier version. Only a descendant can confirm such a tip.
   */
  static void claimUnconfirmedTip(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    if (MultiSiteSteps.coversEveryWrite(decision.getContext().settings())
        && !decision.hasRecords()
        && !update.isTipFinal()) {
      decision.claimVersion();
    }
  }

  private static TransitionId selectAwaitedId(Decision decision, @Nullable Throwable failure) {
    if (failure != null && ApiException.fromFailure(failure).getCode() == Code.UNAVAILABLE) {
      return TransitionIds.NONE;
    }
    return failure == null && decision.hasRecords()
        ? decision.getContext().transitionId()
        : decision.getParentState().getTipId();
  }
}
