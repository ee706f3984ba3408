package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An attempt that reaches no worker because nodes are slow must not count as an attempt. */
class UndeliveredAttemptTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ManualWorker remoteWorker = new ManualWorker(scenario, "east", "remote");
  private final SimulatedNode remoteNode =
      ManualWorker.connectToLeaderAndFollower(scenario, worker, remoteWorker);

  @ParameterizedTest
  @CsvSource({"3600, 12", "3600, 90", "5, 12", "5, 90", "1, 2"})
  void eagerActivityKeepsItsFirstAttemptIfRepliesAreLate(int timeoutSeconds, int delaySeconds) {
    worker.getClient().startWorkflow(WORKFLOW_ID);
    Command.Builder activity = createActivity(timeoutSeconds);
    activity.getScheduleActivityTaskCommandAttributesBuilder().setRequestEagerExecution(true);
    var request =
        remoteWorker
            .createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE))
            .addCommands(activity);

    var completion =
        remoteWorker
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                request.build(),
                ApiChannel.CALL_TIMEOUT);
    delayRepliesAfterNextCommit(delaySeconds);

    assertThat(
            completion.isCompletedExceptionally() || completion.join().getActivityTasksCount() == 0)
        .isTrue();
    assertThat(worker.pollActivity().getAttempt()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"3600, 90", "5, 12", "5, 90", "1, 2"})
  void polledActivityKeepsItsFirstAttemptIfRepliesAreLate(int timeoutSeconds, int delaySeconds) {
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity(timeoutSeconds).build()));
    scenario.runFor(Duration.ofMillis(100));

    var remotePoll = remoteWorker.startActivityPoll();
    delayRepliesAfterNextCommit(delaySeconds);

    var tasks = List.of(worker.pollActivity(), scenario.getScheduler().awaitResult(remotePoll));
    assertThat(tasks)
        .extracting(PollActivityTaskQueueResponse::getAttempt)
        .containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void deliveredAttemptTimesOutOnTime() {
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity(5).build()));
    assertThat(remoteWorker.pollActivity().getAttempt()).isOne();

    var poll = worker.startWorkflowPoll(RequestFactory.TASK_QUEUE);
    scenario.runFor(Duration.ofMillis(5_100));

    assertThat(poll).isDone();
    assertThat(poll.join().getHistory().getEventsList())
        .anyMatch(HistoryEvent::hasActivityTaskTimedOutEventAttributes);
  }

  @Test
  void unansweredCheckDelaysOnlyTheTimeoutOfItsAttempt() {
    var timer =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
            .setStartTimerCommandAttributes(
                StartTimerCommandAttributes.newBuilder()
                    .setTimerId("reminder")
                    .setStartToFireTimeout(Durations.fromSeconds(6)));
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity(5).build(), timer.build()));
    assertThat(remoteWorker.pollActivity().getAttempt()).isOne();

    holdFramesToRemoteNode();
    scenario.runFor(Duration.ofMillis(7_100));

    assertThat(worker.getClient().getHistory(WORKFLOW_ID, ""))
        .anyMatch(HistoryEvent::hasTimerFiredEventAttributes)
        .noneMatch(HistoryEvent::hasActivityTaskTimedOutEventAttributes);
    scenario.getNetwork().healAll();
    worker.getClient().awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT, 1);
  }

  /** The node cannot tell this worker from one that has received the task and is running it. */
  @Test
  @ExpectedToFail(
      value = "The attempt times out without having run",
      withExceptions = AssertionError.class)
  void attemptWhoseResponseIsLostOnItsConnectionReachesAnotherWorker() {
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity(5).build()));
    SiteBalancer address = remoteNode.getDirectAddress();
    address.setResponseLossProbability(1);
    remoteWorker.getClient().getChannel().moveToSite(address);
    assertThatThrownBy(remoteWorker::pollActivity).hasMessageContaining("response lost");

    var poll = worker.startActivityPoll();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(poll).isCompleted();
  }

  private void holdFramesToRemoteNode() {
    scenario
        .getNetwork()
        .holdFrames(
            route ->
                route.target().equals(remoteNode.getNodeId())
                    && route.trafficClass() == TrafficClass.DATA);
  }

  private void delayRepliesAfterNextCommit(int delaySeconds) {
    scenario.runAfterNextCommit(this::holdFramesToRemoteNode);
    scenario.runFor(Duration.ofSeconds(delaySeconds));
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private static Command.Builder createActivity(int timeoutSeconds) {
    Command.Builder command = ManualWorker.createActivity("charge", 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setStartToCloseTimeout(Durations.fromSeconds(timeoutSeconds))
        .getRetryPolicyBuilder()
        .setMaximumAttempts(1);
    return command;
  }
}
