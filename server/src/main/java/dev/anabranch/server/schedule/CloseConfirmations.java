package dev.anabranch.server.schedule;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.frontend.WorkflowApi;
import dev.anabranch.server.frontend.WorkflowRouter;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.workflow.CallKind;
import dev.anabranch.server.workflow.WorkflowMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a schedule whether the close of its workflow can still roll back. The two are in different
 * partitions, so the next start could otherwise survive a failover that reopens the workflow.
 */
final class CloseConfirmations {
  private static final WorkflowMethod<Empty, BoolValue> CHECK_CLOSE =
      new WorkflowMethod<>(
          new PeerMethod<>(
              "workflow.CheckClose",
              TrafficClass.DATA,
              WorkflowCall.parser(),
              WorkflowReply.parser()),
          CallKind.CLIENT_WRITE,
          Duration.ZERO,
          Empty.parser(),
          BoolValue.parser());

  private final WorkflowRouter router;
  private final ServerCalls calls;

  /** False only in tests, to strand several runs of a schedule as release 0.2.0 does. */
  private final boolean isEnabled;

  /** Registers the handler at this node's partition leaders. */
  CloseConfirmations(WorkflowApi workflowApi, ServerCalls calls, boolean isEnabled) {
    this.isEnabled = isEnabled;
    this.router = workflowApi.getRouter();
    this.calls = calls;
    workflowApi
        .getEndpoint()
        .register(
            CHECK_CLOSE,
            (call, _) ->
                call.makeDecision(
                    decision ->
                        BoolValue.of(isFinal(call.getPartition().getConfirmations(), decision))));
  }

  /** Completes with false if a step must check {@code closed} again before it relies on it. */
  CompletableFuture<Boolean> checkClose(String namespaceId, ClosedWorkflow closed) {
    if (!isEnabled) {
      return CompletableFuture.completedFuture(true);
    }
    WorkflowKey key = new WorkflowKey(namespaceId, closed.execution().getWorkflowId());
    return router
        .callWorkflow(CHECK_CLOSE, key, Empty.getDefaultInstance(), calls.createContext())
        .thenApply(BoolValue::getValue);
  }

  private static boolean isFinal(Confirmations confirmations, Decision decision) {
    String namespaceId = decision.getContext().namespaceId();
    RunState run = decision.getRun();
    // The start of a later chain follows the close, and its tip can be unconfirmed at all times.
    if (!confirmations.hasConfirmationQuorum(namespaceId)
        || !decision.getParentState().hasTipId()
        || confirmations.isConfirmed(namespaceId, decision.getParentState().getTipId())
        || (Runs.isOpen(run)
            && confirmations.isConfirmed(namespaceId, run.getFirstTransitionId()))) {
      return true;
    }
    // Only a descendant can confirm a tip of an earlier version.
    decision.claimVersion();
    return false;
  }
}
