package dev.anabranch.engine.reconciliation;

import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.PendingActivity;
import io.temporal.api.history.v1.HistoryEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator reopens a run that was terminated before its last workflow task completed. */
class LateSignalDeliveryTest {
  private final TestBranch loser = TestBranch.createStarted();
  private final TestBranch winner = loser.fork();

  enum TaskState {
    SCHEDULED,
    STARTED,
    FAILED,
    RETRY_STARTED
  }

  @BeforeEach
  void completeFirstOfThreeSteps() {
    loser.signal("late");
    winner.completeTask(
        scheduleActivity("book"), scheduleActivity("charge"), scheduleActivity("file"));
    winner.completeActivity(winner.startActivity(5), "booked");
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheResultsThatFollowTheLastTask(TaskState taskState) {
    if (taskState == TaskState.FAILED || taskState == TaskState.RETRY_STARTED) {
      winner.failTask();
    }
    if (taskState == TaskState.STARTED || taskState == TaskState.RETRY_STARTED) {
      winner.startTask();
    }
    winner.signal("before");
    winner.completeActivity(winner.startActivity(6), "charged");
    winner.signal("after");

    terminateAndDeliverSignal();

    assertThat(winner.getRun().getActivitiesList())
        .map(PendingActivity::getScheduledEventId)
        .containsExactly(7L);
    assertThat(winner.getSignalNames()).containsExactly("before", "after", "late");
    winner.completeTask();
    assertThat(winner.getHistory())
        .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .hasSize(2);
  }

  @Test
  void keepsACancellationThatFollowsTheLastTask() {
    winner.requestCancel();

    terminateAndDeliverSignal();

    assertThat(winner.getRun().getCancelRequested()).isTrue();
  }

  private void terminateAndDeliverSignal() {
    winner.terminate();
    winner.reinjectFrom(loser);
    winner.execute(
        decision ->
            ReinjectionHandler.deliverLateSignal(
                decision,
                winner.getInputs().getLast(),
                ResetBase.forCurrentRun(winner.getRun(), winner.getHistory())));
  }
}
