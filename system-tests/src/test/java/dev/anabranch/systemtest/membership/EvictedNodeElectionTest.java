package dev.anabranch.systemtest.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which node leads the partitions of a failed node, if some of their followers are evicted. */
final class EvictedNodeElectionTest {
  private static final int PARTITION_COUNT = 60;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(10)
              .withPartitionCount(PARTITION_COUNT));
  private final SimulatedNode evictedNode = scenario.getNodes().get(6);

  @ParameterizedTest
  @CsvSource({"kill, 0", "kill, 400", "pause, 0", "pause, 100"})
  void evictedNodeWinsNoElection(String fault, int backlogMillis) {
    evictNodes(List.of(evictedNode));
    scenario
        .getNetwork()
        .delayFrames(route -> isDataRoute(route, evictedNode), Duration.ofMillis(backlogMillis));
    SimulatedNode failedNode = findBusiestLeader();
    if (fault.equals("kill")) {
      failedNode.getMachine().killProcess();
    } else {
      failedNode.getMachine().pauseProcess();
    }

    assertThat(measureMaxLeaderCount(evictedNode, Duration.ofSeconds(5))).isZero();
    assertThat(countLeadersWithout(failedNode)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void evictedNodeWithTheLongerLogLeadsAtOnceAndThenHandsOver() {
    evictNodes(List.of(evictedNode));
    SimulatedNode failedNode = findBusiestLeader();
    List<GroupId> partitions = listSharedPartitions(failedNode).map(ReplicaStatus::group).toList();
    StepLoad load = new StepLoad(scenario, failedNode.getDirectAddress(), Duration.ofMillis(1));
    NetworkFault cut =
        scenario
            .getNetwork()
            .cutRoutes(
                route ->
                    isDataRoute(route, failedNode)
                        && !route.target().equals(evictedNode.getNodeId()));
    scenario.runFor(Duration.ofMillis(500));
    load.stop();

    failedNode.getMachine().killProcess();
    cut.heal();

    assertThat(measureMaxLeaderCount(evictedNode, Duration.ofMillis(900)))
        .isEqualTo(partitions.size());
    scenario.runFor(Duration.ofSeconds(4));
    assertThat(countLeaders(evictedNode)).isZero();
    assertThat(countLeadersWithout(failedNode)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void partitionWhoseFollowersAreAllEvictedElectsOneAtOnce() {
    List<SimulatedNode> voters =
        listPartitions(evictedNode).findFirst().orElseThrow().voters().stream()
            .flatMap(id -> scenario.getNodes().stream().filter(node -> node.getNodeId().equals(id)))
            .toList();
    evictNodes(voters.subList(1, 3));

    voters.getFirst().getMachine().killProcess();
    scenario.runFor(Duration.ofMillis(700));

    assertThat(countLeadersWithout(voters.getFirst())).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void nodesThatReturnTogetherEachGetOneLeaderPerSecond() {
    List<SimulatedNode> nodes = List.of(scenario.getNodes().get(3), evictedNode);
    evictNodes(nodes);
    scenario.healFaults();
    scenario.waitUntil("the return", () -> nodes.stream().noneMatch(this::isEvicted));

    scenario.runFor(Duration.ofMillis(4_500));

    assertThat(nodes).allSatisfy(node -> assertThat(countLeaders(node)).isBetween(4, 5));
  }

  private void evictNodes(List<SimulatedNode> nodes) {
    scenario.runFor(Duration.ofSeconds(5));
    nodes.forEach(node -> node.getMachine().getDisk().setSyncLatency(Duration.ofMillis(100)));
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(nodes).allMatch(this::isEvicted).allMatch(node -> countLeaders(node) == 0);
  }

  private boolean isEvicted(SimulatedNode node) {
    return !requireNonNull(node.findNode()).getMembership().isHealthy();
  }

  private static boolean isDataRoute(Route route, SimulatedNode source) {
    return route.source().equals(source.getNodeId()) && route.trafficClass() == TrafficClass.DATA;
  }

  /** Returns the node that leads the most partitions of {@code evictedNode}. */
  private SimulatedNode findBusiestLeader() {
    return scenario.getNodes().stream()
        .max(Comparator.comparingLong(node -> listSharedPartitions(node).count()))
        .orElseThrow();
  }

  private Stream<ReplicaStatus> listSharedPartitions(SimulatedNode leader) {
    return listPartitions(evictedNode).filter(status -> leader.getNodeId().equals(status.leader()));
  }

  private int measureMaxLeaderCount(SimulatedNode node, Duration duration) {
    int maxCount = 0;
    for (long step = 0; step < duration.dividedBy(CHECK_INTERVAL); step++) {
      scenario.runFor(CHECK_INTERVAL);
      maxCount = Math.max(maxCount, countLeaders(node));
    }
    return maxCount;
  }

  private int countLeadersWithout(SimulatedNode failedNode) {
    return scenario.getNodes().stream()
        .filter(node -> !node.equals(failedNode))
        .mapToInt(EvictedNodeElectionTest::countLeaders)
        .sum();
  }

  private static int countLeaders(SimulatedNode node) {
    return (int)
        listPartitions(node).filter(status -> node.getNodeId().equals(status.leader())).count();
  }

  private static Stream<ReplicaStatus> listPartitions(SimulatedNode node) {
    return requireNonNull(node.findNode()).getReplicaHost().getStatuses().stream()
        .filter(status -> status.group().kind() == GroupKind.PARTITION);
  }
}
