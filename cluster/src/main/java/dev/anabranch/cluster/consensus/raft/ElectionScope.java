package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a node knows about the global group's voters from outside its log. It lets an election
 * compare the logs of all voters that still exist.
 *
 * @param retiredSites the sites that an operator has given up
 * @param replacedVoters the voters whose site has been founded again without them
 * @param awaitsOtherSites whether a configured site can have joined the group without this node's
 *     knowledge
 */
public record ElectionScope(
    Set<String> retiredSites, Set<NodeId> replacedVoters, boolean awaitsOtherSites) {
  public static final ElectionScope DEFAULT = new ElectionScope(Set.of(), Set.of(), false);

  /** Returns the scope without the retired sites that have a voter which can count for commits. */
  ElectionScope retainExcludedSites(GroupMembers members) {
    Set<String> excludedSites = new HashSet<>(retiredSites);
    members.getIncludedVoters().forEach(voter -> excludedSites.remove(voter.site()));
    return new ElectionScope(excludedSites, replacedVoters, awaitsOtherSites);
  }

  List<NodeId> listRemainingVoters(GroupMembers members) {
    return members.voters().stream().filter(voter -> !isGone(voter)).toList();
  }

  /** Returns whether the remaining voters can commit entries only without the others as members. */
  boolean needsRemoval(GroupMembers members) {
    return members.getCountedVoters().stream().filter(voter -> !isGone(voter)).count()
        < members.getMajority();
  }

  /** A retirement can be outdated, so only the answer of a rebuilt site permits a removal. */
  boolean permitsElection(GroupMembers members) {
    return members.voters().stream()
        .anyMatch(needsRemoval(members) ? replacedVoters::contains : this::isGone);
  }

  /** Returns the members with which the remaining voters continue. None of them is suspended. */
  GroupMembers removeGoneVoters(GroupMembers members) {
    GroupMembers remaining = members;
    for (NodeId voter : members.voters()) {
      if (isGone(voter)) {
        remaining = remaining.withoutMember(voter);
      }
    }
    return new GroupMembers(
        remaining.voters(), List.of(), List.of(), List.of(), remaining.formerVoters());
  }

  private boolean isGone(NodeId voter) {
    return retiredSites.contains(voter.site()) || replacedVoters.contains(voter);
  }
}
