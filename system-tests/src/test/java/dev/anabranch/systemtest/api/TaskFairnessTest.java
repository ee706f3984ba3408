package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskFairnessTest {
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .build();
  private static final int BUSY_WORKFLOW_COUNT = 10;

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(6));
  private final SimulatedSite east = scenario.getSite("east");

  /** The Java SDK polls only its sticky queue while the hint exceeds its poller count. */
  @Test
  void stickyBacklogDoesNotKeepAWorkerFromAnOldTaskOfTheNormalQueue() {
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    for (int index = 0; index < BUSY_WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("busy-" + index);
      completeAsSticky(worker, worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    }
    var firstPoll = worker.startWorkflowPoll(STICKY_QUEUE);
    for (int index = 0; index < BUSY_WORKFLOW_COUNT; index++) {
      east.getClient().signalWorkflow("busy-" + index, "next");
    }
    runStickyTask(worker, scenario.getScheduler().awaitResult(firstPoll));
    var task = worker.pollWorkflowTask(STICKY_QUEUE);
    assertThat(task.getBacklogCountHint()).isGreaterThan(1);

    east.getClient().startWorkflow("new");
    long deadlineNanos = scenario.getScheduler().getNowNanos() + Duration.ofSeconds(2).toNanos();
    while (task.getBacklogCountHint() > 1) {
      assertThat(scenario.getScheduler().getNowNanos()).isLessThan(deadlineNanos);
      runStickyTask(worker, task);
      task = worker.pollWorkflowTask(STICKY_QUEUE);
    }

    assertThat(
            worker
                .pollWorkflowTask(RequestFactory.TASK_QUEUE)
                .getWorkflowExecution()
                .getWorkflowId())
        .isEqualTo("new");
  }

  @Test
  void eagerActivityDoesNotOvertakeAnOldActivity() {
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    assertThat(requestEagerActivity(worker, "first")).isOne();
    worker.scheduleActivities("old", List.of(ManualWorker.createActivity("old", 0)));
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(requestEagerActivity(worker, "new")).isZero();

    assertThat(worker.pollActivity().getActivityId()).isEqualTo("old");
    assertThat(worker.pollActivity().getActivityId()).isEqualTo("new");
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(requestEagerActivity(worker, "last")).isOne();
  }

  /** Returns the number of activity tasks in the response. */
  private int requestEagerActivity(ManualWorker worker, String id) {
    east.getClient().startWorkflow(id);
    Command.Builder command = ManualWorker.createActivity(id, 0).toBuilder();
    command.getScheduleActivityTaskCommandAttributesBuilder().setRequestEagerExecution(true);
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    return worker
        .completeTask(worker.createCompletion(task).addCommands(command))
        .getActivityTasksCount();
  }

  private void runStickyTask(ManualWorker worker, PollWorkflowTaskQueueResponse task) {
    scenario.runFor(Duration.ofMillis(20));
    completeAsSticky(worker, task);
    east.getClient().signalWorkflow(task.getWorkflowExecution().getWorkflowId(), "next");
  }

  private static void completeAsSticky(ManualWorker worker, PollWorkflowTaskQueueResponse task) {
    worker.completeTask(
        worker
            .createCompletion(task)
            .setStickyAttributes(
                StickyExecutionAttributes.newBuilder()
                    .setWorkerTaskQueue(STICKY_QUEUE)
                    .setScheduleToStartTimeout(Durations.fromSeconds(5))));
  }
}
