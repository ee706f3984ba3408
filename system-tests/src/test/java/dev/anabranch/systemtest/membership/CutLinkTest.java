package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One link between two nodes of the active site is cut. Node 0 leads the site's metadata. */
final class CutLinkTest {
  private static final int WORKFLOW_COUNT = 12;

  @ParameterizedTest
  @CsvSource({
    "3, 0, 1, false, false",
    "3, 2, 0, true, false",
    "3, 1, 2, false, false",
    "3, 1, 2, false, true",
    "3, 1, 2, true, false",
    "5, 0, 4, false, false",
    "5, 0, 4, false, true",
    "5, 3, 4, false, false",
    "5, 3, 4, false, true"
  })
  void oneEndLeavesServiceAndTheOtherNodesServeEveryPartition(
      int nodeCount,
      int sourceIndex,
      int targetIndex,
      boolean isOneWay,
      boolean reportsDisconnects) {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withNodesPerSite(nodeCount)
                .withPartitionCount(6)
                .withAutomaticFailover(true));
    SimulatedSite east = scenario.getSite("east");
    east.getNodes().forEach(SimulatedNode::enableHealthChecks);
    east.startWorker();
    scenario.runFor(Duration.ofSeconds(15));
    SimulatedNode source = east.getNodes().get(sourceIndex);
    SimulatedNode target = east.getNodes().get(targetIndex);

    Predicate<Route> link = Route.matchOneWay(source.getNodeId(), target.getNodeId());
    scenario.getNetwork().cutRoutes(link);
    if (!isOneWay) {
      scenario.getNetwork().cutRoutes(Route.matchOneWay(target.getNodeId(), source.getNodeId()));
    }

    for (int seconds : List.of(10, 40)) {
      for (int second = 0; second < seconds; second++) {
        scenario.runFor(Duration.ofSeconds(1));
        if (reportsDisconnects) {
          scenario.getNetwork().resetConnections(link);
        }
      }
      assertThat(east.getNodes())
          .filteredOn(node -> !isHealthy(node))
          .singleElement()
          .isIn(source, target);
      east.getNodes().stream()
          .filter(CutLinkTest::isHealthy)
          .forEach(node -> runWorkflows(scenario, node, "after-" + seconds));
    }
    assertThat(east.getClient().describeNamespace().getNamespace().getFailoversList()).isEmpty();
    scenario.healFaults();
    scenario.waitUntil(
        "all nodes serve", () -> east.getNodes().stream().allMatch(CutLinkTest::isHealthy));
    scenario.finish();
  }

  @Test
  void oneEndLeavesServiceWhileAnotherNodeIsDown() {
    Scenario scenario =
        Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(5));
    List<SimulatedNode> nodes = scenario.getSite("east").getNodes();
    nodes.get(2).getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(15));

    scenario
        .getNetwork()
        .cutRoutes(Route.matchOneWay(nodes.get(3).getNodeId(), nodes.get(4).getNodeId()));
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(nodes.subList(3, 5)).filteredOn(CutLinkTest::isHealthy).hasSize(1);
    scenario.getNodes().stream()
        .filter(SimulatedNode::isReady)
        .forEach(SimulatedNode::enableHealthChecks);
    scenario.getSite("east").startWorker();
    for (int index : List.of(0, 1, 3, 4)) {
      if (index < 2 || isHealthy(nodes.get(index))) {
        runWorkflows(scenario, nodes.get(index), "cut");
      }
    }
  }

  @Test
  void oneEndLeavesServiceWhileAnotherNodeIsEvicted() {
    Scenario scenario =
        Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(5));
    List<SimulatedNode> nodes = scenario.getSite("east").getNodes();

    for (int index : List.of(1, 3)) {
      scenario
          .getNetwork()
          .cutRoutes(
              Route.matchOneWay(nodes.get(index).getNodeId(), nodes.get(index + 1).getNodeId()));
      scenario.runFor(Duration.ofSeconds(30));
    }

    assertThat(nodes.subList(3, 5)).anyMatch(node -> !isHealthy(node));
    scenario.getNodes().stream()
        .filter(SimulatedNode::isReady)
        .forEach(SimulatedNode::enableHealthChecks);
    scenario.getSite("east").startWorker();
    assertThat(nodes.stream().filter(CutLinkTest::isHealthy))
        .hasSize(3)
        .allSatisfy(node -> runWorkflows(scenario, node, "cut"));
  }

  @Test
  void oneEndLeavesServiceWhileOneOfFourNodesIsDown() {
    Scenario scenario =
        Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(4));
    List<SimulatedNode> nodes = scenario.getSite("east").getNodes();
    nodes.get(1).getMachine().killProcess();
    scenario.runFor(Duration.ofSeconds(15));

    scenario
        .getNetwork()
        .cutRoutes(Route.matchOneWay(nodes.get(2).getNodeId(), nodes.get(3).getNodeId()));
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(nodes.subList(2, 4)).anyMatch(node -> !isHealthy(node));
    List<SimulatedNode> runningNodes = List.of(nodes.get(0), nodes.get(2), nodes.get(3));
    runningNodes.forEach(SimulatedNode::enableHealthChecks);
    SimulatedSite east = scenario.getSite("east");
    east.startWorker();
    var namespace = east.getClient().describeNamespace();
    // A partition without a replica on the first node has no connected majority.
    List<GroupId> groups =
        nodes.getFirst().findNode().getReplicaHost().getStatuses().stream()
            .map(status -> status.group())
            .toList();
    for (int index = 0; index < 2 * WORKFLOW_COUNT; index++) {
      var key = new WorkflowKey(namespace.getNamespace().getId(), "cut-" + index);
      if (groups.contains(key.getGroupId(namespace.getPartitionCount()))) {
        east.getClient().startWorkflow(key.workflowId(), Step.runActivity());
        east.getClient().awaitResult(key.workflowId());
      }
    }
  }

  private static boolean isHealthy(SimulatedNode node) {
    return node.findNode().getMembership().isHealthy();
  }

  private static void runWorkflows(Scenario scenario, SimulatedNode node, String prefix) {
    var client =
        new ScenarioClient(
            scenario.getContext(Scenario.NAMESPACE),
            node.getDirectAddress().openChannel(CallHeaders.JAVA_SDK));
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      String workflowId = prefix + "-" + node.getNodeId().name() + "-" + index;
      client.startWorkflow(workflowId, Step.runActivity());
      client.awaitResult(workflowId);
    }
  }
}
