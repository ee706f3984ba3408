package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that leads no partition is paused while the start of an attempt is on its way to it. */
class PausedNodeDispatchTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ManualWorker pausedWorker = new ManualWorker(scenario, "east", "paused");

  @Test
  void pollGetsNoAttemptThatHasTimedOut() {
    SimulatedNode follower = connectWorkers();
    worker.scheduleActivities(WORKFLOW_ID, List.of(createActivity().build()));
    scenario.runFor(Duration.ofMillis(100));
    scenario.runAfterNextCommit(follower.getMachine()::pauseProcess);
    var poll = pausedWorker.startActivityPoll();

    completeRetryAndResume(follower);

    assertThat(scenario.getScheduler().awaitResult(poll).getTaskToken()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A task that was started for a poll of a paused node waits for its own timeout",
      withExceptions = AssertionError.class)
  void anotherWorkerGetsTheTaskOfAPausedNodeBeforeItsTimeout() {
    SimulatedNode follower = connectWorkers();
    Command.Builder activity = createActivity();
    activity
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setStartToCloseTimeout(Durations.fromSeconds(30));
    worker.scheduleActivities(WORKFLOW_ID, List.of(activity.build()));
    scenario.runFor(Duration.ofMillis(100));
    scenario.runAfterNextCommit(follower.getMachine()::pauseProcess);
    var pausedPoll = pausedWorker.startActivityPoll();
    scenario.runFor(Duration.ofMillis(100));

    var poll = worker.startActivityPoll();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(List.of(pausedPoll, poll)).anyMatch(CompletableFuture::isDone);
  }

  @Test
  void completionReturnsNoEagerAttemptThatHasTimedOut() {
    SimulatedNode follower = connectWorkers();
    worker.getClient().startWorkflow(WORKFLOW_ID);
    Command.Builder activity = createActivity();
    activity.getScheduleActivityTaskCommandAttributesBuilder().setRequestEagerExecution(true);
    var request =
        pausedWorker
            .createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE))
            .addCommands(activity);
    scenario.runAfterNextCommit(follower.getMachine()::pauseProcess);
    var completion =
        pausedWorker
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                request.build(),
                ApiChannel.CALL_TIMEOUT);

    completeRetryAndResume(follower);

    assertThat(scenario.getScheduler().awaitResult(completion).getActivityTasksList()).isEmpty();
  }

  @Test
  void startReturnsNoEagerTaskThatHasTimedOut() {
    SimulatedNode follower = connectWorkers();
    var request =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowTaskTimeout(Durations.fromSeconds(1))
            .setRequestEagerExecution(true);
    scenario.runAfterNextCommit(follower.getMachine()::pauseProcess);
    var start =
        pausedWorker
            .getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                request.build(),
                ApiChannel.CALL_TIMEOUT);

    scenario.runFor(Duration.ofMillis(100));
    worker.completeTask(
        worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE)));
    follower.getMachine().resumeProcess();

    assertThat(scenario.getScheduler().awaitResult(start).hasEagerWorkflowTask()).isFalse();
  }

  private void completeRetryAndResume(SimulatedNode follower) {
    scenario.runFor(Duration.ofMillis(100));
    PollActivityTaskQueueResponse retry = worker.pollActivity();
    assertThat(retry.getAttempt()).isEqualTo(2);
    worker.completeActivity(retry.getTaskToken());
    follower.getMachine().resumeProcess();
  }

  private static Command.Builder createActivity() {
    Command.Builder command = ManualWorker.createActivity("charge", 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setStartToCloseTimeout(Durations.fromMillis(500))
        .getRetryPolicyBuilder()
        .setInitialInterval(Durations.fromMillis(10));
    return command;
  }

  private SimulatedNode connectWorkers() {
    return ManualWorker.connectToLeaderAndFollower(scenario, worker, pausedWorker);
  }
}
