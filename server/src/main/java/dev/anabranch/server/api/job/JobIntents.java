package dev.anabranch.server.api.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.frontend.WorkflowRouter;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Commits what a job is about to do to other workflows.
 *
 * <p>A job and its targets are in different partitions, which replicate independently. A job
 * therefore takes the steps of a workflow's outbox: it confirms the intent here, acts through
 * {@link ServerCalls}, which confirms the effect, and then records the reply. A site that takes
 * over has the effect, or the intent to repeat, and a losing branch has done nothing.
 */
public final class JobIntents {
  /** A control operation without an effect. The request permits the rollback of a start. */
  private static final WorkflowMethod<BoolValue, Empty> CONFIRM_WORKFLOW =
      new WorkflowMethod<>(
          new PeerMethod<>(
              "workflow.ConfirmWorkflow",
              TrafficClass.DATA,
              WorkflowCall.parser(),
              WorkflowReply.parser()),
          CallKind.CLIENT_WRITE,
          Duration.ZERO,
          BoolValue.parser(),
          Empty.parser(),
          isPermitted ->
              isPermitted.getValue() ? RequestPolicy.JOB_CHANGE : RequestPolicy.CONTROL_OPERATION);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final WorkflowRouter router;
  private final ServerCalls calls;

  /** Registers its handler at this node's partition leaders. Call it before the node starts. */
  public JobIntents(WorkflowApi workflowApi, ServerCalls calls) {
    this.router = workflowApi.getRouter();
    this.calls = calls;

    workflowApi
        .getEndpoint()
        .register(CONFIRM_WORKFLOW, (_, _) -> completedFuture(Empty.getDefaultInstance()));
  }

  /** Confirms the winning branch of {@code workflowId}, which can differ from the one last read. */
  public CompletableFuture<Empty> confirmWorkflow(String namespace, String workflowId) {
    return confirmWorkflow(namespace, workflowId, /* permitsRollbackOfStart= */ false);
  }

  /**
   * Like {@link #confirmWorkflow(String, String)}.
   *
   * @param permitsRollbackOfStart whether an unknown workflow is confirmed too
   */
  public CompletableFuture<Empty> confirmWorkflow(
      String namespace, String workflowId, boolean permitsRollbackOfStart) {
    return router.callWorkflow(
        CONFIRM_WORKFLOW,
        router.resolveWorkflow(namespace, workflowId),
        BoolValue.of(permitsRollbackOfStart),
        calls.createContext());
  }

  /**
   * Stores the records of {@code handler}, and completes once the job's branch is confirmed (R9).
   * That takes as long as replication lags. Call it on the partition's loop.
   */
  public static <R> CompletableFuture<R> commitIntent(
      Partition partition, WorkflowKey key, Function<Decision, R> handler) {
    record Intent<R>(R result, TransitionId tipId) {}
    return partition
        .updateWorkflow(
            key,
            update -> {
              Decision decision = update.getDecision();
              decision.setControlOperation(true);
              R result = handler.apply(decision);
              decision.claimVersion();
              return new Intent<>(result, decision.getState().getTipId());
            })
        .thenCompose(
            intent ->
                awaitConfirmed(partition, key, intent.tipId()).thenApply(_ -> intent.result()));
  }

  /** A new step would add a later tip, so this waits beyond the timeout of one attempt. */
  private static CompletableFuture<Void> awaitConfirmed(
      Partition partition, WorkflowKey key, TransitionId tipId) {
    Confirmations confirmations = partition.getConfirmations();
    partition.getWriteLease().requireLease(key.namespaceId(), tipId.getFailoverVersion());
    if (confirmations.isConfirmed(key.namespaceId(), tipId)
        || !(confirmations.hasConfirmationQuorum(key.namespaceId())
            || confirmations.hasMultiSiteSteps(key.namespaceId()))) {
      return completedFuture(null);
    }
    return confirmations
        .awaitConfirmed(key.namespaceId(), tipId, Confirmations.TIMEOUT)
        .exceptionallyCompose(
            _ ->
                Futures.awaitDelay(partition.getSession().getLoop(), RETRY_DELAY)
                    .thenApply(_ -> null))
        .thenCompose(_ -> awaitConfirmed(partition, key, tipId));
  }
}
