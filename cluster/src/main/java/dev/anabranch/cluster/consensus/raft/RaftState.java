package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.VoteResponse;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The volatile state that a replica's roles share. */
final class RaftState {
  /**
   * A ballot that holds a vote which this replica has forgotten expires before any other starts
   * that can get a vote after this uptime.
   */
  private static final long ESTABLISHED_TICKS = 2 * Admission.DELAY_TICKS;

  private final RaftContext context;
  private final RaftStorage storage;
  private ElectionScope electionScope = ElectionScope.DEFAULT;
  private long commitIndex;
  private @Nullable NodeId leader;
  private long recoveryNonce;
  private boolean isVoteSafe;
  private boolean isAttested;
  private long uptimeTicks;

  RaftState(RaftContext context) {
    this.context = context;
    storage = context.storage();
    commitIndex = context.replicatedState().getApplied().getIndex();
    recoveryNonce = context.random().nextLong() | 1;
  }

  RaftContext getContext() {
    return context;
  }

  void handleTick() {
    uptimeTicks++;
  }

  ElectionScope getElectionScope() {
    return electionScope;
  }

  void setElectionScope(ElectionScope scope) {
    electionScope = scope;
  }

  long getTerm() {
    return storage.getCurrentTerm();
  }

  /** Moves on to {@code term} if it is newer than the current one. */
  void observeTerm(long term) {
    if (term > getTerm()) {
      storage.saveVote(term, null);
      leader = null;
    }
  }

  long getCommitIndex() {
    return commitIndex;
  }

  void raiseCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  @Nullable NodeId getLeader() {
    return leader;
  }

  void setLeader(@Nullable NodeId node) {
    leader = node;
  }

  boolean isLeader() {
    return context.localNode().equals(leader);
  }

  boolean isRecovering() {
    return recoveryNonce != 0;
  }

  /** Returns the number that identifies this period of recovery, or 0 outside one. */
  long getRecoveryNonce() {
    return recoveryNonce;
  }

  void finishRecovery() {
    recoveryNonce = 0;
    isVoteSafe = true;
  }

  boolean isAttested() {
    return isAttested;
  }

  void markAttested() {
    isAttested = true;
    isVoteSafe = true;
  }

  boolean isVoteSafe() {
    return isVoteSafe;
  }

  void markVoteSafe() {
    isVoteSafe = true;
  }

  /** Returns a vote that says what this replica may have forgotten. */
  VoteResponse.Builder createVote() {
    return VoteResponse.newBuilder()
        .setRecoveryNonce(recoveryNonce)
        .setAttested(isAttested)
        .setHasAdmissionFloor(isVoteSafe && !isAttested)
        .setNonVoter(!storage.getMembers().voters().contains(context.localNode()))
        .setCreatedEmpty(storage.isCreatedEmpty())
        .setAwaitsRemovalNotice(!isVoteSafe && uptimeTicks < RemovalNotices.WAIT_TICKS)
        .setDiskSuspect(!isVoteSafe && context.isDiskSuspect().getAsBoolean())
        .setEstablished(storage.wasAdmitted() && uptimeTicks >= ESTABLISHED_TICKS);
  }

  /**
   * A replica that has lost its pages cannot lead, so it must grant a log that is shorter than its
   * own. That vote is like an empty replica's: only other voters can show that the difference has
   * not committed.
   */
  VoteResponse.Builder createVote(EntryId candidateEntry) {
    VoteResponse.Builder vote = createVote();
    if (EntryIds.compare(candidateEntry, context.replicatedState().getRetainedEntry()) < 0) {
      vote.setAttested(false).setEstablished(false).setCreatedEmpty(true);
    }
    return vote;
  }

  /** Returns the voters, and the nodes that can have become voters if the disks are old copies. */
  List<NodeId> listPossibleVoters() {
    List<NodeId> placedNodes = context.placedNodes().get().orElse(List.of());
    return Stream.concat(storage.getMembers().voters().stream(), placedNodes.stream())
        .distinct()
        .toList();
  }

  EntryId getLastEntry() {
    return EntryIds.create(storage.getEntryTerm(storage.getLastIndex()), storage.getLastIndex());
  }

  /** Returns whether the log is known to have, or to have had, the entry. */
  boolean containsEntry(long index, long term) {
    return index >= storage.getBaseIndex()
        && index <= storage.getLastIndex()
        && storage.getEntryTerm(index) == term;
  }

  /** Returns the last index up to {@code maxIndex} whose term is at most {@code maxTerm}. */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, storage.getLastIndex());
    while (index >= storage.getBaseIndex() && storage.getEntryTerm(index) > maxTerm) {
      index--;
    }
    return index;
  }

  void sendMessage(NodeId target, RaftMessage.Builder message) {
    context.sender().accept(target, message.setTerm(getTerm()));
  }
}
