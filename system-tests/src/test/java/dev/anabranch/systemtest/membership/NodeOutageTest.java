package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeOutageTest {
  private static final int WORKFLOW_COUNT = 40;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausedOrDisconnectedNodeDelaysNoWriteByThreeSeconds(boolean isPaused) {
    for (int seed = 0; seed < 12; seed++) {
      assertThat(measureLongestWrite(seed, isPaused))
          .as("seed %d", seed)
          .isLessThan(Duration.ofSeconds(3));
    }
  }

  /** A new controller has no report of some groups until every node has sent a heartbeat. */
  @Test
  void wipedNodeIsNotReadyBeforeItHasEveryReplica() {
    for (int seed = 0; seed < 40; seed++) {
      Scenario scenario =
          Scenario.start(
              ScenarioOptions.DEFAULT
                  .withSeed(seed)
                  .withSites(List.of("east"))
                  .withPartitionCount(12));
      scenario.runFor(Duration.ofMillis(1_000 + 37L * seed));
      SimulatedNode node = scenario.getNodes().get(seed % 3);
      node.getMachine().killProcess();
      node.getMachine().getDisk().wipe();
      node.start();

      scenario.getScheduler().runUntil("readiness", node::isReady);

      assertThat(node.findNode().getReplicaHost().getStatuses())
          .as("seed %d", seed)
          .filteredOn(status -> status.group().kind() == GroupKind.PARTITION)
          .hasSize(12);
    }
  }

  private static Duration measureLongestWrite(int seed, boolean isPaused) {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withSeed(seed)
                .withSites(List.of("east"))
                .withPartitionCount(12));
    List<SimulatedNode> nodes = scenario.getNodes();
    ApiChannel channel =
        nodes.get((seed + 1) % nodes.size()).getDirectAddress().openChannel(CallHeaders.JAVA_SDK);
    scenario.runFor(Duration.ofMillis(10_000 + 37L * seed));
    SimulatedNode failedNode = nodes.get(seed % nodes.size());
    if (isPaused) {
      failedNode.getMachine().pauseProcess();
    } else {
      scenario.getNetwork().cutRoutes(Route.matchNode(failedNode.getNodeId()));
    }
    long startNanos = scenario.getScheduler().getNowNanos();
    var script = scenario.getScripts().registerScript(List.of());
    IntStream.range(0, WORKFLOW_COUNT)
        .mapToObj(index -> scenario.getRequests().createStart("shipment-" + index, script))
        .map(
            request ->
                channel.call(
                    WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                    request,
                    ApiChannel.CALL_TIMEOUT))
        .toList()
        .forEach(scenario.getScheduler()::awaitResult);
    return Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos);
  }
}
