package dev.anabranch.systemtest.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
  private static final int PARTITION_COUNT = 12;
  private static final Duration DELAY = Duration.ofMillis(100);

  private Scenario scenario;
  private List<SimulatedNode> nodes;

  /** Node 0 also leads the site metadata group. */
  @ParameterizedTest
  @CsvSource({
    "network, 3, 0",
    "network, 10, 4",
    "cpu, 3, 1",
    "cpu, 10, 0",
    "disk, 3, 0",
    "disk, 10, 7"
  })
  void slowNodeLosesItsLeadersAndClientsWithinFiveSeconds(
      String resource, int nodeCount, int nodeIndex) {
    startSite(nodeCount);
    StepLoad load = startLoad();
    Duration steadyLatency = load.getMaxLatencySince(0);
    SimulatedNode node = nodes.get(nodeIndex);
    assertThat(countLeaders(node)).isPositive();

    slowDown(node, resource);
    runForSeconds(5);

    assertThat(listUnreadyNodes()).containsExactly(node);
    assertThat(countLeaders(node)).isZero();
    assertThat(node.getGaugeValue("anabranch.matching.polls")).isZero();
    assertThat(
            node.getMeterRegistry()
                .get("anabranch.membership.slow")
                .tag("resource", resource)
                .gauge()
                .value())
        .isOne();
    long evictedNanos = scenario.getScheduler().getNowNanos();
    runForSeconds(5);
    assertThat(load.getMaxLatencySince(evictedNanos)).isLessThan(steadyLatency.multipliedBy(2));
    assertThat(load.getMaxLatencySince(0)).isLessThan(Duration.ofSeconds(5));
    load.stop();
    scenario.finish();
  }

  /** Control messages have their own connections and loop, so a backlog delays them less. */
  @Test
  void leadersLeaveAnEvictedNodeWithoutWaitingForItsBacklog() {
    startSite(3);
    SimulatedNode node = nodes.getLast();
    slowDown(node, "network");
    scenario
        .getNetwork()
        .delayFrames(
            route ->
                route.source().equals(node.getNodeId())
                    && route.trafficClass() == TrafficClass.DATA,
            Duration.ofMillis(700));

    scenario.waitUntil("the eviction", () -> !listUnreadyNodes().isEmpty());
    scenario.runFor(Duration.ofMillis(400));

    assertThat(countLeaders(nodes.get(0)) + countLeaders(nodes.get(1))).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void restartedNodeLearnsThePeersLoadAndGetsNoLeadersWhileItWarmsUp() {
    startSite(3);
    StepLoad load = startLoad();
    SimulatedNode node = nodes.getLast();
    node.getMachine().killProcess();
    runForSeconds(3);
    node.start();
    scenario.waitUntil("the node to join", node::isReady);
    Membership membership = requireNonNull(node.findNode()).getMembership();
    assertThat(membership.getPeerCallsPerSecond()).isGreaterThan(50);
    load.stop();

    membership.setWarmingUp(true);
    runForSeconds(15);

    assertThat(countLeaders(node)).isZero();
    assertThat(membership.getTopology().getServingNodes()).doesNotContain(node.getNodeId());
    membership.setWarmingUp(false);
    scenario.waitUntil("all leaders", () -> countLeaders(node) == PARTITION_COUNT / 3);
  }

  @Test
  void onlyANodeWithoutLeadersWarmsUp() {
    startSite(3);
    startLoad();
    StepLoad load =
        new StepLoad(scenario, scenario.getSite("east").getBalancer(), Duration.ofMillis(10));
    SimulatedNode node = nodes.getLast();
    node.getMachine().killProcess();
    runForSeconds(3);
    node.start();
    scenario.waitUntil("the node to join", node::isReady);
    load.stop();
    assertThat(requireNonNull(node.findNode()).needsWarmUp()).isTrue();

    nodes.getFirst().getMachine().killProcess();
    scenario.waitUntil("an election", () -> countLeaders(node) > 0);

    assertThat(requireNonNull(node.findNode()).needsWarmUp()).isFalse();
  }

  @Test
  void recoveredNodeGetsItsLeadersBackOneAtATime() {
    startSite(3);
    SimulatedNode node = nodes.getFirst();
    slowDown(node, "network");
    runForSeconds(5);
    scenario.healFaults();
    runForSeconds(14);
    assertThat(listUnreadyNodes()).containsExactly(node);

    scenario.waitUntil("the first leader", () -> countLeaders(node) > 0);
    scenario.runFor(Duration.ofMillis(1_500));

    assertThat(listUnreadyNodes()).isEmpty();
    assertThat(countLeaders(node)).isEqualTo(2);
    scenario.waitUntil("all leaders", () -> countLeaders(node) == PARTITION_COUNT / 3);
  }

  @Test
  void nodeThatIsSlowOnlyUnderLoadStaysOutTwiceAsLongEachTime() {
    startSite(3);
    for (int expectedSeconds : List.of(15, 30, 60)) {
      slowDown(nodes.getFirst(), "disk");
      scenario.waitUntil("the eviction", () -> !listUnreadyNodes().isEmpty());
      scenario.healFaults();

      assertThat(
              scenario.tryWaitUntil(
                  Duration.ofSeconds(expectedSeconds), () -> listUnreadyNodes().isEmpty()))
          .isFalse();
      scenario.waitUntil("the return", () -> listUnreadyNodes().isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"network", "cpu", "disk"})
  void siteThatIsSlowEverywhereEvictsNoNode(String resource) {
    startSite(3);
    nodes.forEach(node -> slowDown(node, resource));

    assertAllReadyFor(Duration.ofMinutes(2));
  }

  @Test
  void shortPausesEvictNoNode() {
    startSite(3);
    for (int index = 0; index < 20; index++) {
      nodes.getLast().getMachine().pauseProcess();
      runForSeconds(1);
      nodes.getLast().getMachine().resumeProcess();
      assertAllReadyFor(Duration.ofSeconds(2));
    }
  }

  @ParameterizedTest
  @CsvSource({"900, true", "3000, false"})
  void onlySustainedLatencyRestartsTheWaitForAReturn(int slowMillis, boolean isReturnExpected) {
    startSite(3);
    SimulatedNode node = nodes.getLast();
    slowDown(node, "disk");
    scenario.waitUntil("the eviction", () -> !listUnreadyNodes().isEmpty());

    for (int index = 0; index < 4; index++) {
      slowDown(node, "disk");
      scenario.runFor(Duration.ofMillis(slowMillis));
      scenario.healFaults();
      runForSeconds(5);
    }

    assertThat(listUnreadyNodes().isEmpty()).isEqualTo(isReturnExpected);
  }

  @Test
  void atMostOneNodeInFiveIsEvicted() {
    startSite(10);
    nodes.subList(0, 4).forEach(node -> slowDown(node, "disk"));
    runForSeconds(20);

    assertThat(listUnreadyNodes()).hasSize(2).isSubsetOf(nodes.subList(0, 4));
  }

  @Test
  void slowNodeServesAgainWhenAnotherOfThreeDies() {
    startSite(3);
    slowDown(nodes.getFirst(), "network");
    scenario.waitUntil("the eviction", () -> !listUnreadyNodes().isEmpty());

    nodes.getLast().getMachine().cutPower();
    runForSeconds(8);

    assertAllReadyFor(Duration.ofSeconds(20));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeThatIsCutOffIsTheOnlyOneToFailItsReadinessCheck(int nodeIndex) {
    startSite(3);
    SimulatedNode node = nodes.get(nodeIndex);

    NetworkFault cut = scenario.getNetwork().cutRoutes(Route.matchNode(node.getNodeId()));
    runForSeconds(2);

    assertThat(listUnreadyNodes()).containsExactly(node);
    runForSeconds(5);
    cut.heal();
    runForSeconds(2);
    assertAllReadyFor(Duration.ofSeconds(10));
  }

  private void startSite(int nodeCount) {
    scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSites(List.of("east"))
                .withNodesPerSite(nodeCount)
                .withPartitionCount(PARTITION_COUNT));
    nodes = scenario.getNodes();
    nodes.forEach(SimulatedNode::enableHealthChecks);
    runForSeconds(2);
  }

  private StepLoad startLoad() {
    SimulatedSite site = scenario.getSite("east");
    for (int index = 0; index < 3 * nodes.size(); index++) {
      site.startWorker();
    }
    StepLoad load = new StepLoad(scenario, site.getBalancer(), Duration.ofMillis(50));
    runForSeconds(3);
    return load;
  }

  private void slowDown(SimulatedNode node, String resource) {
    switch (resource) {
      case "network" ->
          scenario
              .getNetwork()
              .delayFrames(route -> route.source().equals(node.getNodeId()), DELAY);
      case "cpu" -> node.getMachine().throttleCpu(Duration.ofMillis(80));
      case "disk" -> node.getMachine().getDisk().setSyncLatency(DELAY);
      default -> throw new IllegalArgumentException("unknown resource " + resource);
    }
  }

  private void assertAllReadyFor(Duration duration) {
    scenario.tryWaitUntil(duration, () -> !listUnreadyNodes().isEmpty());
    assertThat(listUnreadyNodes()).extracting(SimulatedNode::getNodeId).isEmpty();
  }

  private List<SimulatedNode> listUnreadyNodes() {
    return nodes.stream()
        .filter(node -> node.findNode() != null && !node.findNode().isReady())
        .toList();
  }

  private static long countLeaders(SimulatedNode node) {
    return requireNonNull(node.findNode()).getReplicaHost().getStatuses().stream()
        .filter(status -> status.group().kind() == GroupKind.PARTITION)
        .filter(status -> node.getNodeId().equals(status.leader()))
        .count();
  }

  private void runForSeconds(int seconds) {
    scenario.runFor(Duration.ofSeconds(seconds));
  }
}
