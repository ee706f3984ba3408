package dev.anabranch.systemtest.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another node can fail as soon as a node that was paused or cut off is ready again. */
final class ReadinessAfterAbsenceTest {
  private static final int PARTITION_COUNT = 6;
  private static final ScenarioOptions ONE_SITE =
      ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(PARTITION_COUNT);

  private Scenario scenario;
  private List<SimulatedNode> nodes;

  /** Node 0 also leads the site metadata group. */
  @ParameterizedTest
  @CsvSource({
    "pause, 0, 3200",
    "pause, 0, 8000",
    "pause, 1, 3200",
    "pause, 2, 5700",
    "cut, 0, 8000",
    "cut, 1, 3200",
    "cut, 2, 5700"
  })
  void partitionsSurviveAKillOnceTheAbsentNodeIsReady(
      String fault, int nodeIndex, int absenceMillis) {
    startScenario(ONE_SITE);
    SimulatedNode absentNode = nodes.get(nodeIndex);
    SimulatedNode killedNode = nodes.get((nodeIndex + 1) % 3);
    Duration absence = Duration.ofMillis(absenceMillis);
    if (fault.equals("pause")) {
      pauseNodes(List.of(absentNode), absence);
    } else {
      NetworkFault cut = scenario.getNetwork().cutRoutes(Route.matchNode(absentNode.getNodeId()));
      scenario.runFor(absence);
      cut.heal();
    }
    waitUntilReady(List.of(absentNode));

    killedNode.getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(IntStream.range(0, PARTITION_COUNT).mapToObj(GroupId::forPartition))
        .allMatch(this::hasLeader);
    assertThat(hasLeader(GroupId.SITE_METADATA)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void globalGroupSurvivesAKillOnceThePausedSiteIsReady(int siteIndex) {
    startScenario(ScenarioOptions.DEFAULT.withNodesPerSite(1));
    List<SimulatedNode> pausedNodes = List.of(nodes.get(siteIndex));
    pauseNodes(pausedNodes, Duration.ofSeconds(8));
    waitUntilReady(pausedNodes);

    nodes.get((siteIndex + 1) % 3).getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(hasLeader(GroupId.GLOBAL_METADATA)).isTrue();
  }

  @Test
  void siteIsReadyAgainAfterAPauseOfAllItsNodes() {
    startScenario(ONE_SITE);

    pauseNodes(nodes, Duration.ofSeconds(8));

    waitUntilReady(nodes);
  }

  @Test
  void pausedNodeIsReadyAgainWhileAnotherNodeIsDown() {
    startScenario(ONE_SITE);
    nodes.getFirst().getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(5));

    pauseNodes(nodes.subList(1, 2), Duration.ofSeconds(8));

    waitUntilReady(nodes.subList(1, 3));
  }

  private void startScenario(ScenarioOptions options) {
    scenario = Scenario.start(options);
    nodes = scenario.getNodes();
    scenario.runFor(Duration.ofSeconds(10));
  }

  private void pauseNodes(List<SimulatedNode> pausedNodes, Duration duration) {
    pausedNodes.forEach(node -> node.getMachine().pauseProcess());
    scenario.runFor(duration);
    pausedNodes.forEach(node -> node.getMachine().resumeProcess());
  }

  /** Checks before any task runs, and then every millisecond for 5 s. */
  private void waitUntilReady(List<SimulatedNode> awaitedNodes) {
    for (int millis = 0; millis < 5_000 && !areReady(awaitedNodes); millis++) {
      scenario.runFor(Duration.ofMillis(1));
    }
    assertThat(areReady(awaitedNodes)).isTrue();
  }

  private static boolean areReady(List<SimulatedNode> checkedNodes) {
    return checkedNodes.stream().allMatch(node -> requireNonNull(node.findNode()).isReady());
  }

  private boolean hasLeader(GroupId group) {
    return nodes.stream()
        .filter(node -> node.findNode() != null)
        .anyMatch(
            node ->
                requireNonNull(node.findNode()).getReplicaHost().getStatuses().stream()
                    .filter(status -> status.group().equals(group))
                    .anyMatch(status -> node.getNodeId().equals(status.leader())));
  }
}
