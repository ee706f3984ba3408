package dev.anabranch.systemtest.children;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.replication.v1.ClusterReplicationConfig;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OutboxIsolationTest {
  private static final int WAITING_WORKFLOW_COUNT = 1_100;
  private static final Step RUN_CHILD = new Step.RunChild(List.of());

  @Test
  void messagesThatAwaitTheirConfirmationDoNotDelayAnotherNamespace() {
    Scenario scenario =
        Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient replicated = east.getClient();
    replicated.call(
        WorkflowServiceGrpc.getRegisterNamespaceMethod(),
        RegisterNamespaceRequest.newBuilder()
            .setNamespace("local")
            .addClusters(ClusterReplicationConfig.newBuilder().setClusterName("east"))
            .build());
    scenario.runFor(Duration.ofSeconds(15));
    east.startWorker();
    east.startWorker(scenario.getContext("local"), WorkerOptions.JAVA);
    NetworkFault hold = scenario.getNetwork().holdFrames(Route.matchReplication());
    for (int index = 0; index < WAITING_WORKFLOW_COUNT; index++) {
      replicated.startWorkflow("waiting-" + index, RUN_CHILD);
    }
    String lastId = "waiting-" + (WAITING_WORKFLOW_COUNT - 1);
    replicated.awaitEvents(
        lastId, EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED, 1);
    ScenarioClient local = scenario.createClient("east", "local");

    local.startWorkflow("parent", RUN_CHILD);

    local.awaitEvents("parent", EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
    assertThat(replicated.getHistory("waiting-0", ""))
        .noneMatch(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes);
    hold.heal();
    replicated.awaitEvents(lastId, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
  }
}
