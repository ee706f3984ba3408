package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStatus;
import java.util.function.Predicate;

/** Summarizes a site's placements and heartbeats for operators. */
final class SiteStatusBuilder {
  private SiteStatusBuilder() {}

  static SiteStatus buildStatus(SiteState state, ClusterView view, MemberTracker tracker) {
    String site = view.getLocalNode().site();
    SiteStatus.Builder status =
        SiteStatus.newBuilder().setSite(site).setPartitionCount(view.getPartitionCount());
    for (Member member : state.getMembersList()) {
      status.addNodes(buildMemberStatus(member, new NodeId(site, member.getName()), tracker));
    }
    long movingCount =
        tracker.getReports().stream()
            .filter(
                reported ->
                    !reported.matchesPlacement(
                        SiteStates.getPlacedNodes(state, site, reported.group())))
            .count();
    long leaderlessCount =
        view.getSiteGroups().stream().filter(group -> tracker.findReport(group) == null).count();
    return status
        .setMovingGroupCount((int) movingCount)
        .setLeaderlessGroupCount((int) leaderlessCount)
        .build();
  }

  private static MemberStatus buildMemberStatus(Member member, NodeId node, MemberTracker tracker) {
    return MemberStatus.newBuilder()
        .setMember(member)
        .setLive(tracker.isLive(node.name()))
        .setReplicaCount(countGroups(tracker, reported -> reported.hasMember(node)))
        .setLeaderCount(
            countGroups(
                tracker,
                reported ->
                    reported.group().kind() == GroupKind.PARTITION
                        && reported.reporter().equals(node)))
        .setLaggingReplicaCount(countGroups(tracker, reported -> reported.isLagging(node)))
        .build();
  }

  private static int countGroups(MemberTracker tracker, Predicate<ReportedGroup> condition) {
    return (int) tracker.getReports().stream().filter(condition).count();
  }
}
