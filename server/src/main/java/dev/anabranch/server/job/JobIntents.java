package dev.anabranch.server.job;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.server.frontend.WorkflowApi;
import dev.anabranch.server.frontend.WorkflowRouter;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.workflow.CallKind;
import dev.anabranch.server.workflow.WorkflowMethod;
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
  private static final WorkflowMethod<Empty, Empty> CONFIRM_WORKFLOW =
      new WorkflowMethod<>(
          new PeerMethod<>(
              "workflow.ConfirmWorkflow",
              TrafficClass.DATA,
              WorkflowCall.parser(),
              WorkflowReply.parser()),
          CallKind.CLIENT_WRITE,
          Duration.ZERO,
          Empty.parser(),
          Empty.parser());

  private final WorkflowRouter router;
  private final ServerCalls calls;

  /** Registers its handler at this node's partition leaders. Call it before the node starts. */
  public JobIntents(WorkflowApi workflowApi, ServerCalls calls) {
    this.router = workflowApi.getRouter();
    this.calls = calls;
    workflowApi
        .getEndpoint()
        .register(
            CONFIRM_WORKFLOW,
            (call, request) -> commitIntent(call.getPartition(), call.getKey(), _ -> request));
  }

  /** Completes once all that a job has read of {@code workflowId} is confirmed. */
  public CompletableFuture<Empty> confirmWorkflow(String namespace, String workflowId) {
    return router.callWorkflow(
        CONFIRM_WORKFLOW,
        router.resolveWorkflow(namespace, workflowId),
        Empty.getDefaultInstance(),
        calls.createContext());
  }

  /**
   * Completes once the job's branch, with the records of {@code handler}, is confirmed (R9). Stores
   * nothing while no standby is current.
   */
  public <R> CompletableFuture<R> commitIntent(
      Partition partition, WorkflowKey key, Function<Decision, R> handler) {
    Confirmations confirmations = partition.getConfirmations();
    String namespaceId = key.namespaceId();
    return partition.updateWorkflow(
        key,
        update -> {
          if (confirmations.hasConfirmationQuorum(namespaceId)
              || confirmations.hasMultiSiteSteps(namespaceId)) {
            if (!confirmations.canConfirmWrites(namespaceId)) {
              throw new ApiException(
                  Code.UNAVAILABLE, "No second site can confirm a step of the job.");
            }
            update.getConfirmationWait().requireConfirmation();
          }
          R result = handler.apply(update.getDecision());
          if (update.getDecision().getState().hasTipId()) {
            update.getDecision().claimVersion();
          }
          return result;
        });
  }
}
