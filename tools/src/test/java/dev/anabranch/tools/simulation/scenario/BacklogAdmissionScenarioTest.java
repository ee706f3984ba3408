package dev.anabranch.tools.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.matching.IntervalMean;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A saturated node refuses each kind of start on a task queue whose tasks wait long. */
final class BacklogAdmissionScenarioTest extends MemoryFixture {
  private static final int START_COUNT = 20;

  enum StartKind {
    WORKFLOW,
    UPDATE_WITH_START,
    STANDALONE_ACTIVITY
  }

  BacklogAdmissionScenarioTest() {
    super(ONE_NODE);
  }

  @ParameterizedTest
  @EnumSource
  void refusesStartsOnlyOnTheQueueWithABacklog(StartKind kind) {
    east.getNodes().getFirst().getMachine().setUtilization(1);
    for (int index = 0; index < 40; index++) {
      ManualTasks.startWorkflow(scenario, "waiting-" + index, "backlogged");
    }
    scenario.runFor(Duration.ofSeconds(2));
    for (int index = 0; index < 20; index++) {
      ManualTasks.completeTask(east.getClient(), "backlogged", List.of());
    }
    scenario.runFor(IntervalMean.INTERVAL);

    // A node admits 5 starts per second whatever the delay.
    assertThat(collectFailureCodes(kind, "backlogged"))
        .hasSize(START_COUNT - 5)
        .containsOnly(Code.RESOURCE_EXHAUSTED);
    assertThat(collectFailureCodes(kind, "idle")).isEmpty();
  }

  private List<Code> collectFailureCodes(StartKind kind, String queueName) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < START_COUNT; index++) {
      calls.add(sendStart(kind, queueName + "-" + index, queueName));
    }
    scenario.runFor(Duration.ofMillis(200));
    return calls.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(call -> ApiException.fromFailure(call.exceptionNow()).getCode())
        .toList();
  }

  private CompletableFuture<?> sendStart(StartKind kind, String id, String queueName) {
    var start = createStart(id, 1).setTaskQueue(Runs.toNormalQueue(queueName)).build();
    return switch (kind) {
      case WORKFLOW -> sendCall(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
      case UPDATE_WITH_START -> {
        var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
        request.addOperationsBuilder().setStartWorkflow(start);
        request.addOperationsBuilder().setUpdateWorkflow(requests.createUpdate(id, "amend"));
        yield sendCall(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request.build());
      }
      case STANDALONE_ACTIVITY ->
          sendCall(
              WorkflowServiceGrpc.getStartActivityExecutionMethod(),
              StartActivityExecutionRequest.newBuilder()
                  .setNamespace(Scenario.NAMESPACE)
                  .setActivityId(id)
                  .setActivityType(ActivityType.newBuilder().setName("book"))
                  .setTaskQueue(start.getTaskQueue())
                  .setStartToCloseTimeout(Durations.fromSeconds(10))
                  .build());
    };
  }
}
