package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Records in the log that no majority includes an absent voter, so that an election need not wait
 * for it.
 *
 * <p>Suppose that A is down, B restarts and C keeps running. C cannot observe whether A and B went
 * on behind a cut, and B's disk can be a copy from before that. But if the log has excluded A, then
 * every commit has needed C, so C's log is complete whatever B's disk holds.
 *
 * <p>A voter moves between three states, by one step per committed entry. The newest entry in a log
 * applies, as for any change of members, and the size of a majority stays the same.
 *
 * <ol>
 *   <li><em>Counted</em>.
 *   <li><em>Suspended</em>: its votes and acknowledgements count towards no majority.
 *   <li><em>Excluded</em>: it is suspended, and an election that compares all logs omits it.
 * </ol>
 *
 * <p>A log that excludes a voter thus proves that the suspension has committed. The voter counts
 * again only after a majority without it has committed the end of the exclusion, and that majority
 * refuses a candidate whose log lacks the entry.
 *
 * <p>The cost is that an excluded voter that returns cannot replace one that fails before then.
 */
final class VoterExclusion {
  private VoterExclusion() {}

  /**
   * Returns the members after the next step, which can be {@code members}.
   *
   * @param isAbsent whether a voter should be excluded
   * @param isAvailable whether a voter can commit entries now
   */
  static GroupMembers planStep(
      GroupMembers members, Predicate<NodeId> isAbsent, Predicate<NodeId> isAvailable) {
    boolean hasMajorityWithoutAbsentVoters =
        members.getCountedVoters().stream().filter(isAvailable.and(isAbsent.negate())).count()
            >= members.getMajority();
    List<NodeId> suspendedVoters = new ArrayList<>();
    List<NodeId> excludedVoters = new ArrayList<>();
    for (NodeId voter : members.voters()) {
      if (isAbsent.test(voter) && members.suspendedVoters().contains(voter)) {
        suspendedVoters.add(voter);
        excludedVoters.add(voter);
      } else if (isAbsent.test(voter)
          ? hasMajorityWithoutAbsentVoters
          : members.excludedVoters().contains(voter)) {
        suspendedVoters.add(voter);
      }
    }
    return new GroupMembers(
        members.voters(),
        members.learners(),
        suspendedVoters,
        excludedVoters,
        members.formerVoters());
  }
}
