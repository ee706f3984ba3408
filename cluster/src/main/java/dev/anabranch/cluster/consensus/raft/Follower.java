package dev.anabranch.cluster.consensus.raft;

import static com.google.common.base.Verify.verify;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AdmissionGrant;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.Set;
import java.util.TreeSet;

/**
 * Follows the leader of one term.
 *
 * <p>A response reports durable entries only. A heartbeat is answered at once with what is durable
 * by then, so a slow disk does not look like a dead node.
 */
final class Follower {
  private final RaftState state;
  private final RaftStorage storage;
  private final ReplicatedState replicatedState;
  private final NodeId leader;
  private final long term;
  private final Set<NodeId> candidates = new TreeSet<>();
  private long verifiedIndex;
  private long reportedIndex;
  private long round;
  private long replicatedIndex;
  private boolean isResponseDue;
  private AdmissionGrant admission = AdmissionGrant.getDefaultInstance();

  Follower(RaftState state, NodeId leader) {
    this.state = state;
    this.leader = leader;
    storage = state.getContext().storage();
    replicatedState = state.getContext().replicatedState();
    term = state.getTerm();
  }

  NodeId getLeader() {
    return leader;
  }

  long getTerm() {
    return term;
  }

  long getReplicatedIndex() {
    return replicatedIndex;
  }

  /** Tells the leader of a node that runs, but does not hear it. */
  void recordCandidate(NodeId candidate) {
    candidates.add(candidate);
  }

  void handleAppend(AppendRequest request) {
    isResponseDue |= request.getEntriesCount() == 0 || request.getRound() > round;
    round = Math.max(round, request.getRound());
    replicatedIndex = request.getReplicatedIndex();
    if (request.hasAdmission()) {
      admission = request.getAdmission();
      saveAdmissionFloor(request.getCommitIndex());
    }
    // Without a rejection the leader's window stays full, which stops it until the disk recovers.
    if (storage.isBacklogged() || !matchPreviousEntry(request)) {
      return;
    }
    for (LogEntry entry : request.getEntriesList()) {
      if (!matchesLog(entry.getIndex(), entry.getTerm())) {
        if (contradictsCommit(entry.getIndex())) {
          return;
        }
        storage.appendEntry(entry);
      }
    }
    verifiedIndex = Math.max(verifiedIndex, request.getPreviousIndex() + request.getEntriesCount());
    state.raiseCommitIndex(Math.min(request.getCommitIndex(), verifiedIndex));
  }

  void sendResponse() {
    long matchIndex = Math.min(verifiedIndex, storage.getDurableIndex());
    if (state.isRecovering()
        && admission.getRecoveryNonce() == state.getRecoveryNonce()
        && matchIndex >= admission.getRequiredIndex()
        && replicatedState.isComplete()) {
      // A forgotten vote of this term can only have mattered if it was for this leader.
      storage.saveVote(term, leader);
      state.finishRecovery();
      isResponseDue = true;
    }
    if (isResponseDue || matchIndex > reportedIndex) {
      isResponseDue = false;
      reportedIndex = matchIndex;
      sendToLeader(AppendResponse.newBuilder().setMatchIndex(matchIndex));
    }
  }

  /** An uncommitted floor could be lost with the leader, and then no log would get this vote. */
  private void saveAdmissionFloor(long leaderCommitIndex) {
    if (!state.isVoteSafe()
        && admission.getRecoveryNonce() == state.getRecoveryNonce()
        && admission.getRequiredTerm() != 0
        && admission.getRequiredIndex() <= leaderCommitIndex) {
      storage.saveVote(term, leader);
      storage.saveAdmissionFloor(
          EntryIds.create(admission.getRequiredTerm(), admission.getRequiredIndex()));
      state.markVoteSafe();
    }
  }

  private boolean matchPreviousEntry(AppendRequest request) {
    long previousIndex = request.getPreviousIndex();
    if (matchesLog(previousIndex, request.getPreviousTerm())) {
      return true;
    }
    if (contradictsCommit(previousIndex)) {
      return false;
    }
    if (request.hasTransferBase()) {

      replicatedState.startTransfer(request.getTransferBase());
      state.raiseCommitIndex(previousIndex);
      return true;
    }
    long hintIndex =
        Math.max(
            storage.getBaseIndex(), state.findLastIndex(previousIndex, request.getPreviousTerm()));
    isResponseDue = false;
    sendToLeader(
        AppendResponse.newBuilder()
            .setRejectedGeneration(request.getGeneration())
            .setRejectionHint(EntryIds.create(storage.getEntryTerm(hintIndex), hintIndex)));
    return false;
  }

  /** Entries before the base are committed, unless the base was imported and so has term 0. */
  private boolean matchesLog(long index, long entryTerm) {
    long baseIndex = storage.getBaseIndex();
    return index < baseIndex
        ? index == 0 || storage.getEntryTerm(baseIndex) != 0
        : state.containsEntry(index, entryTerm);
  }

  /** Only a replica that has forgotten a term can mistake a deposed leader for the current one. */
  private boolean contradictsCommit(long conflictIndex) {
    boolean isCommitted = conflictIndex <= state.getCommitIndex();
    verify(
        !isCommitted || state.isRecovering(),
        "leader %s contradicts the committed entry at index %s",
        leader,
        conflictIndex);
    return isCommitted;
  }

  private void sendToLeader(AppendResponse.Builder response) {
    response.setRound(round).setRecoveryNonce(state.getRecoveryNonce());
    if (!candidates.isEmpty()) {
      response.addAllCandidates(GroupMembers.encodeMembers(candidates));
      candidates.clear();
    }
    if (!replicatedState.isComplete()) {
      response.setCommittedEntry(replicatedState.getNewestEntry());
    }
    state.sendMessage(leader, RaftMessage.newBuilder().setAppendResponse(response));
  }
}
