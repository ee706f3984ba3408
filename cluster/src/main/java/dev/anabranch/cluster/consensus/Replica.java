package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.RaftContext;
import dev.anabranch.cluster.consensus.raft.RaftReplica;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.HardState;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's replica on this node: it connects the protocol to the log, the rows and the leader
 * session. Its {@link ReplicaLoop} owns it, and runs the steps of a cycle in the order in which
 * they are declared here.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final Duration APPLY_POLL_INTERVAL = Duration.ofMillis(20);

  private final GroupId group;
  private final HostContext host;
  private final ReplicaLoop replicaLoop;
  private final ReplicaLog log;
  private final ReplicaRows rows;
  private final @Nullable GlobalLineage lineage;
  private final PageRepair pageRepair;
  private final PageScrubber scrubber;
  private final LogTruncator truncator;
  private final EntryApplier applier;
  private final StateTransfer transfer;
  private final ReplicatedLog replicatedLog;
  private final SessionController sessions;
  private final CommitStallDetector stallDetector = new CommitStallDetector();
  private boolean isQueued;
  private boolean isBeforeProposal;
  private boolean isClosed;

  private @Nullable GroupMembers publishedMembers;
  private volatile @Nullable ReplicaStatus status;

  Replica(HostContext host, ReplicaLoop replicaLoop, RecoveredReplica recovered) {
    this.host = host;
    this.replicaLoop = replicaLoop;
    group = recovered.group();
    var loader =
        new EntryLoader(
            host.writeAheadLog(), getLoop(), this::requestCycle, this::handleReadFailure);
    log =
        new ReplicaLog(
            recovered,
            host.writeAheadLog(),
            loader,
            host.witness()::isDiskStalled,
            host.options().acceptsDataLoss());
    rows =
        new ReplicaRows(
            host.store(),
            host.pageStore().getGroupPages(group.getNumber()),
            log,
            group,
            recovered.applied());
    pageRepair = new PageRepair(this, log, rows);
    scrubber = new PageScrubber(this, log, rows.getPages(), host.runtime());
    recovered.reconcileDisk(log, rows);
    lineage = group.equals(GroupId.GLOBAL_METADATA) ? new GlobalLineage(host, log) : null;
    truncator = new LogTruncator(log);
    applier = new EntryApplier(group, log, rows, this::requestCycle);
    transfer = new StateTransfer(host, this, log, rows);
    var context =
        new RaftContext(
            host.transport().getLocalNode(),
            log,
            transfer,
            this::sendMessage,
            host.runtime().getClock(),
            host.runtime().getRandom(),
            host.options().trustsDisks(),
            this::allowsExclusion,
            this::isDiskSuspect,
            () -> host.foundingFilter().findPlacedNodes(group),
            () -> replicaLoop.getListener().defersCampaign(group, log.getMembers().voters()));
    replicatedLog = new RaftReplica(context);
    sessions = new SessionController(this, replicatedLog, log, replicaLoop.getListener());
    // Without a status, a node whose loop has yet to run would seem to have no recovering replica.
    status = isDropped() ? null : createStatus();
  }

  GroupId getGroupId() {
    return group;
  }

  EventLoop getLoop() {
    return replicaLoop.getLoop();
  }

  /** Any thread can call this. Returns null while the replica is dropped. */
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
    if (isDropped() || host.foundingFilter().isSuspended(group)) {
      return;
    }
    replicatedLog.handleTick(tickNumber);
    sessions.handleTick();
    applier.handleTick(tickNumber);
    log.handleTick();
    if (!isCatchingUp()) {
      scrubber.handleTick(tickNumber);
    }
    stallDetector.handleTick(
        replicatedLog.canPropose(), replicatedLog.getCommitIndex(), log.getLastIndex());
    publishStatus();
    requestCycle();
  }

  void handleMessage(NodeId source, RaftMessage message) {
    if (host.foundingFilter().isSuspended(group)
        || (lineage != null && !lineage.admitMessage(message))) {
      return;
    }
    // A dropped replica votes as an empty one, because its disk can be a copy from before it joined
    // again.
    if (isDropped() && message.hasAppendRequest() && message.getTerm() >= log.getCurrentTerm()) {
      log.saveHardState(log.getHardState().toBuilder().setDropped(false).build());
    }
    replicatedLog.handleMessage(source, message);
    requestCycle();
  }

  void handleDisconnect(NodeId peer) {
    replicatedLog.handleDisconnect(peer);
    requestCycle();
  }

  /** Starts a cycle. Returns whether the applier has anything to write. */
  boolean collectCommittedEntries() {
    isQueued = false;
    isBeforeProposal = true;
    if (lineage != null) {
      replicatedLog.setElectionScope(host.foundingFilter().getGlobalScope());
    }
    replicatedLog.advanceCommit();
    boolean isFollowing = replicatedLog.isFollowing() && transfer.isComplete();
    return !transfer.isApplyPaused()
        && !(rows.getApplied().hasLastPageWrite() && host.pageStore().isBacklogged())
        && applier.collectEntries(
            replicatedLog.getCommitIndex(), isFollowing, replicaLoop::takeFollowerBatch);
  }

  /** Follows the write of the applier's entries to the store. */
  void reportApplied() {
    rows.getPages().publishWrites();
    sessions.handleApplied(getAppliedIndex());
    // The end of a batch may commit only once this replica's copy is complete.
    long applicableIndex = replicatedLog.getCommitIndex() - applier.getFragmentCount();
    transfer.advanceTransfer(replicatedLog.getLeader(), applicableIndex);
  }

  /** Ends a cycle. Returns whether it has appended records that need a sync. */
  boolean proposeAndSend() {
    sessions.proposeEntries();
    isBeforeProposal = false;
    replicatedLog.sendMessages();
    recordAdmission();
    truncator.rewriteExpiredEntries();
    log.evictEntries(Math.min(getAppliedIndex(), replicatedLog.getSentIndex()));
    if (!isDropped() && hasStatusChanged()) {
      publishStatus();
    }
    return log.pollSyncRequest();
  }

  /** Refreshes {@link #getStatus}, and reports a change of role or members to the listener. */
  void publishStatus() {
    boolean isChanged = hasStatusChanged();
    ReplicaStatus next = createStatus();
    status = next;
    publishedMembers = log.getMembers();
    if (isChanged) {
      LOGGER.debug("{}", next);
      replicaLoop.getListener().handleStatusChanged(next);
    }
  }

  /** Appends the first entry, which is the same on every founder, or imports the initial state. */
  void bootstrapGroup(List<NodeId> voters) {
    if (isDropped()) {
      return;
    }
    boolean hasLostData = log.getVoteFloor().getIndex() != 0 || host.witness().isLogDamaged();
    var members = new GroupMembers(voters, List.of());
    InitialState source = host.options().initialState();
    boolean isFirstFounder = voters.getFirst().equals(host.transport().getLocalNode());
    if (source != null
        && isFirstFounder
        && !host.witness().isLogDamaged()
        && log.getCurrentTerm() == 0
        && source.findAppliedIndex(group).isPresent()) {
      log.clearCreatedEmpty();
      if (lineage != null) {
        lineage.startLineage();
      }
      transfer.startImport(source, source.findAppliedIndex(group).getAsLong(), members);
    } else if (log.getLastIndex() == 0) {
      checkState(
          voters.size() > 1 || !hasLostData,
          "the only replica of %s has lost data; restore the data directory from a backup",
          group);
      if (!hasLostData) {
        log.clearCreatedEmpty();
        log.appendEntry(LogEntry.newBuilder().setIndex(1).setMembers(members.encode()).build());
      }
    } else if (lineage != null && !host.witness().isLogDamaged()) {
      // The leader at another site can send its log before this site is founded.
      log.clearCreatedEmpty();
    }
    requestCycle();
  }

  /**
   * Starts the group again without rows. Its term and index come from the wall clock, so that they
   * exceed those of any disk that is found later.
   */
  void recreateGroup() {
    LOGGER.warn("Creating {} again, because no node has a replica of it", group);
    long nowMillis = host.runtime().getClock().getWallClockMillis();
    log.saveHardState(log.getHardState().toBuilder().clearDropped().clearCreatedEmpty().build());
    log.saveVote(Math.max(nowMillis, log.getCurrentTerm() + 1), null);
    var members = new GroupMembers(List.of(host.transport().getLocalNode()), List.of());
    transfer.startWithoutRows(
        AppliedState.newBuilder()
            .setTerm(log.getCurrentTerm())
            .setIndex(TimeUnit.MILLISECONDS.toMicros(log.getCurrentTerm()))
            .setMembers(members.encode())
            .build());
    publishStatus();
    requestCycle();
  }

  boolean allowsExclusion() {
    return !host.options().trustsDisks();
  }

  int getMaxEntryBytes() {
    return host.options().getMaxEntryBytes();
  }

  HostContext getHost() {
    return host;
  }

  PageRepair getPageRepair() {
    return pageRepair;
  }

  EntryApplier getApplier() {
    return applier;
  }

  SessionController getSessions() {
    return sessions;
  }

  /** Runs {@code query} off the loop. The result completes on the loop. */
  <T> CompletableFuture<T> runQuery(Function<ReplicaRows, T> query) {
    return runQuery(query, host.runtime().getBackgroundExecutor());
  }

  <T> CompletableFuture<T> runBulkQuery(Function<ReplicaRows, T> query) {
    return runQuery(query, replicaLoop.getBulkReadExecutor());
  }

  <T> CompletableFuture<T> runScanQuery(Function<ReplicaRows, T> query) {
    return runQuery(query, host.runtime().getScanExecutor());
  }

  private <T> CompletableFuture<T> runQuery(Function<ReplicaRows, T> query, Executor executor) {
    return CompletableFuture.supplyAsync(() -> query.apply(rows), executor)
        .handleAsync(this::finishQuery, getLoop());
  }

  /**
   * Ends recovery if the replica could vote safely in incarnation {@code incarnationId} and has
   * lost nothing since.
   */
  void trustIncarnation(long incarnationId) {
    if (log.getHardState().getAdmittedIncarnationId() == incarnationId) {
      if (group.kind() == GroupKind.PARTITION) {
        replicatedLog.attestStorage();
      } else {
        replicatedLog.finishRecovery();
      }
      requestCycle();
    }
  }

  long getRestartId() {
    return rows.getApplied().getRestartId();
  }

  EntryId getAppliedEntry() {
    return ReplicaRows.getEntryId(rows.getApplied());
  }

  /** Returns the oldest segment that the replica needs after {@link LogTruncator#truncateLog}. */
  int truncateLog(EntryId flushed, LogTruncator.Checkpoint checkpoint) {
    requestCycle();
    if (isClosed) {
      return Integer.MAX_VALUE;
    }
    // A transfer that began after the checkpoint has a later base, and has deleted those pages.
    if (flushed.getIndex() >= log.getBaseIndex()) {
      log.setSyncedPages(
          Math.max(flushed.getIndex(), log.getHardState().getPagesSyncedIndex()),
          rows.getPages().getSyncedPageCount());
    }
    return truncator.truncateLog(flushed, replicatedLog.getReplicatedIndex(), checkpoint);
  }

  /** Stops this replica. Returns the state of the empty one that takes its place. */
  RecoveredReplica closeForDrop(boolean keepsVoteFloor) {
    isClosed = true;
    status = null;
    sessions.close();
    log.raiseVoteFloor(getAppliedEntry());
    HardState.Builder dropped = log.getHardState().toBuilder().setDropped(true);
    if (!keepsVoteFloor) {
      dropped.clearVoteFloor().clearAdmissionFloor();
    }
    return new RecoveredReplica(
        group, dropped.build(), new EntryIndex(), rows.getApplied(), false, null);
  }

  /** Completes once the replica has applied the committed entry {@code index}, or has closed. */
  CompletableFuture<Void> awaitApply(long index) {
    return isClosed || getAppliedIndex() >= index
        ? CompletableFuture.completedFuture(null)
        : Futures.awaitDelay(getLoop(), APPLY_POLL_INTERVAL).thenCompose(_ -> awaitApply(index));
  }

  boolean isLeader() {
    return replicatedLog.canPropose();
  }

  boolean isDropped() {
    return log.getHardState().getDropped();
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Records durably that the replica can vote safely in this incarnation, so that witnesses can
   * attest it.
   */
  private void recordAdmission() {
    long incarnationId = host.witness().getIncarnationId();
    if (replicatedLog.isVoteSafe()
        && log.getHardState().getAdmittedIncarnationId() != incarnationId) {
      host.witness().startIncarnation();
      log.saveHardState(
          log.getHardState().toBuilder()
              .setAdmittedIncarnationId(incarnationId)
              .clearCreatedEmpty()
              .build());
    }
  }

  /** Only the global group needs it, and runs on the witness's loop. */
  private boolean isDiskSuspect() {
    return lineage != null
        && !host.witness().isAttestable(log.getHardState().getAdmittedIncarnationId());
  }

  private void sendMessage(NodeId target, RaftMessage.Builder message) {
    if (lineage != null) {
      message.setLineageId(lineage.getLineageId());
    }
    replicaLoop.queueMessage(target, message.setGroup(group.getNumber()).build());
  }

  private ReplicaStatus createStatus() {
    GroupMembers members = log.getMembers();
    return new ReplicaStatus(
        group,
        log.getCurrentTerm(),
        replicatedLog.getLeader(),
        members.voters(),
        members.learners(),
        listLaggingMembers(),
        isCatchingUp(),
        getAppliedIndex(),
        stallDetector.isStalled(),
        replicatedLog.findElectionWait().orElse(null));
  }

  /** The end of a suspension can be lost with the leader until it has committed. */
  private List<NodeId> listLaggingMembers() {
    if (!host.transport().getLocalNode().equals(replicatedLog.getLeader())) {
      return List.of();
    }
    Set<NodeId> members = new LinkedHashSet<>(replicatedLog.getLaggingMembers());
    members.addAll(log.getMembers().suspendedVoters());
    members.addAll(GroupMembers.decode(rows.getApplied().getMembers()).suspendedVoters());
    return List.copyOf(members);
  }

  private boolean isCatchingUp() {
    return replicatedLog.isRecovering()
        || !transfer.isComplete()
        || log.getMembers().suspendedVoters().contains(host.transport().getLocalNode());
  }

  private long getAppliedIndex() {
    return rows.getApplied().getIndex();
  }

  private boolean hasStatusChanged() {
    ReplicaStatus published = status;
    return published == null
        || published.term() != log.getCurrentTerm()
        || !Objects.equals(published.leader(), replicatedLog.getLeader())
        || published.recovering() != isCatchingUp()
        || !log.getMembers().equals(publishedMembers);
  }

  /** A member that needed the unreadable entries copies the state instead. */
  private void handleReadFailure(long lastIndex, Throwable failure) {
    if (lastIndex <= getAppliedIndex()) {
      LOGGER.error("Cannot read the log of {} up to index {}", group, lastIndex, failure);
      log.advanceBase(lastIndex);
    } else {
      host.runtime().halt("cannot read the log of " + group + " up to index " + lastIndex, failure);
    }
  }

  private <T> T finishQuery(T result, @Nullable Throwable failure) {
    if (failure == null) {
      return result;
    }
    if (failure.getCause() instanceof StorageCorruptionException corruption) {
      host.runtime().halt("the store is corrupt", corruption);
      throw new ApiException(Code.UNAVAILABLE, "this node's store is corrupt");
    }
    throw failure instanceof CompletionException wrapped
        ? wrapped
        : new CompletionException(failure);
  }
}
