package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.Member;
import dev.anabranch.protocol.consensus.MemberList;
import java.util.List;
import java.util.stream.Stream;

/** The voters and learners of a group. */
public record GroupMembers(List<NodeId> voters, List<NodeId> learners) {
  public static final GroupMembers NONE = new GroupMembers(List.of(), List.of());

  public GroupMembers {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public static GroupMembers decode(MemberList members) {
    return new GroupMembers(
        members.getVotersList().stream().map(GroupMembers::decodeMember).toList(),
        members.getLearnersList().stream().map(GroupMembers::decodeMember).toList());
  }

  public static NodeId decodeMember(Member member) {
    return new NodeId(member.getSite(), member.getName());
  }

  public static Member encodeMember(NodeId node) {
    return Member.newBuilder().setSite(node.site()).setName(node.name()).build();
  }

  public MemberList encode() {
    return MemberList.newBuilder()
        .addAllVoters(voters.stream().map(GroupMembers::encodeMember).toList())
        .addAllLearners(learners.stream().map(GroupMembers::encodeMember).toList())
        .build();
  }

  public int getMajority() {
    return voters.size() / 2 + 1;
  }

  public List<NodeId> getAllMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean isMember(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }

  public GroupMembers withLearner(NodeId node) {
    return isMember(node) ? this : new GroupMembers(voters, addNode(learners, node));
  }

  public GroupMembers withVoter(NodeId node) {
    return voters.contains(node)
        ? this
        : new GroupMembers(addNode(voters, node), removeNode(learners, node));
  }

  public GroupMembers withoutMember(NodeId node) {
    return new GroupMembers(removeNode(voters, node), removeNode(learners, node));
  }

  private static List<NodeId> addNode(List<NodeId> nodes, NodeId node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private static List<NodeId> removeNode(List<NodeId> nodes, NodeId node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }
}
