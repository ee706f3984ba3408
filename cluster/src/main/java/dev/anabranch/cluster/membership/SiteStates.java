package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.NodeName;
import dev.anabranch.protocol.membership.Placement;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStateOrBuilder;
import dev.anabranch.protocol.membership.SlowNode;
import dev.anabranch.protocol.membership.SlowResource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pure functions of a {@link SiteState}. */
final class SiteStates {
  static final int GLOBAL_VOTERS_PER_SITE = 3;

  private SiteStates() {}

  /**
   * Returns the first state of the local site. Nodes with equal node lists compute equal states.
   */
  static SiteState createFoundingState(MembershipOptions options) {
    List<Member> members = options.getConfiguredMembers(options.localNode().site());
    SiteState.Builder state =
        SiteState.newBuilder()
            .setVersion(1)
            .setFounding(true)
            .setReplicaCount(options.replicaCount())
            .addAllMembers(members)
            .addAllPartitions(
                PlacementPlanner.planNewPartitions(
                    members, options.partitionCount(), options.replicaCount()));
    if (!options.restore().getBackupId().isEmpty()) {
      state.setRestore(options.restore());
    }
    int voterCount =
        options.sites().size() == 1 ? getMetadataVoterCount(state) : GLOBAL_VOTERS_PER_SITE;
    for (SiteMembers site : options.sites()) {
      List<String> voters =
          PlacementPlanner.planMetadataVoters(
              options.getConfiguredMembers(site.getSite()), List.of(), voterCount);
      state.addAllGlobalFounders(WireNames.encodeNodes(createNodeIds(site.getSite(), voters)));
    }
    return updatePlacements(state.build());
  }

  /** Returns {@code state} with the placements that suit its members. */
  static SiteState updatePlacements(SiteState state) {
    List<Member> members = state.getMembersList();
    int voterCount = getMetadataVoterCount(state);
    List<String> voters =
        PlacementPlanner.planMetadataVoters(
            members, state.getMetadata().getNodesList(), voterCount);
    return replacePlacements(
        state.toBuilder().setMetadata(Placement.newBuilder().addAllNodes(voters)).build(),
        PlacementPlanner.planPartitions(
            members, state.getPartitionsList(), state.getReplicaCount()));
  }

  /** Returns {@code state} with {@code placements}, and with their leaving and unrecorded nodes. */
  static SiteState replacePlacements(SiteState state, List<Placement> placements) {
    SiteState.Builder planned = state.toBuilder();
    for (int index = 0; index < placements.size(); index++) {
      Placement previous = state.getPartitions(index);
      Placement placement = replaceLeavingNodes(placements.get(index), streamNodes(previous));
      planned.setPartitions(index, MoveRecords.addUnrecordedNodes(placement, previous));
    }
    return planned.build();
  }

  /** Returns {@code placement} with those {@code memberNames} as leaving that it does not place. */
  static Placement replaceLeavingNodes(Placement placement, Stream<String> memberNames) {
    List<String> names =
        memberNames.filter(name -> !placement.getNodesList().contains(name)).sorted().toList();
    return placement.toBuilder().clearLeavingNodes().addAllLeavingNodes(names).build();
  }

  /** Returns the placed and the leaving nodes of {@code partition}. */
  static List<NodeId> listPossibleMembers(SiteState state, String site, GroupId partition) {
    return createNodeIds(site, streamNodes(state.getPartitions(partition.index())).toList());
  }

  static Stream<String> streamNodes(Placement placement) {
    return Stream.concat(
        placement.getNodesList().stream(), placement.getLeavingNodesList().stream());
  }

  /** Returns the nodes of {@code site} that should vote in {@code group}. */
  static List<NodeId> getPlacedNodes(SiteState state, String site, GroupId group) {
    List<String> metadataVoters = state.getMetadata().getNodesList();
    return createNodeIds(
        site,
        switch (group.kind()) {
          case PARTITION -> state.getPartitions(group.index()).getNodesList();
          case SITE_METADATA -> metadataVoters;
          case GLOBAL_METADATA ->
              metadataVoters.stream()
                  .sorted(Comparator.comparing(name -> isDead(state, name)))
                  .limit(getGlobalVoterLimit(state))
                  .toList();
        });
  }

  /**
   * Returns the most global voters that a site can have, so that the loss of any minority of the
   * sites leaves a majority of the voters. Sites of three, one and one nodes have one each. The
   * only site has no other voters to rely on, so it tolerates as many lost nodes as its partitions.
   */
  private static int getGlobalVoterLimit(SiteState state) {
    if (state.getRemoteSitesCount() == 0
        && state.getGlobalFoundersList().stream().map(NodeName::getSite).distinct().count() == 1) {
      return getMetadataVoterCount(state);
    }
    List<Long> nodeCounts =
        Stream.concat(
                Stream.of(state.getMembersList()),
                state.getRemoteSitesList().stream().map(SiteMembers::getMembersList))
            .map(members -> Math.max(1, members.stream().filter(SiteStates::canVote).count()))
            .sorted(Comparator.reverseOrder())
            .toList();
    int lostSiteCount = (nodeCounts.size() - 1) / 2;
    for (int limit = GLOBAL_VOTERS_PER_SITE; limit > 1; limit--) {
      long lostVoterCount = countVoters(nodeCounts.subList(0, lostSiteCount), limit);
      if (2 * lostVoterCount < countVoters(nodeCounts, limit)) {
        return limit;
      }
    }
    return 1;
  }

  private static int getMetadataVoterCount(SiteStateOrBuilder state) {
    return Math.max(GLOBAL_VOTERS_PER_SITE, state.getReplicaCount());
  }

  private static boolean isDead(SiteState state, String name) {
    Member member = findMember(state, name);
    return member != null && member.getState() == MemberState.MEMBER_STATE_DEAD;
  }

  private static boolean canVote(Member member) {
    return member.getState() != MemberState.MEMBER_STATE_REMOVED;
  }

  private static long countVoters(List<Long> nodeCounts, int limit) {
    return nodeCounts.stream().mapToLong(nodeCount -> Math.min(nodeCount, limit)).sum();
  }

  static @Nullable Member findMember(SiteState state, String name) {
    return state.getMembersList().stream()
        .filter(member -> member.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns {@code state} with {@code member} added, or replacing the member of its name. */
  static SiteState putMember(SiteState state, Member member) {
    Map<String, Member> members = new TreeMap<>();
    state.getMembersList().forEach(existing -> members.put(existing.getName(), existing));
    members.put(member.getName(), member);
    return state.toBuilder().clearMembers().addAllMembers(members.values()).build();
  }

  /** Returns the entry of the node {@code name}. That of a healthy node has no evictions. */
  static SlowNode getSlowNode(SiteState state, String name) {
    for (SlowNode node : state.getSlowNodesList()) {
      if (node.getName().equals(name)) {
        return node;
      }
    }
    return SlowNode.newBuilder().setName(name).build();
  }

  static boolean isEvicted(SiteState state, String name) {
    return getSlowNode(state, name).getResource() != SlowResource.SLOW_RESOURCE_NONE;
  }

  /** Returns {@code state} with the entry {@code node}, which is omitted if it has no evictions. */
  static SiteState putSlowNode(SiteState state, SlowNode node) {
    Map<String, SlowNode> nodes = new TreeMap<>();
    state.getSlowNodesList().forEach(existing -> nodes.put(existing.getName(), existing));
    nodes.put(node.getName(), node);
    nodes.values().removeIf(entry -> entry.getEvictionCount() == 0);
    return state.toBuilder().clearSlowNodes().addAllSlowNodes(nodes.values()).build();
  }

  static List<NodeId> createNodeIds(String site, List<String> names) {
    return names.stream().map(name -> new NodeId(site, name)).toList();
  }
}
