package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.HeartbeatResponse;
import dev.anabranch.protocol.membership.LeaderAnnouncement;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SetMemberStateRequest;
import dev.anabranch.protocol.membership.SiteMembers;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.transport.NodeIdentity;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The membership service on the site metadata leader. It owns the {@link SiteState}, tracks
 * liveness, and has the {@link Rebalancer} move replicas and leaders.
 *
 * <p>Nodes and the rebalancer see only committed states. A stale controller can at worst request
 * needless moves: every change of a group's members is decided in that group's own log.
 */
final class SiteController implements GroupLeader {
  private static final Logger LOG = LoggerFactory.getLogger(SiteController.class);
  private static final byte[] STATE_KEY = {0x10};
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  private static final int TICKS_PER_ANNOUNCEMENT = 2;
  private static final int TICKS_PER_WARNING = 120;
  private static final Duration CONFIRMATION_LIFETIME = Duration.ofSeconds(1);

  /**
   * For a site of an earlier release. It is fixed, so that copies of its old disks get the same.
   */
  static final long UPGRADED_FOUNDING_ID = 2;

  private final LeaderSession session;
  private final MembershipOptions options;
  private final ClusterView view;
  private final Transport transport;
  private final String site;
  private final MemberTracker tracker;
  private final Rebalancer rebalancer;
  private final SwapScheduler swapScheduler;
  private final SlowNodeDetector slowNodeDetector;
  private final LostPartitionDetector lostPartitionDetector;
  private final RandomGenerator random;
  private final BooleanSupplier hasLease;
  private final VoterRegistry voterRegistry;
  private final BiConsumer<String, Throwable> haltHandler;
  private final NodeClock clock;
  private long confirmationExpiryNanos;
  private long tickCount;
  private boolean isRecordingMove;
  private SiteState stagedState;
  private SiteState committedState;

  private SiteController(LeaderSession session, Context context, SiteState state) {
    this.session = session;
    this.options = context.options();
    this.view = context.view();
    this.random = context.random();
    this.clock = context.clock();
    // A quorum has just committed the first entry of this session.
    this.confirmationExpiryNanos = clock.getMonotonicNanos() + CONFIRMATION_LIFETIME.toNanos();
    this.hasLease = context.hasLease();
    this.voterRegistry = context.voterRegistry().get();
    this.haltHandler = context.haltHandler();
    this.transport = context.transport();
    this.site = options.localNode().site();
    this.tracker = new MemberTracker(context.clock(), view);
    this.rebalancer =
        new Rebalancer(
            session.getLoop(),
            context.clock(),
            context.router(),
            context.transport(),
            tracker,
            view,
            context.hasLease());
    this.swapScheduler = new SwapScheduler(clock, context.executor(), tracker, site, hasLease);
    this.slowNodeDetector = new SlowNodeDetector(context.clock(), tracker);
    this.lostPartitionDetector = new LostPartitionDetector(tracker);
    this.stagedState = state;
    this.committedState = state;
  }

  /** The node-level objects that a controller uses. */
  record Context(
      MembershipOptions options,
      NodeClock clock,
      RandomGenerator random,
      Executor executor,
      Transport transport,
      GroupRouter router,
      ClusterView view,
      BooleanSupplier hasLease,
      Supplier<VoterRegistry> voterRegistry,
      BiConsumer<String, Throwable> haltHandler) {}

  /** The founding state is not stored: every founder has it, and the first change stores a row. */
  static CompletableFuture<SiteController> loadController(LeaderSession session, Context context) {
    return session
        .read(reader -> parseState(reader.get(STATE_KEY), context.view().getState()))
        .thenApply(
            state -> {
              SiteController controller = new SiteController(session, context, state);
              controller.runTicks();
              new RemoteSitePoller(
                      session.getLoop(),
                      context.transport(),
                      context.view(),
                      controller::updateRemoteSite)
                  .pollSites();
              return controller;
            });
  }

  CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest request) {
    NodeIdentity identity = request.getIdentity();
    if (identity.getFoundingId() != 0
        && committedState.getFoundingId() != 0
        && identity.getFoundingId() != committedState.getFoundingId()) {
      return CompletableFuture.completedFuture(
          HeartbeatResponse.newBuilder().setOtherFounding(true).build());
    }
    if (hasLaterState(request)) {
      // A deposed leader also lacks the latest state.
      return session.confirmLeadership().thenApply(_ -> refuseLaterNode(request));
    }
    String name = request.getMember().getName();
    if (NodeGenerations.isRemoved(stagedState.getGenerationsMap(), name, identity)) {
      // The handshake refuses the node only once the leader's own node has the new state.
      throw new ApiException(Code.UNAVAILABLE, "the ID of node " + name + " has been removed");
    }
    tracker.recordHeartbeat(request);
    registerMember(request.getMember());
    HeartbeatResponse.Builder response =
        HeartbeatResponse.newBuilder()
            .addAllFullDiskNodes(tracker.listNeededFullDiskNodes(committedState))
            .setHasLaggingReplica(tracker.hasLaggingReplica(name))
            .setLeaderConfirmed(confirmationExpiryNanos - clock.getMonotonicNanos() > 0);
    if (request.getStateVersion() != committedState.getVersion()) {
      response.setState(committedState);
    }
    for (Member member : committedState.getMembersList()) {
      if (tracker.isAvailable(member.getName())) {
        response.addLiveNodes(member.getName());
      }
    }
    if (!request.hasPerformance()) {
      response.setPeerCallsPerSecond(tracker.getPeerCallsPerSecond(name));
    }

    ReportedGroup globalGroup = tracker.findReport(GroupId.GLOBAL_METADATA);
    if (globalGroup != null) {
      response.addAllGlobalVoters(globalGroup.report().getVotersList());
    }
    NodeId node = new NodeId(site, name);
    request.getHostedGroupsList().stream()
        .filter(
            routingKey ->
                hasLeftGroup(node, WireNames.decodeGroup(routingKey, options.partitionCount())))
        .forEach(response::addObsoleteGroups);
    lostPartitionDetector
        .listPartitionsToCreate(committedState, request)
        .forEach(group -> response.addLostGroups(WireNames.encodeGroup(group)));
    response.setHasAllPartitions(
        request.getAcceptsDataLoss() && lostPartitionDetector.hasAllPartitions(committedState));
    Set<Integer> hostedGroups = new HashSet<>(request.getHostedGroupsList());
    response.setLacksReplica(
        Stream.concat(view.getSiteGroups().stream(), Stream.of(GroupId.GLOBAL_METADATA))
            .anyMatch(
                group ->
                    !hostedGroups.contains(WireNames.encodeGroup(group))
                        && canBeVoter(node, group)));
    return CompletableFuture.completedFuture(response.build());
  }

  CompletableFuture<SiteStatus> setMemberState(SetMemberStateRequest request) {
    Member member = SiteStates.findMember(stagedState, request.getName());
    if (member == null) {
      throw new ApiException(
          Code.NOT_FOUND,
          "site %s has no node '%s'; a new node joins when its process starts"
              .formatted(site, request.getName()));
    }
    boolean activating = request.getState() == MemberState.MEMBER_STATE_ACTIVE;
    if (activating || member.getState() != MemberState.MEMBER_STATE_REMOVED) {
      SiteState state =
          SiteStates.putMember(
              stagedState, member.toBuilder().setState(request.getState()).build());
      if (!activating) {
        checkReplaceable(member.getName(), state);
      }
      LOG.info("An operator set node {} to {}", member.getName(), request.getState());
      stageState(state);
    }
    return getSiteStatus();
  }

  CompletableFuture<SiteStatus> getSiteStatus() {
    SiteState state = stagedState;
    return session
        .confirmLeadership()
        .thenApply(_ -> SiteStatusBuilder.buildStatus(state, view, tracker));
  }

  @Override
  public void close() {
    view.setReportingNodes(List.of());
  }

  private static SiteState parseState(byte @Nullable [] row, SiteState foundingState) {
    return row == null ? foundingState : StoredRows.parseRow(SiteState.parser(), row);
  }

  /**
   * Returns whether the sender knows of a member, a removal or a move that this group does not. The
   * group then runs on disk copies, and the sender can have the site's current data.
   */
  private boolean hasLaterState(HeartbeatRequest request) {
    return request.getIdentity().getFoundingId() != 0
        && (!NodeGenerations.containsRemovals(
                stagedState.getGenerationsMap(), request.getIdentity().getGenerationsMap())
            || request.getMoveNumber() > stagedState.getMoveRecord().getNumber()
            || request.getMemberNamesList().stream()
                .anyMatch(name -> SiteStates.findMember(stagedState, name) == null));
  }

  /**
   * One of the two nodes halts, so that neither deletes a replica. It is the sender if this group
   * can have acknowledged writes. The other sites grant former voters no lease.
   */
  private HeartbeatResponse refuseLaterNode(HeartbeatRequest request) {
    if (hasLease.getAsBoolean()) {
      return HeartbeatResponse.newBuilder().setOutdatedLeader(true).build();
    }
    String reason =
        "this data directory is an old copy: node %s shows that the nodes of site %s have changed since; start this node with an empty data directory"
            .formatted(request.getMember().getName(), site);
    haltHandler.accept(reason, new IllegalStateException(reason));
    throw new ApiException(Code.UNAVAILABLE, reason);
  }

  private void checkReplaceable(String name, SiteState state) {
    if (isPlaced(SiteStates.updatePlacements(state), name)) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "site %s has no other active node to take the replicas of %s; add a node first"
              .formatted(site, name));
    }
  }

  private void registerMember(Member reported) {
    Member known = SiteStates.findMember(stagedState, reported.getName());
    MemberState state =
        known == null || known.getState() == MemberState.MEMBER_STATE_DEAD
            ? MemberState.MEMBER_STATE_ACTIVE
            : known.getState();
    Member member = reported.toBuilder().setState(state).build();
    if (known == null || !member.equals(known)) {
      LOG.info("Node {} has joined at {}", member.getName(), member.getPeerAddress());
      stageState(SiteStates.putMember(stagedState, member));
    }
  }

  private void runTicks() {
    tracker.refreshReports();
    view.setReportingNodes(tracker.listReportingNodes());
    if (!stagedState.getFounding()) {
      stagedState.getMembersList().forEach(this::updateMemberState);
      stagedState.getMembersList().forEach(this::updateGeneration);
      updateSlowNodes();
      updateLeavingNodes();
      recordMove();
      swapScheduler.planRound(stagedState).ifPresent(this::stageState);
    } else if (view.getSiteGroups().stream().allMatch(group -> tracker.findReport(group) != null)) {
      LOG.info("Site {} is founded", site);
      stageState(
          stagedState.toBuilder().setFounding(false).setFoundingId(random.nextLong() | 1).build());
    }
    if (!stagedState.getFounding() && stagedState.getFoundingId() == 0) {
      stageState(stagedState.toBuilder().setFoundingId(UPGRADED_FOUNDING_ID).build());
    }

    if (++tickCount % TICKS_PER_ANNOUNCEMENT == 0) {
      announceToSilentMembers();
      confirmLeadership();
    }
    if (tickCount % TICKS_PER_WARNING == 0) {
      lostPartitionDetector.logUnhostedPartitions(committedState);
    }
    if (!stagedState.getGlobalFounded() && tracker.findReport(GroupId.GLOBAL_METADATA) != null) {
      stageState(stagedState.toBuilder().setGlobalFounded(true).build());
    }
    if (!committedState.getFounding()) {
      rebalancer.advanceGroups(committedState);
    }
    session.getLoop().scheduleTick(TICK_INTERVAL, this::runTicks);
  }

  /**
   * A node that returns, also after its removal, can know none of the live nodes, or can have lost
   * its disk.
   */
  private void announceToSilentMembers() {
    LeaderAnnouncement announcement =
        LeaderAnnouncement.newBuilder()
            .setGroup(WireNames.encodeGroup(GroupId.SITE_METADATA))
            .setEpoch(session.getEpoch())
            .build();
    for (Member member : committedState.getMembersList()) {
      if (!tracker.isLive(member.getName())) {
        transport.send(
            new NodeId(site, member.getName()), MembershipMethods.ANNOUNCE_LEADER, announcement);
      }
    }
  }

  private void confirmLeadership() {
    long expiryNanos = clock.getMonotonicNanos() + CONFIRMATION_LIFETIME.toNanos();
    Futures.runOnSuccess(session.confirmLeadership(), () -> confirmationExpiryNanos = expiryNanos);
  }

  /**
   * A partition without a leader keeps its list, because those nodes can have its only replicas.
   */
  private void updateLeavingNodes() {
    SiteState.Builder state = stagedState.toBuilder();
    for (ReportedGroup reported : tracker.getReports()) {
      if (reported.group().kind() == GroupKind.PARTITION) {
        int index = reported.group().index();
        state.setPartitions(
            index,
            SiteStates.replaceLeavingNodes(
                state.getPartitions(index), reported.streamMemberNames()));
      }
    }
    if (!state.getPartitionsList().equals(stagedState.getPartitionsList())) {
      stageState(state.build());
    }
  }

  /** The next tick repeats a request that has failed. */
  private void recordMove() {
    SiteState state = stagedState;
    if (isRecordingMove || state.getPartitionsList().stream().noneMatch(MoveRecords::needsRecord)) {
      return;
    }
    isRecordingMove = true;
    Futures.handleOutcome(
        session
            .awaitCommit()
            .thenCompose(_ -> voterRegistry.permitMove(MoveRecords.createNextRecord(state))),
        session.getLoop(),
        (_, failure) -> {
          isRecordingMove = false;
          if (failure == null) {
            stageState(MoveRecords.applyRecord(stagedState, state));
          }
        });
  }

  private void updateSlowNodes() {
    SiteState state = slowNodeDetector.updateSlowNodes(stagedState);
    if (!state.equals(stagedState)) {
      stageState(state);
      Futures.runOnSuccess(
          session.awaitCommit(), () -> session.getLoop().execute(this::publishSlowNodes));
    }
  }

  /** A node that lacks CPU needs seconds for the calls that it gets until the next heartbeat. */
  private void publishSlowNodes() {
    rebalancer.moveLeadersOffEvictedNodes(committedState);
    for (NodeId node : view.getLiveNodes()) {
      transport.send(node, MembershipMethods.REQUEST_HEARTBEAT, Empty.getDefaultInstance());
    }
  }

  private void updateMemberState(Member member) {
    String name = member.getName();
    if (member.getState() == MemberState.MEMBER_STATE_ACTIVE
        && tracker.getSilence(name).compareTo(options.deadNodeTimeout()) > 0) {
      LOG.warn(
          "Node {} has been silent for {} s; moving its replicas",
          name,
          options.deadNodeTimeout().toSeconds());
      stageState(
          SiteStates.putMember(
              stagedState, member.toBuilder().setState(MemberState.MEMBER_STATE_DEAD).build()));
    } else if (member.getState() == MemberState.MEMBER_STATE_LEAVING
        && hasLeftAllGroups(new NodeId(site, name))) {
      LOG.info("Node {} is removed", name);
      stageState(
          SiteStates.putMember(
              stagedState, member.toBuilder().setState(MemberState.MEMBER_STATE_REMOVED).build()));
    }
  }

  /** Removes the ID of an inactive node that has lost its replicas; see {@link LocalIdentity}. */
  private void updateGeneration(Member member) {
    String name = member.getName();
    boolean isActive = member.getState() == MemberState.MEMBER_STATE_ACTIVE;
    if (!NodeGenerations.isUsed(stagedState, name)) {
      if (isActive || isPlaced(stagedState, name)) {
        stageState(NodeGenerations.markUsed(stagedState, name));
      }
    } else if (!isActive
        && hasLease.getAsBoolean()
        && !tracker.awaitsFirstHeartbeat(name)
        && !isPlaced(stagedState, name)
        && hasLeftSiteGroups(new NodeId(site, name))) {
      LOG.info("Node {} has no replica of the site, so its ID is removed", name);
      long liveProcessId =
          tracker.findHeartbeat(name).map(last -> last.getIdentity().getProcessId()).orElse(0L);
      stageState(NodeGenerations.removeCurrentId(stagedState, name, liveProcessId));
    }
  }

  /** A group has no report just after its leader or the controller has changed. */
  private boolean canBeVoter(NodeId node, GroupId group) {
    ReportedGroup reported = tracker.findReport(group);
    if (reported != null) {
      return reported.hasVoter(node);
    }
    // The global group has none for as long as the site is isolated.
    return !group.equals(GroupId.GLOBAL_METADATA)
        && SiteStates.getPlacedNodes(committedState, site, group).contains(node);
  }

  private boolean hasLeftAllGroups(NodeId node) {
    return hasLeftGroup(node, GroupId.GLOBAL_METADATA) && hasLeftSiteGroups(node);
  }

  private boolean hasLeftSiteGroups(NodeId node) {
    return view.getSiteGroups().stream().allMatch(group -> hasLeftGroup(node, group));
  }

  private boolean hasLeftGroup(NodeId node, GroupId group) {
    ReportedGroup reported = tracker.findReport(group);
    return reported != null
        && !SiteStates.getPlacedNodes(committedState, site, group).contains(node)
        && !reported.hasMember(node);
  }

  private static boolean isPlaced(SiteState state, String name) {
    return Stream.concat(state.getPartitionsList().stream(), Stream.of(state.getMetadata()))
        .anyMatch(placement -> placement.getNodesList().contains(name));
  }

  private void updateRemoteSite(SiteMembers remoteSite) {
    Map<String, SiteMembers> sites = new TreeMap<>();
    stagedState.getRemoteSitesList().forEach(known -> sites.put(known.getSite(), known));
    if (!remoteSite.equals(sites.put(remoteSite.getSite(), remoteSite))) {
      stageState(
          stagedState.toBuilder().clearRemoteSites().addAllRemoteSites(sites.values()).build());
    }
  }

  /** The commit fails only if the session closes, which ends this controller. */
  private void stageState(SiteState changedState) {
    boolean needsPlan =
        !changedState.getFounding()
            && (stagedState.getFounding()
                || !changedState.getMembersList().equals(stagedState.getMembersList()));
    SiteState plannedState = needsPlan ? SiteStates.updatePlacements(changedState) : changedState;
    SiteState state = plannedState.toBuilder().setVersion(stagedState.getVersion() + 1).build();
    stagedState = state;
    session.put(STATE_KEY, state.toByteArray());
    Futures.runOnSuccess(session.awaitCommit(), () -> committedState = state);
  }
}
