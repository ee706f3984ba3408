package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FullDiskTest {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(4);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(2));
  private final SimulatedSite east = scenario.getSite("east");
  private final ScenarioClient client = east.getClient();

  @Test
  void siteRefusesNewWorkAndFinishesTheAcceptedWorkWhileAMajorityIsFull() {
    client.startWorkflow("signalled", new Step.AwaitSignal("released"));
    client.signalWorkflow("signalled", "released");
    client.startWorkflow("terminated", new Step.AwaitSignal("released"));

    setDisksFull(east.getNodes().subList(0, 2), true);

    verifyStartIsRefused("[east-1, east-2]");
    east.startWorker();
    assertThat(client.awaitResult("signalled")).isNotNull();
    client.terminateWorkflow("terminated");
    setDisksFull(east.getNodes(), false);
    assertThat(client.startWorkflow("refused")).isNotEmpty();
  }

  @Test
  void oneFullDiskRefusesWorkOnlyWhileAnotherNodeIsDown() {
    setDisksFull(east.getNodes().subList(0, 1), true);
    assertThat(client.startWorkflow("accepted")).isNotEmpty();

    east.getNodes().getLast().getMachine().killProcess();
    scenario.runFor(REPORT_DELAY);

    verifyStartIsRefused("[east-1]");
  }

  private void setDisksFull(List<SimulatedNode> nodes, boolean isFull) {
    nodes.forEach(node -> node.getMachine().getDisk().setOnlyReserveFree(isFull));
    scenario.runFor(REPORT_DELAY);
  }

  private void verifyStartIsRefused(String nodeNames) {
    var request =
        scenario
            .getContext(Scenario.NAMESPACE)
            .requests()
            .createStart("refused", scenario.getScripts().registerScript(List.of()));
    assertThatThrownBy(
            () -> client.callOnce(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request))
        .hasMessageContaining("the disks of the nodes " + nodeNames + " are full");
  }
}
