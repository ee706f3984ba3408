package dev.anabranch.cluster.consensus.raft;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.consensus.AppendRequest;
import dev.anabranch.protocol.consensus.AppendResponse;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft with pre-elections, learners and leadership transfer. This class tracks terms and passes
 * each input to the current role: {@link Leader}, {@link Follower}, or only the {@link Elector}.
 *
 * <p>Raft assumes that a replica remembers what it has acknowledged, but a node cannot tell that
 * its disk is old or has been replaced. Every replica therefore starts out <em>recovering</em>: it
 * stores entries and answers, but counts towards no majority. Recovery ends in one of three ways:
 *
 * <ul>
 *   <li>It has caught up with a leader that the other voters confirm ({@link Admission}).
 *   <li>All voters that are not excluded have compared their logs in an election ({@link Ballot}).
 *   <li>The caller trusts the disk ({@link #finishRecovery}, {@link #attestStorage}).
 * </ul>
 *
 * <p>The first two lose nothing as long as one replica of each majority has kept its data. A leader
 * that is elected by too few admitted voters to be sure of that logs a restart ID.
 */
public final class RaftReplica implements ReplicatedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

  private final RaftState state;
  private final RemovalNotices removalNotices;
  private final Elector elector;
  private final ElectionWaitTracker waitTracker;
  private @Nullable Leader leader;
  private @Nullable Follower follower;

  public RaftReplica(RaftContext context) {
    state = new RaftState(context);
    removalNotices = new RemovalNotices(context);
    elector = new Elector(state, removalNotices);
    waitTracker = new ElectionWaitTracker(state);
  }

  @Override
  public void handleTick(long tickNumber) {
    state.handleTick();
    waitTracker.handleTick();
    if (!isFollowing()) {
      removalNotices.sendNotices(tickNumber);
    }
    if (leader == null) {
      elector.handleTick();
    } else if (leader.hasQuorum()) {
      leader.handleTick(tickNumber);
    } else {
      leader = null;
      elector.handleLeaderLoss();
    }
  }

  @Override
  public void handleMessage(NodeId source, RaftMessage message) {
    waitTracker.handleMessage(source, message);
    long term = message.getTerm();
    if (message.hasVoteRequest()) {
      elector.handleVoteRequest(source, term, message.getVoteRequest());
    } else {
      state.observeTerm(term);
    }
    dropOutdatedRoles();
    boolean isCurrentTerm = term == state.getTerm();
    switch (message.getBodyCase()) {
      case APPEND_REQUEST -> {
        if (isCurrentTerm) {
          handleAppend(source, message.getAppendRequest());
        } else {
          reportNewerTerm(source);
        }
      }
      case APPEND_RESPONSE -> {
        if (isCurrentTerm && leader != null && !message.getAppendResponse().getOutdatedTerm()) {
          leader.handleResponse(source, message.getAppendResponse());
        }
      }
      case CAMPAIGN_REQUEST -> {
        if (isCurrentTerm && state.getLastEntry().equals(message.getCampaignRequest())) {
          elector.handleCampaignRequest();
          dropOutdatedRoles();
        }
      }
      case VOTE_RESPONSE -> elector.handleVoteResponse(source, message.getVoteResponse());
      case REMOVAL_NOTICE -> elector.handleRemovalNotice(message.getRemovalNotice());
      case VOTE_REQUEST -> recordCandidate(source);
      case BODY_NOT_SET ->
          LOGGER.error("Refused a message from {}", source, UnknownKinds.createError(message));
    }
  }

  @Override
  public void handleDisconnect(NodeId peer) {
    if (leader != null) {
      leader.handleDisconnect(peer);
    } else if (peer.equals(state.getLeader())) {
      elector.handleLeaderLoss();
    }
  }

  @Override
  public void setElectionScope(ElectionScope scope) {
    state.setElectionScope(scope);
  }

  @Override
  public void advanceCommit() {
    state.raiseCommitIndex(state.getContext().replicatedState().getApplied().getIndex());
    if (leader == null) {
      Ballot wonElection = elector.advanceCampaign();
      dropOutdatedRoles();
      if (wonElection != null) {
        state.finishRecovery();
        state.setLeader(state.getContext().localNode());
        leader = new Leader(state, wonElection);
      }
    }
    if (leader != null) {
      leader.advanceCommit();
    }
  }

  @Override
  public void sendMessages() {
    elector.sendDurableVote();
    if (leader != null) {
      leader.sendMessages();
    } else if (follower != null) {
      follower.sendResponse();
    }
  }

  @Override
  public long getCommitIndex() {
    return state.getCommitIndex();
  }

  @Override
  public @Nullable NodeId getLeader() {
    return state.getLeader();
  }

  @Override
  public boolean isFollowing() {
    return leader == null && state.getLeader() != null;
  }

  @Override
  public boolean canPropose() {
    return leader != null && !leader.isTransferring();
  }

  @Override
  public long proposeWrites(ByteString writes) {
    return getLeaderRole().appendEntry(LogEntry.newBuilder().setWrites(writes));
  }

  @Override
  public void proposeFragment(ByteString fragment) {
    getLeaderRole().appendEntry(LogEntry.newBuilder().setWrites(fragment).setContinued(true));
  }

  @Override
  public long proposeMembers(GroupMembers members) {
    return getLeaderRole().appendEntry(LogEntry.newBuilder().setMembers(members.encode()));
  }

  @Override
  public @Nullable GroupMembers planExclusionStep(boolean allowsExclusion) {
    return getLeaderRole().planExclusionStep(allowsExclusion);
  }

  @Override
  public Optional<ElectionWait> findElectionWait() {
    return waitTracker.findWait();
  }

  @Override
  public long startConfirmationRound() {
    return getLeaderRole().startConfirmationRound();
  }

  @Override
  public long getConfirmedRound() {
    return getLeaderRole().getConfirmedRound();
  }

  @Override
  public void transferLeadership(NodeId target) {
    getLeaderRole().startTransfer(target);
  }

  @Override
  public void takeOverLeadership(long term) {
    if (isFollowing() && term == state.getTerm()) {
      elector.handleCampaignRequest();
      dropOutdatedRoles();
    }
  }

  @Override
  public List<NodeId> getLaggingMembers() {
    return leader == null ? List.of() : leader.getLaggingMembers();
  }

  @Override
  public long getReplicatedIndex() {
    if (leader != null) {
      return leader.getReplicatedIndex();
    }
    return follower == null ? 0 : follower.getReplicatedIndex();
  }

  @Override
  public long getSentIndex() {
    return leader == null ? Long.MAX_VALUE : leader.getSentIndex();
  }

  @Override
  public boolean isRecovering() {
    return state.isRecovering() && !state.isAttested();
  }

  @Override
  public boolean isVoteSafe() {
    return state.isVoteSafe();
  }

  @Override
  public void finishRecovery() {
    state.finishRecovery();
  }

  @Override
  public void attestStorage() {
    state.markAttested();
  }

  private void recordCandidate(NodeId candidate) {
    if (leader != null) {
      leader.recordCandidate(candidate);
    } else if (follower != null) {
      follower.recordCandidate(candidate);
    }
  }

  private void handleAppend(NodeId source, AppendRequest request) {
    if (follower == null) {
      follower = new Follower(state, source);
    }
    verify(
        leader == null && follower.getLeader().equals(source),
        "%s is a second leader of term %s",
        source,
        state.getTerm());
    state.setLeader(source);
    elector.handleLeaderContact();
    follower.handleAppend(request);
    if (!state.isRecovering()) {
      removalNotices.clearVoteFloor();
    }
  }

  /** The response answers a request of an older term, so it must confirm nothing in this one. */
  private void reportNewerTerm(NodeId deposedLeader) {
    AppendResponse.Builder response = AppendResponse.newBuilder().setOutdatedTerm(true);
    state.sendMessage(deposedLeader, RaftMessage.newBuilder().setAppendResponse(response));
  }

  private void dropOutdatedRoles() {
    elector.dropOutdatedBallots();
    if (leader != null && leader.getTerm() != state.getTerm()) {
      leader = null;
    }
    if (follower != null && follower.getTerm() != state.getTerm()) {
      follower = null;
    }
  }

  private Leader getLeaderRole() {
    checkState(leader != null, "this replica is not the leader of term %s", state.getTerm());
    return leader;
  }
}
