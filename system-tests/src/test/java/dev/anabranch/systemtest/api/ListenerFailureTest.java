package dev.anabranch.systemtest.api;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.node.Node;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.SimulationFailure;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A defect in the indexing of one workflow's transition must stop only that workflow. */
class ListenerFailureTest {
  @Test
  @ExpectedToFail(
      value = "An exception from a state listener halts the node",
      withExceptions = SimulationFailure.class)
  void otherWorkflowsContinue() throws ReflectiveOperationException {
    Scenario scenario =
        Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
    SimulatedNode node = scenario.getNodes().getFirst();
    node.getMachine().killProcess();
    node.start();
    scenario.waitUntil("the node's start", () -> node.findNode() != null);
    getPartitionHost(node.findNode())
        .attachService(
            partition -> {
              partition.addStateListener(
                  (change, _) -> checkState(!change.key().workflowId().equals("faulty")));
              return (GroupLeader) () -> {};
            });
    ScenarioClient client = scenario.getSite("east").getClient();
    client.awaitActive();

    client
        .getChannel()
        .sendCall(
            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createStart("faulty", scenario.getScripts().registerScript(List.of())),
            ApiChannel.CALL_TIMEOUT);
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(client.startWorkflow("healthy")).isNotEmpty();
  }

  private static PartitionHost getPartitionHost(Node node) throws ReflectiveOperationException {
    Field field = Node.class.getDeclaredField("partitionHost");
    field.setAccessible(true);
    return (PartitionHost) field.get(node);
  }
}
