package dev.anabranch.cluster.consensus.raft;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.Member;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Leads a group for one term.
 *
 * <p>Entries are sent while the leader's own write is in progress. An entry of this term commits
 * when it is durable on a majority of the newest voters in the log, with or without the leader, and
 * without suspended voters. Members change by one node at a time, so the old and the new majority
 * intersect.
 */
final class Leader {
  private static final int HEARTBEAT_TICKS = 2;

  /** The shortest election timeout. Followers wait for a leader that sends but cannot receive. */
  private static final int QUORUM_TIMEOUT_TICKS = 6;

  private static final int DISK_STALL_TICKS = 8;

  private final RaftState state;
  private final RaftStorage storage;
  private final long term;
  private final Map<NodeId, Replicator> replicators = new LinkedHashMap<>();
  private final List<Replicator> remoteVoters = new ArrayList<>();
  private final List<Replicator> countedRemoteVoters = new ArrayList<>();
  private boolean isLocalVoterCounted;
  private long round;
  private long confirmedRound;

  /** The commit index at the last heartbeat and at the one before it. */
  private long recentCommitIndex;

  private long olderCommitIndex;
  private long observedDurableIndex;
  private int diskStallTicks;
  private @Nullable NodeId transferTarget;
  private int transferTicks;
  private boolean isCampaignRequested;
  private boolean isProbingQuorum;

  Leader(RaftState state, Ballot election) {
    this.state = state;
    storage = state.getContext().storage();
    term = state.getTerm();
    recentCommitIndex = state.getCommitIndex();
    olderCommitIndex = recentCommitIndex;
    updateMembers();
    boolean isFirstLeader = state.getLastEntry().getTerm() == 0;
    GroupMembers reducedMembers = election.findReducedMembers();
    if (reducedMembers != null) {
      appendEntry(LogEntry.newBuilder().setMembers(reducedMembers.encode()));
    }
    if (!election.hasAllCommittedEntries() && !isFirstLeader) {
      // It precedes the admissions, so a majority of admitted voters implies this entry.
      appendEntry(
          LogEntry.newBuilder().setWrites(ByteString.EMPTY).setRestartId(election.getId() | 1));
    }
    replicators.forEach(
        (member, replicator) -> {
          long recoveryNonce = election.getAdmittedNonce(member);
          if (recoveryNonce != 0) {
            replicator.grantAdmission(recoveryNonce);
          }
        });
  }

  long getTerm() {
    return term;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  boolean isTransferring() {
    return transferTarget != null;
  }

  boolean hasQuorum() {
    return -getQuorumValue(0, voter -> -voter.getQuorumSilentTicks()) < QUORUM_TIMEOUT_TICKS;
  }

  List<NodeId> getLaggingMembers() {
    return replicators.keySet().stream().filter(member -> !isCaughtUp(member)).toList();
  }

  long getReplicatedIndex() {
    return getMinValue(Replicator::getMatchIndex);
  }

  long getSentIndex() {
    return getMinValue(Replicator::getSentIndex);
  }

  void handleTick(long tickNumber) {
    replicators.values().forEach(Replicator::handleTick);
    remoteVoters.forEach(voter -> voter.getAbsence().handleTick());
    if (tickNumber % HEARTBEAT_TICKS == 0) {
      replicators.values().forEach(Replicator::requestHeartbeat);
      olderCommitIndex = recentCommitIndex;
      recentCommitIndex = state.getCommitIndex();
    }
    if (++transferTicks >= ReplicatedLog.TRANSFER_TIMEOUT_TICKS) {
      transferTarget = null;
    }
    detectDiskStall();
  }

  void handleResponse(NodeId member, AppendResponse response) {
    Replicator replicator = replicators.get(member);
    if (replicator != null) {
      replicator.handleResponse(response);
    }
    for (Member candidate : response.getCandidatesList()) {
      recordCandidate(GroupMembers.decodeMember(candidate));
    }
    // A member that is copying the state may need a commit that only it still knows of.
    EntryId committed = response.getCommittedEntry();
    if (response.hasCommittedEntry()
        && state.containsEntry(committed.getIndex(), committed.getTerm())) {
      state.raiseCommitIndex(committed.getIndex());
    }
  }

  /** Records that {@code candidate} runs, although it may not hear this leader. */
  void recordCandidate(NodeId candidate) {
    Replicator replicator = replicators.get(candidate);
    if (replicator != null) {
      replicator.getAbsence().recordContact();
      replicator.requestHeartbeat();
    }
  }

  /**
   * Returns the members after the next step of {@link VoterExclusion}, or null if none is due. Call
   * it once the previous step has committed.
   *
   * <p>A voter whose disk hangs looks caught up in an idle group, and a suspension that needs it
   * would never commit. So the unchanged members must first commit without the absent voter.
   */
  @Nullable GroupMembers planExclusionStep(boolean allowsExclusion) {
    GroupMembers members = storage.getMembers();
    GroupMembers next = planNextMembers(members, allowsExclusion);
    boolean addsSuspension =
        next != null && !members.suspendedVoters().containsAll(next.suspendedVoters());
    isProbingQuorum = addsSuspension && !isProbingQuorum;
    return isProbingQuorum ? members : next;
  }

  private @Nullable GroupMembers planNextMembers(GroupMembers members, boolean allowsExclusion) {
    Predicate<NodeId> isAbsent = voter -> allowsExclusion && isAbsent(voter);
    for (NodeId voter : members.voters()) {
      if (isAbsent.test(voter)
          ? !members.excludedVoters().contains(voter)
          : members.suspendedVoters().contains(voter)) {
        NodeId localNode = state.getContext().localNode();
        GroupMembers next =
            VoterExclusion.planStep(
                members, isAbsent, node -> node.equals(localNode) || isCaughtUp(node));
        return next.equals(members) ? null : next;
      }
    }
    return null;
  }

  void handleDisconnect(NodeId member) {
    Replicator replicator = replicators.get(member);
    if (replicator != null) {
      replicator.handleDisconnect();
    }
  }

  long appendEntry(LogEntry.Builder entry) {
    long index = storage.getLastIndex() + 1;
    storage.appendEntry(entry.setTerm(term).setIndex(index).build());
    if (entry.hasMembers()) {
      updateMembers();
    }
    return index;
  }

  long startConfirmationRound() {
    remoteVoters.forEach(Replicator::requestHeartbeat);
    return ++round;
  }

  void startTransfer(NodeId target) {
    transferTarget = target;
    transferTicks = 0;
    isCampaignRequested = false;
  }

  void advanceCommit() {
    long quorumIndex = getQuorumValue(storage.getDurableIndex(), Replicator::getQuorumIndex);
    if (quorumIndex > state.getCommitIndex() && storage.getEntryTerm(quorumIndex) == term) {
      state.raiseCommitIndex(quorumIndex);
    }
    if (confirmedRound < round) {
      confirmedRound = Math.max(confirmedRound, getQuorumValue(round, Replicator::getQuorumRound));
    }
    for (Replicator replicator : replicators.values()) {
      replicator.advanceAdmission(
          confirmedRound, this::getUnanimousRound, this::startConfirmationRound);
    }
  }

  void sendMessages() {
    long replicatedIndex = getReplicatedIndex();
    for (Replicator replicator : replicators.values()) {
      replicator.sendRequests(round, replicatedIndex);
    }
    if (transferTarget != null && !isCampaignRequested) {
      Replicator target = replicators.get(transferTarget);
      if (target != null && target.isCaughtUp(storage.getLastIndex())) {
        isCampaignRequested = true;
        state.sendMessage(
            transferTarget, RaftMessage.newBuilder().setCampaignRequest(state.getLastEntry()));
      }
    }
  }

  /** Hands leadership over if the other voters commit while the local disk makes no progress. */
  private void detectDiskStall() {
    long durableIndex = storage.getDurableIndex();
    boolean isStalled =
        durableIndex == observedDurableIndex && durableIndex < state.getCommitIndex();
    observedDurableIndex = durableIndex;
    diskStallTicks = isStalled ? diskStallTicks + 1 : 0;
    if (diskStallTicks >= DISK_STALL_TICKS && transferTarget == null) {
      diskStallTicks = 0;
      storage.getMembers().voters().stream()
          .filter(this::isCaughtUp)
          .findFirst()
          .ifPresent(this::startTransfer);
    }
  }

  /** With trusted disks, witnesses admit a voter about as soon as the delay does. */
  private long getUnanimousRound() {
    return state.getContext().trustsDisks()
        ? 0
        : remoteVoters.stream().mapToLong(Replicator::getAnsweredRound).min().orElse(round);
  }

  private boolean isAbsent(NodeId voter) {
    Replicator replicator = replicators.get(voter);
    return replicator != null && replicator.getAbsence().isAbsent();
  }

  private boolean isCaughtUp(NodeId member) {
    Replicator replicator = replicators.get(member);
    return replicator != null && replicator.isCaughtUp(olderCommitIndex);
  }

  private void updateMembers() {
    GroupMembers members = storage.getMembers();
    replicators.keySet().removeIf(member -> !members.isMember(member));
    remoteVoters.clear();
    countedRemoteVoters.clear();
    List<NodeId> countedVoters = members.getCountedVoters();
    isLocalVoterCounted = countedVoters.contains(state.getContext().localNode());
    for (NodeId member : members.getAllMembers()) {
      if (!member.equals(state.getContext().localNode())) {
        Replicator replicator =
            replicators.computeIfAbsent(member, _ -> new Replicator(state, member));
        if (members.voters().contains(member)) {
          remoteVoters.add(replicator);
        }
        if (countedVoters.contains(member)) {
          countedRemoteVoters.add(replicator);
        }
      }
    }
  }

  /** Returns the greatest value that a majority of the voters has reached. */
  private long getQuorumValue(long localValue, ToLongFunction<Replicator> remoteValue) {
    long[] values = new long[remoteVoters.size() + 1];
    Arrays.fill(values, Integer.MIN_VALUE);
    for (int index = 0; index < countedRemoteVoters.size(); index++) {
      values[index] = remoteValue.applyAsLong(countedRemoteVoters.get(index));
    }
    if (isLocalVoterCounted) {
      values[remoteVoters.size()] = localValue;
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private long getMinValue(ToLongFunction<Replicator> remoteValue) {
    long minValue = storage.getLastIndex();
    for (Replicator replicator : replicators.values()) {
      minValue = Math.min(minValue, remoteValue.applyAsLong(replicator));
    }
    return minValue;
  }
}
