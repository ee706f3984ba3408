package dev.anabranch.engine.activity;

import static dev.anabranch.engine.testing.Commands.cancelActivity;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.toText;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_NON_RETRYABLE_FAILURE;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_HEARTBEAT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_CLOSE;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_START;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.failure.v1.TimeoutFailureInfo;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import org.junit.jupiter.api.Test;

class ActivityTest {
  private static final long SCHEDULED_EVENT_ID = 5;

  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void retriesAfterTheBackoffAndStoresOnlyTheLastAttempt() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken first = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.failActivity(first, "CarrierDown");
    branch.advanceTime(999);
    assertThat(branch.getTasks()).isEmpty();
    branch.advanceTime(1);
    TaskToken second = branch.startActivity(SCHEDULED_EVENT_ID);

    assertFailsWith(Code.NOT_FOUND, () -> branch.completeActivity(first, "stale"));
    branch.completeActivity(second, "booked");
    var started = branch.getEvent(6).getActivityTaskStartedEventAttributes();
    assertThat(started.getAttempt()).isEqualTo(2);
    assertThat(started.getLastFailure().getMessage()).isEqualTo("CarrierDown");
  }

  @Test
  void stopsAtANonRetryableErrorType() {
    branch.completeTask(
        scheduleActivity(
            "book",
            command -> command.getRetryPolicyBuilder().addNonRetryableErrorTypes("Refused")));
    branch.failActivity(branch.startActivity(SCHEDULED_EVENT_ID), "Refused");

    assertThat(branch.getEvent(7).getActivityTaskFailedEventAttributes().getRetryState())
        .isEqualTo(RETRY_STATE_NON_RETRYABLE_FAILURE);
  }

  @Test
  void doesNotRetryAScheduleToStartTimeout() {
    branch.completeTask(
        scheduleActivity(
            "book", command -> command.setScheduleToStartTimeout(Times.toDuration(500))));
    branch.advanceTime(500);

    assertThat(getTimeout(6).getTimeoutType()).isEqualTo(TIMEOUT_TYPE_SCHEDULE_TO_START);
  }

  @Test
  void reportsScheduleToCloseWhenNoRetryFits() {
    branch.completeTask(
        scheduleActivity(
            "book", command -> command.setScheduleToCloseTimeout(Times.toDuration(60_500))));
    branch.startActivity(SCHEDULED_EVENT_ID);
    branch.advanceTime(60_000);

    assertThat(getTimeout(7).getTimeoutType()).isEqualTo(TIMEOUT_TYPE_SCHEDULE_TO_CLOSE);
  }

  @Test
  void countsTheHeartbeatTimeoutFromTheLastHeartbeat() {
    branch.completeTask(
        scheduleActivity(
            "book",
            command ->
                command
                    .setHeartbeatTimeout(Times.toDuration(1_000))
                    .getRetryPolicyBuilder()
                    .setMaximumAttempts(1)));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.advanceTime(900);
    branch.recordHeartbeat(token, "half");
    branch.advanceTime(999);
    assertThat(branch.getRun().getActivitiesList()).hasSize(1);
    branch.advanceTime(1);

    assertThat(getTimeout(7).getTimeoutType()).isEqualTo(TIMEOUT_TYPE_HEARTBEAT);
    assertThat(toText(getTimeout(7).getLastHeartbeatDetails())).isEqualTo("half");
  }

  @Test
  void cancelsAWaitingActivityAfterTheOtherCommands() {
    branch.completeTask(
        scheduleActivity("book"), cancelActivity(SCHEDULED_EVENT_ID), recordMarker("note"));

    assertThat(branch.getEventTypes(6))
        .containsExactly(
            "ActivityTaskCancelRequested",
            "MarkerRecorded",
            "ActivityTaskCanceled",
            "WorkflowTaskScheduled");
  }

  @Test
  void closesTheRunInTheTaskThatCancelsAnActivity() {
    branch.completeTask(
        scheduleActivity("book"), cancelActivity(SCHEDULED_EVENT_ID), completeRun("done"));

    assertThat(branch.getEventTypes(6))
        .containsExactly("ActivityTaskCancelRequested", "WorkflowExecutionCompleted");
  }

  @Test
  void tellsARunningAttemptOfTheCancellationByHeartbeat() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.signal("abort");
    branch.completeTask(cancelActivity(SCHEDULED_EVENT_ID));

    assertThat(branch.recordHeartbeat(token, "half").getCancelRequested()).isTrue();
  }

  @Test
  void refusesATokenFromALosingBranch() {
    TestBranch winner = branch.fork();
    branch.completeTask(scheduleActivity("book"));
    TaskToken losingToken = branch.startActivity(SCHEDULED_EVENT_ID);
    winner.completeTask(scheduleActivity("pay"));
    winner.startActivity(SCHEDULED_EVENT_ID);

    assertFailsWith(Code.NOT_FOUND, () -> winner.completeActivity(losingToken, "booked"));
  }

  @Test
  void completesAWaitingActivityById() {
    branch.completeTask(scheduleActivity("book"));
    branch.completeActivity(TaskTokens.forActivityId("id", "shipment", "", "book"), "booked");

    assertThat(branch.getEventTypes(6)).startsWith("ActivityTaskStarted", "ActivityTaskCompleted");
  }

  @Test
  void dispatchesAReleasedAttemptAgain() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.execute(decision -> ActivityTaskHandler.releaseAttempt(decision, token));

    assertThat(branch.startActivity(SCHEDULED_EVENT_ID).getAttempt()).isEqualTo(1);
    assertFailsWith(Code.NOT_FOUND, () -> branch.completeActivity(token, "stale"));
  }

  @Test
  void unpauseThatResetsTheHeartbeatKeepsLaterHeartbeats() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.recordHeartbeat(token, "before");
    var pause = PauseActivityRequest.newBuilder().setId("book").build();
    branch.execute(decision -> ActivityControlHandler.pauseActivities(decision, pause));

    var unpause = UnpauseActivityRequest.newBuilder().setId("book").setResetHeartbeat(true).build();
    branch.execute(decision -> ActivityControlHandler.unpauseActivities(decision, unpause));

    assertThat(branch.getRun().getActivities(0).hasHeartbeatDetails()).isFalse();
    branch.recordHeartbeat(token, "after");
    branch.failActivity(token, "Lost");
    assertThat(toText(branch.getRun().getActivities(0).getHeartbeatDetails())).isEqualTo("after");
  }

  @Test
  void holdsAPausedActivityUntilItIsUnpaused() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    branch.execute(
        decision ->
            ActivityControlHandler.pauseActivities(
                decision, PauseActivityRequest.newBuilder().setId("book").build()));
    assertThat(branch.recordHeartbeat(token, "half").getActivityPaused()).isTrue();
    branch.failActivity(token, "Paused");
    branch.advanceTime(60_000);
    assertThat(branch.getTasks()).isEmpty();

    var unpause =
        UnpauseActivityRequest.newBuilder().setType("book").setResetAttempts(true).build();
    branch.execute(decision -> ActivityControlHandler.unpauseActivities(decision, unpause));
    assertThat(branch.startActivity(SCHEDULED_EVENT_ID).getAttempt()).isEqualTo(1);
  }

  @Test
  void excludesAPauseFromTheScheduleToCloseTimeout() {
    branch.completeTask(
        scheduleActivity(
            "book", activity -> activity.setScheduleToCloseTimeout(Times.toDuration(4_000))));
    branch.advanceTime(1_000);
    var pause = PauseActivityRequest.newBuilder().setId("book").build();
    branch.execute(decision -> ActivityControlHandler.pauseActivities(decision, pause));
    branch.advanceTime(60_000);
    assertThat(branch.getRun().getActivitiesCount()).isOne();

    var unpause = UnpauseActivityRequest.newBuilder().setId("book").build();
    branch.execute(decision -> ActivityControlHandler.unpauseActivities(decision, unpause));
    branch.advanceTime(2_999);
    assertThat(branch.getRun().getActivitiesCount()).isOne();

    branch.advanceTime(1);
    assertThat(branch.getEventTypes(6)).startsWith("ActivityTaskTimedOut");
  }

  @Test
  void updatesOnlyTheOptionsInTheMask() {
    branch.completeTask(scheduleActivity("book"));
    var request = UpdateActivityOptionsRequest.newBuilder().setId("book");
    request
        .getUpdateMaskBuilder()
        .addPaths("task_queue.name")
        .addPaths("retryPolicy.maximumAttempts");
    request
        .getActivityOptionsBuilder()
        .setTaskQueue(Runs.toNormalQueue("priority"))
        .getRetryPolicyBuilder()
        .setMaximumAttempts(3);
    var options =
        branch
            .decide(decision -> ActivityControlHandler.updateOptions(decision, request.build()))
            .getActivityOptions();

    assertThat(options.getRetryPolicy().getMaximumAttempts()).isEqualTo(3);
    assertThat(options.getStartToCloseTimeout().getSeconds()).isEqualTo(60);
    assertThat(branch.getTasks().getFirst().taskQueue()).isEqualTo("priority");
  }

  private TimeoutFailureInfo getTimeout(int eventId) {
    return branch
        .getEvent(eventId)
        .getActivityTaskTimedOutEventAttributes()
        .getFailure()
        .getTimeoutFailureInfo();
  }
}
