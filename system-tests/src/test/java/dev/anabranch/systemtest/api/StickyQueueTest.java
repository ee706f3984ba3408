package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a task leaves its sticky queue. One node, so that the leader has all polls. */
class StickyQueueTest {
  private static final Duration LONG_IDLE_TIME = Duration.ofMillis(600);
  private static final Duration SHORT_IDLE_TIME = Duration.ofMillis(70);
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .build();

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(1)
              .withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void runThatStaysCachedKeepsItsWorker() {
    WakeLoop loop = new WakeLoop();

    assertThat(loop.countStickyWakes(30, LONG_IDLE_TIME, false)).isEqualTo(30);
  }

  @Test
  void runGoesToTheNormalQueueOnlyAfterIdleTimesThatEvictedIt() {
    WakeLoop loop = new WakeLoop();
    loop.countStickyWakes(15, LONG_IDLE_TIME, true);

    assertThat(loop.countStickyWakes(20, LONG_IDLE_TIME, true)).isZero();
    assertThat(loop.countStickyWakes(20, SHORT_IDLE_TIME, false)).isEqualTo(20);
  }

  @Test
  void runReturnsToTheStickyQueueWhenItsWorkerStopsEvicting() {
    WakeLoop loop = new WakeLoop();
    loop.countStickyWakes(15, SHORT_IDLE_TIME, true);
    loop.countStickyWakes(40, SHORT_IDLE_TIME, false);

    assertThat(loop.countStickyWakes(20, SHORT_IDLE_TIME, false)).isEqualTo(20);
  }

  @Test
  void everyTaskOfADepartedWorkerIsRedirectedAtOnce() {
    startStickyWorkflow("shipment");
    long startNanos = scenario.getScheduler().getNowNanos();

    for (int index = 0; index < 5; index++) {
      worker.getClient().signalWorkflow("shipment", "arrived");
      completeAsSticky(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    }

    assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(500));
  }

  private void startStickyWorkflow(String workflowId) {
    worker.getClient().startWorkflow(workflowId);
    completeAsSticky(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
  }

  private void completeAsSticky(PollWorkflowTaskQueueResponse task) {
    var completion = worker.createCompletion(task);
    completion
        .getStickyAttributesBuilder()
        .setWorkerTaskQueue(STICKY_QUEUE)
        .setScheduleToStartTimeout(Durations.fromSeconds(5));
    worker.completeTask(completion);
  }

  /** Signals one workflow while a poll waits on each of its queues. */
  private final class WakeLoop {
    private CompletableFuture<PollWorkflowTaskQueueResponse> stickyPoll;
    private CompletableFuture<PollWorkflowTaskQueueResponse> normalPoll;

    WakeLoop() {
      startStickyWorkflow("shipment");
      stickyPoll = worker.startWorkflowPoll(STICKY_QUEUE);
      normalPoll = worker.startWorkflowPoll(RequestFactory.TASK_QUEUE);
    }

    long countStickyWakes(int wakeCount, Duration idleTime, boolean evictsRun) {
      return Stream.generate(() -> wakeWorkflow(idleTime, evictsRun))
          .limit(wakeCount)
          .filter(isSticky -> isSticky)
          .count();
    }

    private boolean wakeWorkflow(Duration idleTime, boolean evictsRun) {
      scenario.runFor(idleTime);
      worker.getClient().signalWorkflow("shipment", "arrived");
      PollWorkflowTaskQueueResponse task =
          scenario.getScheduler().awaitResult(stickyPoll.applyToEither(normalPoll, first -> first));
      boolean isSticky = stickyPoll.isDone();
      assertThat(task.getHistory().getEvents(0).getEventId() == 1).isNotEqualTo(isSticky);
      if (isSticky) {
        stickyPoll = worker.startWorkflowPoll(STICKY_QUEUE);
      } else {
        normalPoll = worker.startWorkflowPoll(RequestFactory.TASK_QUEUE);
      }
      if (isSticky && evictsRun) {
        worker.getClient().getHistory("shipment", "");
      }
      completeAsSticky(task);
      return isSticky;
    }
  }
}
