package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.DescribeTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A simulated node has the limits of a heap of 1 GiB, in which 54,000 long queue names are counted.
 */
final class BacklogCounterMemoryTest {
  private static final int WORKFLOW_COUNT = 56;
  private static final int QUEUES_PER_WORKFLOW = 1_000;

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1));
  private final SimulatedSite east = scenario.getSite("east");
  private final ScenarioClient client = east.getClient();

  @Test
  void tooManyQueuesSuspendTheCountButNotTheDispatch() {
    var worker = new ManualWorker(scenario, "east", "worker");
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      int firstQueueIndex = index * QUEUES_PER_WORKFLOW;
      worker.scheduleActivities(
          "workflow-" + index,
          IntStream.range(firstQueueIndex, firstQueueIndex + QUEUES_PER_WORKFLOW)
              .mapToObj(BacklogCounterMemoryTest::createActivity)
              .toList());
    }
    assertThatThrownBy(this::countBacklog).hasMessageContaining("is unknown");

    east.killNodes();
    east.startNodes();
    client.awaitActive();
    scenario.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(this::countBacklog).hasMessageContaining("is unknown");
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(createQueue(55_000));
    assertThat(
            client
                .callOnce(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build())
                .getActivityId())
        .isNotEmpty();

    IntStream.range(1, 10).forEach(index -> client.terminateWorkflow("workflow-" + index));
    scenario.runFor(Duration.ofSeconds(61));
    assertThat(countBacklog()).isOne();
  }

  private long countBacklog() {
    var request =
        DescribeTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(createQueue(0))
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY)
            .setReportStats(true);
    return client
        .callOnce(WorkflowServiceGrpc.getDescribeTaskQueueMethod(), request.build())
        .getStats()
        .getApproximateBacklogCount();
  }

  private static TaskQueue createQueue(int index) {
    return TaskQueue.newBuilder().setName("%01000d".formatted(index)).build();
  }

  private static Command createActivity(int index) {
    Command.Builder command = ManualWorker.createActivity("step-" + index, 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setTaskQueue(createQueue(index))
        .setStartToCloseTimeout(Durations.fromHours(1));
    return command.build();
  }
}
