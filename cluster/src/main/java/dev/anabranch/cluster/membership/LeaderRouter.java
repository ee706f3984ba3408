package dev.anabranch.cluster.membership;

import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaListener;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.FindLeaderRequest;
import dev.anabranch.protocol.membership.FindLeaderResponse;
import dev.anabranch.protocol.membership.LeaderAnnouncement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GroupRouter}: it connects the sessions of local replicas to the hosted services, and
 * keeps a {@link GroupRoute} for each group that this node calls.
 *
 * <p>A new leader announces itself to its site. Other sites, and nodes that missed the
 * announcement, find it by probing. Routing affects only latency: a node without an open session
 * refuses requests.
 */
final class LeaderRouter implements GroupRouter, ReplicaListener {
  private final NodeRuntime runtime;
  private final PeerTransport transport;
  private final ReplicaHost replicaHost;
  private final ClusterView view;
  private final NodeId localNode;
  private final List<HostedService<?>> services = new CopyOnWriteArrayList<>();

  /** Per site, the routes to its partitions in index order, then to its metadata group. */
  private final Map<String, List<GroupRoute>> routesBySite = new LinkedHashMap<>();

  private final GroupRoute globalRoute;
  private final LongAdder callCount = new LongAdder();
  private final Map<GroupId, Long> epochsByLedGroup = new ConcurrentHashMap<>();
  private volatile Predicate<NodeId> metadataLeaderFilter = _ -> true;

  LeaderRouter(
      NodeRuntime runtime, PeerTransport transport, ReplicaHost replicaHost, ClusterView view) {
    this.runtime = runtime;
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.view = view;
    this.localNode = view.getLocalNode();
    for (String site : view.getSites()) {
      routesBySite.put(
          site, view.getSiteGroups().stream().map(group -> createRoute(site, group)).toList());
    }
    this.globalRoute = createRoute(localNode.site(), GroupId.GLOBAL_METADATA);
    transport.subscribe(MembershipMethods.ANNOUNCE_LEADER, this::handleAnnouncement);
    transport.register(
        MembershipMethods.FIND_LEADER,
        (caller, request) -> CompletableFuture.completedFuture(handleProbe(caller, request)));
    transport.addDisconnectListener((peer, _) -> suspectNode(peer));
  }

  @Override
  public <L extends GroupLeader> LeaderEndpoint<L> hostService(
      GroupKind kind, Function<LeaderSession, CompletableFuture<L>> factory) {
    HostedService<L> service =
        new HostedService<>(
            kind, factory, runtime, transport, replicaHost, view.getPartitionCount(), callCount);
    services.add(service);
    return service;
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      String site, GroupId group, PeerMethod<Q, R> method, Q request, Duration timeout) {
    long deadlineNanos = runtime.getClock().getMonotonicNanos() + timeout.toNanos();
    RoutedCall<Q, R> call = new RoutedCall<>(method, request, deadlineNanos);
    callCount.increment();
    getRoute(site, group).sendCall(call);
    return call.getResult();
  }

  @Override
  public @Nullable NodeId findLeader(String site, GroupId group) {
    return getRoute(site, group).findLeader();
  }

  @Override
  public void handleSessionOpened(LeaderSession session) {
    epochsByLedGroup.put(session.getGroupId(), session.getEpoch());
    services.forEach(service -> service.handleSessionOpened(session));
    LeaderAnnouncement announcement =
        LeaderAnnouncement.newBuilder()
            .setGroup(WireNames.encodeGroup(session.getGroupId()))
            .setEpoch(session.getEpoch())
            .build();
    for (NodeId node : view.listRecipients(session.getGroupId())) {
      transport.send(node, MembershipMethods.ANNOUNCE_LEADER, announcement);
    }
  }

  @Override
  public void handleSessionClosed(LeaderSession session) {
    epochsByLedGroup.remove(session.getGroupId());
    getRoute(localNode.site(), session.getGroupId()).suspectLeader(localNode);
    services.reversed().forEach(service -> service.handleSessionClosed(session));
  }

  @Override
  public void handleStatusChanged(ReplicaStatus status) {
    view.updateReplicaStatus(status);
  }

  /** The metadata groups do not wait, because the site's lease needs their leaders. */
  @Override
  public boolean defersCampaign(GroupId group, List<NodeId> voters) {
    return group.kind() == GroupKind.PARTITION
        && view.isEvicted(view.getLocalNode())
        && voters.stream()
            .anyMatch(voter -> view.getLiveNodes().contains(voter) && !view.isEvicted(voter));
  }

  /** Returns the number of calls that this node has sent to leaders or served as one. */
  long getCallCount() {
    return callCount.sum();
  }

  /** Ignores the announcements of site metadata leaders that fail {@code filter}. */
  void setMetadataLeaderFilter(Predicate<NodeId> filter) {
    metadataLeaderFilter = filter;
  }

  /** Returns whether this node has an open session of {@code group}. */
  boolean isLeader(GroupId group) {
    return epochsByLedGroup.containsKey(group);
  }

  private GroupRoute createRoute(String site, GroupId group) {
    return new GroupRoute(
        site, group, () -> view.getLeaderCandidates(site, group), runtime, transport);
  }

  private GroupRoute getRoute(String site, GroupId group) {
    if (group.kind() == GroupKind.GLOBAL_METADATA) {
      return globalRoute;
    }
    List<GroupRoute> routes = routesBySite.get(site);
    if (routes == null) {
      throw new ApiException(Code.INVALID_ARGUMENT, "unknown site " + site);
    }
    return group.kind() == GroupKind.PARTITION ? routes.get(group.index()) : routes.getLast();
  }

  private void handleAnnouncement(NodeId leader, LeaderAnnouncement announcement) {
    view.recordContact(leader);
    GroupId group = WireNames.decodeGroup(announcement.getGroup(), view.getPartitionCount());
    if (group.equals(GroupId.SITE_METADATA) && !metadataLeaderFilter.test(leader)) {
      return;
    }
    getRoute(leader.site(), group).confirmLeader(leader, announcement.getEpoch());
    if (group.kind() == GroupKind.PARTITION && leader.site().equals(localNode.site())) {
      services.forEach(service -> service.handleRemoteSession(group, announcement.getEpoch()));
    }
  }

  private FindLeaderResponse handleProbe(NodeId caller, FindLeaderRequest request) {
    view.recordContact(caller);
    GroupId group = WireNames.decodeGroup(request.getGroup(), view.getPartitionCount());
    FindLeaderResponse.Builder response = FindLeaderResponse.newBuilder();
    Long epoch = epochsByLedGroup.get(group);
    if (epoch != null) {
      return response.setLeader(WireNames.encodeNode(localNode)).setEpoch(epoch).build();
    }
    ReplicaStatus status = view.findReplicaStatus(group);
    NodeId hint =
        status != null && status.leader() != null
            ? status.leader()
            : findLeader(localNode.site(), group);
    if (hint != null && !hint.equals(localNode)) {
      response.setLeader(WireNames.encodeNode(hint)).setLeaderAddress(view.getPeerAddress(hint));
    }
    return response.build();
  }

  private void suspectNode(NodeId node) {
    globalRoute.suspectLeader(node);
    routesBySite.getOrDefault(node.site(), List.of()).forEach(route -> route.suspectLeader(node));
  }
}
