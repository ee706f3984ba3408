package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityControlHandler;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator changes an activity whose last attempt has ended on a losing branch. */
class ChangedActivitySalvageTest {
  private final TestBranch loser = TestBranch.createStarted();
  private TaskToken lastAttempt;
  private TestBranch winner;

  @BeforeEach
  void forkDuringTheLastAttempt() {
    loser.completeTask(
        scheduleActivity("book", command -> command.getRetryPolicyBuilder().setMaximumAttempts(2)));
    loser.failActivity(loser.startActivity(5), "CarrierError");
    loser.advanceTime(1_000);
    lastAttempt = loser.startActivity(5);
    winner = loser.fork();
  }

  @Test
  void lostFailureIsRetriedUnderARaisedMaximum() {
    loser.failActivity(lastAttempt, "CarrierError");
    setMaximumAttempts(winner, 10);

    assertThat(winner.salvageFrom(loser)).isOne();

    assertThat(winner.salvageFrom(loser)).isZero();
    assertThat(winner.getRun().getActivities(0).getAttempt()).isEqualTo(3);
  }

  @Test
  void lostFailureIsRetriedAfterAReset() {
    loser.failActivity(lastAttempt, "CarrierError");
    var request = ResetActivityRequest.newBuilder().setId("book").build();
    winner.execute(decision -> ActivityControlHandler.resetActivities(decision, request));

    winner.salvageFrom(loser);

    assertThat(winner.getRun().getActivitiesList())
        .singleElement()
        .matches(activity -> !Activities.isRunning(activity));
  }

  @Test
  void lostFailureEndsTheActivityIfTheChangeGivesNoFurtherAttempt() {
    loser.failActivity(lastAttempt, "CarrierError");
    setMaximumAttempts(winner, 1);

    winner.salvageFrom(loser);

    assertThat(winner.getRun().getActivitiesList()).isEmpty();
  }

  @Test
  void lostTimeoutDoesNotEndAnAttemptWithALongerTimeout() {
    loser.advanceTime(60_000);
    var request = UpdateActivityOptionsRequest.newBuilder().setId("book");
    request.getActivityOptionsBuilder().setStartToCloseTimeout(Durations.fromHours(1));
    request.getUpdateMaskBuilder().addPaths("start_to_close_timeout");
    winner.execute(decision -> ActivityControlHandler.updateOptions(decision, request.build()));

    assertThat(winner.listLostSteps(loser)).hasSize(1);
    assertThat(winner.salvageFrom(loser)).isZero();
  }

  private static void setMaximumAttempts(TestBranch branch, int attemptCount) {
    var request = UpdateActivityOptionsRequest.newBuilder().setId("book");
    request.getActivityOptionsBuilder().getRetryPolicyBuilder().setMaximumAttempts(attemptCount);
    request.getUpdateMaskBuilder().addPaths("retry_policy.maximum_attempts");
    branch.execute(decision -> ActivityControlHandler.updateOptions(decision, request.build()));
  }
}
