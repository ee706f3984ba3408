package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SetMemberStateRequest;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.membership.TakeOverRequest;
import dev.anabranch.protocol.node.InitSiteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Assembles membership, placement and routing on one node. Create it, let the other services use
 * its router, then call {@link #start}. Thread-safe.
 */
public final class Membership {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ReplicaHost replicaHost;
  private final ClusterView view;
  private final LeaderRouter router;
  private final MemberAgent agent;
  private final ElectionWaits electionWaits;
  private final GlobalScopeSurvey scopeSurvey;
  private Predicate<String> isRetiredSite = _ -> false;
  private BooleanSupplier hasLease = () -> true;
  private VoterRegistry voterRegistry = new VoterRegistry() {};

  /** Blocks while it reads the stored site state from {@code disk}. */
  public Membership(
      MembershipOptions options,
      NodeRuntime runtime,
      Disk disk,
      PeerTransport transport,
      ReplicaHost replicaHost)
      throws IOException {
    this.loop = runtime.getControlLoop();
    this.replicaHost = replicaHost;
    this.view = new ClusterView(options, runtime.getClock(), transport.getNetwork());
    this.router = new LeaderRouter(runtime, transport, replicaHost, view);
    this.agent =
        new MemberAgent(
            options,
            runtime,
            transport,
            replicaHost,
            router,
            view,
            disk,
            () -> hasLease.getAsBoolean());
    transport.getNetwork().requireAdmission(agent.getPeerAdmission());
    router.setMetadataLeaderFilter(agent::acceptsMetadataLeader);
    electionWaits = new ElectionWaits(loop, transport, replicaHost, view);
    scopeSurvey =
        new GlobalScopeSurvey(loop, transport, router, view, replicaHost.getFoundingFilter());
    hostController(
        new SiteController.Context(
            options,
            runtime.getClock(),
            runtime.getRandom(),
            runtime.getBackgroundExecutor(),
            transport,
            router,
            view,
            () -> hasLease.getAsBoolean(),
            () -> voterRegistry,
            runtime::halt));
    for (GroupKind kind : GroupKind.values()) {
      hostReconciler(kind, runtime.getClock());
    }
    transport.register(MembershipMethods.TAKE_OVER, (_, request) -> takeOverGroup(request));
    MembershipMetrics.registerGauges(runtime.getMeterRegistry(), view, replicaHost);
  }

  /**
   * Returns the replica count with which the site was founded, or {@code configuredCount} if {@code
   * disk} has no site state. Blocks.
   */
  public static int readReplicaCount(Disk disk, int configuredCount) throws IOException {
    SiteState state = SiteStateFile.readState(disk);
    return state == null ? configuredCount : state.getReplicaCount();
  }

  public GroupRouter getRouter() {
    return router;
  }

  public Topology getTopology() {
    return view;
  }

  /**
   * Call it before {@link #start}. The global group does not wait for the voters of a retired site.
   */
  public void setRetirementCheck(Predicate<String> isRetired) {
    isRetiredSite = isRetired;
  }

  /** Call it before {@link #start}. Only a site with its lease changes its global voters. */
  public void setLeaseCheck(BooleanSupplier leaseCheck) {
    hasLease = leaseCheck;
  }

  /** Call it before {@link #start}. An only site needs a copy to create its metadata again. */
  public void setDirectoryCopyCheck(BooleanSupplier hasDirectoryCopy) {
    agent.setDirectoryCopyCheck(hasDirectoryCopy);
  }

  /** Call it before {@link #start}. */
  public void setVoterRegistry(VoterRegistry registry) {
    voterRegistry = registry;
  }

  /** Founds the local site, unless it exists. Call it only on behalf of an operator. */
  public CompletableFuture<InitSiteResponse> initSite() {
    return Futures.callOnLoop(loop, agent.getFormation()::initSite);
  }

  /** Returns whether this node is empty, and has found no site to join. */
  public boolean awaitsSite() {
    return !agent.getFormation().isFinished();
  }

  /** Starts the local replicas, and joins the site in the background. */
  public void start() {
    replicaHost.start(router);
    loop.execute(agent::start);
    loop.execute(() -> scopeSurvey.start(isRetiredSite));
    loop.execute(electionWaits::logWaits);
  }

  /** Returns whether this node has joined a founded site and its replicas have caught up. */
  public boolean isReady() {
    return agent.isReady();
  }

  /** Returns whether this node is neither evicted for being slow nor cut off from its site. */
  public boolean isHealthy() {
    return !agent.isDisconnected() && !view.isEvicted(view.getLocalNode());
  }

  /** Returns whether a replica may not count yet, after a pause or a cut of this node. */
  public boolean mayBeExcluded() {
    return agent.getPeerContact().mayBeExcluded();
  }

  /** Returns whether this node is cut off from its site. */
  public boolean isDisconnected() {
    return agent.isDisconnected();
  }

  /** Returns the mean rate of leader calls at the site's other nodes when this node joined. */
  public double getPeerCallsPerSecond() {
    return agent.getPeerCallsPerSecond();
  }

  /**
   * While set, the site gives this node no leaders, replicas or rendezvous roles. It still votes.
   */
  public void setWarmingUp(boolean isWarmingUp) {
    agent.setWarmingUp(isWarmingUp);
  }

  /** Leaves the site's live nodes, then transfers the groups that this node leads. */
  public CompletableFuture<Void> transferAllLeadership() {
    return agent
        .announceStop()
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    new LeadershipHandover(loop, replicaHost, view).transferGroups(),
                    awaitNextHeartbeats()));
  }

  /** Says which nodes the leaderless groups of {@code site} wait for. It takes up to 1 s. */
  public CompletableFuture<List<String>> describeElectionWaits(String site) {
    return electionWaits.describeSiteWaits(site);
  }

  public CompletableFuture<SiteStatus> getSiteStatus(String site) {
    return getSiteStatus(router, site);
  }

  public static CompletableFuture<SiteStatus> getSiteStatus(GroupRouter router, String site) {
    return router.callLeader(
        site,
        GroupId.SITE_METADATA,
        MembershipMethods.GET_SITE_STATUS,
        Empty.getDefaultInstance(),
        ADMIN_TIMEOUT);
  }

  /** Lets a restore of all sites that waits for the silent {@code site} proceed without it. */
  public CompletableFuture<Void> abandonSite(String site) {
    return agent.getGlobalFounding().abandonSite(site);
  }

  /** Commits the state of {@code node}. Replicas then move in the background. */
  public CompletableFuture<SiteStatus> setMemberState(NodeId node, MemberState state) {
    SetMemberStateRequest request =
        SetMemberStateRequest.newBuilder().setName(node.name()).setState(state).build();
    return router.callLeader(
        node.site(),
        GroupId.SITE_METADATA,
        MembershipMethods.SET_MEMBER_STATE,
        request,
        ADMIN_TIMEOUT);
  }

  /** Other nodes send task offers here until their next heartbeat tells them of the stop. */
  private CompletableFuture<Void> awaitNextHeartbeats() {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    boolean hasPeers = view.getNodes(view.getLocalNode().site()).size() > 1;
    loop.schedule(
        MemberAgent.HEARTBEAT_INTERVAL.multipliedBy(hasPeers ? 2 : 0),
        () -> elapsed.complete(null));
    return elapsed;
  }

  private CompletableFuture<Empty> takeOverGroup(TakeOverRequest request) {
    GroupId group = WireNames.decodeGroup(request.getGroup(), view.getPartitionCount());
    return replicaHost
        .takeOverLeadership(group, request.getTerm())
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private void hostController(SiteController.Context context) {
    LeaderEndpoint<SiteController> endpoint =
        router.hostService(
            GroupKind.SITE_METADATA, session -> SiteController.loadController(session, context));
    endpoint.register(MembershipMethods.HEARTBEAT, SiteController::handleHeartbeat);
    endpoint.register(MembershipMethods.SET_MEMBER_STATE, SiteController::setMemberState);
    endpoint.register(
        MembershipMethods.GET_SITE_STATUS, (controller, _) -> controller.getSiteStatus());
  }

  private void hostReconciler(GroupKind kind, NodeClock clock) {
    LeaderEndpoint<GroupReconciler> endpoint =
        router.hostService(
            kind,
            session ->
                CompletableFuture.completedFuture(
                    new GroupReconciler(
                        session.getGroupId(),
                        replicaHost,
                        clock,
                        view.getLocalNode(),
                        voterRegistry)));
    endpoint.register(MembershipMethods.getReconcileMethod(kind), GroupReconciler::reconcileGroup);
  }
}
