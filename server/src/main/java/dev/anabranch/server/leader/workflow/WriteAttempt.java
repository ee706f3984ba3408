package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RefusalCheckpoint;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.server.leader.request.WorkflowRequest;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks one attempt of a client's write against the {@link RefusalTable}, and records its refusal.
 */
final class WriteAttempt {
  private final WorkflowLeader leader;
  private final WorkflowCall call;
  private final WorkflowKey key;
  private final Message request;
  private boolean isAdmitted;
  private @Nullable WorkflowReply probeRequest;
  private boolean isRefusalRecorded;

  WriteAttempt(WorkflowLeader leader, WorkflowCall call, WorkflowKey key, Message request) {
    this.leader = leader;
    this.call = call;
    this.key = key;
    this.request = request;
  }

  /**
   * Uses the table in the decision's loop task, because two attempts can be at the leader at once.
   */
  <R> R runHandler(WorkflowTransaction update, Function<WorkflowTransaction, R> handler) {
    R result;
    try {
      result = handler.apply(update);
    } catch (ApiException error) {
      if (WorkflowRequest.isRefusal(error)) {
        isRefusalRecorded = true;
        leader.refusals().recordRefusal(key, request, call.getCallId());
      }
      throw error;
    }
    if (!isAdmitted && call.hasProbedRefusalId()) {
      long failoverVersion = update.getDecision().getFailoverVersion();
      long refusalId = findRefusalId(failoverVersion);
      if (refusalId != 0 && refusalId != call.getProbedRefusalId()) {
        probeRequest =
            WorkflowReply.newBuilder()
                .setRefusalId(refusalId)
                .setCheckpoint(
                    RefusalCheckpoint.newBuilder()
                        .setFailoverVersion(failoverVersion)
                        .setNextSequence(leader.refusals().getNextSequence()))
                .build();
        throw new ApiException(
            Code.UNAVAILABLE, "Another attempt of this request has been refused.");
      }
    }
    // A decision that only looks the request up does not cover the one that applies it.
    isAdmitted |= update.getDecision().hasRecords();
    return result;
  }

  /**
   * A call that can have been sent before a failover can have been refused at another site. The
   * failover then counts as one more refusal.
   */
  private long findRefusalId(long failoverVersion) {
    long knownVersion =
        call.hasCheckpoint()
            ? call.getCheckpoint().getFailoverVersion()
            : call.getArrivalFailoverVersion();
    boolean isSentInVersion = knownVersion == failoverVersion;
    long minSequence = isSentInVersion ? call.getCheckpoint().getNextSequence() : 0;
    long refusalId = leader.refusals().findRefusalId(key, request, minSequence);
    return isSentInVersion
            || !FailoverVersions.hasPredecessor(failoverVersion)
            || call.getIsServerCall()
        ? refusalId
        : Fingerprints.createHasher().putLong(refusalId).putLong(failoverVersion).hash().asLong()
            | 1;
  }

  /** Asks the calling node for a probe, or fails with {@code failure} once a refusal is durable. */
  CompletableFuture<WorkflowReply> handleFailure(Throwable failure) {
    WorkflowReply reply = probeRequest;
    if (reply != null) {
      // The next leader reuses the sequences of refusals that have not committed.
      return leader.partition().getSession().awaitCommit().thenApply(_ -> reply);
    }
    if (isRefusalRecorded || !WorkflowRequest.isRefusal(failure)) {
      return CompletableFuture.failedFuture(failure);
    }
    leader.refusals().recordRefusal(key, request, call.getCallId());
    return leader
        .partition()
        .getSession()
        .awaitCommit()
        .thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }
}
