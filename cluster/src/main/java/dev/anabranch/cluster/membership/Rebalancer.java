package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.ReconcileGroupRequest;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.TakeOverRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves groups toward their placements, a limited number at a time. Part of the {@link
 * SiteController}. It keeps no progress of its own: each tick compares placements with reports.
 */
final class Rebalancer {
  private static final int MOVES_PER_NODE = 2;
  private static final int LEADER_TRANSFERS_PER_TICK = 2;
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(5);

  /** A node gets leaders back only after this time, so that a crash loop does not move them. */
  private static final Duration STABLE_UPTIME = Duration.ofSeconds(5);

  /** A node on probation gets one leader in this many ticks, so a relapse affects few groups. */
  private static final int PROBATION_TRANSFER_TICKS = 4;

  private final EventLoop loop;
  private final GroupRouter router;
  private final Transport transport;
  private final MemberTracker tracker;
  private final LeaderTargets leaderTargets;
  private final Topology topology;
  private final BooleanSupplier hasLease;
  private final String site;
  private final Set<GroupId> calledGroups = new HashSet<>();
  private long tickCount;

  Rebalancer(
      EventLoop loop,
      NodeClock clock,
      GroupRouter router,
      Transport transport,
      MemberTracker tracker,
      Topology topology,
      BooleanSupplier hasLease) {
    this.loop = loop;
    this.router = router;
    this.transport = transport;
    this.tracker = tracker;
    this.leaderTargets = new LeaderTargets(clock, tracker);
    this.topology = topology;
    this.hasLease = hasLease;
    this.site = topology.getLocalNode().site();
  }

  void advanceGroups(SiteState state) {
    tickCount++;
    moveLeadersOffEvictedNodes(state);
    if (!state.getGlobalFounded() || hasLostGlobalVoters(state)) {
      // A site that is founded again under new node names, or whose only global voter is dead, has
      // no report of the global group until the leader at another site adds a member.
      requestStep(
          GroupId.GLOBAL_METADATA,
          SiteStates.getPlacedNodes(state, site, GroupId.GLOBAL_METADATA),
          null);
    }
    List<ReportedGroup> movableGroups = new ArrayList<>();
    List<NodeId> transferTargets = new ArrayList<>();
    for (ReportedGroup reported : tracker.getReports()) {
      List<NodeId> nodes = SiteStates.getPlacedNodes(state, site, reported.group());
      if (!reported.matchesPlacement(nodes)) {
        if (!awaitsRecord(state, reported.group())
            && nodes.stream().allMatch(node -> reported.hasMember(node) || canJoin(state, node))) {
          movableGroups.add(reported);
        }
      } else if (reported.group().kind() == GroupKind.PARTITION) {
        NodeId leader = new NodeId(site, leaderTargets.getLeader(reported.group().index()));
        if (needsLeaderTransfer(reported, leader)
            && permitsTransfer(state, leader, transferTargets)) {
          transferTargets.add(leader);
          requestStep(reported.group(), nodes, leader);
        }
      }
    }
    // Moves that have begun come first, so that they keep their turn until they end.
    movableGroups.sort(Comparator.comparing(reported -> reported.report().getLearnersCount() == 0));
    int moveLimit = MOVES_PER_NODE * state.getMembersCount();
    for (int index = 0; index < movableGroups.size(); index++) {
      GroupId group = movableGroups.get(index).group();
      if (index < moveLimit || group.kind() != GroupKind.PARTITION) {
        requestStep(group, SiteStates.getPlacedNodes(state, site, group), null);
      }
    }
  }

  private static boolean awaitsRecord(SiteState state, GroupId group) {
    return group.kind() == GroupKind.PARTITION
        && MoveRecords.needsRecord(state.getPartitions(group.index()));
  }

  /** A node must have the last move's number, by which a leader on disk copies recognizes it. */
  private boolean canJoin(SiteState state, NodeId node) {
    return tracker.isAvailable(node.name())
        && tracker.findHeartbeat(node.name()).map(HeartbeatRequest::getMoveNumber).orElse(0L)
            >= state.getMoveRecord().getNumber();
  }

  /**
   * A missing report alone is not enough: a retired site that starts again has none either, and
   * must not replace the voters of its successor.
   */
  private boolean hasLostGlobalVoters(SiteState state) {
    List<NodeId> nodes = SiteStates.getPlacedNodes(state, site, GroupId.GLOBAL_METADATA);
    return tracker.findReport(GroupId.GLOBAL_METADATA) == null
        && nodes.size() < SiteStates.GLOBAL_VOTERS_PER_SITE
        && nodes.stream().allMatch(node -> tracker.isAvailable(node.name()))
        && topology.getGlobalVoters().stream().anyMatch(voter -> isInactiveMember(state, voter));
  }

  private boolean isInactiveMember(SiteState state, NodeId node) {
    Member member = node.site().equals(site) ? SiteStates.findMember(state, node.name()) : null;
    return member != null && member.getState() != MemberState.MEMBER_STATE_ACTIVE;
  }

  /** Returns whether {@code target} can get a leader after the {@code tickTargets} of this tick. */
  private boolean permitsTransfer(SiteState state, NodeId target, List<NodeId> tickTargets) {
    if (tickTargets.size() >= LEADER_TRANSFERS_PER_TICK) {
      return false;
    }
    if (SiteStates.getSlowNode(state, target.name()).getEvictionCount() == 0) {
      return true;
    }
    // Each node has its own phase, so that the nodes on probation use all ticks.
    int memberIndex = state.getMembersList().indexOf(SiteStates.findMember(state, target.name()));
    return (tickCount + memberIndex) % PROBATION_TRANSFER_TICKS == 0
        && !tickTargets.contains(target)
        && !SiteStates.isEvicted(state, target.name());
  }

  /** The site metadata group moves last, because its transfer ends this controller. */
  void moveLeadersOffEvictedNodes(SiteState state) {
    boolean isTransferring = false;
    leaderTargets.updatePlan(state);
    for (int index = 0; index < state.getPartitionsCount(); index++) {
      isTransferring |= moveLeaderIfEvicted(state, GroupId.forPartition(index));
    }
    if (!isTransferring) {
      moveLeaderIfEvicted(state, GroupId.SITE_METADATA);
    }
  }

  /**
   * Returns whether a transfer was requested. The successor is equal in every tick, so that a stale
   * report causes no second transfer.
   */
  private boolean moveLeaderIfEvicted(SiteState state, GroupId group) {
    ReportedGroup reported = tracker.findReport(group);
    if (reported == null || !SiteStates.isEvicted(state, reported.reporter().name())) {
      return false;
    }
    List<NodeId> nodes = SiteStates.getPlacedNodes(state, site, group);
    List<NodeId> successors =
        nodes.stream()
            .filter(node -> tracker.isAvailable(node.name()) && !reported.isLagging(node))
            .filter(node -> !SiteStates.isEvicted(state, node.name()))
            .toList();
    if (successors.isEmpty() || !reported.matchesPlacement(nodes)) {
      return false;
    }
    NodeId plannedLeader =
        group.kind() == GroupKind.PARTITION
            ? new NodeId(site, leaderTargets.getLeader(group.index()))
            : successors.getFirst();
    NodeId successor = successors.contains(plannedLeader) ? plannedLeader : successors.getFirst();
    if (group.kind() == GroupKind.PARTITION && successors.size() > nodes.size() / 2) {
      requestTakeover(reported, successor);
    } else {
      requestStep(group, nodes, successor);
    }
    return true;
  }

  /**
   * A transfer takes several cycles of the leader's event loop, which is seconds on a node that
   * lacks CPU. A majority of followers needs no answer from it. A later tick repeats a lost
   * request.
   */
  private void requestTakeover(ReportedGroup reported, NodeId successor) {
    TakeOverRequest request =
        TakeOverRequest.newBuilder()
            .setGroup(WireNames.encodeGroup(reported.group()))
            .setTerm(reported.report().getTerm())
            .build();
    Futures.logUnexpectedFailure(
        transport.call(successor, MembershipMethods.TAKE_OVER, request, STEP_TIMEOUT));
  }

  private boolean needsLeaderTransfer(ReportedGroup reported, NodeId preferredLeader) {
    return leaderTargets.needsMove(reported.group().index(), reported.reporter().name())
        && !reported.isLagging(preferredLeader)
        && !tracker.isStarting(preferredLeader.name())
        && tracker.isAvailableFor(preferredLeader.name(), STABLE_UPTIME);
  }

  /**
   * A step that fails is requested again by a later tick. Nodes that others have replaced have no
   * lease, and must not become their site's global voters again.
   */
  private void requestStep(GroupId group, List<NodeId> voters, @Nullable NodeId leader) {
    if ((group.kind() == GroupKind.GLOBAL_METADATA && !hasLease.getAsBoolean())
        || !calledGroups.add(group)) {
      return;
    }
    ReconcileGroupRequest.Builder request =
        ReconcileGroupRequest.newBuilder().addAllVoters(WireNames.encodeNodes(voters));
    if (leader != null) {
      request.setLeader(WireNames.encodeNode(leader));
    }
    Futures.handleOutcome(
        router.callLeader(
            site,
            group,
            MembershipMethods.getReconcileMethod(group.kind()),
            request.build(),
            STEP_TIMEOUT),
        loop,
        (_, _) -> calledGroups.remove(group));
  }
}
