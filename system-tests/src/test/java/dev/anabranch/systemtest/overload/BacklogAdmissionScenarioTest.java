package dev.anabranch.systemtest.overload;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.leader.matching.IntervalMean;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
    startWaitingWorkflows();
    completeDelayedTasks();

    // A node admits 5 starts per second whatever the delay.
    assertThat(collectFailureCodes(kind, "backlogged"))
        .hasSize(START_COUNT - 5)
        .containsOnly(Code.RESOURCE_EXHAUSTED);
    assertThat(collectFailureCodes(kind, "idle")).isEmpty();
  }

  @Test
  void admitsTheRepeatOfAnUpdateWithStartThatAwaitsAWorker() {
    startWaitingWorkflows();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    ExecuteMultiOperationRequest request = createUpdateWithStart("admitted", "backlogged");
    var firstCall = east.getClient().getChannel().call(method, request, Duration.ofMinutes(1));
    assertThat(
            scenario
                .getScheduler()
                .awaitResult(firstCall)
                .getResponses(1)
                .getUpdateWorkflow()
                .getStage())
        .isEqualTo(
            UpdateWorkflowExecutionLifecycleStage
                .UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ADMITTED);
    completeDelayedTasks();

    // The node's 5 starts per second cannot cover them.
    var repeats = sendCalls(START_COUNT, method, request);
    scenario.runFor(Duration.ofMillis(200));

    assertThat(repeats).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(collectFailureCodes(StartKind.UPDATE_WITH_START, "backlogged")).isNotEmpty();
  }

  @Test
  void admitsTheRepeatOfAnUpdateWithStartThatItHasNotAnswered() {
    startWaitingWorkflows();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    ExecuteMultiOperationRequest request = createUpdateWithStart("admitted", "backlogged");
    var firstCall = east.getClient().getChannel().call(method, request, Duration.ofMinutes(1));
    completeDelayedTasks();
    checkState(!firstCall.isDone(), "The first call has ended");

    var repeats = sendCalls(START_COUNT, method, request);
    scenario.runFor(Duration.ofMillis(200));

    assertThat(repeats).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void refusesTheRepeatsOfAnUpdateWithStartThatHadNoEffect() {
    startWaitingWorkflows();
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    ExecuteMultiOperationRequest request = createUpdateWithStart("waiting-39", "backlogged");
    var firstCall = sendCall(method, request);
    completeDelayedTasks();
    takeGuaranteedStarts();

    var repeats = sendCalls(START_COUNT, method, request);
    scenario.runFor(Duration.ofMillis(50));

    assertThat(getFailureCode(firstCall)).isEqualTo(Code.ALREADY_EXISTS);
    assertThat(repeats).allMatch(call -> getFailureCode(call) == Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void admitsTheRepeatOfAnUpdateWithStartAfterARestart() {
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    ExecuteMultiOperationRequest request = createUpdateWithStart("admitted", "backlogged");
    scenario
        .getScheduler()
        .awaitResult(east.getClient().getChannel().call(method, request, Duration.ofMinutes(1)));
    east.killNodes();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    startWaitingWorkflows();
    completeDelayedTasks();
    takeGuaranteedStarts();

    var repeat = sendCall(method, request);
    scenario.runFor(Duration.ofMillis(200));

    assertThat(repeat).isNotCompletedExceptionally();
  }

  /** Uses up the 5 starts per second that a node admits whatever the delay. */
  private void takeGuaranteedStarts() {
    var otherStarts =
        IntStream.range(0, START_COUNT)
            .mapToObj(index -> sendStart(StartKind.WORKFLOW, "other-" + index, "backlogged"))
            .toList();
    scenario.runFor(Duration.ofMillis(50));
    checkState(
        otherStarts.stream().anyMatch(CompletableFuture::isCompletedExceptionally),
        "The backlog has refused no start");
  }

  private static Code getFailureCode(CompletableFuture<?> call) {
    return ApiException.fromFailure(call.exceptionNow()).getCode();
  }

  private void startWaitingWorkflows() {
    east.getNodes().getFirst().getMachine().setUtilization(1);
    for (int index = 0; index < 40; index++) {
      ManualTasks.startWorkflow(scenario, "waiting-" + index, "backlogged");
    }
    scenario.runFor(Duration.ofSeconds(2));
  }

  private void completeDelayedTasks() {
    for (int index = 0; index < 20; index++) {
      ManualTasks.completeTask(east.getClient(), "backlogged", List.of());
    }
    scenario.runFor(IntervalMean.INTERVAL);
  }

  private ExecuteMultiOperationRequest createUpdateWithStart(String id, String queueName) {
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    var start = createStart(id, 1).setTaskQueue(Runs.toNormalQueue(queueName));
    // With the default priority set explicitly, the update's task does not overtake the backlog.
    start.getPriorityBuilder().setPriorityKey(3);
    request.addOperationsBuilder().setStartWorkflow(start);
    request.addOperationsBuilder().setUpdateWorkflow(requests.createUpdate(id, "amend"));
    return request.build();
  }

  private List<Code> collectFailureCodes(StartKind kind, String queueName) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < START_COUNT; index++) {
      calls.add(sendStart(kind, queueName + "-" + index, queueName));
    }
    scenario.runFor(Duration.ofMillis(200));
    return calls.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(BacklogAdmissionScenarioTest::getFailureCode)
        .toList();
  }

  private CompletableFuture<?> sendStart(StartKind kind, String id, String queueName) {
    var start = createStart(id, 1).setTaskQueue(Runs.toNormalQueue(queueName)).build();
    return switch (kind) {
      case WORKFLOW -> sendCall(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
      case UPDATE_WITH_START ->
          sendCall(
              WorkflowServiceGrpc.getExecuteMultiOperationMethod(),
              createUpdateWithStart(id, queueName));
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
