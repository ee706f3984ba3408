package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The disks of the site that stores a write decide whether it is refused. */
final class ForwardedFullDiskTest {
  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withPartitionCount(1)
              .withAutomaticFailover(false)
              .withSettings(SettingsUpdate.newBuilder().setForwardWrites(true)));
  private final ScenarioClient client = scenario.getSite("west").getClient();

  @Test
  void fullActiveSiteRefusesForwardedWrites() {
    client.startWorkflow("open", new Step.AwaitSignal("released"));
    fillDisk("east");

    RequestFactory requests = scenario.getRequests();
    var start = requests.createStart("refused", scenario.getScripts().registerScript(List.of()));
    var signal = requests.createSignal("open", "released");
    var update = requests.createUpdate("open", "update");
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> client.callOnce(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start),
            () -> client.callOnce(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal),
            () ->
                client.callOnce(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update))) {
      assertThatThrownBy(call).hasMessageContaining("the disks of the nodes [east-1] are full");
    }
  }

  @Test
  void fullStandbyForwardsWrites() {
    fillDisk("west");

    assertThat(client.startWorkflow("accepted")).isNotEmpty();
  }

  private void fillDisk(String site) {
    scenario.getSite(site).getNodes().getFirst().getMachine().getDisk().setOnlyReserveFree(true);
    scenario.runFor(Duration.ofSeconds(4));
  }
}
