package dev.anabranch.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The properties {@code consensus.firstSeed} and {@code consensus.seeds} choose the seeds. */
class RandomFaultTest {
  private static final int GROUP_COUNT = 2;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("consensus.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("consensus.seeds", 45));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsAcknowledgedWrites(long seed) {
    assertThat(runFaults(seed).getLedgers())
        .allMatch(ledger -> ledger.getCommittedSequence() > Ledger.WINDOW);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsAcknowledgedPages(long seed) {
    assertThat(runFaults(seed, Ledger::enablePages).getLedgers())
        .allMatch(ledger -> ledger.getCommittedSequence() > Ledger.WINDOW);
  }

  @Test
  void repeatsExactlyForSameSeed() {
    assertThat(runFaults(1).getScheduler().getTraceHash())
        .isEqualTo(runFaults(1).getScheduler().getTraceHash());
  }

  private static ReplicaCluster runFaults(long seed) {
    return runFaults(seed, _ -> {});
  }

  /** Seeds alternate between 3 voters on 3 nodes, 3 voters on 5 nodes, and 5 voters. */
  private static ReplicaCluster runFaults(long seed, Consumer<Ledger> configureLedger) {
    List<NodeId> nodes = ReplicaCluster.createNodeIds("east", seed % 3 == 0 ? 3 : 5);
    var cluster = new ReplicaCluster(seed, ReplicaCluster.SMALL_LOG);
    for (int index = 0; index < GROUP_COUNT; index++) {
      List<NodeId> voters = new ArrayList<>(nodes);
      Collections.rotate(voters, -2 * index);
      cluster.declareGroup(GroupId.forPartition(index), voters.subList(0, seed % 3 == 2 ? 5 : 3));
    }
    cluster.getLedgers().forEach(configureLedger);
    nodes.forEach(cluster::startNode);
    var faults = new RandomFaults(cluster, nodes);
    for (int round = 0; round < 4; round++) {
      faults.runRound(10);
    }
    return cluster;
  }
}
