package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes repeat several attempts of the same starts after a connection has broken. */
class RetriedStartTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withSettings(SettingsUpdate.newBuilder().setForwardWrites(true)));
  private final ScenarioClient client = scenario.getSite("west").getClient();

  @Test
  void concurrentAttemptsOfAStartApplyOnceAlthoughAnotherStartIsBetweenThem() {
    client.startWorkflow(WORKFLOW_ID);
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    int startCount = 4;
    NetworkFault loss = scenario.getNetwork().dropFrames(Route.matchOneWay("west", "east"), 1);

    var responses =
        IntStream.range(0, 6 * startCount)
            .mapToObj(index -> start.setRequestId("start-" + index % startCount).build())
            .map(
                attempt ->
                    client
                        .getChannel()
                        .call(
                            WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                            attempt,
                            Duration.ofSeconds(30)))
            .toList();
    scenario.runFor(Duration.ofMillis(500));
    scenario.getNetwork().resetConnections(Route.matchBothWays("west", "east"));
    loss.heal();
    responses.forEach(scenario.getScheduler()::awaitResult);

    scenario.runFor(Duration.ofSeconds(5));
    assertThat(client.listRuns().size()).isEqualTo(1 + startCount);
  }
}
