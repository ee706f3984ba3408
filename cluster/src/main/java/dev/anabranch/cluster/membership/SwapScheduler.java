package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.Placement;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ReplicaSetOptimizer} on a site that has data, one round at a time. Its moves can
 * wait, so a round starts only while nothing else has failed, restarted or is moving.
 */
final class SwapScheduler {
  /** Outlasts the pauses of a rolling restart. */
  private static final Duration MIN_UPTIME = Duration.ofMinutes(10);

  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(30);

  private record Plan(SiteState state, CompletableFuture<List<Placement>> placements) {}

  private final NodeClock clock;
  private final Executor executor;
  private final MemberTracker tracker;
  private final String site;
  private final BooleanSupplier hasLease;
  private long nextRoundNanos;
  private @Nullable Plan plan;

  SwapScheduler(
      NodeClock clock,
      Executor executor,
      MemberTracker tracker,
      String site,
      BooleanSupplier hasLease) {
    this.clock = clock;
    this.executor = executor;
    this.tracker = tracker;
    this.site = site;
    this.hasLease = hasLease;
    nextRoundNanos = clock.getMonotonicNanos();
  }

  /**
   * Returns {@code state} with the swaps of the next round, once they are planned. That can take
   * seconds, which the loop that renews the lease does not have.
   */
  Optional<SiteState> planRound(SiteState state) {
    if (plan != null && plan.placements().isDone()) {
      List<Placement> placements = plan.placements().join();
      boolean isCurrent = plan.state().equals(state);
      plan = null;
      return isCurrent && canSwap(state) && !placements.equals(state.getPartitionsList())
          ? Optional.of(SiteStates.replacePlacements(state, placements))
          : Optional.empty();
    }
    long nowNanos = clock.getMonotonicNanos();
    if (plan == null && nowNanos - nextRoundNanos >= 0) {
      nextRoundNanos = nowNanos + ROUND_INTERVAL.toNanos();
      if (canSwap(state)) {
        plan =
            new Plan(
                state,
                CompletableFuture.supplyAsync(
                    () ->
                        ReplicaSetOptimizer.planNextSwaps(
                            state.getMembersList(), state.getPartitionsList()),
                    executor));
      }
    }
    return Optional.empty();
  }

  private boolean canSwap(SiteState state) {
    return hasLease.getAsBoolean()
        && hasHealthyNodes(state)
        && IntStream.range(0, state.getPartitionsCount())
            .allMatch(index -> isSettled(state, GroupId.forPartition(index)));
  }

  private boolean hasHealthyNodes(SiteState state) {
    return state.getMembersList().stream()
        .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
        .allMatch(
            member ->
                tracker.isAvailableFor(member.getName(), MIN_UPTIME)
                    && !SiteStates.isEvicted(state, member.getName())
                    && tracker
                        .findHeartbeat(member.getName())
                        .filter(HeartbeatRequest::getDiskFull)
                        .isEmpty());
  }

  private boolean isSettled(SiteState state, GroupId partition) {
    ReportedGroup reported = tracker.findReport(partition);
    List<NodeId> nodes = SiteStates.getPlacedNodes(state, site, partition);
    return reported != null
        && reported.matchesPlacement(nodes)
        && nodes.stream().noneMatch(reported::isLagging);
  }
}
