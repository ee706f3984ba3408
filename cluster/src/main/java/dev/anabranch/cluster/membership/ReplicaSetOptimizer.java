package dev.anabranch.cluster.membership;

import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Swaps replicas between partitions, so that each node shares its partitions with few peers and
 * their Raft messages share frames. Deterministic. A swap changes no node's replica count, and adds
 * no shared zone to a partition. See journal/packets-per-step.md.
 *
 * <p>The optimum gives each node one replica set for its even partitions and another for its odd
 * ones. With an even number of data loops, each loop then has one set, and the leaders of a failed
 * node still spread over two.
 *
 * <p>The <em>weight</em> of two nodes is the count of even partitions that they share, less that of
 * odd ones. Each swap raises the sum of the squared weights of all pairs, less the squared weight
 * of each node with itself. That score is bounded, so the swaps end.
 */
final class ReplicaSetOptimizer {
  /** One new or replaced node leaves a large site above this, and so causes no swap. */
  private static final double SUFFICIENT_CONCENTRATION = 0.75;

  private record Swap(int partition, int node, int otherPartition, int otherNode) {}

  private final List<String> nodeNames;
  private final List<String> zones;
  private final int[][] nodesByPartition;
  private final BitSet[] partitionsByNode;
  private final int[][] weights;

  private ReplicaSetOptimizer(List<Member> activeMembers, List<Placement> placements) {
    nodeNames = activeMembers.stream().map(Member::getName).toList();
    zones = activeMembers.stream().map(PlacementPlanner::getZoneKey).toList();
    nodesByPartition =
        placements.stream()
            .map(each -> each.getNodesList().stream().mapToInt(nodeNames::indexOf).toArray())
            .toArray(int[][]::new);
    partitionsByNode = nodeNames.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
    weights = new int[nodeNames.size()][nodeNames.size()];
    for (int partition = 0; partition < nodesByPartition.length; partition++) {
      for (int node : nodesByPartition[partition]) {
        partitionsByNode[node].set(partition);
        for (int peer : nodesByPartition[partition]) {
          weights[node][peer] += getSign(partition);
        }
      }
    }
  }

  /** Makes all swaps that raise the score. For partitions that have no data yet. */
  static List<Placement> planAllSwaps(List<Member> members, List<Placement> placements) {
    ReplicaSetOptimizer optimizer = createIfApplicable(members, placements);
    if (optimizer == null) {
      return placements;
    }
    boolean hasSwapped = true;
    while (hasSwapped) {
      hasSwapped = false;
      for (int partition = 0; partition < placements.size(); partition++) {
        Swap swap = optimizer.findBestSwap(partition, new BitSet(), new BitSet());
        if (swap != null) {
          optimizer.applySwap(swap);
          hasSwapped = true;
        }
      }
    }
    return optimizer.buildPlacements();
  }

  /**
   * Makes swaps that replace at most one node of each partition, and copy at most one replica to
   * each node. Returns {@code placements} if no swap is left, or none is worth its copies.
   */
  static List<Placement> planNextSwaps(List<Member> members, List<Placement> placements) {
    ReplicaSetOptimizer optimizer = createIfApplicable(members, placements);
    if (optimizer == null || optimizer.getConcentration() >= SUFFICIENT_CONCENTRATION) {
      return placements;
    }
    var changedPartitions = new BitSet();
    var changedNodes = new BitSet();
    for (int partition = 0; partition < placements.size(); partition++) {
      Swap swap =
          changedPartitions.get(partition)
              ? null
              : optimizer.findBestSwap(partition, changedPartitions, changedNodes);
      if (swap != null) {
        optimizer.applySwap(swap);
        changedPartitions.set(partition);
        changedPartitions.set(swap.otherPartition());
        changedNodes.set(swap.node());
        changedNodes.set(swap.otherNode());
      }
    }
    return changedNodes.isEmpty() ? placements : optimizer.buildPlacements();
  }

  /** A site with fewer nodes than two replica sets has few peers in any placement. */
  private static @Nullable ReplicaSetOptimizer createIfApplicable(
      List<Member> members, List<Placement> placements) {
    List<Member> activeMembers =
        members.stream()
            .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
            .toList();
    List<String> names = activeMembers.stream().map(Member::getName).toList();
    boolean isApplicable =
        placements.stream()
            .map(Placement::getNodesList)
            .allMatch(
                nodes ->
                    nodes.size() > 1
                        && 2 * nodes.size() <= names.size()
                        && names.containsAll(nodes));
    return isApplicable ? new ReplicaSetOptimizer(activeMembers, placements) : null;
  }

  private static int getSign(int partition) {
    return partition % 2 == 0 ? 1 : -1;
  }

  /** Returns the sum of the pairs' squared weights, as a fraction of that of the optimum. */
  private double getConcentration() {
    double sum = 0;
    double optimalSum = 0;
    for (int node = 0; node < weights.length; node++) {
      sum += IntStream.of(weights[node]).mapToDouble(weight -> Math.pow(weight, 2)).sum();
      sum -= Math.pow(weights[node][node], 2);
      optimalSum += Math.pow(partitionsByNode[node].cardinality(), 2) / 2;
    }
    return sum / (optimalSum * (nodesByPartition[0].length - 1));
  }

  private @Nullable Swap findBestSwap(
      int partition, BitSet excludedPartitions, BitSet excludedNodes) {
    Swap bestSwap = null;
    long bestGain = 0;
    for (int node : nodesByPartition[partition].clone()) {
      for (int otherNode = 0; otherNode < nodeNames.size(); otherNode++) {
        if (excludedNodes.get(node)
            || excludedNodes.get(otherNode)
            || !hasHigherWeight(partition, node, otherNode)
            || !canReplace(partition, node, otherNode)) {
          continue;
        }
        long firstGain = replaceNode(partition, node, otherNode);
        BitSet candidates = partitionsByNode[otherNode];
        for (int other = candidates.nextSetBit(0);
            other >= 0;
            other = candidates.nextSetBit(other + 1)) {
          if (other != partition
              && !excludedPartitions.get(other)
              && canReplace(other, otherNode, node)) {
            long gain = firstGain + replaceNode(other, otherNode, node);
            replaceNode(other, node, otherNode);
            if (gain > bestGain) {
              bestGain = gain;
              bestSwap = new Swap(partition, node, other, otherNode);
            }
          }
        }
        replaceNode(partition, otherNode, node);
      }
    }
    return bestSwap;
  }

  /** Spares the search for a second partition unless the first one gains from the replacement. */
  private boolean hasHigherWeight(int partition, int node, int replacement) {
    int difference = 0;
    for (int peer : nodesByPartition[partition]) {
      if (peer != node) {
        difference += getSign(partition) * (weights[replacement][peer] - weights[node][peer]) + 1;
      }
    }
    return difference > 0;
  }

  private boolean canReplace(int partition, int node, int replacement) {
    int sharerIncrease = 0;
    for (int peer : nodesByPartition[partition]) {
      if (peer != node) {
        sharerIncrease += zones.get(peer).equals(zones.get(replacement)) ? 1 : 0;
        sharerIncrease -= zones.get(peer).equals(zones.get(node)) ? 1 : 0;
      }
    }
    return sharerIncrease <= 0 && !partitionsByNode[replacement].get(partition);
  }

  private void applySwap(Swap swap) {
    replaceNode(swap.partition(), swap.node(), swap.otherNode());
    replaceNode(swap.otherPartition(), swap.otherNode(), swap.node());
  }

  /** Returns the change of the score. */
  private long replaceNode(int partition, int node, int replacement) {
    int[] nodes = nodesByPartition[partition];
    int sign = getSign(partition);
    long gain = -addWeight(node, node, -sign) - addWeight(replacement, replacement, sign);
    for (int index = 0; index < nodes.length; index++) {
      if (nodes[index] == node) {
        nodes[index] = replacement;
      } else {
        gain += addWeight(node, nodes[index], -sign) + addWeight(replacement, nodes[index], sign);
      }
    }
    partitionsByNode[node].clear(partition);
    partitionsByNode[replacement].set(partition);
    return gain;
  }

  /** Returns the change of the squared weight. */
  private long addWeight(int node, int peer, int increment) {
    int weight = weights[node][peer] + increment;
    weights[node][peer] = weight;
    weights[peer][node] = weight;
    return 2L * weight * increment - 1;
  }

  private List<Placement> buildPlacements() {
    balanceLeaders();
    return Arrays.stream(nodesByPartition)
        .map(nodes -> IntStream.of(nodes).mapToObj(nodeNames::get).toList())
        .map(names -> Placement.newBuilder().addAllNodes(names).build())
        .toList();
  }

  /**
   * Equalizes each node's count of leaders, and its counts of even and of odd ones. Leaders move
   * only inside a replica set, so the total alone could stay uneven between distant sets.
   */
  private void balanceLeaders() {
    int[][] countsByParity = new int[2][nodeNames.size()];
    for (int partition = 0; partition < nodesByPartition.length; partition++) {
      countsByParity[partition % 2][nodesByPartition[partition][0]]++;
    }
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved = false;
      for (int partition = 0; partition < nodesByPartition.length; partition++) {
        int[] nodes = nodesByPartition[partition];
        int[] counts = countsByParity[partition % 2];
        int[] otherCounts = countsByParity[1 - partition % 2];
        for (int index = 1; index < nodes.length; index++) {
          int leader = nodes[0];
          int follower = nodes[index];
          if (2 * (counts[leader] - counts[follower]) + otherCounts[leader] - otherCounts[follower]
              > 2) {
            counts[leader]--;
            counts[follower]++;
            nodes[0] = follower;
            nodes[index] = leader;
            hasMoved = true;
          }
        }
      }
    }
  }
}
