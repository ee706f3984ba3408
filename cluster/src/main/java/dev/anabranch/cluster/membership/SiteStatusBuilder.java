package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.PartitionPlacement;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStatus;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Summarizes a site's placements and heartbeats for operators. */
final class SiteStatusBuilder {
  private SiteStatusBuilder() {}

  static SiteStatus buildStatus(SiteState state, ClusterView view, MemberTracker tracker) {
    String site = view.getLocalNode().site();
    SiteStatus.Builder status = SiteStatus.newBuilder().setSite(site);
    for (int index = 0; index < view.getPartitionCount(); index++) {
      status.addPartitions(buildPlacement(index, tracker.findReport(GroupId.forPartition(index))));
    }
    // Without a leader the global group has no report, but its last known voters still vote.
    Set<NodeId> unreportedGlobalVoters =
        tracker.findReport(GroupId.GLOBAL_METADATA) != null
            ? Set.of()
            : view.getGlobalVoters().stream()
                .filter(voter -> voter.site().equals(site))
                .collect(Collectors.toSet());
    for (Member member : state.getMembersList()) {
      status.addNodes(
          buildMemberStatus(
                  member, new NodeId(site, member.getName()), tracker, unreportedGlobalVoters)
              .toBuilder()
              .setSlowResource(SiteStates.getSlowNode(state, member.getName()).getResource()));
    }
    long movingCount =
        tracker.getReports().stream()
            .filter(
                reported ->
                    !reported.matchesPlacement(
                        SiteStates.getPlacedNodes(state, site, reported.group())))
            .count();
    if (!SiteStates.getPlacedNodes(state, site, GroupId.GLOBAL_METADATA)
        .containsAll(unreportedGlobalVoters)) {
      movingCount++;
    }
    long leaderlessCount =
        view.getSiteGroups().stream().filter(group -> tracker.findReport(group) == null).count();
    return status
        .setGlobalFounded(state.getGlobalFounded())
        .setMovingGroupCount((int) movingCount)
        .setLeaderlessGroupCount((int) leaderlessCount)
        .build();
  }

  private static MemberStatus buildMemberStatus(
      Member member, NodeId node, MemberTracker tracker, Set<NodeId> unreportedGlobalVoters) {
    return MemberStatus.newBuilder()
        .setMember(member)
        .setLive(tracker.isLive(node.name()))
        .setReplicaCount(
            countGroups(tracker, reported -> reported.hasMember(node))
                + (unreportedGlobalVoters.contains(node) ? 1 : 0))
        .setLeaderCount(
            countGroups(
                tracker,
                reported ->
                    reported.group().kind() == GroupKind.PARTITION
                        && reported.reporter().equals(node)))
        .setLaggingReplicaCount(countGroups(tracker, reported -> reported.isLagging(node)))
        .build();
  }

  private static PartitionPlacement buildPlacement(int index, @Nullable ReportedGroup reported) {
    PartitionPlacement.Builder placement = PartitionPlacement.newBuilder().setIndex(index);
    if (reported != null) {
      placement.setLeader(reported.reporter().name());
      reported.report().getVotersList().forEach(node -> placement.addVoters(node.getName()));
      reported.report().getLearnersList().forEach(node -> placement.addLearners(node.getName()));
      reported
          .report()
          .getLaggingMembersList()
          .forEach(node -> placement.addLaggingMembers(node.getName()));
    }
    return placement.build();
  }

  private static int countGroups(MemberTracker tracker, Predicate<ReportedGroup> condition) {
    return (int) tracker.getReports().stream().filter(condition).count();
  }
}
