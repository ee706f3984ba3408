package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.simulator.environment.SimulationFailure;
import dev.anabranch.simulator.environment.VirtualMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Prints the figures of journal/raft-library.md, in virtual time. It is not part of the build: run
 * it with {@code ./mvnw -pl cluster -am test -Dtest=ConsensusBenchmark}.
 */
class ConsensusBenchmark {
  private static final List<NodeId> NODES = ReplicaCluster.createNodeIds("east", 3);
  private static final ConsensusOptions OPTIONS = ConsensusOptions.DEFAULT;

  @Test
  void measureFailoverPause() {
    printDistribution("pause after power cut", measurePauses(VirtualMachine::cutPower));
    printDistribution("pause after SIGKILL", measurePauses(VirtualMachine::killProcess));
  }

  @Test
  void measureFirstElection() {
    var cluster = ReplicaCluster.startCluster(1, OPTIONS, NODES, 126);
    cluster.waitForWrites(1);
    System.out.printf("first write in all groups: %d ms%n", getNowMillis(cluster));
    for (NodeId node : NODES) {
      long groupCount =
          cluster.getLedgers().stream().filter(each -> node.equals(each.getLastWriter())).count();
      System.out.printf("groups led by %s: %d%n", node, groupCount);
    }
    cluster.getLedgers().forEach(ledger -> ledger.setWriting(false));
    cluster.getScheduler().runFor(Duration.ofSeconds(2));
    long initialFrames = cluster.getNetwork().getFrameCount();
    cluster.getScheduler().runFor(Duration.ofSeconds(10));
    long frameCount = cluster.getNetwork().getFrameCount() - initialFrames;
    System.out.printf("idle frames per node and second: %d%n", frameCount / 10 / NODES.size());
  }

  @Test
  void measureCommitLatency() {
    var site = ReplicaCluster.startCluster(1, OPTIONS, NODES, 1);
    site.getLedgers().getFirst().setLoad(Duration.ofMillis(1), 500);
    site.waitForWrites(5000);
    printDistribution("commit in a site", site.getLedgers().getFirst().getLatenciesNanos());

    List<NodeId> voters =
        Stream.of("east", "central", "west")
            .flatMap(name -> ReplicaCluster.createNodeIds(name, 3).stream())
            .toList();
    var global = new ReplicaCluster(1, OPTIONS);
    global.declareGroup(GroupId.GLOBAL_METADATA, voters);
    voters.forEach(global::startNode);
    global.waitForWrites(1000);
    printDistribution("commit over 80 ms", global.getLedgers().getFirst().getLatenciesNanos());
  }

  @Test
  void measureCatchUp() {
    printCatchUp("2,000 entries", 2000, _ -> {});
    printCatchUp("30,000 entries", 30_000, _ -> {});
    printCatchUp("an empty disk", 100, machine -> machine.getDisk().wipe());
  }

  private static void printCatchUp(String name, int writeCount, Consumer<VirtualMachine> fault) {
    var cluster = ReplicaCluster.startCluster(1, OPTIONS, NODES, 1);
    Ledger ledger = cluster.getLedgers().getFirst();
    ledger.setLoad(Duration.ofMillis(1), 500);
    cluster.waitForWrites(100);
    NodeId follower = NODES.get((NODES.indexOf(ledger.getLastWriter()) + 1) % NODES.size());
    cluster.getMachine(follower).killProcess();
    fault.accept(cluster.getMachine(follower));
    cluster.waitForWrites(writeCount);
    ledger.setWriting(false);
    long expectedIndex = getAppliedIndex(cluster, ledger.getLastWriter());
    long startMillis = getNowMillis(cluster);
    cluster.startNode(follower);
    try {
      cluster
          .getScheduler()
          .runUntil("catch-up", () -> getAppliedIndex(cluster, follower) >= expectedIndex);
      System.out.printf("catch-up on %s: %d ms%n", name, getNowMillis(cluster) - startMillis);
    } catch (SimulationFailure failure) {
      System.out.printf("catch-up on %s: %s%n", name, failure.getMessage());
    }
  }

  private static List<Long> measurePauses(Consumer<VirtualMachine> fault) {
    List<Long> pausesNanos = new ArrayList<>();
    for (long seed = 0; seed < 40; seed++) {
      var cluster = ReplicaCluster.startCluster(seed, OPTIONS, NODES, 24);
      cluster.waitForWrites(5);
      cluster.getScheduler().runFor(Duration.ofMillis(25 * seed));
      NodeId leader = cluster.getLedgers().getFirst().getLastWriter();
      List<Ledger> affected =
          cluster.getLedgers().stream()
              .filter(each -> leader.equals(each.getLastWriter()))
              .toList();
      affected.forEach(Ledger::pollLongestPause);
      fault.accept(cluster.getMachine(leader));
      cluster
          .getScheduler()
          .runUntil(
              "new leaders",
              () -> affected.stream().noneMatch(each -> leader.equals(each.getLastWriter())));
      affected.forEach(ledger -> pausesNanos.add(ledger.pollLongestPause().toNanos()));
    }
    return pausesNanos;
  }

  private static long getAppliedIndex(ReplicaCluster cluster, NodeId node) {
    return cluster
        .findStatus(node, GroupId.forPartition(0))
        .map(status -> status.appliedIndex())
        .orElse(0L);
  }

  private static long getNowMillis(ReplicaCluster cluster) {
    return Duration.ofNanos(cluster.getScheduler().getNowNanos()).toMillis();
  }

  private static void printDistribution(String name, List<Long> samplesNanos) {
    double[] millis = samplesNanos.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    System.out.printf(
        "%s: p50 %.1f ms, p99 %.1f ms, max %.1f ms, %d samples%n",
        name,
        millis[millis.length / 2],
        millis[millis.length * 99 / 100],
        millis[millis.length - 1],
        millis.length);
  }
}
