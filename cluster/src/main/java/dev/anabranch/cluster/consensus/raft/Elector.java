package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.RaftMessage;
import dev.anabranch.protocol.consensus.VoteRequest;
import dev.anabranch.protocol.consensus.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica's election timer, campaigns and votes.
 *
 * <p>A pre-election, which changes no term, precedes each election, and a voter that hears from a
 * leader refuses both. A replica that is cut off therefore cannot depose a leader.
 *
 * <p>A vote is sent, and an election is won, only once the vote is durable. A replica whose disk
 * hangs also sends an unsynced vote, which only the comparison of logs can use. A replica grants
 * one request per term, not even the same candidate's second: that candidate may have lost its
 * disk.
 */
final class Elector {
  private static final int LEADER_ALIVE_TICKS = 5;
  private static final int MIN_TIMEOUT_TICKS = 6;
  private static final int MAX_TIMEOUT_TICKS = 8;
  private static final int MAX_RETRY_TICKS = 3;

  /** Exceeds the difference between the timeouts of two voters. */
  private static final int MAX_DEFERRAL_TICKS = 4;

  private record UnsentVote(
      NodeId candidate, long term, VoteRequest request, boolean isAnnounced) {}

  private final RaftState state;
  private final RaftContext context;
  private final RaftStorage storage;
  private final RemovalNotices removalNotices;
  private final Set<NodeId> remindedRivals = new HashSet<>();
  private int remainingTicks;
  private int leaderSilentTicks;
  private int remainingDeferralTicks = MAX_DEFERRAL_TICKS;
  private boolean hasYielded;
  private @Nullable NodeId resignedLeader;
  private @Nullable Ballot preElection;
  private @Nullable Ballot election;
  private @Nullable UnsentVote unsentVote;

  Elector(RaftState state, RemovalNotices removalNotices) {
    this.removalNotices = removalNotices;
    this.state = state;
    context = state.getContext();
    storage = context.storage();
    // The first founder, or the last leader, campaigns at once. That keeps leaders spread.
    if (state.getTerm() != 0 && !context.localNode().equals(storage.getVotedFor())) {
      resetTimeout();
    }
  }

  void handleTick() {
    leaderSilentTicks++;
    remindedRivals.clear();
    if (remainingTicks <= 0 && remainingDeferralTicks > 0) {
      remainingDeferralTicks--;
    }
    // While its own disk delays an election, a replica must not start the next one.
    if (storage.isVoteDurable()) {
      remainingTicks--;
    }
    if (remainingTicks <= 0) {
      state.setLeader(null);
    } else if (preElection != null) {
      preElection.addVote(context.localNode(), state.createVote().build());
      requestVotes(preElection, VoteRequest.newBuilder().setPreVote(true));
    }
  }

  void handleLeaderContact() {
    leaderSilentTicks = 0;
    remainingDeferralTicks = MAX_DEFERRAL_TICKS;
    hasYielded = false;
    resignedLeader = null;
    preElection = null;
    election = null;
    resetTimeout();
  }

  void handleLeaderLoss() {
    state.setLeader(null);
    remainingTicks = 0;
  }

  void handleRemovalNotice(EntryId committed) {
    removalNotices.handleNotice(committed);
    if (!canCampaign()) {
      preElection = null;
      election = null;
    }
  }

  void dropOutdatedBallots() {
    if (preElection != null && preElection.getTerm() != state.getTerm()) {
      preElection = null;
      remainingTicks = Math.min(remainingTicks, 1);
    }
    if (election != null && election.getTerm() != state.getTerm()) {
      election = null;
    }
  }

  void handleCampaignRequest() {
    if (!state.isRecovering() && canCampaign()) {
      startElection(true);
    }
  }

  void handleVoteRequest(NodeId candidate, long term, VoteRequest request) {
    if (request.getPreVote() && term == state.getTerm() && candidate.equals(state.getLeader())) {
      // The leader has lost its quorum. It may be unable to receive, so nobody yields to it.
      resignedLeader = candidate;
      handleLeaderLoss();
    }
    boolean isLeaderAlive =
        state.isLeader()
            || (state.getLeader() != null
                && !candidate.equals(state.getLeader())
                && leaderSilentTicks < LEADER_ALIVE_TICKS);
    if (isLeaderAlive && !request.getTransfer()) {
      return;
    }
    if (request.getPreVote()) {
      handlePreVote(candidate, term, request);
      return;
    }
    boolean deposesRemoteLeader =
        request.getTransfer() && term > state.getTerm() && !state.isLeader();
    state.observeTerm(term);
    dropOutdatedBallots();
    if (term == state.getTerm() && storage.getVotedFor() == null && isLogSufficient(request)) {
      storage.saveVote(term, candidate);
      unsentVote = new UnsentVote(candidate, term, request, false);
      resetTimeout();
    } else {
      sendVote(candidate, request, false);
      if (deposesRemoteLeader) {
        // The candidate's log is too short, and the group would be leaderless until a timeout.
        handleCampaignRequest();
      }
    }
  }

  void handleVoteResponse(NodeId voter, VoteResponse response) {
    Ballot ballot = findBallot(response.getBallotId());
    if (ballot == null) {
      return;
    }
    if (response.getGranted() || response.getGrantedUnsynced()) {
      ballot.addVote(voter, response);
    } else if (ballot == election) {
      int retryTicks = context.random().nextInt(1, MAX_RETRY_TICKS + 1);
      remainingTicks = Math.min(remainingTicks, retryTicks);
    } else if (response.getNonVoter()) {
      ballot.addNonVoter(voter);
    }
  }

  /** Starts the step of a campaign that is due. Returns the election if it has been won. */
  @Nullable Ballot advanceCampaign() {
    if (election != null
        && election.isWon()
        && storage.isVoteDurable()
        && !election.isExpired(context.clock().getMonotonicNanos())) {
      Ballot wonElection = election;
      handleLeaderContact();
      return wonElection;
    }
    if (remainingTicks <= 0 && canCampaign() && !isCampaignDeferred()) {
      resetTimeout();
      preElection = new Ballot(state, /* isPreElection= */ true);
      requestVotes(preElection, VoteRequest.newBuilder().setPreVote(true));
    }
    if (preElection != null && preElection.isWon()) {
      startElection(false);
    }
    return null;
  }

  void sendDurableVote() {
    if (unsentVote != null && storage.isVoteDurable()) {
      if (unsentVote.term() == state.getTerm()) {
        sendVote(unsentVote.candidate(), unsentVote.request(), true);
      }
      unsentVote = null;
    } else if (unsentVote != null
        && !unsentVote.isAnnounced()
        && unsentVote.term() == state.getTerm()
        && storage.isStalled()) {
      sendUnsyncedVote(unsentVote.candidate(), unsentVote.request());
      unsentVote =
          new UnsentVote(unsentVote.candidate(), unsentVote.term(), unsentVote.request(), true);
    }
  }

  private void handlePreVote(NodeId candidate, long term, VoteRequest request) {
    boolean isEligible = term >= state.getTerm() && isLogSufficient(request);
    boolean isGranted = isEligible && storage.isVoteDurable();
    if (isEligible && !isGranted && storage.isStalled()) {
      sendUnsyncedVote(candidate, request);
    } else {
      sendVote(candidate, request, isGranted);
    }
    if (!isLogSufficient(request) && preElection == null && election == null) {
      remainingDeferralTicks = 0;
      handleLeaderLoss();
    } else if (isGranted && preElection != null && !hasYielded && isBetter(candidate, request)) {
      // Avoids a split vote. Only once, because the rival may be unable to receive.
      hasYielded = true;
      preElection = null;
      remainingTicks = MAX_RETRY_TICKS;
    } else if (preElection != null
        && !isBetter(candidate, request)
        && remindedRivals.add(candidate)) {
      // The rival may have ignored the first request, before it lost the leader too. Only once per
      // tick, because it can answer in the same way.
      requestVote(candidate, preElection, VoteRequest.newBuilder().setPreVote(true));
    }
  }

  private boolean isBetter(NodeId candidate, VoteRequest request) {
    if (candidate.equals(resignedLeader)) {
      return false;
    }
    int logOrder = EntryIds.compare(request.getLastEntry(), state.getLastEntry());
    return logOrder != 0 ? logOrder > 0 : getRank(candidate) < getRank(context.localNode());
  }

  private int getRank(NodeId node) {
    return storage.getMembers().voters().indexOf(node);
  }

  /**
   * A replica without complete state cannot lead, so it demands no more than what is committed. One
   * whose disk hangs demands no more than what it has synced. None of their later entries has
   * counted towards a commit, except as {@link RaftState#createVote(EntryId)} describes.
   */
  private boolean isLogSufficient(VoteRequest request) {
    ReplicatedState replicatedState = context.replicatedState();
    long lastIndex =
        storage.isStalled()
            ? Math.max(
                storage.getMaxDurableIndex(),
                Math.min(state.getCommitIndex(), storage.getLastIndex()))
            : storage.getLastIndex();
    EntryId localEntry =
        replicatedState.isComplete()
            ? EntryIds.create(storage.getEntryTerm(lastIndex), lastIndex)
            : replicatedState.getNewestEntry();
    EntryId requiredEntry = EntryIds.getMax(localEntry, getVoteFloor());
    return EntryIds.compare(request.getLastEntry(), requiredEntry) >= 0;
  }

  private boolean canCampaign() {
    int rank = getRank(context.localNode());
    return (state.getTerm() == 0 ? rank == 0 : rank >= 0)
        && context.replicatedState().isComplete()
        && EntryIds.compare(state.getLastEntry(), getVoteFloor()) >= 0;
  }

  private boolean isCampaignDeferred() {
    return remainingDeferralTicks > 0 && context.defersCampaign().getAsBoolean();
  }

  private EntryId getVoteFloor() {
    return EntryIds.getMax(storage.getVoteFloor(), removalNotices.getVoteFloor());
  }

  private void startElection(boolean isTransfer) {
    storage.saveVote(state.getTerm() + 1, context.localNode());
    state.setLeader(null);
    resetTimeout();
    preElection = null;
    election = new Ballot(state, /* isPreElection= */ false);
    requestVotes(election, VoteRequest.newBuilder().setTransfer(isTransfer));
  }

  private void requestVotes(Ballot ballot, VoteRequest.Builder request) {
    List<NodeId> voters =
        request.getPreVote() ? state.listPossibleVoters() : storage.getMembers().voters();
    for (NodeId voter : voters) {
      if (!voter.equals(context.localNode())) {
        requestVote(voter, ballot, request);
      }
    }
  }

  private void requestVote(NodeId voter, Ballot ballot, VoteRequest.Builder request) {
    request.setBallotId(ballot.getId()).setLastEntry(state.getLastEntry());
    state.sendMessage(voter, RaftMessage.newBuilder().setVoteRequest(request));
  }

  private void sendVote(NodeId candidate, VoteRequest request, boolean isGranted) {
    VoteResponse.Builder response =
        state
            .createVote(request.getLastEntry())
            .setBallotId(request.getBallotId())
            .setGranted(isGranted);
    state.sendMessage(candidate, RaftMessage.newBuilder().setVoteResponse(response));
  }

  private void sendUnsyncedVote(NodeId candidate, VoteRequest request) {
    VoteResponse.Builder response =
        state
            .createVote(request.getLastEntry())
            .setBallotId(request.getBallotId())
            .setGrantedUnsynced(true);
    state.sendMessage(candidate, RaftMessage.newBuilder().setVoteResponse(response));
  }

  private @Nullable Ballot findBallot(long ballotId) {
    if (election != null && election.getId() == ballotId) {
      return election;
    }
    return preElection != null && preElection.getId() == ballotId ? preElection : null;
  }

  private void resetTimeout() {
    remainingTicks = context.random().nextInt(MIN_TIMEOUT_TICKS, MAX_TIMEOUT_TICKS + 1);
  }
}
