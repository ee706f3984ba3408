package dev.anabranch.cluster.consensus;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.microraft.MicroRaftLog;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.RaftContext;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's replica on this node: it connects the protocol to the log, the rows and the leader
 * session. Its {@link ReplicaLoop} owns it, and runs the steps of a cycle in the order in which
 * they are declared here.
 */
final class Replica {
  private static final int MAX_APPLY_BYTES = 512 << 10;

  private final GroupId group;
  private final HostContext host;
  private final ReplicaLoop replicaLoop;
  private final ReplicaLog log;
  private final ReplicaRows rows;
  private final ReplicatedLog replicatedLog;
  private final SessionController sessions;
  private List<LogEntry> committedEntries = List.of();
  private boolean isQueued;
  private boolean isBeforeProposal;
  private boolean isClosed;
  private @Nullable GroupMembers publishedMembers;
  private volatile @Nullable ReplicaStatus status;

  Replica(HostContext host, ReplicaLoop replicaLoop, RecoveredReplica recovered) {
    this.host = host;
    this.replicaLoop = replicaLoop;
    group = recovered.group();
    rows = new ReplicaRows(host.store(), group, recovered.applied());
    var loader =
        new EntryLoader(
            host.writeAheadLog(), getLoop(), this::requestCycle, this::handleReadFailure);
    log = new ReplicaLog(recovered, host.writeAheadLog(), loader);
    if (!recovered.isLogUsable()) {
      log.resetEntries(recovered.applied());
    }
    var context =
        new RaftContext(
            host.transport().getLocalNode(),
            log,
            (target, message) ->
                replicaLoop.queueMessage(target, message.setGroup(group.getNumber()).build()),
            host.runtime().getClock(),
            host.runtime().getRandom());
    replicatedLog = new MicroRaftLog(context, getLoop(), this::requestCycle, recovered.applied());
    sessions = new SessionController(this, replicatedLog, log, replicaLoop.getListener());
  }

  GroupId getGroupId() {
    return group;
  }

  EventLoop getLoop() {
    return replicaLoop.getLoop();
  }

  /** Any thread can call this. Returns null until the first cycle, and after a drop. */
  @Nullable ReplicaStatus getStatus() {
    return status;
  }

  void requestCycle() {
    if (!isQueued && !isClosed) {
      isQueued = true;
      replicaLoop.queueReplica(this);
    }
  }

  /** Like {@link #requestCycle}, unless the running cycle has yet to propose. */
  void requestProposal() {
    if (!isBeforeProposal) {
      requestCycle();
    }
  }

  void handleTick(long tickNumber) {
    replicatedLog.handleTick(tickNumber);
    sessions.handleTick();
    log.discardUnusedReads();
    publishStatus();
    requestCycle();
  }

  void handleMessage(NodeId source, RaftMessage message) {
    replicatedLog.handleMessage(source, message);
    requestCycle();
  }

  void handleDisconnect(NodeId peer) {
    replicatedLog.handleDisconnect(peer);
    requestCycle();
  }

  /** Starts a cycle. Returns whether {@link #applyEntries} has anything to write. */
  boolean collectCommittedEntries() {
    isQueued = false;
    isBeforeProposal = true;
    replicatedLog.advanceCommit();
    long appliedIndex = getAppliedIndex();
    long pendingCount = replicatedLog.getCommitIndex() - appliedIndex;
    if (pendingCount > 0) {
      List<LogEntry> entries = log.readEntries(appliedIndex + 1, MAX_APPLY_BYTES);
      committedEntries = entries.subList(0, (int) Math.min(entries.size(), pendingCount));
      if (!entries.isEmpty() && entries.size() < pendingCount) {
        requestCycle();
      }
    }
    return !committedEntries.isEmpty();
  }

  void applyEntries(KeyValueWriter batch) {
    if (!committedEntries.isEmpty()) {
      rows.applyEntries(committedEntries, batch);
      committedEntries = List.of();
    }
  }

  /** Follows the write of the batch that {@link #applyEntries} added to. */
  void reportApplied() {
    sessions.handleApplied(getAppliedIndex());
  }

  /** Ends a cycle. Returns whether it has appended records that need a sync. */
  boolean proposeAndSend() {
    sessions.proposeEntries();
    isBeforeProposal = false;
    replicatedLog.sendMessages();
    log.evictEntries(Math.min(getAppliedIndex(), replicatedLog.getSentIndex()));
    if (hasStatusChanged()) {
      publishStatus();
    }
    return log.pollSyncRequest();
  }

  /** Refreshes {@link #getStatus}, and reports a new term, leader or members to the listener. */
  void publishStatus() {
    boolean isChanged = hasStatusChanged();
    GroupMembers members = log.getMembers();
    var next =
        new ReplicaStatus(
            group,
            log.getCurrentTerm(),
            replicatedLog.getLeader(),
            members.voters(),
            members.learners(),
            replicatedLog.getLaggingMembers(),
            replicatedLog.isRecovering(),
            getAppliedIndex());
    status = next;
    publishedMembers = members;
    if (isChanged) {
      replicaLoop.getListener().handleStatusChanged(next);
    }
  }

  /** Appends the first entry, which is the same on every founder and precedes the first term. */
  void foundGroup(List<NodeId> voters) {
    var members = new GroupMembers(voters, List.of());
    log.appendEntry(LogEntry.newBuilder().setIndex(1).setMembers(members.encode()).build());
  }

  CompletableFuture<Void> addLearner(NodeId node) {
    return sessions.changeMembers(log.getMembers().withLearner(node));
  }

  CompletableFuture<Void> promoteLearner(NodeId node) {
    sessions.checkReadyForOperation();
    GroupMembers members = log.getMembers();
    if (!members.isMember(node)) {
      throw new ApiException(Code.FAILED_PRECONDITION, node + " is not a member of " + group);
    }
    if (members.learners().contains(node)) {
      sessions.checkCaughtUp(node);
    }
    return sessions.changeMembers(members.withVoter(node));
  }

  CompletableFuture<Void> removeMember(NodeId node) {
    if (node.equals(host.transport().getLocalNode())) {
      throw new ApiException(
          Code.FAILED_PRECONDITION, node + " must transfer leadership of " + group + " first");
    }
    return sessions.changeMembers(log.getMembers().withoutMember(node));
  }

  CompletableFuture<Void> transferLeadership(NodeId target) {
    return sessions.transferLeadership(target);
  }

  /**
   * Runs {@code query} off the loop. Back on the loop, a failure from {@code validator} replaces
   * the result.
   */
  <T> CompletableFuture<T> readRows(
      Function<KeyValueReader, T> query, Supplier<@Nullable ApiException> validator) {
    var result = new CompletableFuture<T>();
    CompletableFuture.supplyAsync(
            () -> rows.readSnapshot(query), host.runtime().getBackgroundExecutor())
        .whenCompleteAsync(
            (value, queryFailure) -> {
              Throwable validationFailure = validator.get();
              Throwable failure = validationFailure != null ? validationFailure : queryFailure;
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            },
            getLoop());
    return result;
  }

  EntryId getAppliedEntry() {
    return ReplicaRows.getEntryId(rows.getApplied());
  }

  /**
   * Rewrites the hard state and forgets the entries up to {@code flushed} that no member needs, or
   * that precede {@code retainedSegment}. Returns the oldest segment that it still needs.
   */
  int truncateLog(EntryId flushed, int retainedSegment) {
    log.saveHardState(log.getHardState().toBuilder().setFlushed(flushed).build());
    long unneededIndex =
        Math.max(replicatedLog.getReplicatedIndex(), log.findLastIndexBefore(retainedSegment));
    log.advanceBase(Math.min(flushed.getIndex(), unneededIndex));
    requestCycle();
    return log.getFirstSegment();
  }

  /** Deletes the rows and the log. */
  void dropData() {
    isClosed = true;
    status = null;
    sessions.close();
    log.saveHardState(log.getHardState().toBuilder().setDropped(true).build());
    log.resetEntries(AppliedState.getDefaultInstance());
    rows.resetRows(AppliedState.getDefaultInstance());
  }

  boolean isClosed() {
    return isClosed;
  }

  private long getAppliedIndex() {
    return rows.getApplied().getIndex();
  }

  private boolean hasStatusChanged() {
    ReplicaStatus published = status;
    return published == null
        || published.term() != log.getCurrentTerm()
        || !Objects.equals(published.leader(), replicatedLog.getLeader())
        || !log.getMembers().equals(publishedMembers);
  }

  private void handleReadFailure(long lastIndex, Throwable failure) {
    host.runtime().halt("cannot read the log of " + group + " up to index " + lastIndex, failure);
  }
}
