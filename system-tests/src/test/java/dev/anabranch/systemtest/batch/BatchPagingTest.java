package dev.anabranch.systemtest.batch;

import static dev.anabranch.systemtest.fixture.BatchSteps.awaitEnd;
import static dev.anabranch.systemtest.fixture.BatchSteps.countSignals;
import static dev.anabranch.systemtest.fixture.BatchSteps.createSignalRequest;
import static dev.anabranch.systemtest.fixture.BatchSteps.describeBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.startBatch;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No run keeps a batch from reaching the runs after it. */
final class BatchPagingTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();

  @Test
  void busyWorkflowThatFillsAPageDoesNotDelayTheOthers() {
    startClosingWorkflow("z");
    east.startWorkflow("a");
    east.startWorkflow("b");

    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(1));
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(List.of("a", "b", "z"))
        .map(id -> countSignals(east, id))
        .containsExactly(1L, 1L, 1L);
    assertThat(describeBatch(east).getCompleteOperationCount()).isEqualTo(2);
    assertThat(awaitEnd(east).getCompleteOperationCount()).isEqualTo(3);
    assertThat(countSignals(east, "z")).isEqualTo(2);
  }

  @Test
  void deferredWorkflowsBeyondThePendingLimitCountAsFailed() {
    ScenarioClient west = scenario.getSite("west").getClient();
    east.startWorkflow("known");
    scenario.awaitReplication();
    scenario.getSite("east").cutPower();
    west.failOverByForce();
    StartBatchOperationRequest.Builder request = createSignalRequest().clearVisibilityQuery();
    IntStream.range(0, 1_100)
        .forEach(index -> request.addTargetExecutionsBuilder().setBusinessId("unknown-" + index));
    request.addTargetExecutionsBuilder().setBusinessId("known");

    startBatch(west, request);
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(countSignals(west, "known")).isOne();
    assertThat(describeBatch(west).getCompleteOperationCount()).isOne();
    assertThat(describeBatch(west).getFailureOperationCount()).isBetween(100L, 200L);
  }

  @Test
  void fastBatchSignalsEachWorkflowOnceInOnePage() {
    IntStream.range(0, 1_200).forEach(index -> east.startWorkflow("shipment-" + index));

    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(10_000));
    scenario.waitUntil("a page", () -> describeBatch(east).getCompleteOperationCount() > 0);

    assertThat(describeBatch(east).getCompleteOperationCount()).isEqualTo(1_200);
    assertThat(IntStream.range(0, 1_200))
        .allMatch(index -> countSignals(east, "shipment-" + index) == 1);
  }

  /** The long list of values makes each row costly, so that one scan reads only a few runs. */
  @Test
  void batchFindsMatchesThatAreSeveralScansApart() {
    IntStream.range(1_000, 1_400).forEach(index -> east.startWorkflow("shipment-" + index));
    String excludedIds =
        IntStream.range(1_001, 4_000)
            .filter(index -> index != 1_399)
            .mapToObj(index -> "'shipment-" + index + "'")
            .collect(Collectors.joining(","));

    startBatch(
        east, createSignalRequest().setVisibilityQuery("WorkflowId NOT IN (" + excludedIds + ")"));
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(describeBatch(east).getCompleteOperationCount()).isEqualTo(2);
  }

  /** A signal fails its first close. It refuses signals while it has the task of the second. */
  private void startClosingWorkflow(String workflowId) {
    east.call(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowTaskTimeout(Durations.fromSeconds(60))
            .build());
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .build();
    var task = east.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll);
    east.signalWorkflow(workflowId, "buffered");
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .getCompleteWorkflowExecutionCommandAttributesBuilder();
    assertThatThrownBy(
            () ->
                east.call(
                    WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                    completion.build()))
        .hasMessageContaining("UnhandledCommand");
    east.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll);
  }
}
