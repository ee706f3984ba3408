package dev.anabranch.cluster.consensus.raft;

import static java.util.stream.Collectors.partitioningBy;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The votes of one election or pre-election. A recovering voter may have forgotten entries and
 * votes, so a ballot is won in one of four ways:
 *
 * <ul>
 *   <li>A majority grants it, of voters that are neither recovering nor suspended.
 *   <li>All voters that are not excluded grant it, and every majority of them has one that has
 *       forgotten nothing. See {@link VoterExclusion}.
 *   <li>All voters grant it. Every committed entry and every used term is on a majority, so the
 *       winner has then been compared with a replica that remembers it. Excluded voters are not
 *       needed if the others are at several sites, because only one site's disks can be old at
 *       once.
 *   <li>A majority grants it, and whichever site's disks are old, the other voters among them
 *       intersect every majority. Eight of nine voters at three sites do. A missing voter can hold
 *       a forgotten vote, so a recovering voter counts only once such a ballot has expired.
 * </ul>
 *
 * <p>A replica that was created empty does not know whether the group has left the candidate's
 * members long ago. The third way therefore needs enough other voters that one of them would have
 * stored that change. A replica on an old copy does not know either, so it first waits for {@link
 * RemovalNotices}. The senders of those can be down, so a pre-election in the third way also needs
 * every node on which the site has placed the group.
 *
 * <p>In the global group, {@link ElectionScope} adds a way: all voters grant it except those of
 * rebuilt sites, whose disks are gone, and those of retired sites. A retired site can have returned
 * and acknowledged entries, so the log must exclude its voters. A group without exclusion relies on
 * {@code --restored} instead, and omits them unless another voter's disk is suspect. The scope also
 * stops a group of one site whose disks can be copies from before other sites joined.
 *
 * <p>A voter whose disk hangs compares its log without storing its vote. A majority must still
 * store theirs.
 */
final class Ballot {
  private final NodeId candidate;
  private final long id;
  private final long term;
  private final long startNanos;
  private final boolean isFounding;
  private final GroupMembers members;
  private final ElectionScope knownScope;
  private final boolean allowsExclusion;
  private final List<NodeId> includedVoters;
  private final Map<NodeId, VoteResponse> votes = new TreeMap<>();
  private final Supplier<Optional<List<NodeId>>> placedNodes;

  /** The nodes that have shown that they do not vote with a later log. */
  private final Set<NodeId> comparedNodes = new HashSet<>();

  /** Starts with the candidate's own vote. */
  Ballot(RaftState state, boolean isPreElection) {
    RaftContext context = state.getContext();
    candidate = context.localNode();
    id = context.random().nextLong();
    term = state.getTerm();
    startNanos = context.clock().getMonotonicNanos();
    isFounding = state.getLastEntry().getTerm() == 0;
    members = context.storage().getMembers();
    knownScope = isFounding ? ElectionScope.DEFAULT : state.getElectionScope();
    allowsExclusion = context.allowsExclusion().getAsBoolean();
    includedVoters = members.getIncludedVoters();
    placedNodes =
        isPreElection && !isFounding ? context.placedNodes() : () -> Optional.of(List.of());
    addVote(candidate, state.createVote().build());
  }

  long getId() {
    return id;
  }

  long getTerm() {
    return term;
  }

  /** The log of a learner can be longer than every voter's, so its refusal must stop nothing. */
  void addNonVoter(NodeId node) {
    comparedNodes.add(node);
  }

  void addVote(NodeId voter, VoteResponse vote) {
    comparedNodes.add(voter);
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
                || isGrantedByRemainingVoters()
                || (includedVoters.contains(voter) && isGrantedBy(includedVoters))
                || (isEstablished(vote) && coversEverySite()));
    return vote != null && isAdmitted ? vote.getRecoveryNonce() : 0;
  }

  /** Returns whether every majority includes a voter that cannot have forgotten an entry. */
  boolean hasAllCommittedEntries() {
    return countVotes(includedVoters, Ballot::isProven) + members.getMajority()
        > includedVoters.size();
  }

  boolean isWon() {
    boolean mayHaveGrown =
        knownScope.awaitsOtherSites()
            && members.voters().stream().allMatch(voter -> voter.site().equals(candidate.site()));
    return (!mayHaveGrown || hasAllCommittedEntries())
        && (isWonAmongAllVoters() || isGrantedByRemainingVoters());
  }

  /** Returns the members that the winner must log first, or null if they stay. */
  @Nullable GroupMembers findReducedMembers() {
    ElectionScope scope = getScope();
    return !isWonAmongAllVoters() && scope.needsRemoval(members)
        ? scope.removeGoneVoters(members)
        : null;
  }

  private ElectionScope getScope() {
    boolean needsExclusion =
        allowsExclusion
            || countVotes(knownScope.listRemainingVoters(members), VoteResponse::getDiskSuspect)
                > 0;
    return needsExclusion ? knownScope.retainExcludedSites(members) : knownScope;
  }

  private boolean isGrantedByRemainingVoters() {
    ElectionScope scope = getScope();
    List<NodeId> remainingVoters = scope.listRemainingVoters(members);
    return scope.permitsElection(members)
        && remainingVoters.contains(candidate)
        && countVotes(remainingVoters, Ballot::isDurable) == remainingVoters.size()
        && 2 * countVotes(remainingVoters, this::knowsMembers) > remainingVoters.size();
  }

  private boolean isWonAmongAllVoters() {
    if (countVotes(members.voters(), Ballot::isDurable) < members.getMajority()) {
      return false;
    }
    if (countVotes(members.getCountedVoters(), vote -> isCounted(vote) && isDurable(vote))
        >= members.getMajority()) {
      return true;
    }
    boolean spansSites = includedVoters.stream().map(NodeId::site).distinct().count() > 1;
    return isComparedWith(includedVoters, spansSites ? this::knowsMembers : Ballot::isProven)
        || (isComparedWith(members.voters(), this::knowsMembers)
            && placedNodes.get().filter(comparedNodes::containsAll).isPresent())
        || coversEverySite();
  }

  boolean isExpired(long nowNanos) {
    return Admission.needsDelay(members)
        && nowNanos - startNanos >= Admission.VOTE_LIFETIME.toNanos();
  }

  /**
   * Returns whether all {@code voters} have granted, and those that pass {@code condition}
   * intersect every majority among them.
   */
  private boolean isComparedWith(List<NodeId> voters, Predicate<VoteResponse> condition) {
    return isGrantedBy(voters) && intersectsEveryMajority(countVotes(voters, condition), voters);
  }

  /** Returns whether the votes cover every committed entry, if any one site's disks are old. */
  private boolean coversEverySite() {
    return countVotes(List.of(candidate), Ballot::isEstablished) > 0
        && countVotes(members.getCountedVoters(), Ballot::isEstablished) >= members.getMajority()
        && includedVoters.stream().map(NodeId::site).allMatch(this::coversSite);
  }

  private boolean coversSite(String oldSite) {
    Map<Boolean, List<NodeId>> votersByIsOld =
        includedVoters.stream().collect(partitioningBy(voter -> voter.site().equals(oldSite)));
    long voteCount =
        countVotes(votersByIsOld.getOrDefault(true, List.of()), Ballot::isProven)
            + countVotes(votersByIsOld.getOrDefault(false, List.of()), Ballot::isEstablished);
    return intersectsEveryMajority(voteCount, includedVoters);
  }

  /** Includes the majorities of the members after a removal. */
  private boolean intersectsEveryMajority(long voteCount, List<NodeId> voters) {
    int smallestMajority = (members.voters().size() + 1) / 2;
    return voteCount + smallestMajority > voters.size();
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

  private static boolean isEstablished(VoteResponse vote) {
    return isProven(vote) || vote.getEstablished();
  }

  private static boolean isDurable(VoteResponse vote) {
    return !vote.getGrantedUnsynced();
  }

  /** Returns whether the voter would know if the group had left the candidate's members. */
  private boolean knowsMembers(VoteResponse vote) {
    return !vote.getCreatedEmpty() && (isFounding || !vote.getAwaitsRemovalNotice());
  }
}
