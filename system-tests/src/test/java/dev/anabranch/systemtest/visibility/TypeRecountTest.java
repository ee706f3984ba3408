package dev.anabranch.systemtest.visibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Releases before 0.4.0 stored no counters by workflow type. */
final class TypeRecountTest {
  private static final int WORKFLOW_COUNT = 2_400;
  private static final int CHANGE_COUNT = 200;

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @Test
  void firstCountBuildsTheCountersWhileRunsChange() {
    IntStream.range(0, WORKFLOW_COUNT).forEach(this::startWorkflow);
    restartWithoutRows("#type");
    sendTermination(1);
    scenario.runFor(Duration.ofSeconds(1));

    var firstCount =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
                createCount("WorkflowType = 'type2'"),
                ApiChannel.CALL_TIMEOUT);
    for (int index = 0; index < CHANGE_COUNT; index++) {
      sendTermination(index * 37 * 3 % WORKFLOW_COUNT);
      startWorkflow(WORKFLOW_COUNT + 3 * index + 1);
    }
    scenario.runFor(Duration.ofSeconds(10));
    // Only the counters can answer now.
    restartWithoutRows("WorkflowType");

    assertThat(firstCount.join().getCount()).isEqualTo(WORKFLOW_COUNT / 3);
    assertThat(List.of("type0", "type1", "type2"))
        .map(type -> countRuns("WorkflowType = '" + type + "' AND ExecutionStatus = 'Running'"))
        .containsExactly(600L, 999L, 800L);
    assertThat(countRuns("WorkflowType != 'type1' AND ExecutionStatus != 'Running'"))
        .isEqualTo(CHANGE_COUNT);
  }

  private void restartWithoutRows(String attribute) {
    // These writes flush the store, so that the restart does not replay the deleted rows.
    IntStream.range(0, 500).forEach(_ -> client.signalWorkflow("w2", "x".repeat(1_000)));
    SimulatedNode node = scenario.getNodes().getFirst();
    AtomicBoolean hasStopped = new AtomicBoolean();
    node.stopGracefully(() -> hasStopped.set(true));
    scenario.waitUntil("the stop", hasStopped::get);
    byte[] name = new KeyBuilder().addString(attribute).build();
    assertThat(
            node.getMachine()
                .getDisk()
                .deleteRows(
                    key ->
                        PartitionRows.isInTable(key, PartitionTable.VISIBILITY)
                            && Bytes.indexOf(key, name) >= 0))
        .isPositive();
    node.start();
    scenario.runFor(Duration.ofSeconds(15));
  }

  private void startWorkflow(int index) {
    var request =
        scenario.getRequests().createStart("w" + index, Payloads.getDefaultInstance()).toBuilder();
    request.getWorkflowTypeBuilder().setName("type" + index % 3);
    client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
  }

  private void sendTermination(int index) {
    var request = TerminateWorkflowExecutionRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getWorkflowExecutionBuilder().setWorkflowId("w" + index);
    var _ =
        client
            .getChannel()
            .call(
                WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
                request.build(),
                ApiChannel.CALL_TIMEOUT);
  }

  private long countRuns(String query) {
    return client
        .call(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), createCount(query))
        .getCount();
  }

  private static CountWorkflowExecutionsRequest createCount(String query) {
    return CountWorkflowExecutionsRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setQuery(query)
        .build();
  }
}
