package dev.anabranch.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.Placement;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaderPlannerTest {
  private final Map<String, Integer> weights = new HashMap<>();
  private List<Placement> placements = List.of();

  @ParameterizedTest
  @CsvSource({"3, 12", "10, 128", "30, 512"})
  void equalWeightsKeepEachPartitionOnItsFirstNode(int nodeCount, int partitionCount) {
    placePartitions(nodeCount, partitionCount);

    assertThat(planLeaders()).isEqualTo(placements.stream().map(each -> each.getNodes(0)).toList());
  }

  @ParameterizedTest
  @CsvSource({"3, 12, 1", "10, 128, 2", "30, 512, 1", "30, 512, 6"})
  void leadersOfEvictedNodesSpreadEvenly(int nodeCount, int partitionCount, int evictedCount) {
    placePartitions(nodeCount, partitionCount);
    IntStream.range(0, evictedCount).forEach(index -> weights.remove("node-" + 5 * index));

    Multiset<String> leaders = HashMultiset.create(planLeaders());

    List<Integer> counts = weights.keySet().stream().map(leaders::count).toList();
    assertThat(Collections.max(counts)).isEqualTo(Math.ceilDiv(partitionCount, weights.size()));
  }

  @Test
  @ExpectedToFail(
      value = "A node shares its partitions with four others, and leads all if those are evicted",
      withExceptions = AssertionError.class)
  void evictionsGiveNoNodeOfANewSiteTwiceItsShare() {
    placements = PlacementPlanner.planNewPartitions(addMembers(30), 512, 3);
    List<String> names = List.copyOf(new TreeSet<>(weights.keySet()));
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      names.forEach(name -> weights.put(name, LeaderPlanner.FULL_WEIGHT));
      while (weights.size() > 24) {
        weights.remove(names.get(random.nextInt(names.size())));
      }

      Multiset<String> leaders = HashMultiset.create(planLeaders());

      assertThat(weights.keySet()).allMatch(name -> leaders.count(name) < 2 * 512 / 24);
    }
  }

  @Test
  void leaderCountFollowsTheWeight() {
    placePartitions(30, 512);
    weights.put("node-3", LeaderPlanner.FULL_WEIGHT / 2);

    assertThat(Collections.frequency(planLeaders(), "node-3")).isBetween(8, 9);
  }

  @Test
  void oneStepOfAWeightMovesFewLeaders() {
    placePartitions(30, 512);
    SplittableRandom random = new SplittableRandom(1);
    long totalMoveCount = 0;
    for (int step = 0; step < 100; step++) {
      List<String> before = planLeaders();
      weights.computeIfPresent(
          "node-" + random.nextInt(12), (_, weight) -> Math.max(2, weight - 1));

      List<String> after = planLeaders();

      totalMoveCount +=
          IntStream.range(0, before.size())
              .filter(index -> !before.get(index).equals(after.get(index)))
              .count();
    }
    // A step takes about two leaders from its node.
    assertThat(totalMoveCount).isLessThan(100 * 2 * 3);
  }

  @Test
  void partitionWithoutAWeightedNodeKeepsItsFirstNode() {
    placePartitions(3, 12);
    weights.clear();

    assertThat(planLeaders()).isEqualTo(placements.stream().map(each -> each.getNodes(0)).toList());
  }

  private List<String> planLeaders() {
    return LeaderPlanner.planLeaders(placements, weights);
  }

  private void placePartitions(int nodeCount, int partitionCount) {
    placements =
        PlacementPlanner.planPartitions(
            addMembers(nodeCount),
            Collections.nCopies(partitionCount, Placement.getDefaultInstance()),
            3);
  }

  private List<Member> addMembers(int nodeCount) {
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> Member.newBuilder().setName("node-" + index).build())
            .toList();
    members.forEach(member -> weights.put(member.getName(), LeaderPlanner.FULL_WEIGHT));
    return members;
  }
}
