package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.environment.VirtualMachine;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The lease is checked again between the commit and the reply (R1). Random runs rarely need that.
 */
final class LateCommitScenarioTest {
  @Test
  void signalThatCommitsAfterSuccessorHasWrittenIsNotAcknowledged() {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.awaitReplication();

    // The slow sync of another start blocks the log's writer until the process has been paused.
    VirtualMachine machine = east.getNodes().getFirst().getMachine();
    machine.getDisk().setSyncLatency(Duration.ofMillis(200));
    var _ =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                scenario
                    .getRequests()
                    .createStart("other", scenario.getScripts().registerScript(List.of())),
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(10));
    var lateSignal = scenario.getRequests().createSignal("shipment", "tracking");
    CompletableFuture<?> reply =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                lateSignal,
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(50));
    assertThat(reply).isNotDone();
    machine.pauseProcess();
    east.isolate();
    west.getClient().failOverByForce();
    String acceptedId = west.getClient().signalWorkflow("shipment", "tracking").getRequestId();
    machine.resumeProcess();

    assertThatThrownBy(() -> scenario.getScheduler().awaitResult(reply))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE));
    scenario.finish();
    west.startWorker();
    assertThat(west.getClient().queryWorkflow("shipment"))
        .isEqualTo(acceptedId + "," + lateSignal.getRequestId());
  }
}
