package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The votes of one election or pre-election.
 *
 * <p>A recovering voter may have forgotten entries and votes, so its vote does not count towards a
 * majority unless it is attested. A ballot is also won if every voter grants it. Every committed
 * entry and every used term is on a majority, so the winner has then been compared with a replica
 * that remembers it.
 */
final class Ballot {
  private final long id;
  private final long term;
  private final long startNanos;
  private final GroupMembers members;
  private final Map<NodeId, Long> recoveryNonces = new TreeMap<>();
  private final Set<NodeId> countedVoters = new TreeSet<>();

  /** Starts with the candidate's own vote. */
  Ballot(RaftState state) {
    RaftContext context = state.getContext();
    id = context.random().nextLong();
    term = state.getTerm();
    startNanos = context.clock().getMonotonicNanos();
    members = context.storage().getMembers();
    addVote(context.localNode(), state.getRecoveryNonce(), state.isAttested());
  }

  long getId() {
    return id;
  }

  long getTerm() {
    return term;
  }

  void addVote(NodeId voter, long recoveryNonce, boolean isAttested) {
    if (members.voters().contains(voter)) {
      recoveryNonces.put(voter, recoveryNonce);
      if (recoveryNonce == 0 || isAttested) {
        countedVoters.add(voter);
      } else {
        countedVoters.remove(voter);
      }
    }
  }

  /** Returns the recovery nonce of each voter, which is 0 unless the voter is recovering. */
  Map<NodeId, Long> getVotes() {
    return recoveryNonces;
  }

  /** Returns whether the winner's log has every committed entry that {@code voter} has kept. */
  boolean admitsVoter(NodeId voter) {
    return isUnanimous() || countedVoters.contains(voter);
  }

  /** Returns whether every majority includes a voter that cannot have forgotten an entry. */
  boolean hasAllCommittedEntries() {
    long admittedCount = recoveryNonces.values().stream().filter(nonce -> nonce == 0).count();
    return admittedCount + members.getMajority() > members.voters().size();
  }

  private boolean isUnanimous() {
    return recoveryNonces.size() == members.voters().size();
  }

  boolean isWon() {
    return countedVoters.size() >= members.getMajority() || isUnanimous();
  }

  boolean isExpired(long nowNanos) {
    return Admission.needsDelay(members)
        && nowNanos - startNanos >= Admission.VOTE_LIFETIME.toNanos();
  }
}
