package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Before format version 5, results that arrive while no workflow task runs take a history far
 * beyond its limit.
 */
public final class OversizedHistoryScenarioTest extends MemoryFixture {
  private static final String WORKFLOW_ID = "shipment";
  public static final String QUEUE_NAME = "uploads";
  private static final int ACTIVITY_COUNT = 36;

  private final WorkflowExecution run;

  OversizedHistoryScenarioTest() {
    super(ONE_NODE.withPartitionCount(1), FormatVersions.VERSION_4);
    ManualTasks.startWorkflow(scenario, WORKFLOW_ID, QUEUE_NAME);
    ManualTasks.completeTask(
        east.getClient(),
        QUEUE_NAME,
        IntStream.range(0, ACTIVITY_COUNT)
            .mapToObj(OversizedHistoryScenarioTest::createActivity)
            .toList());
    east.getClient().signalWorkflow(WORKFLOW_ID, "after the reset point");
    Payloads result = TextPayloads.encodeText("x".repeat(2_000_000));
    for (int index = 0; index < ACTIVITY_COUNT; index++) {
      completeActivity(east.getClient(), result);
    }
    east.upgradeFormat();
    east.getClient().awaitActive();

    run = east.getClient().describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution();
  }

  @Test
  void resetReadsOnlyTheEventsThatItCopies() {
    var method = WorkflowServiceGrpc.getResetWorkflowExecutionMethod();
    long lastEventId =
        east.getClient().describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getHistoryLength();

    assertThatThrownBy(
            () -> east.getClient().callOnce(method, requests.createReset(run, lastEventId)))
        .hasMessageContaining("exceed the limit of 67108864 bytes");
    String runId = east.getClient().call(method, requests.createReset(run, 4)).getRunId();

    assertThat(east.getClient().getHistory(WORKFLOW_ID, runId))
        .extracting(HistoryEvent::getEventType)
        .contains(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)
        .doesNotContain(EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED);
  }

  public static void completeActivity(ScenarioClient client, Payloads result) {
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(Runs.toNormalQueue(QUEUE_NAME));
    var task = client.call(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());
    client.call(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setResult(result)
            .build());
  }

  public static Command createActivity(int index) {
    Command.Builder command =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("upload-" + index)
        .setTaskQueue(Runs.toNormalQueue(QUEUE_NAME))
        .setStartToCloseTimeout(Durations.fromMinutes(1))
        .getActivityTypeBuilder()
        .setName("upload");
    return command.build();
  }
}
