package dev.anabranch.cluster.membership;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.protocol.membership.HeartbeatResponse;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Topology}: the configuration at first, then what the site metadata leader and the
 * local replicas report. Any thread can read it. It is updated on the control loop, except for
 * replica statuses.
 */
final class ClusterView implements Topology {
  /** Covers the time until the site metadata leader's list of live nodes reflects a disconnect. */
  private static final Duration SUSPICION_DURATION = Duration.ofSeconds(2);

  private final MembershipOptions options;
  private final NodeClock clock;
  private final PeerNetwork network;
  private final String localSite;
  private final List<String> sites;
  private final List<GroupId> siteGroups;
  private final Map<GroupId, ReplicaStatus> replicaStatuses = new ConcurrentHashMap<>();
  private final Map<NodeId, Long> disconnectNanosByNode = new HashMap<>();
  private final Set<NodeId> contactNodes = new ConcurrentSkipListSet<>();
  private final Set<String> abandonedSites = new ConcurrentSkipListSet<>();
  private volatile SiteState state;
  private volatile boolean hasSiteState;
  private volatile ImmutableMap<String, List<NodeId>> nodesBySite;
  private volatile List<NodeId> reportedLiveNodes;
  private volatile List<NodeId> liveNodes;
  private volatile List<NodeId> servingNodes;
  private volatile List<String> fullDiskNodes = List.of();
  private volatile List<NodeId> reportingNodes = List.of();
  private volatile List<NodeId> reportedGlobalVoters = List.of();

  ClusterView(MembershipOptions options, NodeClock clock, PeerNetwork network) {
    this.options = options;
    this.clock = clock;
    this.network = network;
    this.localSite = options.localNode().site();
    this.sites = options.sites().stream().map(SiteMembers::getSite).toList();
    this.siteGroups =
        Stream.concat(
                IntStream.range(0, options.partitionCount()).mapToObj(GroupId::forPartition),
                Stream.of(GroupId.SITE_METADATA))
            .toList();
    this.state = SiteStates.createFoundingState(options);
    this.nodesBySite = listNodesBySite(options, state);
    this.reportedLiveNodes = nodesBySite.getOrDefault(localSite, List.of());
    this.liveNodes = reportedLiveNodes;
    this.servingNodes = reportedLiveNodes;
  }

  @Override
  public NodeId getLocalNode() {
    return options.localNode();
  }

  @Override
  public List<String> getSites() {
    return sites;
  }

  @Override
  public int getPartitionCount() {
    return options.partitionCount();
  }

  @Override
  public List<NodeId> getNodes(String site) {
    return nodesBySite.getOrDefault(site, List.of());
  }

  @Override
  public List<NodeId> getLiveNodes() {
    return liveNodes;
  }

  @Override
  public List<NodeId> getServingNodes() {
    return servingNodes;
  }

  @Override
  public boolean isEvicted(NodeId node) {
    return state.getSlowNodesCount() > 0 && SiteStates.isEvicted(state, node.name());
  }

  @Override
  public List<NodeId> getMetadataVoters() {
    ReplicaStatus status = replicaStatuses.get(GroupId.SITE_METADATA);
    return status == null ? List.of() : ImmutableList.sortedCopyOf(status.voters());
  }

  @Override
  public List<String> getFullDiskNodes() {
    return fullDiskNodes;
  }

  @Override
  public MoveRecord getMoveRecord() {
    return state.getMoveRecord();
  }

  @Override
  public List<NodeId> getReportingNodes() {
    return reportingNodes;
  }

  @Override
  public List<NodeId> getGlobalVoters() {
    ReplicaStatus status = replicaStatuses.get(GroupId.GLOBAL_METADATA);
    List<NodeId> voters =
        status != null && !status.voters().isEmpty() ? status.voters() : reportedGlobalVoters;
    return ImmutableList.sortedCopyOf(
        voters.isEmpty() ? WireNames.decodeNodes(state.getGlobalFoundersList()) : voters);
  }

  /** Returns the partitions in index order, then the site metadata group. */
  List<GroupId> getSiteGroups() {
    return siteGroups;
  }

  /** Returns the latest known state; before the site is formed, the one to found it with. */
  SiteState getState() {
    return state;
  }

  @Nullable ReplicaStatus findReplicaStatus(GroupId group) {
    return replicaStatuses.get(group);
  }

  /** Returns the address that {@code node} has registered, or an empty string. */
  String getPeerAddress(NodeId node) {
    if (!hasSiteState) {
      // The initial state has this node's configured addresses, which can be those of proxies.
      return "";
    }
    SiteState current = state;
    Stream<Member> members =
        node.site().equals(localSite)
            ? current.getMembersList().stream()
            : current.getRemoteSitesList().stream()
                .filter(site -> site.getSite().equals(node.site()))
                .flatMap(site -> site.getMembersList().stream());
    return members
        .filter(member -> member.getName().equals(node.name()))
        .map(Member::getPeerAddress)
        .findFirst()
        .orElse("");
  }

  /** Any thread can call this. */
  void recordContact(NodeId node) {
    if (node.site().equals(localSite)) {
      contactNodes.add(node);
    }
  }

  /** Any thread can call this. See {@link GlobalFounding#abandonSite}. */
  void recordAbandonedSite(String site) {
    abandonedSites.add(site);
  }

  List<String> listAbandonedSites() {
    return List.copyOf(abandonedSites);
  }

  /** Returns the founders of the global group, without those of abandoned sites. */
  List<NodeId> listGlobalFounders() {
    return WireNames.decodeNodes(state.getGlobalFoundersList()).stream()
        .filter(node -> !abandonedSites.contains(node.site()))
        .toList();
  }

  /** Returns the nodes of the local site that have announced or sought a leader at this node. */
  List<NodeId> getContactNodes() {
    return List.copyOf(contactNodes);
  }

  /** Returns the nodes to ask for a group's leader, the best informed first. */
  List<NodeId> getLeaderCandidates(String site, GroupId group) {
    Set<NodeId> candidates = new LinkedHashSet<>();
    if (group.kind() == GroupKind.GLOBAL_METADATA || site.equals(localSite)) {
      candidates.addAll(SiteStates.getPlacedNodes(state, localSite, group));
    }
    candidates.addAll(
        group.kind() == GroupKind.GLOBAL_METADATA ? getGlobalVoters() : getNodes(site));
    return List.copyOf(candidates);
  }

  /**
   * Includes the configured nodes and the global voters, which are the members after a site is
   * founded anew.
   */
  List<NodeId> getKnownAndConfiguredNodes(String site) {
    Set<NodeId> nodes = new TreeSet<>(getNodes(site));
    options
        .getConfiguredMembers(site)
        .forEach(member -> nodes.add(new NodeId(site, member.getName())));
    getGlobalVoters().stream().filter(voter -> voter.site().equals(site)).forEach(nodes::add);
    return List.copyOf(nodes);
  }

  /** Returns the nodes that a new local leader of {@code group} announces itself to. */
  Set<NodeId> listRecipients(GroupId group) {
    Set<NodeId> audience = new TreeSet<>(getNodes(localSite));
    audience.addAll(reportedLiveNodes);
    audience.add(getLocalNode());
    if (group.kind() == GroupKind.GLOBAL_METADATA) {
      nodesBySite.values().forEach(audience::addAll);
    }
    return audience;
  }

  void updateState(SiteState newState) {
    learnAddresses(localSite, newState.getMembersList());
    newState
        .getRemoteSitesList()
        .forEach(site -> learnAddresses(site.getSite(), site.getMembersList()));
    nodesBySite = listNodesBySite(options, newState);
    state = newState;
    hasSiteState = true;
  }

  void updateFromHeartbeat(HeartbeatResponse response) {
    reportedLiveNodes = SiteStates.createNodeIds(localSite, response.getLiveNodesList());
    fullDiskNodes = response.getFullDiskNodesList();
    if (response.getGlobalVotersCount() > 0) {
      reportedGlobalVoters = WireNames.decodeNodes(response.getGlobalVotersList());
    }
    refreshLiveNodes();
  }

  void setReportingNodes(List<NodeId> nodes) {
    reportingNodes = nodes;
  }

  void updateReplicaStatus(ReplicaStatus status) {
    replicaStatuses.put(status.group(), status);
  }

  void removeReplicaStatus(GroupId group) {
    replicaStatuses.remove(group);
  }

  void suspectNode(NodeId node) {
    if (reportedLiveNodes.contains(node)) {
      disconnectNanosByNode.put(node, clock.getMonotonicNanos());
      refreshLiveNodes();
    }
  }

  /** The list is never empty, and is replaced only when its content changes. */
  void refreshLiveNodes() {
    long nowNanos = clock.getMonotonicNanos();
    disconnectNanosByNode
        .values()
        .removeIf(nanos -> nowNanos - nanos > SUSPICION_DURATION.toNanos());
    List<NodeId> nodes =
        reportedLiveNodes.stream()
            .filter(node -> !disconnectNanosByNode.containsKey(node))
            .toList();
    if (!nodes.equals(liveNodes)) {
      liveNodes = nodes.isEmpty() ? List.of(getLocalNode()) : nodes;
    }
    List<NodeId> healthyNodes = liveNodes.stream().filter(node -> !isEvicted(node)).toList();
    servingNodes = healthyNodes.isEmpty() ? liveNodes : healthyNodes;
  }

  private void learnAddresses(String site, List<Member> members) {
    members.forEach(
        member ->
            network.learnAddress(new NodeId(site, member.getName()), member.getPeerAddress()));
  }

  private static ImmutableMap<String, List<NodeId>> listNodesBySite(
      MembershipOptions options, SiteState state) {
    Map<String, List<Member>> membersBySite = new LinkedHashMap<>();
    options.sites().forEach(site -> membersBySite.put(site.getSite(), site.getMembersList()));
    state
        .getRemoteSitesList()
        .forEach(site -> membersBySite.put(site.getSite(), site.getMembersList()));
    membersBySite.put(options.localNode().site(), state.getMembersList());
    ImmutableMap.Builder<String, List<NodeId>> nodes = ImmutableMap.builder();
    membersBySite.forEach(
        (site, members) ->
            nodes.put(
                site,
                members.stream()
                    .filter(member -> member.getState() != MemberState.MEMBER_STATE_REMOVED)
                    .map(member -> new NodeId(site, member.getName()))
                    .sorted()
                    .toList()));
    return nodes.buildOrThrow();
  }
}
