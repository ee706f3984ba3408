package dev.anabranch.cluster.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of each group. Deterministic, and a second run changes nothing.
 *
 * <p>Starting from the current placement, it aims, in this order, for replicas on active members
 * only, in distinct zones, in equal numbers per node, and for equal numbers of preferred leaders. A
 * replica stays on an inactive member until an active one can take it, so a group never shrinks.
 */
final class PlacementPlanner {
  private final ImmutableSet<String> activeNodes;
  private final Map<String, String> zonesByNode = new HashMap<>();
  private final Multiset<String> replicaCounts = HashMultiset.create();

  private PlacementPlanner(List<Member> members) {
    activeNodes =
        members.stream()
            .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
            .map(Member::getName)
            .collect(ImmutableSet.toImmutableSet());
    members.forEach(member -> zonesByNode.put(member.getName(), getZoneKey(member)));
  }

  /** A node without a zone is a zone of its own. */
  static String getZoneKey(Member member) {
    return member.getZone().isEmpty() ? "node " + member.getName() : "zone " + member.getZone();
  }

  /** Returns the placements of a new site. {@link #planPartitions} leaves them unchanged. */
  static List<Placement> planNewPartitions(
      List<Member> members, int partitionCount, int replicaCount) {
    List<Placement> empty = Collections.nCopies(partitionCount, Placement.getDefaultInstance());
    List<Placement> spread = planPartitions(members, empty, replicaCount);
    return planPartitions(members, ReplicaSetOptimizer.planAllSwaps(members, spread), replicaCount);
  }

  /**
   * Ties go to the first name, so the voters of a smaller count are a prefix of the result. The
   * global voters are such a prefix, so it has distinct zones too.
   */
  static List<String> planMetadataVoters(
      List<Member> members, List<String> currentVoters, int voterCount) {
    List<String> voters = new ArrayList<>(currentVoters);
    var planner = new PlacementPlanner(members);
    planner.repairGroup(voters, voterCount, Comparator.naturalOrder());
    planner.moveDistinctZonesFirst(voters);
    return voters;
  }

  static List<Placement> planPartitions(
      List<Member> members, List<Placement> current, int replicaCount) {
    PlacementPlanner planner = new PlacementPlanner(members);
    List<List<String>> groups = new ArrayList<>();
    for (Placement placement : current) {
      groups.add(new ArrayList<>(placement.getNodesList()));
      planner.replicaCounts.addAll(placement.getNodesList());
    }
    for (int index = 0; index < groups.size(); index++) {
      planner.repairGroup(groups.get(index), replicaCount, createTieBreaker(index));
    }
    planner.balanceReplicas(groups);
    planner.balanceLeaders(groups);
    return groups.stream().map(nodes -> Placement.newBuilder().addAllNodes(nodes).build()).toList();
  }

  /** Varies by partition, so that the load of a failed node spreads over many others. */
  private static Comparator<String> createTieBreaker(int partitionIndex) {
    return Comparator.comparingInt(
        node -> Hashing.murmur3_32_fixed(partitionIndex).hashUnencodedChars(node).asInt());
  }

  private void repairGroup(List<String> nodes, int replicaCount, Comparator<String> tieBreaker) {
    while (nodes.size() < replicaCount) {
      String candidate = findCandidate(nodes, null, tieBreaker);
      if (candidate == null) {
        break;
      }
      nodes.add(candidate);
      replicaCounts.add(candidate);
    }
    replaceNodes(nodes, tieBreaker, node -> !activeNodes.contains(node), (_, _) -> true);
    replaceNodes(
        nodes,
        tieBreaker,
        node -> countZoneSharers(nodes, node, node) > 0,
        (node, candidate) -> compareZoneSharing(nodes, node, candidate) < 0);
  }

  private void moveDistinctZonesFirst(List<String> nodes) {
    for (int index = 1; index < nodes.size(); index++) {
      List<String> prefix = List.copyOf(nodes.subList(0, index));
      String next =
          Collections.min(
              nodes.subList(index, nodes.size()),
              Comparator.comparingLong(node -> countZoneSharers(prefix, null, node)));
      Collections.swap(nodes, index, nodes.indexOf(next));
    }
  }

  private void balanceReplicas(List<List<String>> groups) {
    boolean moved = true;
    while (moved) {
      moved = false;
      for (int index = 0; index < groups.size(); index++) {
        List<String> nodes = groups.get(index);
        moved |=
            replaceNodes(
                nodes,
                createTieBreaker(index),
                node -> activeNodes.stream().anyMatch(other -> hasFewerReplicas(other, node)),
                (node, candidate) ->
                    compareZoneSharing(nodes, node, candidate) <= 0
                        && hasFewerReplicas(candidate, node));
      }
    }
  }

  private boolean hasFewerReplicas(String candidate, String node) {
    return replicaCounts.count(candidate) + 1 < replicaCounts.count(node);
  }

  private void balanceLeaders(List<List<String>> groups) {
    Multiset<String> leaderCounts = HashMultiset.create();
    groups.forEach(nodes -> leaderCounts.add(nodes.getFirst()));
    ToIntFunction<String> getLoad =
        node -> activeNodes.contains(node) ? leaderCounts.count(node) : Integer.MAX_VALUE;
    boolean moved = true;
    while (moved) {
      moved = false;
      for (List<String> nodes : groups) {
        String candidate = Collections.min(nodes, Comparator.comparingInt(getLoad));
        if (getLoad.applyAsInt(candidate) < getLoad.applyAsInt(nodes.getFirst()) - 1) {
          leaderCounts.remove(nodes.getFirst());
          leaderCounts.add(candidate);
          Collections.swap(nodes, 0, nodes.indexOf(candidate));
          moved = true;
        }
      }
    }
  }

  /**
   * Replaces each node by its best candidate, if {@code isImprovement}. Returns whether any moved.
   * {@code mayImprove} is a necessary condition that spares the search among all nodes.
   */
  private boolean replaceNodes(
      List<String> nodes,
      Comparator<String> tieBreaker,
      Predicate<String> mayImprove,
      BiPredicate<String, String> isImprovement) {
    boolean moved = false;
    for (int index = nodes.size() - 1; index >= 0; index--) {
      String node = nodes.get(index);
      String candidate = mayImprove.test(node) ? findCandidate(nodes, node, tieBreaker) : null;
      if (candidate != null && isImprovement.test(node, candidate)) {
        nodes.set(index, candidate);
        replicaCounts.remove(node);
        replicaCounts.add(candidate);
        moved = true;
      }
    }
    return moved;
  }

  private @Nullable String findCandidate(
      List<String> nodes, @Nullable String replacedNode, Comparator<String> tieBreaker) {
    return activeNodes.stream()
        .filter(candidate -> !nodes.contains(candidate))
        .min(
            Comparator.<String>comparingLong(
                    candidate -> countZoneSharers(nodes, replacedNode, candidate))
                .thenComparingInt(replicaCounts::count)
                .thenComparing(tieBreaker))
        .orElse(null);
  }

  /** Returns a negative number if {@code candidate} spreads the group better than {@code node}. */
  private int compareZoneSharing(List<String> nodes, String node, String candidate) {
    return Long.compare(
        countZoneSharers(nodes, node, candidate), countZoneSharers(nodes, node, node));
  }

  private long countZoneSharers(
      List<String> nodes, @Nullable String replacedNode, String candidate) {
    String zone = zonesByNode.get(candidate);
    int sharerCount = 0;
    for (String node : nodes) {
      if (!node.equals(replacedNode) && Objects.equals(zonesByNode.get(node), zone)) {
        sharerCount++;
      }
    }
    return sharerCount;
  }
}
