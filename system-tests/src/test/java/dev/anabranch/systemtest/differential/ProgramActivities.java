package dev.anabranch.systemtest.differential;

import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInterface;
import io.temporal.failure.ApplicationFailure;

/** The activities of generated programs. */
@ActivityInterface
public interface ProgramActivities {
  /** Fails the first {@code failureCount} attempts, and returns the number of the next. */
  int failAttempts(int failureCount);

  /** Sends one heartbeat and never reports an outcome. */
  void abandonAttempt();

  final class Implementation implements ProgramActivities {
    @Override
    public int failAttempts(int failureCount) {
      int attempt = Activity.getExecutionContext().getInfo().getAttempt();
      if (attempt <= failureCount) {
        throw ApplicationFailure.newFailure("attempt " + attempt, "CarrierDown", attempt);
      }
      return attempt;
    }

    @Override
    public void abandonAttempt() {
      Activity.getExecutionContext().heartbeat("progress");
      Activity.getExecutionContext().doNotCompleteOnReturn();
    }
  }
}
