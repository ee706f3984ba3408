package dev.anabranch.systemtest.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Which nodes lead and which are evicted, when several nodes are slow to different degrees. */
class UnequalNodesTest {
  private static final Duration STEP = Duration.ofMillis(500);

  private Scenario scenario;
  private List<SimulatedNode> nodes;

  @Test
  void recoveredNodeReturnsEarlyWhenAnotherBecomesSlow() {
    startSite(3, 3);
    for (int index = 0; index < 3; index++) {
      scenario.waitUntil("the return", () -> listEvictedNodes().isEmpty());
      scenario.runFor(Duration.ofSeconds(70));
      setSyncMillis(nodes.getLast(), 100);
      scenario.waitUntil("the eviction", () -> !listEvictedNodes().isEmpty());
      scenario.healFaults();
    }

    setSyncMillis(nodes.get(1), 100);
    scenario.runFor(Duration.ofSeconds(8));

    assertThat(listEvictedNodes()).containsExactly(nodes.get(1));
  }

  @Test
  void slowestNodesReplaceTheEarliest() {
    startSite(10, 10);
    nodes.subList(1, 3).forEach(node -> setSyncMillis(node, 50));
    scenario.waitUntil("two evictions", () -> listEvictedNodes().size() == 2);

    nodes.subList(7, 9).forEach(node -> setSyncMillis(node, 400));
    scenario.runFor(Duration.ofSeconds(12));

    assertThat(listEvictedNodes()).containsExactlyElementsOf(nodes.subList(7, 9));
  }

  @Test
  void nodesThatAreSlowOnlyWhileTheyServeDoNotKeepReplacingEachOther() {
    startSite(5, 5);
    Runnable updateLatencies =
        () -> nodes.subList(3, 5).forEach(node -> setSyncMillis(node, isEvicted(node) ? 1 : 100));
    countChanges(Duration.ofSeconds(30), updateLatencies, this::listEvictedNodes);

    int changeCount =
        countChanges(Duration.ofSeconds(150), updateLatencies, this::listEvictedNodes);

    // Each wait of 30, 30, 60 and 60 s ends with a return and an eviction.
    assertThat(changeCount).isLessThanOrEqualTo(8);
  }

  @Test
  void leadersOfAnEvictedNodeSpreadEvenly() {
    startSite(10, 45);
    setSyncMillis(nodes.get(4), 100);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listLeaderCounts()).containsExactly(5, 5, 5, 5, 0, 5, 5, 5, 5, 5);
  }

  @Test
  void leadersOfAStoppedNodeSpreadEvenlyAndReturn() {
    startSite(6, 30);
    nodes.getLast().getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(25));

    assertThat(nodes.subList(0, 5)).extracting(UnequalNodesTest::countLeaders).containsOnly(6);

    nodes.getLast().start();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(listLeaderCounts()).containsOnly(5);
  }

  @Test
  void overloadedNodeKeepsTheLeadersThatItCanServe() {
    startSite(5, 40);
    SimulatedNode node = nodes.getLast();
    // Up to five leaders it is like its peers. With all eight it is too fast for an eviction.
    IntUnaryOperator getSyncMillis = leaderCount -> 1 + 5 * Math.max(0, leaderCount - 5);
    Runnable updateLatency =
        () -> setSyncMillis(node, Math.min(12, getSyncMillis.applyAsInt(countLeaders(node))));
    countChanges(Duration.ofSeconds(90), updateLatency, () -> countLeaders(node));
    assertThat(countLeaders(node)).isBetween(5, 6);

    int changeCount = countChanges(Duration.ofMinutes(5), updateLatency, () -> countLeaders(node));

    // The waits before each try of a sixth leader are 30, 60 and 120 s.
    assertThat(changeCount).isLessThanOrEqualTo(6);
    assertThat(countLeaders(node)).isBetween(5, 6);
    assertThat(listEvictedNodes()).isEmpty();
  }

  @Test
  void leadersReturnWhenTheNodeIsFastAgain() {
    startSite(5, 20);
    setSyncMillis(nodes.getLast(), 12);
    scenario.waitUntil("a move", () -> countLeaders(nodes.getLast()) < 4);

    scenario.healFaults();
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(listLeaderCounts()).containsOnly(4);
  }

  private void startSite(int nodeCount, int partitionCount) {
    scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSites(List.of("east"))
                .withNodesPerSite(nodeCount)
                .withPartitionCount(partitionCount));
    nodes = scenario.getNodes();
    scenario.runFor(Duration.ofSeconds(20));
  }

  /** Runs {@code model} at an interval, and returns how often the value has changed. */
  private int countChanges(Duration duration, Runnable model, Supplier<?> getValue) {
    int changeCount = 0;
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      Object previous = getValue.get();
      model.run();
      scenario.runFor(STEP);
      changeCount += previous.equals(getValue.get()) ? 0 : 1;
    }
    return changeCount;
  }

  private static void setSyncMillis(SimulatedNode node, int millis) {
    node.getMachine().getDisk().setSyncLatency(Duration.ofMillis(millis));
  }

  private List<SimulatedNode> listEvictedNodes() {
    return nodes.stream().filter(UnequalNodesTest::isEvicted).toList();
  }

  private static boolean isEvicted(SimulatedNode node) {
    return requireNonNull(node.findNode())
        .getMembership()
        .getTopology()
        .isEvicted(node.getNodeId());
  }

  private List<Integer> listLeaderCounts() {
    return nodes.stream().map(UnequalNodesTest::countLeaders).toList();
  }

  private static int countLeaders(SimulatedNode node) {
    return (int)
        requireNonNull(node.findNode()).getReplicaHost().getStatuses().stream()
            .filter(status -> status.group().kind() == GroupKind.PARTITION)
            .filter(status -> node.getNodeId().equals(status.leader()))
            .count();
  }
}
