package dev.anabranch.engine.activity;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import org.junit.jupiter.api.Test;

class ActivityEdgeCaseTest {
  private static final int SCHEDULED_EVENT_ID = 5;

  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void scheduleToCloseWinsATieWithTheTimeoutOfTheAttempt() {
    branch.completeTask(
        scheduleActivity(
            "book",
            activity ->
                activity
                    .clearStartToCloseTimeout()
                    .setScheduleToCloseTimeout(Times.toDuration(1_000))
                    .getRetryPolicyBuilder()
                    .setMaximumAttempts(1)));
    branch.startActivity(SCHEDULED_EVENT_ID);
    branch.advanceTime(1_000);

    Failure failure = branch.getEvent(7).getActivityTaskTimedOutEventAttributes().getFailure();
    assertThat(failure.getTimeoutFailureInfo().getTimeoutType())
        .isEqualTo(TIMEOUT_TYPE_SCHEDULE_TO_CLOSE);
  }

  @Test
  void attemptThatIsResetWhileItRunsCountsAsTheFirst() {
    branch.completeTask(scheduleActivity("book"));
    for (int attempt = 1; attempt <= 2; attempt++) {
      branch.failActivity(branch.startActivity(SCHEDULED_EVENT_ID), "Busy");
      branch.advanceTime(2_000);
    }
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    var reset = ResetActivityRequest.newBuilder().setId("book").build();
    branch.execute(decision -> ActivityControlHandler.resetActivities(decision, reset));
    branch.failActivity(token, "Busy");
    branch.advanceTime(1_000);

    assertThat(branch.startActivity(SCHEDULED_EVENT_ID).getAttempt()).isEqualTo(2);
  }

  @Test
  void nonRetryableFailureEndsAPausedActivity() {
    branch.completeTask(
        scheduleActivity(
            "book",
            activity -> activity.getRetryPolicyBuilder().addNonRetryableErrorTypes("Fatal")));
    TaskToken token = branch.startActivity(SCHEDULED_EVENT_ID);
    var pause = PauseActivityRequest.newBuilder().setId("book").build();
    branch.execute(decision -> ActivityControlHandler.pauseActivities(decision, pause));
    branch.failActivity(token, "Fatal");

    assertThat(branch.getEventTypes(6)).contains("ActivityTaskFailed");
  }

  @Test
  void defaultMaximumIntervalIsExactlyOneHundredInitialIntervals() {
    var policy = RetryPolicy.newBuilder().setInitialInterval(Durations.fromNanos(1)).build();

    assertThat(RetryPolicies.normalizePolicy(policy).getMaximumInterval())
        .isEqualTo(Durations.fromNanos(100));
  }
}
