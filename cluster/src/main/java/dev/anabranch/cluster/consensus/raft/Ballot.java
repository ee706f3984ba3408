package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import java.util.Map;
import java.util.TreeMap;

/**
 * The votes of one election or pre-election.
 *
 * <p>A recovering voter may have forgotten entries and votes, so its vote does not count towards a
 * majority. A ballot is also won if every voter grants it. Every committed entry and every used
 * term is on a majority, so the winner has then been compared with a replica that remembers it.
 */
final class Ballot {
  private final long id;
  private final long term;
  private final long startNanos;
  private final GroupMembers members;
  private final Map<NodeId, Long> recoveryNonces = new TreeMap<>();

  /** Starts with the candidate's own vote. */
  Ballot(RaftState state) {
    RaftContext context = state.getContext();
    id = context.random().nextLong();
    term = state.getTerm();
    startNanos = context.clock().getMonotonicNanos();
    members = context.storage().getMembers();
    addVote(context.localNode(), state.getRecoveryNonce());
  }

  long getId() {
    return id;
  }

  long getTerm() {
    return term;
  }

  void addVote(NodeId voter, long recoveryNonce) {
    if (members.voters().contains(voter)) {
      recoveryNonces.put(voter, recoveryNonce);
    }
  }

  /** Returns the recovery nonce of each voter, which is 0 unless the voter is recovering. */
  Map<NodeId, Long> getVotes() {
    return recoveryNonces;
  }

  boolean isUnanimous() {
    return recoveryNonces.size() == members.voters().size();
  }

  boolean isWon() {
    long fullVoteCount = recoveryNonces.values().stream().filter(nonce -> nonce == 0).count();
    return fullVoteCount >= members.getMajority() || isUnanimous();
  }

  boolean isExpired(long nowNanos) {
    return Admission.needsDelay(members)
        && nowNanos - startNanos >= Admission.VOTE_LIFETIME.toNanos();
  }
}
