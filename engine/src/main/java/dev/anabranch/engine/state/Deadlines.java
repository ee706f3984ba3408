package dev.anabranch.engine.state;

import com.google.protobuf.Duration;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.RunTimeouts;
import dev.anabranch.engine.task.WorkflowTaskTimeouts;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;

/** Computes when time alone next changes a state. */
public final class Deadlines {
  /** The deadline of a state that waits for nothing. */
  public static final long NONE = Long.MAX_VALUE;

  private Deadlines() {}

  /** Returns the earliest time at which {@link DeadlineHandler} has something to record. */
  public static long getNextDeadlineMillis(WorkflowState state) {
    RunState run = state.getRun();
    if (!Runs.isOpen(run)) {
      return DeletionHandler.getDeadlineMillis(run);
    }
    long deadline =
        Math.min(RunTimeouts.getDeadlineMillis(run), WorkflowTaskTimeouts.getDeadlineMillis(run));
    for (PendingTimer timer : run.getTimersList()) {
      deadline = Math.min(deadline, timer.getFireTimeMillis());
    }
    for (PendingActivity activity : run.getActivitiesList()) {
      deadline = Math.min(deadline, ActivityTimeouts.getDeadlineMillis(activity));
    }
    return deadline;
  }

  /** Returns when {@code timeout} elapses, or {@link #NONE} if it is zero. */
  public static long addTimeout(long startMillis, Duration timeout) {
    long timeoutMillis = Times.toMillis(timeout);
    return timeoutMillis == 0 ? NONE : startMillis + timeoutMillis;
  }
}
