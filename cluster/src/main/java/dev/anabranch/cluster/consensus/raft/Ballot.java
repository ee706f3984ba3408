package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.VoteResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The votes of one election or pre-election. A recovering voter may have forgotten entries and
 * votes, so a ballot is won in one of three ways:
 *
 * <ul>
 *   <li>A majority grants it, of voters that are neither recovering nor suspended.
 *   <li>All voters that are not excluded grant it, and every majority of them has one that has
 *       forgotten nothing. See {@link VoterExclusion}.
 *   <li>All voters grant it. Every committed entry and every used term is on a majority, so the
 *       winner has then been compared with a replica that remembers it. Excluded voters are not
 *       needed if the others are at several sites, because only one site's disks can be old at
 *       once.
 * </ul>
 *
 * <p>A replica that was created empty does not know whether the group has left the candidate's
 * members long ago. The last way therefore needs enough other voters that one of them would have
 * stored that change.
 */
final class Ballot {
  private final long id;
  private final long term;
  private final long startNanos;
  private final GroupMembers members;
  private final List<NodeId> includedVoters;
  private final Map<NodeId, VoteResponse> votes = new TreeMap<>();

  /** Starts with the candidate's own vote. */
  Ballot(RaftState state) {
    RaftContext context = state.getContext();
    id = context.random().nextLong();
    term = state.getTerm();
    startNanos = context.clock().getMonotonicNanos();
    members = context.storage().getMembers();
    includedVoters = members.getIncludedVoters();
    addVote(context.localNode(), state.createVote().build());
  }

  long getId() {
    return id;
  }

  long getTerm() {
    return term;
  }

  void addVote(NodeId voter, VoteResponse vote) {
    if (members.voters().contains(voter)) {
      votes.put(voter, vote);
    }
  }

  /** Returns the recovery nonce of {@code voter} if the election admits it, and otherwise 0. */
  long getAdmittedNonce(NodeId voter) {
    VoteResponse vote = votes.get(voter);
    boolean isAdmitted =
        vote != null
            && (isCounted(vote)
                || isGrantedBy(members.voters())
                || (includedVoters.contains(voter) && isGrantedBy(includedVoters)));
    return vote != null && isAdmitted ? vote.getRecoveryNonce() : 0;
  }

  /** Returns whether every majority includes a voter that cannot have forgotten an entry. */
  boolean hasAllCommittedEntries() {
    return countVotes(includedVoters, Ballot::isProven) + members.getMajority()
        > includedVoters.size();
  }

  boolean isWon() {
    if (countVotes(members.getCountedVoters(), Ballot::isCounted) >= members.getMajority()) {
      return true;
    }
    boolean spansSites = includedVoters.stream().map(NodeId::site).distinct().count() > 1;
    return isComparedWith(includedVoters, spansSites ? Ballot::hasData : Ballot::isProven)
        || isComparedWith(members.voters(), Ballot::hasData);
  }

  boolean isExpired(long nowNanos) {
    return Admission.needsDelay(members)
        && nowNanos - startNanos >= Admission.VOTE_LIFETIME.toNanos();
  }

  /**
   * Returns whether all {@code voters} have granted, and those that pass {@code condition}
   * intersect every majority among them, also that of the members after a removal.
   */
  private boolean isComparedWith(List<NodeId> voters, Predicate<VoteResponse> condition) {
    int smallestMajority = (members.voters().size() + 1) / 2;
    return isGrantedBy(voters) && countVotes(voters, condition) + smallestMajority > voters.size();
  }

  private boolean isGrantedBy(List<NodeId> voters) {
    return votes.keySet().containsAll(voters);
  }

  private long countVotes(List<NodeId> voters, Predicate<VoteResponse> condition) {
    return votes.entrySet().stream()
        .filter(vote -> voters.contains(vote.getKey()) && condition.test(vote.getValue()))
        .count();
  }

  private static boolean isProven(VoteResponse vote) {
    return vote.getRecoveryNonce() == 0 || vote.getHasAdmissionFloor();
  }

  private static boolean isCounted(VoteResponse vote) {
    return isProven(vote) || vote.getAttested();
  }

  private static boolean hasData(VoteResponse vote) {
    return !vote.getCreatedEmpty();
  }
}
