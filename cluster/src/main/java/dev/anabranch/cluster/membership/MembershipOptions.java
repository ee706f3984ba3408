package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.RestoreInfo;
import dev.anabranch.protocol.membership.SiteMembers;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * The configured deployment, as one node sees it.
 *
 * @param sites in the order of their indexes; the local site's members include the local node
 * @param replicaCount applies when the site is founded
 * @param deadNodeTimeout how long a node can be silent before its replicas are rebuilt elsewhere
 * @param restore the backup with which this node has started, or the default instance
 */
public record MembershipOptions(
    NodeId localNode,
    List<SiteMembers> sites,
    int partitionCount,
    int replicaCount,
    Duration deadNodeTimeout,
    RestoreInfo restore) {

  List<Member> getConfiguredMembers(String site) {
    return sites.stream()
        .filter(candidate -> candidate.getSite().equals(site))
        .flatMap(candidate -> candidate.getMembersList().stream())
        .sorted(Comparator.comparing(Member::getName))
        .toList();
  }

  Member getLocalMember() {
    return getConfiguredMembers(localNode.site()).stream()
        .filter(member -> member.getName().equals(localNode.name()))
        .findFirst()
        .orElseThrow();
  }
}
