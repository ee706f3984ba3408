package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.Member;
import dev.anabranch.protocol.consensus.MemberList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The voters and learners of a group. {@link VoterExclusion} describes suspension and exclusion.
 *
 * @param suspendedVoters the voters that count towards no majority
 * @param excludedVoters the suspended voters whose suspension is known to be committed
 * @param formerVoters the most recently removed voters, oldest first; see {@link RemovalNotices}
 */
public record GroupMembers(
    List<NodeId> voters,
    List<NodeId> learners,
    List<NodeId> suspendedVoters,
    List<NodeId> excludedVoters,
    List<NodeId> formerVoters) {
  private static final int MAX_FORMER_VOTER_COUNT = 32;

  public static final GroupMembers NONE = new GroupMembers(List.of(), List.of());

  public GroupMembers {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    suspendedVoters = List.copyOf(suspendedVoters);
    excludedVoters = List.copyOf(excludedVoters);
    formerVoters =
        List.copyOf(
            formerVoters.subList(
                Math.max(0, formerVoters.size() - MAX_FORMER_VOTER_COUNT), formerVoters.size()));
  }

  public GroupMembers(List<NodeId> voters, List<NodeId> learners) {
    this(voters, learners, List.of(), List.of(), List.of());
  }

  public static GroupMembers decode(MemberList members) {
    return new GroupMembers(
        decodeMembers(members.getVotersList()),
        decodeMembers(members.getLearnersList()),
        decodeMembers(members.getSuspendedVotersList()),
        decodeMembers(members.getExcludedVotersList()),
        decodeMembers(members.getFormerVotersList()));
  }

  public static NodeId decodeMember(Member member) {
    return new NodeId(member.getSite(), member.getName());
  }

  public static Member encodeMember(NodeId node) {
    return Member.newBuilder().setSite(node.site()).setName(node.name()).build();
  }

  public MemberList encode() {
    return MemberList.newBuilder()
        .addAllVoters(encodeMembers(voters))
        .addAllLearners(encodeMembers(learners))
        .addAllSuspendedVoters(encodeMembers(suspendedVoters))
        .addAllExcludedVoters(encodeMembers(excludedVoters))
        .addAllFormerVoters(encodeMembers(formerVoters))
        .build();
  }

  public int getMajority() {
    return voters.size() / 2 + 1;
  }

  public List<NodeId> getAllMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Returns the voters that count towards a majority. */
  public List<NodeId> getCountedVoters() {
    return voters.stream().filter(voter -> !suspendedVoters.contains(voter)).toList();
  }

  /** Returns the voters among which every majority since these members has formed. */
  List<NodeId> getIncludedVoters() {
    return voters.stream().filter(voter -> !excludedVoters.contains(voter)).toList();
  }

  public boolean isMember(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }

  public GroupMembers withLearner(NodeId node) {
    return isMember(node)
        ? this
        : new GroupMembers(
            voters, addNode(learners, node), suspendedVoters, excludedVoters, formerVoters);
  }

  public GroupMembers withVoter(NodeId node) {
    return voters.contains(node)
        ? this
        : new GroupMembers(
            addNode(voters, node),
            removeNode(learners, node),
            suspendedVoters,
            excludedVoters,
            removeNode(formerVoters, node));
  }

  public GroupMembers withoutMember(NodeId node) {
    return new GroupMembers(
        removeNode(voters, node),
        removeNode(learners, node),
        removeNode(suspendedVoters, node),
        removeNode(excludedVoters, node),
        voters.contains(node) ? addNode(formerVoters, node) : formerVoters);
  }

  static List<NodeId> decodeMembers(List<Member> members) {
    return members.stream().map(GroupMembers::decodeMember).toList();
  }

  static List<Member> encodeMembers(Collection<NodeId> nodes) {
    return nodes.stream().map(GroupMembers::encodeMember).toList();
  }

  private static List<NodeId> addNode(List<NodeId> nodes, NodeId node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private static List<NodeId> removeNode(List<NodeId> nodes, NodeId node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }
}
