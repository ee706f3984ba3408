package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.command.v1.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LegacyStepsTest {
  private final TestBranch loser = TestBranch.createStarted();
  private TestBranch winner = loser.fork();

  @ParameterizedTest
  @CsvSource({
    "maersk, maersk, false, 2",
    "maersk, maersk, true, 2",
    "maersk, msc, false, 0",
    "maersk, msc, true, 0",
    "maersk, '', false, 0",
    "'', msc, true, 0"
  })
  void salvagesOnlyOnTheSameTaskQueue(
      String lostQueue, String winningQueue, boolean isFirstWinningStepLegacy, int expectedCount) {
    loser.omitVersion3StepKeys();
    runLostStep(scheduleOnQueue("book", lostQueue));
    runLostStep(scheduleOnQueue("file", "customs"));
    if (isFirstWinningStepLegacy) {
      winner.omitVersion3StepKeys();
    }
    winner.completeTask(scheduleOnQueue("book", winningQueue));
    // A fork writes the current format.
    winner = winner.fork();
    winner.signal("continue");

    winner.completeTask(scheduleOnQueue("file", "customs"));

    assertThat(winner.salvageFrom(loser)).isEqualTo(expectedCount);
  }

  @Test
  void omitsAStepThatHasEndedOnTheWinner() {
    loser.omitVersion3StepKeys();
    runLostStep(scheduleOnQueue("book", "maersk"));
    runLostStep(scheduleActivity("file"));
    winner.completeTask(scheduleOnQueue("book", "maersk"));
    winner.completeActivity(winner.startActivity(5), "booked");

    assertThat(winner.listLostSteps(loser))
        .map(step -> step.getReceipt().getActivityId())
        .containsExactly("file");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAKeyWithoutItsTaskQueue(boolean isLegacy) {
    if (isLegacy) {
      loser.omitVersion3StepKeys();
    }
    runLostStep(scheduleActivity("file"));
    assertThat(mayHaveLegacySteps()).isFalse();

    runLostStep(scheduleOnQueue("book", "maersk"));

    assertThat(mayHaveLegacySteps()).isEqualTo(isLegacy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bufferedFailureIsOneStepAndLegacyOnlyWithoutReceipt(boolean isLegacy) {
    if (isLegacy) {
      loser.omitVersion3StepKeys();
    }
    loser.completeTask(
        scheduleActivity(
            "charge", command -> command.getRetryPolicyBuilder().setMaximumAttempts(1)));
    TaskToken activityToken = loser.startActivity(5);
    loser.signal("starts a workflow task");
    loser.startTask();
    loser.failActivity(activityToken, "Declined");
    loser.advanceTime(1);
    loser.completeTask();

    assertThat(mayHaveLegacySteps()).isEqualTo(isLegacy);
    assertThat(winner.listLostSteps(loser)).singleElement().matches(step -> step.hasFailureEvent());
  }

  private boolean mayHaveLegacySteps() {
    LegacyStepDetector detector = new LegacyStepDetector();
    loser.getTransitions().forEach(detector::addTransition);
    return detector.mayHaveLegacySteps(loser.getRun());
  }

  private void runLostStep(Command command) {
    loser.completeTask(command);
    loser.completeActivity(loser.startActivity(loser.getRun().getNextEventId() - 1), "done");
  }

  private Command scheduleOnQueue(String name, String queueName) {
    String runQueueName = loser.getRun().getStart().getTaskQueue().getName();
    return scheduleActivity(
        name,
        command ->
            command.getTaskQueueBuilder().setName(queueName.isEmpty() ? runQueueName : queueName));
  }
}
