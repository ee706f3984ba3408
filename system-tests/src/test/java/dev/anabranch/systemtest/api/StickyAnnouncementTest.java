package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.MethodIds;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sticky tasks that arise while their worker has no open poll, on a site of several nodes. */
final class StickyAnnouncementTest {
  private static final ByteString ANNOUNCE_ID = MethodIds.encodeMethodId("matching.announce");
  private static final Duration MAX_DISPATCH_TIME = Duration.ofMillis(200);
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .build();

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withSites(List.of("east"))
              .withNodesPerSite(4)
              .withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private int announcementCount;

  @BeforeEach
  void runFirstStickyTask() {
    moveWorker(0);
    worker.getClient().startWorkflow("shipment");
    completeAsSticky(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    var poll = worker.startWorkflowPoll(STICKY_QUEUE);
    scenario.runFor(Duration.ofSeconds(1));
    worker.getClient().signalWorkflow("shipment", "arrived");
    completeAsSticky(scenario.getScheduler().awaitResult(poll));
    scenario.runFor(Duration.ofSeconds(1));
  }

  @Test
  void announcesATaskOnlyToTheWorkersNode() {
    scenario
        .getNetwork()
        .addFrameListener(
            (_, frame) -> announcementCount += frame.substring(1).startsWith(ANNOUNCE_ID) ? 1 : 0);

    for (int index = 0; index < 5; index++) {
      signalAndWait();
      completeAsSticky(pollInTime(STICKY_QUEUE));
      scenario.runFor(Duration.ofSeconds(1));
    }

    assertThat(announcementCount).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void workerThatMovesBetweenNodesGetsItsTasksAtOnce(int otherNodeIndex) {
    for (int index = 0; index < 4; index++) {
      signalAndWait();
      moveWorker(index % 2 == 0 ? otherNodeIndex : 0);
      completeAsSticky(pollInTime(STICKY_QUEUE));
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void taskOfADepartedWorkerGoesToTheNormalQueueAtOnce() {
    Futures.logUnexpectedFailure(worker.startWorkflowPoll(STICKY_QUEUE));
    scenario.runFor(Duration.ofSeconds(1));
    worker.getClient().getChannel().close();
    scenario.runFor(Duration.ofSeconds(1));
    var successor = new ManualWorker(scenario, "east", "successor");
    var poll = successor.startWorkflowPoll(RequestFactory.TASK_QUEUE);

    successor.getClient().signalWorkflow("shipment", "arrived");
    scenario.runFor(MAX_DISPATCH_TIME);

    assertThat(poll).isCompleted();
  }

  private void signalAndWait() {
    worker.getClient().signalWorkflow("shipment", "arrived");
    scenario.runFor(Duration.ofMillis(50));
  }

  private PollWorkflowTaskQueueResponse pollInTime(TaskQueue queue) {
    var poll = worker.startWorkflowPoll(queue);
    scenario.runFor(MAX_DISPATCH_TIME);
    assertThat(poll).isCompleted();
    return poll.join();
  }

  private void moveWorker(int nodeIndex) {
    worker
        .getClient()
        .getChannel()
        .moveToSite(scenario.getSite("east").getNodes().get(nodeIndex).getDirectAddress());
  }

  private void completeAsSticky(PollWorkflowTaskQueueResponse task) {
    var completion = worker.createCompletion(task);
    completion
        .getStickyAttributesBuilder()
        .setWorkerTaskQueue(STICKY_QUEUE)
        .setScheduleToStartTimeout(Durations.fromSeconds(5));
    worker.completeTask(completion);
  }
}
