package dev.anabranch.cluster.membership;

import static dev.anabranch.cluster.membership.PlacementPlannerTest.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaSetOptimizerTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void givesEachLeaderOfANewSiteFewFollowersAndSeveralSuccessors(int zoneCount) {
    List<Member> members = createMembers(30, zoneCount);

    List<Placement> placements = PlacementPlanner.planNewPartitions(members, 512, 3);

    assertThat(getFollowersPerLoop(planScatteredSite(members, 512))).isGreaterThan(10);
    assertThat(getFollowersPerLoop(placements)).isLessThan(2.5);
    assertThat(collectFollowers(placements, 1).asMap().values())
        .hasSize(30)
        .allMatch(followers -> followers.size() >= 3);
    assertThat(PlacementPlanner.planPartitions(members, placements, 3)).isEqualTo(placements);
    assertThat(ReplicaSetOptimizer.planNextSwaps(members, placements)).isEqualTo(placements);
  }

  @Test
  void convergesFromTheScatteredPlacementOfAnEarlierRelease() {
    List<Member> members = createMembers(30, 3);

    assertThat(getFollowersPerLoop(runRounds(members, planScatteredSite(members, 512))))
        .isLessThan(4.5);
  }

  @Test
  void swapsNothingAfterOneNodeHasJoinedALargeSite() {
    List<Placement> founded = PlacementPlanner.planNewPartitions(createMembers(30, 3), 512, 3);
    List<Member> members = createMembers(31, 3);
    List<Placement> grown = PlacementPlanner.planPartitions(members, founded, 3);

    assertThat(ReplicaSetOptimizer.planNextSwaps(members, grown)).isEqualTo(grown);
  }

  @Property(tries = 40, seed = "1")
  void roundsEndAndKeepReplicaCountsAndZones(
      @ForAll @IntRange(min = 3, max = 16) int nodeCount,
      @ForAll @IntRange(max = 5) int zoneCount,
      @ForAll @IntRange(min = 1, max = 100) int partitionCount) {
    List<Member> members = createMembers(nodeCount, zoneCount);
    List<Placement> scattered = planScatteredSite(members, partitionCount);

    assertThat(countReplicas(runRounds(members, scattered))).isEqualTo(countReplicas(scattered));
  }

  /** Returns the placements after the last round, and checks the limits of each round. */
  private static List<Placement> runRounds(List<Member> members, List<Placement> initial) {
    List<Placement> current = initial;
    for (int roundCount = 0; ; roundCount++) {
      assertThat(roundCount).isLessThan(200);
      List<Placement> next = ReplicaSetOptimizer.planNextSwaps(members, current);
      if (next.equals(current)) {
        return current;
      }
      List<String> receivingNodes = new ArrayList<>();
      for (int index = 0; index < next.size(); index++) {
        List<String> addedNodes = new ArrayList<>(next.get(index).getNodesList());
        assertThat(addedNodes).hasSize(3).doesNotHaveDuplicates();
        addedNodes.removeAll(current.get(index).getNodesList());
        assertThat(addedNodes).hasSizeLessThan(2);
        assertThat(countZones(members, next.get(index)))
            .isGreaterThanOrEqualTo(countZones(members, current.get(index)));
        receivingNodes.addAll(addedNodes);
      }
      assertThat(receivingNodes).doesNotHaveDuplicates();
      current = next;
    }
  }

  private static List<Placement> planScatteredSite(List<Member> members, int partitionCount) {
    return PlacementPlanner.planPartitions(
        members, Collections.nCopies(partitionCount, Placement.getDefaultInstance()), 3);
  }

  private static double getFollowersPerLoop(List<Placement> placements) {
    Multimap<String, String> followers = collectFollowers(placements, 2);
    return (double) followers.size() / followers.keySet().size();
  }

  /** Returns the distinct followers of each leader's each loop. */
  private static Multimap<String, String> collectFollowers(
      List<Placement> placements, int loopCount) {
    Multimap<String, String> followers = HashMultimap.create();
    for (int index = 0; index < placements.size(); index++) {
      List<String> nodes = placements.get(index).getNodesList();
      followers.putAll(nodes.getFirst() + "/" + index % loopCount, nodes.subList(1, 3));
    }
    return followers;
  }

  private static Multiset<String> countReplicas(List<Placement> placements) {
    Multiset<String> counts = HashMultiset.create();
    placements.forEach(placement -> counts.addAll(placement.getNodesList()));
    return counts;
  }

  private static long countZones(List<Member> members, Placement placement) {
    return members.stream()
        .filter(member -> placement.getNodesList().contains(member.getName()))
        .map(PlacementPlanner::getZoneKey)
        .distinct()
        .count();
  }
}
