package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Commands;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import dev.anabranch.systemtest.overload.OversizedHistoryScenarioTest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disk space of heartbeats and of other transitions that have no event. */
final class HeartbeatStorageScenarioTest extends MemoryFixture {
  private static final int DETAIL_BYTES = 100_000;

  HeartbeatStorageScenarioTest() {
    super(ONE_NODE.withPartitionCount(1));
  }

  @Test
  void supersededDetailsAreFreed() {
    sendHeartbeats(100, DETAIL_BYTES);

    assertThat(countStoredBytes()).isLessThan(20L * DETAIL_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "The transition of each heartbeat stays on disk until its run is deleted",
      withExceptions = AssertionError.class)
  void smallHeartbeatsAreFreed() {
    sendHeartbeats(2_000, 1);

    assertThat(countStoredBytes()).isLessThan(50_000);
  }

  private void sendHeartbeats(int heartbeatCount, int detailBytes) {
    String queueName = OversizedHistoryScenarioTest.QUEUE_NAME;
    ManualTasks.startWorkflow(scenario, "shipment", queueName);
    ManualTasks.completeTask(
        east.getClient(), queueName, List.of(OversizedHistoryScenarioTest.createActivity(0)));
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(Runs.toNormalQueue(queueName));
    var task =
        east.getClient().call(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());

    for (int index = 0; index < heartbeatCount; index++) {
      east.getClient()
          .call(
              WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod(),
              RecordActivityTaskHeartbeatRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setTaskToken(task.getTaskToken())
                  .setDetails(TextPayloads.encodeText(index + "x".repeat(detailBytes)))
                  .build());
    }
    scenario.runFor(Duration.ofMinutes(10));
  }

  @Test
  void rejectedUpdatesAreFreed() {
    east.startWorker();
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("release"));

    for (int index = 0; index < 40; index++) {
      var update = requests.createUpdate("shipment", Commands.REJECTED_UPDATE_NAME).toBuilder();
      update
          .getRequestBuilder()
          .getInputBuilder()
          .setArgs(TextPayloads.encodeText("x".repeat(DETAIL_BYTES)));
      east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update.build());
    }
    scenario.runFor(Duration.ofMinutes(10));

    assertThat(countStoredBytes()).isLessThan(20L * DETAIL_BYTES);
  }

  /** Counts packed transitions with their size before compression. */
  private long countStoredBytes() {
    long[] storedBytes = {east.getCounterTotal("anabranch.partition.packed.bytes")};
    east.getNodes()
        .getFirst()
        .getMachine()
        .getDisk()
        .getRows()
        .scan(
            new byte[] {0},
            new byte[] {-1},
            (_, value) -> {
              storedBytes[0] += value.length;
              return true;
            });
    return storedBytes[0];
  }
}
