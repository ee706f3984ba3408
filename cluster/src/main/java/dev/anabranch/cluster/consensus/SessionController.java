package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.RaftStorage;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes the sessions of one replica, and runs the operations that need one: changes of
 * members and transfers of leadership.
 *
 * <p>A leader first proposes an empty entry, the barrier. Once that is applied, every earlier entry
 * is applied or gone, and the session opens with the barrier's index as its epoch.
 */
final class SessionController {
  /** How long a transfer waits for a moment at which closing the session fails no request. */
  private static final int MAX_DRAIN_TICKS = 2;

  private record MemberChange(long index, CompletableFuture<Void> future) {}

  private record Transfer(NodeId target, CompletableFuture<Void> future) {}

  private final Replica replica;
  private final ReplicatedLog replicatedLog;
  private final RaftStorage storage;
  private final ReplicaListener listener;
  private long barrierIndex;
  private long barrierTerm;
  private @Nullable ReplicaSession session;
  private @Nullable MemberChange memberChange;
  private @Nullable Transfer transfer;
  private int transferTicks;

  SessionController(
      Replica replica, ReplicatedLog replicatedLog, RaftStorage storage, ReplicaListener listener) {
    this.replica = replica;
    this.replicatedLog = replicatedLog;
    this.storage = storage;
    this.listener = listener;
  }

  void handleTick() {
    transferTicks++;
  }

  /** Reports what has committed, and opens or closes the session. */
  void handleApplied(long appliedIndex) {
    if (!isBarrierCurrent()) {
      closeSession();
    } else if (session != null) {
      session.completeWaiters(appliedIndex, replicatedLog.getConfirmedRound());
    } else if (appliedIndex >= barrierIndex) {
      session = new ReplicaSession(replica, barrierIndex);
      replica.publishStatus();
      listener.handleSessionOpened(session);
    }
    if (memberChange != null && memberChange.index() <= appliedIndex) {
      CompletableFuture<Void> future = memberChange.future();
      memberChange = null;
      replica.publishStatus();
      future.complete(null);
    }
    advanceTransfer();
  }

  void proposeEntries() {
    if (session == null) {
      if (barrierIndex == 0 && replicatedLog.canPropose()) {
        barrierTerm = storage.getCurrentTerm();
        barrierIndex = replicatedLog.proposeWrites(ByteString.EMPTY);
      }
      return;
    }
    if (session.hasStagedWork() && !storage.isBacklogged()) {
      session.proposeStagedWrites(replicatedLog);
    }
    if (memberChange == null && transfer == null && replicatedLog.canPropose()) {
      GroupMembers members = replicatedLog.planExclusionStep(replica.allowsExclusion());
      if (members != null) {
        memberChange =
            new MemberChange(replicatedLog.proposeMembers(members), new CompletableFuture<>());
      }
    }
  }

  LeaderSession getOpenSession() {
    if (session == null || !isBarrierCurrent()) {
      throw createFailure("this node is not the leader");
    }
    return session;
  }

  CompletableFuture<Void> addLearner(NodeId node) {
    return changeMembers(storage.getMembers().withLearner(node));
  }

  CompletableFuture<Void> promoteLearner(NodeId node) {
    checkReadyForOperation();
    GroupMembers members = storage.getMembers();
    if (!members.isMember(node)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION, node + " is not a member of " + replica.getGroupId());
    }
    if (members.learners().contains(node)) {
      checkCaughtUp(node);
    }
    return changeMembers(members.withVoter(node));
  }

  CompletableFuture<Void> removeMember(NodeId node) {
    checkReadyForOperation();
    if (node.equals(replicatedLog.getLeader())) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          node + " must transfer leadership of " + replica.getGroupId() + " first");
    }
    return changeMembers(storage.getMembers().withoutMember(node));
  }

  private CompletableFuture<Void> changeMembers(GroupMembers members) {
    checkReadyForOperation();
    if (members.equals(storage.getMembers())) {
      return CompletableFuture.completedFuture(null);
    }
    List<NodeId> laggingMembers = replicatedLog.getLaggingMembers();
    long availableVoterCount =
        members.getCountedVoters().stream()
            .filter(voter -> !laggingMembers.contains(voter))
            .count();
    if (availableVoterCount < members.getMajority()) {
      throw createFailure(
          "voters " + members.voters() + " would have no majority without " + laggingMembers);
    }
    memberChange =
        new MemberChange(replicatedLog.proposeMembers(members), new CompletableFuture<>());
    return memberChange.future();
  }

  CompletableFuture<Void> transferLeadership(NodeId target) {
    checkReadyForOperation();
    if (!storage.getMembers().voters().contains(target)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION, target + " is not a voter of " + replica.getGroupId());
    }
    if (target.equals(replicatedLog.getLeader())) {
      return CompletableFuture.completedFuture(null);
    }
    checkCaughtUp(target);
    transfer = new Transfer(target, new CompletableFuture<>());
    transferTicks = 0;
    return transfer.future();
  }

  CompletableFuture<Void> takeOverLeadership(long term) {
    replicatedLog.takeOverLeadership(term);
    return CompletableFuture.completedFuture(null);
  }

  private void checkCaughtUp(NodeId member) {
    if (replicatedLog.getLaggingMembers().contains(member)) {
      throw createFailure(member + " has not caught up");
    }
  }

  private void checkReadyForOperation() {
    getOpenSession();
    if (memberChange != null || transfer != null) {
      throw createFailure("another change of members or leadership is in progress");
    }
  }

  /** Closes the session and fails the operation in progress. */
  void close() {
    closeSession();
    finishTransfer(false);
  }

  private boolean isBarrierCurrent() {
    return barrierIndex != 0
        && barrierTerm == storage.getCurrentTerm()
        && replicatedLog.canPropose();
  }

  void closeSession() {
    barrierIndex = 0;
    ReplicaSession closedSession = session;
    session = null;
    if (closedSession != null) {
      closedSession.close();
      listener.handleSessionClosed(closedSession);
    }
    if (memberChange != null) {
      CompletableFuture<Void> future = memberChange.future();
      memberChange = null;
      future.completeExceptionally(createFailure("leadership was lost"));
    }
  }

  private void advanceTransfer() {
    if (transfer == null) {
      return;
    }
    NodeId target = transfer.target();
    if (session == null) {
      boolean isTransferred = target.equals(replicatedLog.getLeader());
      if (isTransferred || transferTicks > ReplicatedLog.TRANSFER_TIMEOUT_TICKS + MAX_DRAIN_TICKS) {
        finishTransfer(isTransferred);
      }
    } else if (session.isIdle() || transferTicks >= MAX_DRAIN_TICKS) {
      closeSession();
      replicatedLog.transferLeadership(target);
    }
  }

  private void finishTransfer(boolean isTransferred) {
    Transfer finished = transfer;
    transfer = null;
    if (finished != null && isTransferred) {
      finished.future().complete(null);
    } else if (finished != null) {
      finished
          .future()
          .completeExceptionally(createFailure(finished.target() + " was not elected"));
    }
  }

  private ApiException createFailure(String reason) {
    return new ApiException(Code.UNAVAILABLE, replica.getGroupId() + ": " + reason);
  }
}
