package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.GroupReport;
import dev.anabranch.protocol.membership.NodeName;
import java.util.List;
import java.util.stream.Stream;

/** A group as its leader reports it. Any local replica can report the global group. */
record ReportedGroup(GroupId group, NodeId reporter, GroupReport report) {
  boolean hasMember(NodeId node) {
    return hasVoter(node) || report.getLearnersList().contains(WireNames.encodeNode(node));
  }

  Stream<String> streamMemberNames() {
    return Stream.concat(report.getVotersList().stream(), report.getLearnersList().stream())
        .map(NodeName::getName);
  }

  boolean hasVoter(NodeId node) {
    // The controller calls this for every group in every heartbeat.
    for (NodeName voter : report.getVotersList()) {
      if (voter.getName().equals(node.name()) && voter.getSite().equals(node.site())) {
        return true;
      }
    }
    return false;
  }

  boolean isLagging(NodeId node) {
    return report.getLaggingMembersList().contains(WireNames.encodeNode(node));
  }

  /** Returns whether the members at the reporter's site are exactly the voters {@code nodes}. */
  boolean matchesPlacement(List<NodeId> nodes) {
    List<NodeId> voters = selectLocalNodes(report.getVotersList());
    return voters.size() == nodes.size()
        && voters.containsAll(nodes)
        && selectLocalNodes(report.getLearnersList()).isEmpty();
  }

  private List<NodeId> selectLocalNodes(List<NodeName> names) {
    return WireNames.decodeNodes(names).stream()
        .filter(node -> node.site().equals(reporter.site()))
        .toList();
  }
}
