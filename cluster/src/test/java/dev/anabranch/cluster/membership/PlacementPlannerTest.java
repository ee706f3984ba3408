package dev.anabranch.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementPlannerTest {
  private static final int PARTITION_COUNT = 128;

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "5, 0", "9, 3", "30, 0", "30, 3"})
  void spreadsReplicasAndLeadersEvenly(int nodeCount, int zoneCount) {
    List<Placement> placements = planSite(createMembers(nodeCount, zoneCount));

    Collection<Long> replicaCounts =
        countByNode(placements.stream().flatMap(placement -> placement.getNodesList().stream()));
    Collection<Long> leaderCounts =
        countByNode(placements.stream().map(placement -> placement.getNodes(0)));
    assertThat(replicaCounts).hasSize(nodeCount);
    assertThat(leaderCounts).hasSize(nodeCount);
    assertThat(Collections.max(replicaCounts) - Collections.min(replicaCounts))
        .isLessThanOrEqualTo(1);
    assertThat(Collections.max(leaderCounts) - Collections.min(leaderCounts))
        .isLessThanOrEqualTo(2);
  }

  @Test
  void movesOnlyTheNewNodesShare() {
    List<Placement> before = planSite(createMembers(7, 0));

    List<Placement> after = PlacementPlanner.planPartitions(createMembers(8, 0), before, 3);

    long moveCount =
        IntStream.range(0, PARTITION_COUNT)
            .mapToLong(
                index ->
                    after.get(index).getNodesList().stream()
                        .filter(node -> !before.get(index).getNodesList().contains(node))
                        .count())
            .sum();
    int share = 3 * PARTITION_COUNT / 8;
    assertThat(moveCount).isBetween((long) share, share * 5L / 4);
  }

  @Property(tries = 100)
  void keepsGroupsWholeAndInDistinctZones(
      @ForAll @IntRange(min = 3, max = 12) int nodeCount,
      @ForAll @IntRange(min = 1, max = 4) int zoneCount,
      @ForAll long seed) {
    List<Member> founders = createMembers(nodeCount, zoneCount);
    Random random = new Random(seed);
    List<Member> members =
        founders.stream()
            .map(
                member ->
                    random.nextInt(3) == 0
                        ? member.toBuilder().setState(MemberState.MEMBER_STATE_DEAD).build()
                        : member)
            .toList();
    List<Member> active =
        members.stream()
            .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
            .toList();

    List<Placement> placements = PlacementPlanner.planPartitions(members, planSite(founders), 3);

    for (Placement placement : placements) {
      List<Member> activeReplicas =
          active.stream()
              .filter(member -> placement.getNodesList().contains(member.getName()))
              .toList();
      assertThat(placement.getNodesList()).hasSize(3).doesNotHaveDuplicates();
      assertThat(activeReplicas).hasSize(Math.min(3, active.size()));
      assertThat(countZones(activeReplicas)).isEqualTo(Math.min(3, countZones(active)));
    }
    assertThat(PlacementPlanner.planPartitions(members, placements, 3)).isEqualTo(placements);
  }

  @Test
  void metadataVotersChangeOnlyToReplaceAnInactiveNode() {
    List<Member> members = new ArrayList<>(createMembers(6, 3));
    List<String> voters = List.of("n3", "n4", "n5");
    assertThat(PlacementPlanner.planMetadataVoters(members, voters, 3)).isEqualTo(voters);

    members.set(4, members.get(4).toBuilder().setState(MemberState.MEMBER_STATE_DRAINING).build());

    assertThat(PlacementPlanner.planMetadataVoters(members, voters, 3))
        .containsExactly("n3", "n1", "n5");
  }

  @Property(tries = 100)
  void firstThreeOfFiveMetadataVotersStayInDistinctZones(
      @ForAll @IntRange(min = 6, max = 12) int nodeCount,
      @ForAll @IntRange(max = 4) int deadIndex) {
    List<Member> members = new ArrayList<>(createMembers(nodeCount, 3));
    List<String> voters = List.of("n0", "n3", "n1", "n4", "n2");
    members.set(
        deadIndex,
        members.get(deadIndex).toBuilder().setState(MemberState.MEMBER_STATE_DEAD).build());

    List<String> planned = PlacementPlanner.planMetadataVoters(members, voters, 5);

    assertThat(
            countZones(
                members.stream()
                    .filter(member -> planned.subList(0, 3).contains(member.getName()))
                    .toList()))
        .isEqualTo(3);
    assertThat(PlacementPlanner.planMetadataVoters(members, planned, 5)).isEqualTo(planned);
  }

  static List<Member> createMembers(int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                Member.newBuilder()
                    .setName("n" + index)
                    .setZone(zoneCount == 0 ? "" : "z" + index % zoneCount)
                    .build())
        .toList();
  }

  private static List<Placement> planSite(List<Member> members) {
    return PlacementPlanner.planNewPartitions(members, PARTITION_COUNT, 3);
  }

  private static Collection<Long> countByNode(Stream<String> nodes) {
    return nodes.collect(Collectors.groupingBy(node -> node, Collectors.counting())).values();
  }

  private static long countZones(List<Member> members) {
    return members.stream().map(Member::getZone).distinct().count();
  }
}
