package dev.anabranch.cluster.membership;

import com.google.common.hash.Hashing;
import dev.anabranch.protocol.membership.Placement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses each partition's leader among its placed nodes, so that a node's share of the leaders
 * follows its weight. Deterministic. See journal/leader-weights.md.
 *
 * <p>The plan is a minimum-cost flow, found by successive shortest paths. A node's k-th leader
 * costs {@code (k - 1/2) / weight}, and each partition away from its first node costs a little.
 * Those costs differ, so the optimum is unique, and a small change of a weight moves few leaders.
 */
final class LeaderPlanner {
  static final int FULL_WEIGHT = 10;

  /** The difference between two consecutive leaders of a node with the full weight. */
  private static final long LEADER_COST = 1L << 30;

  /** A chain of three to six moves is worth a difference of two leaders between its ends. */
  private static final int MIN_MOVE_COST = (int) (LEADER_COST / 6);

  /** Above the cost of any leader of a node that has a weight. */
  private static final long UNWEIGHTED_COST = LEADER_COST << 20;

  private final List<String> names;
  private final int[] weights;
  private final int[] leaderCounts;

  /** By partition: the indexes of its nodes in {@code names}, and what each costs as its leader. */
  private final int[][] nodes;

  private final long[][] moveCosts;

  /** By partition: the leader's position in {@code nodes}. */
  private final int[] leaderPositions;

  /** A step of a path: the leader of {@code partition} moves to the node at {@code position}. */
  private record Move(int partition, int position) {}

  private LeaderPlanner(List<Placement> placements, Map<String, Integer> weightsByName) {
    names = placements.stream().flatMap(each -> each.getNodesList().stream()).distinct().toList();
    weights = names.stream().mapToInt(name -> weightsByName.getOrDefault(name, 0)).toArray();
    leaderCounts = new int[names.size()];
    nodes = new int[placements.size()][];
    moveCosts = new long[placements.size()][];
    leaderPositions = new int[placements.size()];
    for (int partition = 0; partition < nodes.length; partition++) {
      List<String> placedNames = placements.get(partition).getNodesList();
      nodes[partition] = placedNames.stream().mapToInt(names::indexOf).toArray();
      moveCosts[partition] = new long[placedNames.size()];
      for (int position = 1; position < placedNames.size(); position++) {
        int hash =
            Hashing.murmur3_32_fixed(partition)
                .hashUnencodedChars(placedNames.get(position))
                .asInt();
        moveCosts[partition][position] = (long) MIN_MOVE_COST + Math.floorMod(hash, MIN_MOVE_COST);
      }
      leaderCounts[getLeader(partition)]++;
    }
  }

  /**
   * Returns the leader of each partition. A node that is not in {@code weightsByName} leads only
   * the partitions in which no node is.
   */
  static List<String> planLeaders(List<Placement> placements, Map<String, Integer> weightsByName) {
    LeaderPlanner planner = new LeaderPlanner(placements, weightsByName);
    boolean hasImproved = true;
    while (hasImproved) {
      hasImproved = planner.applyCheapestPath();
    }
    return IntStream.range(0, placements.size())
        .mapToObj(partition -> planner.names.get(planner.getLeader(partition)))
        .toList();
  }

  /** Takes one leader from a node and gives one to another, if that lowers the total cost. */
  private boolean applyCheapestPath() {
    long[] pathCosts = new long[names.size()];
    Arrays.setAll(pathCosts, node -> -getLeaderCost(node, leaderCounts[node]));
    Move[] lastMoves = new Move[names.size()];
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = relaxMoves(pathCosts, lastMoves);
    }
    int target = -1;
    long minCost = 0;
    for (int node = 0; node < names.size(); node++) {
      long cost = pathCosts[node] + getLeaderCost(node, leaderCounts[node] + 1);
      if (lastMoves[node] != null && cost < minCost) {
        minCost = cost;
        target = node;
      }
    }
    if (target < 0) {
      return false;
    }
    leaderCounts[target]++;
    int source = target;
    while (lastMoves[source] != null) {
      Move move = lastMoves[source];
      source = getLeader(move.partition());
      leaderPositions[move.partition()] = move.position();
    }
    leaderCounts[source]--;
    return true;
  }

  /** One round of Bellman-Ford. Cheapest paths leave no cycle of negative cost. */
  private boolean relaxMoves(long[] pathCosts, Move[] lastMoves) {
    boolean hasChanged = false;
    for (int partition = 0; partition < nodes.length; partition++) {
      long[] costs = moveCosts[partition];
      long sourceCost = pathCosts[getLeader(partition)] - costs[leaderPositions[partition]];
      for (int position = 0; position < costs.length; position++) {
        int node = nodes[partition][position];
        if (sourceCost + costs[position] < pathCosts[node]) {
          pathCosts[node] = sourceCost + costs[position];
          lastMoves[node] = new Move(partition, position);
          hasChanged = true;
        }
      }
    }
    return hasChanged;
  }

  /** Returns the cost of the node's leader with the 1-based index {@code leaderIndex}. */
  private long getLeaderCost(int node, int leaderIndex) {
    return weights[node] == 0
        ? UNWEIGHTED_COST
        : (2L * leaderIndex - 1) * LEADER_COST * FULL_WEIGHT / (2L * weights[node]);
  }

  private int getLeader(int partition) {
    return nodes[partition][leaderPositions[partition]];
  }
}
