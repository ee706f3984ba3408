package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.DoubleValue;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.ListTaskQueuePartitionsRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MatchingTest {
  private static final String DECISION_COUNTER = "anabranch.partition.transitions.decided";
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .build();

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(4));
  private final SimulatedSite east = scenario.getSite("east");
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");

  @Test
  void stepTakesTwoCommitsWhenAWorkerWaits() {
    int stepCount = 20;
    Step[] steps = new Step[stepCount];
    Arrays.fill(steps, Step.runActivity());
    east.startWorker();
    scenario.runFor(Duration.ofSeconds(1));

    for (int index = 0; index < 4; index++) {
      east.getClient().startWorkflow("shipment-" + index, steps);
      east.getClient().awaitResult("shipment-" + index);

      var info = east.getClient().describeRun("shipment-" + index, "").getWorkflowExecutionInfo();
      assertThat(info.getStateTransitionCount()).isLessThanOrEqualTo(2 * stepCount + 3);
    }
    scenario.finish();
  }

  @Test
  void backlogIsServedByPriorityAndThenByAgeAcrossPartitions() {
    List<String> urgentIds = new ArrayList<>();
    List<String> normalIds = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      urgentIds.add("urgent-" + index);
      normalIds.add("normal-" + index);
      worker.scheduleActivities(
          "shipment-" + index,
          List.of(
              ManualWorker.createActivity(normalIds.getLast(), 0),
              ManualWorker.createActivity(urgentIds.getLast(), 1)));
      scenario.runFor(Duration.ofSeconds(1));
    }

    List<String> polledIds =
        Stream.generate(() -> worker.pollActivity().getActivityId()).limit(24).toList();

    assertThat(polledIds).containsExactlyElementsOf(Iterables.concat(urgentIds, normalIds));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backlogOfSeveralPagesSurvivesTheDeathOfANode(int nodeIndex) {
    List<String> activityIds = scheduleBacklog(2, 150);
    east.getNodes().get(nodeIndex).getMachine().cutPower();
    ManualWorker survivor = new ManualWorker(scenario, "east", "survivor");

    assertThat(pollActivities(survivor, activityIds.size()))
        .containsExactlyInAnyOrderElementsOf(activityIds);
  }

  @Test
  void lostMessagesLeaveNoTaskUndelivered() {
    List<String> activityIds = scheduleBacklog(4, 25);
    scenario.getNetwork().dropFrames(route -> route.trafficClass() == TrafficClass.DATA, 0.1);

    assertThat(pollActivities(worker, activityIds.size()))
        .containsExactlyInAnyOrderElementsOf(activityIds);
  }

  @Test
  void everyQueueIsServedWhenThereAreMoreThanALeaderKeepsInMemory() {
    List<Command> activities = new ArrayList<>();
    for (int index = 0; index < 700; index++) {
      Command.Builder activity = ManualWorker.createActivity("step-" + index, 0).toBuilder();
      activity
          .getScheduleActivityTaskCommandAttributesBuilder()
          .getTaskQueueBuilder()
          .setName("queue-" + index);
      activities.add(activity.build());
    }
    worker.scheduleActivities("shipment", activities);
    // The first offers expire, so each queue must be found on disk again.
    scenario.runFor(Duration.ofSeconds(40));

    for (int index = 0; index < 700; index += 50) {
      var poll =
          worker
              .createActivityPoll()
              .setTaskQueue(TaskQueue.newBuilder().setName("queue-" + index));
      var task =
          worker
              .getClient()
              .callOnce(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());
      assertThat(task.getActivityId()).isEqualTo("step-" + index);
    }
  }

  @Test
  void pollsOnASuspectedNodeAreServedByTheNextRendezvousNode() {
    List<CompletableFuture<PollActivityTaskQueueResponse>> polls = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      polls.add(new ManualWorker(scenario, "east", "worker-" + index).startActivityPoll());
    }
    scenario.runFor(Duration.ofSeconds(1));
    var request =
        ListTaskQueuePartitionsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE);
    String owner =
        east.getClient()
            .call(WorkflowServiceGrpc.getListTaskQueuePartitionsMethod(), request.build())
            .getActivityTaskQueuePartitions(0)
            .getOwnerHostName();
    scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.trafficClass() == TrafficClass.CONTROL
                    && route.source().toString().equals(owner));
    scenario.runFor(Duration.ofSeconds(10));

    scheduleBacklog(1, polls.size());
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(polls)
        .allSatisfy(
            poll -> assertThat(poll).isCompletedWithValueMatching(task -> task.getAttempt() == 1));
  }

  @Test
  void cancelledPollTakesNoTask() {
    ManualWorker deadWorker = new ManualWorker(scenario, "east", "dead");
    Futures.logUnexpectedFailure(deadWorker.startActivityPoll());
    scenario.runFor(Duration.ofSeconds(1));
    deadWorker.getClient().getChannel().close();
    scenario.runFor(Duration.ofSeconds(1));

    scheduleBacklog(1, 1);

    assertThat(worker.pollActivity().getAttempt()).isEqualTo(1);
    assertThat(east.getCounterTotal("anabranch.matching.released")).isZero();
  }

  @Test
  void taskWhosePollIsCancelledDuringItsStartGoesToAnotherWorker() {
    cancelPollDuringStart();

    assertThat(new ManualWorker(scenario, "east", "other").pollActivity().getAttempt())
        .isEqualTo(1);
  }

  @Test
  void taskWhosePollIsCancelledDuringItsStartGoesToTheNextPollOfItsWorker() {
    cancelPollDuringStart();

    assertThat(worker.pollActivity().getAttempt()).isEqualTo(1);
    assertThat(east.getCounterTotal("anabranch.matching.released")).isZero();
  }

  @Test
  void undeliveredTaskIsDroppedOnceItsStepIsSaved() {
    cancelPollDuringStart();
    var completion =
        RespondActivityTaskCompletedByIdRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId("shipment")
            .setActivityId("customs");
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(), completion.build());

    assertThat(worker.pollActivity().getTaskToken()).isEmpty();
  }

  @Test
  void workerIsToldToAddPollersUnderABacklogAndToRemoveIdleOnes() {
    scheduleBacklog(1, 1);
    assertThat(worker.pollActivity().getPollerScalingDecision().getPollRequestDeltaSuggestion())
        .isOne();

    var firstPoll = worker.startActivityPoll();
    scenario.runFor(Duration.ofSeconds(1));
    Futures.logUnexpectedFailure(worker.startActivityPoll());
    scenario.runFor(Duration.ofSeconds(1));
    worker.scheduleActivities("second", List.of(ManualWorker.createActivity("step", 0)));

    var decision = scenario.getScheduler().awaitResult(firstPoll).getPollerScalingDecision();
    assertThat(decision.getPollRequestDeltaSuggestion()).isEqualTo(-1);
  }

  @Test
  void workerIsToldOfAWorkflowTaskBacklogAndOfItsEnd() {
    List<String> workflowIds =
        IntStream.range(0, 10).mapToObj(index -> "shipment-" + index).toList();
    workflowIds.forEach(east.getClient()::startWorkflow);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE).getBacklogCountHint())
        .isEqualTo(9);

    workflowIds.forEach(east.getClient()::terminateWorkflow);
    long startNanos = scenario.getScheduler().getNowNanos();

    assertThat(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE).getTaskToken()).isEmpty();
    assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void idlePollEndsEmptyBeforeItsDeadline() {
    assertThat(worker.pollActivity()).isEqualTo(PollActivityTaskQueueResponse.getDefaultInstance());
  }

  @Test
  void stickyQueueWithoutPollersIsBypassedBeforeItsTimeout() {
    completeFirstTaskAsSticky();
    east.getClient().signalWorkflow("shipment", "arrived");

    List<HistoryEvent> events =
        worker.pollWorkflowTask(RequestFactory.TASK_QUEUE).getHistory().getEventsList();

    assertThat(events.getFirst().getEventId()).isEqualTo(1);
    assertThat(events)
        .extracting(HistoryEvent::getEventType)
        .doesNotContain(EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT);
  }

  @Test
  void rateLimitAppliesToTheWholeQueue() {
    scheduleBacklog(4, 10);
    var poll = worker.createActivityPoll();
    poll.getTaskQueueMetadataBuilder().setMaxTasksPerSecond(DoubleValue.of(5));
    long startNanos = scenario.getScheduler().getNowNanos();

    for (int index = 0; index < 40; index++) {
      ManualWorker poller = new ManualWorker(scenario, "east", "limited");
      var task =
          poller
              .getClient()
              .callOnce(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());
      assertThat(task.getActivityId()).isNotEmpty();
    }

    // The first five tasks are the burst.
    assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
        .isBetween(Duration.ofMillis(6_900), Duration.ofSeconds(8));
  }

  @Test
  void eagerActivitiesObeyTheRateLimitOnEveryNode() {
    var poll = worker.createActivityPoll();
    poll.getTaskQueueMetadataBuilder().setMaxTasksPerSecond(DoubleValue.of(0.1));
    var firstTask =
        worker
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
                poll.build(),
                Duration.ofSeconds(70));
    scenario.runFor(Duration.ofSeconds(30));

    for (int index = 0; index < 12; index++) {
      assertThat(requestEagerActivity("shipment-" + index)).isFalse();
    }
    scenario.waitUntil("the first task", firstTask::isDone);
    assertThat(firstTask.join().getActivityId()).isEqualTo("eager");

    IntStream.range(1, 12).forEach(_ -> worker.pollActivity());
    scenario.runFor(Duration.ofSeconds(150));
    assertThat(requestEagerActivity("unlimited")).isTrue();
  }

  @Test
  void endedTasksDoNotCountTowardsTheRateLimit() {
    scheduleBacklog(1, 15);
    scenario.runFor(Duration.ofSeconds(1));
    worker.getClient().terminateWorkflow("shipment-0");
    worker.scheduleActivities("invoice", List.of(ManualWorker.createActivity("live", 0)));
    var poll = worker.createActivityPoll();
    poll.getTaskQueueMetadataBuilder().setMaxTasksPerSecond(DoubleValue.of(1));
    long startNanos = scenario.getScheduler().getNowNanos();

    var task =
        worker
            .getClient()
            .callOnce(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());

    assertThat(task.getActivityId()).isEqualTo("live");
    assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void describeReportsPollersAndBacklogOfAllNodes() {
    scheduleBacklog(4, 3);
    for (int index = 0; index < 5; index++) {
      new ManualWorker(scenario, "east", "worker-" + index).pollActivity();
    }

    var description = worker.describeActivityQueue();

    assertThat(description.getPollersCount()).isEqualTo(5);
    assertThat(description.getStats().getApproximateBacklogCount()).isEqualTo(7);
  }

  /** Leaves a started task at the node of {@code worker}, whose next poll goes there too. */
  private void cancelPollDuringStart() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("customs", 0)));

    long commitCount = east.getCounterTotal(DECISION_COUNTER);
    Futures.logUnexpectedFailure(worker.startActivityPoll());
    while (east.getCounterTotal(DECISION_COUNTER) == commitCount) {
      scenario.runFor(Duration.ofNanos(10_000));
    }
    NetworkFault hold = scenario.getNetwork().holdFrames(_ -> true);
    worker.getClient().getChannel().cancelCalls();
    scenario.runFor(Duration.ofMillis(100));
    hold.heal();
    scenario.runFor(Duration.ofMillis(100));
  }

  /** Returns whether the activity starts eagerly. */
  private boolean requestEagerActivity(String workflowId) {
    var command = ManualWorker.createActivity("eager", 0).toBuilder();
    command.getScheduleActivityTaskCommandAttributesBuilder().setRequestEagerExecution(true);
    east.getClient().startWorkflow(workflowId);
    var completion = worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    return worker.completeTask(completion.addCommands(command)).getActivityTasksCount() > 0;
  }

  private void completeFirstTaskAsSticky() {
    east.getClient().startWorkflow("shipment");
    var completion = worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE));
    completion
        .getStickyAttributesBuilder()
        .setWorkerTaskQueue(STICKY_QUEUE)
        .setScheduleToStartTimeout(Durations.fromSeconds(5));
    worker.completeTask(completion);
  }

  private List<String> scheduleBacklog(int workflowCount, int activitiesPerWorkflow) {
    List<String> activityIds = new ArrayList<>();
    for (int workflow = 0; workflow < workflowCount; workflow++) {
      List<Command> activities = new ArrayList<>();
      for (int activity = 0; activity < activitiesPerWorkflow; activity++) {
        activityIds.add(workflow + "/" + activity);
        activities.add(ManualWorker.createActivity(activityIds.getLast(), 0));
      }
      worker.scheduleActivities("shipment-" + workflow, activities);
    }
    return activityIds;
  }

  private static List<String> pollActivities(ManualWorker poller, int count) {
    return Stream.generate(() -> poller.pollActivity().getActivityId()).limit(count).toList();
  }
}
