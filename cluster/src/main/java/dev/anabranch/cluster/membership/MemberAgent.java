package dev.anabranch.cluster.membership;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.GroupReport;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.HeartbeatResponse;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.SiteState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's side of membership. It founds or joins the site, reports to the {@link
 * SiteController} in heartbeats, and applies the answers. Runs on the control loop.
 *
 * <p>The last known {@link SiteState} is kept on disk, so that a restarted node can reach members
 * that its configuration does not list.
 */
final class MemberAgent {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(MemberAgent.class);
  private static final Duration STARTUP_HEARTBEAT_INTERVAL = Duration.ofMillis(100);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration DISCONNECTION_TIMEOUT = HEARTBEAT_INTERVAL.plus(HEARTBEAT_TIMEOUT);

  /** Bounds the wait for the global group, so that a node of an isolated site becomes ready. */
  private static final Duration GLOBAL_ADMISSION_TIMEOUT = Duration.ofSeconds(3);

  /** A node that reaches no other node of its site must still vote in the global group. */
  private static final Duration FOUNDING_CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  private final MembershipOptions options;
  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Transport transport;
  private final ReplicaHost replicaHost;
  private final LeaderRouter router;
  private final ClusterView view;
  private final Disk disk;
  private final SiteStateFile stateFile;
  private final GlobalFounding globalFounding;
  private final ControllerLink controllerLink;
  private final LocalIdentity identity;
  private final SiteFormation formation;
  private final NodeId localNode;
  private final NodeClock clock;
  private final PerformanceProbe probe;
  private long joinNanos;
  private volatile long lastRemoteResponseNanos;
  private volatile boolean formed;
  private volatile boolean ready;
  private volatile boolean stopping;

  /** Ends the effect of {@code --accept-data-loss}, which must not cover a later loss. */
  private boolean hasHadAllPartitions;

  private final BooleanSupplier hasLease;
  private volatile boolean hasReachedController;
  private BooleanSupplier hasDirectoryCopy = () -> false;
  private volatile boolean hasHadLease;

  private volatile boolean warmingUp;
  private volatile double peerCallsPerSecond;

  MemberAgent(
      MembershipOptions options,
      NodeRuntime runtime,
      Transport transport,
      ReplicaHost replicaHost,
      LeaderRouter router,
      ClusterView view,
      Disk disk,
      BooleanSupplier hasLease)
      throws IOException {
    this.hasLease = hasLease;
    this.options = options;
    this.runtime = runtime;
    this.loop = runtime.getControlLoop();
    this.clock = runtime.getClock();
    this.probe = new PerformanceProbe(runtime, transport, replicaHost, view, router::getCallCount);
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.router = router;
    this.view = view;
    this.disk = disk;
    this.stateFile = new SiteStateFile(runtime, disk);
    this.localNode = options.localNode();
    this.globalFounding = new GlobalFounding(runtime, transport, view, options.restore());
    this.controllerLink = new ControllerLink(runtime, transport, replicaHost, view);
    this.identity =
        new LocalIdentity(
            runtime,
            view,
            replicaHost,
            stateFile,
            () -> router.isLeader(GroupId.SITE_METADATA),
            hasLease);
    SiteState storedState = stateFile.readState();
    if (storedState != null) {
      if (!storedState.getFounding() && storedState.getFoundingId() == 0) {
        storedState =
            storedState.toBuilder().setFoundingId(SiteController.UPGRADED_FOUNDING_ID).build();
      }
      view.updateState(storedState);
      identity.adoptState(storedState);
      replicaHost
          .getFoundingFilter()
          .setConfirmed(storedState.getFoundingId() == 0 || storedState.getMembersCount() == 1);
      formed = true;
    }
    replicaHost.getFoundingFilter().setPlacements(this::findPossibleMembers);
    this.formation =
        new SiteFormation(
            loop,
            transport,
            view,
            formed,
            state -> globalFounding.checkRestore(state, () -> formSite(state)));
    transport.register(
        MembershipMethods.DESCRIBE_SITE,
        (_, request) -> CompletableFuture.supplyAsync(() -> describeSite(request), loop));
    transport.subscribe(
        MembershipMethods.REQUEST_HEARTBEAT, (_, _) -> loop.execute(this::sendEarlyHeartbeat));
    transport.subscribe(
        MembershipMethods.ABANDON_SITE,
        (_, request) -> view.recordAbandonedSite(request.getSite()));
    transport.addDisconnectListener(
        (peer, trafficClass) -> {
          if (trafficClass == TrafficClass.CONTROL) {
            loop.execute(() -> view.suspectNode(peer));
          }
        });
  }

  void start() {
    if (formed) {
      loop.schedule(
          FOUNDING_CONFIRMATION_TIMEOUT, () -> replicaHost.getFoundingFilter().setConfirmed(true));
      joinSite();
    }
    formation.pollNodes();
  }

  private void formSite(SiteState state) {
    adoptState(state);
    formed = true;
    joinSite();
  }

  SiteFormation getFormation() {
    return formation;
  }

  PeerAdmission getPeerAdmission() {
    return identity;
  }

  /** Returns whether the site is founded, knows this node, and its replicas here have caught up. */
  boolean isReady() {
    return ready && !stopping;
  }

  /**
   * Returns whether this node is cut off from its site or its controller. Missing responses alone
   * can mean an election, and failed pings alone that some peers have died.
   */
  boolean isDisconnected() {
    return controllerLink.isCut()
        || (probe.arePeersUnreachable()
            && clock.getMonotonicNanos() - lastRemoteResponseNanos
                > DISCONNECTION_TIMEOUT.toNanos());
  }

  PeerContact getPeerContact() {
    return probe.getPeerContact();
  }

  /**
   * A node whose metadata leaders have never obtained a lease can belong to a second group of
   * former nodes. It must not follow the current leader of its site, whose lease would let the
   * partitions of that group serve. Any thread can call this.
   */
  boolean acceptsMetadataLeader(NodeId leader) {
    return !hasReachedController
        || hasHadLease
        || view.getState().getMetadata().getNodesList().contains(leader.name());
  }

  GlobalFounding getGlobalFounding() {
    return globalFounding;
  }

  double getPeerCallsPerSecond() {
    return peerCallsPerSecond;
  }

  void setWarmingUp(boolean isWarmingUp) {
    warmingUp = isWarmingUp;
  }

  /** Tells the controller to send no more leaders or polls to this node. */
  CompletableFuture<Void> announceStop() {
    stopping = true;
    return sendHeartbeat();
  }

  private DescribeSiteResponse describeSite(DescribeSiteRequest request) {
    SiteState state = view.getState();
    ReplicaStatus globalStatus = view.findReplicaStatus(GroupId.GLOBAL_METADATA);
    return DescribeSiteResponse.newBuilder()
        .setFormed(formed)
        .setReachesController(controllerLink.isEstablished())
        .setGlobalLearner(globalStatus != null && globalStatus.learners().contains(localNode))
        .setLacksMetadataReplica(
            replicaHost.getStatuses().stream()
                .noneMatch(
                    status -> listLosableGroups().contains(status.group()) && !status.isEmpty()))
        .setAcceptsMetadataLoss(acceptsMetadataLoss())
        .addAllAbandonedSites(view.listAbandonedSites())
        .setState(
            request.getIncludeState()
                ? state
                : SiteState.newBuilder().addAllMembers(state.getMembersList()).build())
        .build();
  }

  void setDirectoryCopyCheck(BooleanSupplier check) {
    hasDirectoryCopy = check;
  }

  private boolean acceptsMetadataLoss() {
    return replicaHost.acceptsDataLoss() && !hasReachedController;
  }

  /** A deployment of one site loses its global group together with the site's. */
  private List<GroupId> listLosableGroups() {
    return view.getSites().size() > 1
        ? List.of(GroupId.SITE_METADATA)
        : List.of(GroupId.GLOBAL_METADATA, GroupId.SITE_METADATA);
  }

  private void recreateGroup(GroupId group) {
    logFailure("create", group, replicaHost.recreateGroup(group));
  }

  /**
   * Founding a group again is harmless only until it has had a leader. The only node that a site
   * has ever had does so at every start, which is how its host detects a replica that has lost its
   * store.
   */
  private void joinSite() {
    SiteState state = view.getState();
    boolean alone = state.getMembersCount() == 1;
    String backupId = state.getRestore().getBackupId();
    boolean hasOtherBackup =
        state.getFounding() && !backupId.equals(options.restore().getBackupId());
    if (hasOtherBackup) {
      LOG.warn(
          "Site {} is being founded {}. That waits until this node starts in the same way",
          localNode.site(),
          backupId.isEmpty()
              ? "without --restore-from"
              : "with --restore-from and the backup " + backupId);
    }
    if (state.getFounding() || alone) {
      view.getSiteGroups().stream()
          .filter(group -> !hasOtherBackup || group.kind() == GroupKind.SITE_METADATA)
          .forEach(group -> bootstrapGroup(group, getPlacedNodes(group)));
    }
    if (!hasOtherBackup
        && (!state.getGlobalFounded() || (alone && state.getGlobalFoundersCount() == 1))) {
      globalFounding.orderFounders(founders -> bootstrapGroup(GroupId.GLOBAL_METADATA, founders));
    }
    lastRemoteResponseNanos = clock.getMonotonicNanos();
    joinNanos = lastRemoteResponseNanos;
    probe.start();
    runHeartbeats();
    new LostMetadataSurvey(
            loop, transport, view, this::acceptsMetadataLoss, hasDirectoryCopy, this::adoptState)
        .pollMembers(() -> listLosableGroups().forEach(this::recreateGroup));
  }

  private void bootstrapGroup(GroupId group, List<NodeId> founders) {
    if (founders.contains(localNode)) {
      logFailure("found", group, replicaHost.createGroup(group, founders));
    }
  }

  private void runHeartbeats() {
    view.refreshLiveNodes();
    Futures.runOnSuccess(
        sendHeartbeat(),
        () ->
            loop.scheduleTick(
                ready ? HEARTBEAT_INTERVAL : STARTUP_HEARTBEAT_INTERVAL, this::runHeartbeats));
  }

  private void sendEarlyHeartbeat() {
    if (ready) {
      Futures.logUnexpectedFailure(sendHeartbeat());
    }
  }

  /** The future also completes normally if the heartbeat fails. */
  private CompletableFuture<Void> sendHeartbeat() {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    long sendNanos = clock.getMonotonicNanos();
    Futures.handleOutcome(
        router.callLeader(
            localNode.site(),
            GroupId.SITE_METADATA,
            MembershipMethods.HEARTBEAT,
            createHeartbeat(),
            HEARTBEAT_TIMEOUT),
        loop,
        (response, failure) -> {
          if (failure == null && !identity.isRemoved()) {
            if (response.getLeaderConfirmed()) {
              identity.recordAcceptance(sendNanos);
              if (!response.getHasLaggingReplica() && !awaitsGlobalGroup(sendNanos)) {
                getPeerContact().confirmReturn(sendNanos);
              }
            }
            controllerLink.recordResponse();
            applyResponse(response);
          } else {
            controllerLink.recordFailure();
          }
          finished.complete(null);
        });
    return finished;
  }

  private HeartbeatRequest createHeartbeat() {
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setMember(options.getLocalMember())
            .setStateVersion(view.getState().getVersion())
            .setMoveNumber(view.getMoveRecord().getNumber())
            .setIdentity(identity.getLocalIdentity())
            .addAllMemberNames(Lists.transform(view.getState().getMembersList(), Member::getName))
            .setAcceptsDataLoss(replicaHost.acceptsDataLoss() && !hasHadAllPartitions)
            .setDiskFull(disk.isFull())
            .setWarmingUp(warmingUp)
            .setStopping(stopping);
    if (ready && !warmingUp) {
      request.setPerformance(probe.getPerformance());
    }
    for (ReplicaStatus status : replicaHost.getStatuses()) {
      request.addHostedGroups(WireNames.encodeGroup(status.group()));
      if (status.isEmpty()) {
        request.addEmptyGroups(WireNames.encodeGroup(status.group()));
      }
      boolean followsGlobalLeader =
          status.group().kind() == GroupKind.GLOBAL_METADATA
              && status.leader() != null
              && !status.recovering();
      // A leader on a blocked loop cannot resign, and one that needs a hung disk would be elected
      // again. Without a report, its namespaces fail over.
      boolean isLeader =
          router.isLeader(status.group())
              && !status.commitStalled()
              && !probe.isBlocked(replicaHost.getLoop(status.group()));
      if (isLeader || followsGlobalLeader) {
        request.addReports(
            GroupReport.newBuilder()
                .setGroup(WireNames.encodeGroup(status.group()))
                .setTerm(status.term())
                .setAppliedIndex(status.appliedIndex())
                .addAllVoters(WireNames.encodeNodes(status.voters()))
                .addAllLearners(WireNames.encodeNodes(status.learners()))
                .addAllLaggingMembers(WireNames.encodeNodes(status.laggingMembers())));
      }
    }
    return request.build();
  }

  private void applyResponse(HeartbeatResponse response) {
    if (response.getOtherFounding()) {
      String reason =
          "this data directory belongs to another founding of site %s than that of its metadata leader; if the leader's founding is the intended one, start the node with an empty data directory"
              .formatted(localNode.site());
      runtime.halt(reason, new IllegalStateException(reason));
      return;
    }
    if (response.getOutdatedLeader()) {
      String reason =
          "the metadata leader of site %s runs on disk copies from before a change of its nodes; stop either the nodes on those copies or the later ones, and empty their data directories"
              .formatted(localNode.site());
      runtime.halt(reason, new IllegalStateException(reason));
      return;
    }
    replicaHost.getFoundingFilter().setConfirmed(true);
    hasHadLease = hasHadLease || hasLease.getAsBoolean();
    hasHadAllPartitions |= response.getHasAllPartitions();
    if (!router.isLeader(GroupId.SITE_METADATA)) {
      lastRemoteResponseNanos = clock.getMonotonicNanos();
    }
    if (response.hasState()) {
      adoptState(response.getState());
    }
    hasReachedController = true;
    view.updateFromHeartbeat(response);
    if (!ready) {
      peerCallsPerSecond = response.getPeerCallsPerSecond();
    }
    for (int routingKey : response.getObsoleteGroupsList()) {
      GroupId group = WireNames.decodeGroup(routingKey, options.partitionCount());
      logFailure(
          "drop",
          group,
          replicaHost.dropReplica(group).thenRun(() -> view.removeReplicaStatus(group)));
    }
    for (int routingKey : response.getLostGroupsList()) {
      recreateGroup(WireNames.decodeGroup(routingKey, options.partitionCount()));
    }
    boolean joined =
        !view.getState().getFounding() && response.getLiveNodesList().contains(localNode.name());
    if (!ready && joined && !response.getLacksReplica()) {
      ready = replicaHost.getStatuses().stream().noneMatch(this::isRecoveringVoter);
    }
  }

  /** Once a node is ready, operators expect that another node or site can fail. */
  private boolean isRecoveringVoter(ReplicaStatus status) {
    return status.recovering()
        && (status.group().kind() != GroupKind.GLOBAL_METADATA
            || clock.getMonotonicNanos() - joinNanos < GLOBAL_ADMISSION_TIMEOUT.toNanos())
        && !status.learners().contains(localNode)
        && getPlacedNodes(status.group()).contains(localNode);
  }

  /** The global leader can be at another site, so the controller has no report of it. */
  private boolean awaitsGlobalGroup(long nanos) {
    ReplicaStatus status = view.findReplicaStatus(GroupId.GLOBAL_METADATA);
    return status != null
        && (status.recovering() || status.leader() == null)
        && getPeerContact().getTimeSinceAbsence(nanos).compareTo(GLOBAL_ADMISSION_TIMEOUT) < 0;
  }

  private void adoptState(SiteState state) {
    if (state.getReplicaCount() == 1) {
      replicaHost.markUnreplicated();
    }
    view.updateState(state);
    identity.adoptState(state);
    stateFile.writeState(state);
  }

  /**
   * The stored state can lack a placement that the metadata group has. Any thread can call this.
   */
  private Optional<List<NodeId>> findPossibleMembers(GroupId partition) {
    return hasReachedController
        ? Optional.of(SiteStates.listPossibleMembers(view.getState(), localNode.site(), partition))
        : Optional.empty();
  }

  private List<NodeId> getPlacedNodes(GroupId group) {
    return SiteStates.getPlacedNodes(view.getState(), localNode.site(), group);
  }

  private static void logFailure(String operation, GroupId group, CompletableFuture<Void> result) {
    Futures.handleOutcome(
        result,
        (_, failure) -> {
          if (failure != null) {
            LOG.warn(
                "Cannot {} the replica of {}: {}",
                operation,
                WireNames.describeGroup(group),
                ApiException.fromFailure(failure).getMessage());
          }
        });
  }
}
