package dev.anabranch.cluster.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.Placement;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The current plan of the {@link LeaderPlanner}, and which of its moves are worth making. */
final class LeaderTargets {
  /** A node that restarts within this time causes no moves among the other nodes. */
  private static final Duration ABSENCE_GRACE_PERIOD = Duration.ofSeconds(15);

  private final NodeClock clock;
  private final MemberTracker tracker;
  private final Multiset<String> plannedCounts = HashMultiset.create();
  private final Multiset<String> reportedCounts = HashMultiset.create();
  private List<Placement> placements = List.of();
  private Map<String, Integer> weightsByName = Map.of();
  private List<String> leaders = List.of();
  private Set<String> absentNames = Set.of();
  private long graceEndNanos;

  LeaderTargets(NodeClock clock, MemberTracker tracker) {
    this.clock = clock;
    this.tracker = tracker;
    this.graceEndNanos = clock.getMonotonicNanos();
  }

  void updatePlan(SiteState state) {
    Map<String, Integer> weights = new HashMap<>();
    Set<String> names = new HashSet<>();
    boolean isLargeSite = state.getMembersCount() >= LeaderWeights.MIN_NODE_COUNT;
    for (Member member : state.getMembersList()) {
      String name = member.getName();
      if (isLargeSite && (!tracker.isAvailable(name) || tracker.isStarting(name))) {
        names.add(name);
      } else if (!SiteStates.isEvicted(state, name)) {
        weights.put(name, LeaderWeights.getWeight(state, name));
      }
    }
    if (!absentNames.containsAll(names)) {
      graceEndNanos = clock.getMonotonicNanos() + ABSENCE_GRACE_PERIOD.toNanos();
    }
    absentNames = names;
    if (!weights.equals(weightsByName) || !state.getPartitionsList().equals(placements)) {
      weightsByName = weights;
      placements = state.getPartitionsList();
      leaders = LeaderPlanner.planLeaders(placements, weights);
      plannedCounts.clear();
      plannedCounts.addAll(leaders);
    }
    reportedCounts.clear();
    tracker.getReports().stream()
        .filter(reported -> reported.group().kind() == GroupKind.PARTITION)
        .forEach(reported -> reportedCounts.add(reported.reporter().name()));
  }

  String getLeader(int partitionIndex) {
    return leaders.get(partitionIndex);
  }

  /**
   * Returns whether the partition should move from {@code currentLeader} to its planned one. It
   * always returns to its first node. Another move must relieve a node that has too many leaders.
   */
  boolean needsMove(int partitionIndex, String currentLeader) {
    String leader = getLeader(partitionIndex);
    return !leader.equals(currentLeader)
        && (leader.equals(placements.get(partitionIndex).getNodes(0))
            || (clock.getMonotonicNanos() - graceEndNanos >= 0
                && reportedCounts.count(currentLeader) > plannedCounts.count(currentLeader)));
  }
}
