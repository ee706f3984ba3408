package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node of 30 with 512 partitions has 51 replicas, and its share of leaders is 17. */
final class WarmUpLeaderShareTest {
  private static final List<NodeId> VOTERS =
      IntStream.range(0, 3).mapToObj(index -> new NodeId("east", "east-" + index)).toList();

  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "8, false", "9, true", "17, true"})
  void fewLeadersDoNotCancelTheWarmUp(int leaderCount, boolean expected) {
    List<ReplicaStatus> statuses =
        IntStream.range(0, 51)
            .mapToObj(
                index ->
                    new ReplicaStatus(
                        GroupId.forPartition(index),
                        1,
                        VOTERS.get(index < leaderCount ? 0 : 1),
                        VOTERS,
                        List.of(),
                        List.of(),
                        false,
                        1,
                        false,
                        null))
            .toList();

    assertThat(Node.hasHalfOfItsLeaders(VOTERS.getFirst(), statuses)).isEqualTo(expected);
  }
}
