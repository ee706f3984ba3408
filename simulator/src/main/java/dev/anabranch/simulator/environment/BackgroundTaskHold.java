package dev.anabranch.simulator.environment;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Holds one background task, so that a script can change the state during one read of the store.
 */
public final class BackgroundTaskHold {
  private final String submitterName;

  private @Nullable Runnable submission;
  private boolean isCanceled;

  BackgroundTaskHold(String submitterName) {
    this.submitterName = submitterName;
  }

  public boolean hasTask() {
    return submission != null;
  }

  public void releaseTask() {
    requireNonNull(submission, () -> submitterName + " has submitted no task to hold").run();
  }

  /** Releases the task if there is one, and holds no later one otherwise. */
  public void cancelHold() {
    isCanceled = true;
    if (hasTask()) {
      releaseTask();
    }
  }

  /** Returns true if the hold keeps {@code candidate}, which submits a task, for later. */
  boolean tryHold(Runnable candidate) {
    if (isCanceled || submission != null || !isCalledBySubmitter()) {
      return false;
    }
    submission = candidate;
    return true;
  }

  private boolean isCalledBySubmitter() {
    return StackWalker.getInstance()
        .walk(
            frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("." + submitterName)));
  }
}
