package dev.anabranch.engine.timer;

import static dev.anabranch.engine.testing.Commands.startTimer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import org.junit.jupiter.api.Test;

class TimerTest {
  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void firesATimerOfZeroDuration() {
    branch.completeTask(startTimer("zero", 0));
    branch.advanceTime(0);

    assertThat(branch.getEventTypes(5))
        .containsExactly("TimerStarted", "TimerFired", "WorkflowTaskScheduled");
  }

  @Test
  void failsTheTaskThatStartsANegativeTimer() {
    branch.completeTask(startTimer("negative", -1));

    assertThat(branch.getEventTypes(4)).containsExactly("WorkflowTaskFailed");
  }
}
