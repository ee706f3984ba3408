package dev.anabranch.engine.state;

import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.RunTimeouts;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.task.WorkflowTaskTimeouts;
import dev.anabranch.engine.timer.TimerHandler;
import dev.anabranch.protocol.state.PendingActivity;
import java.util.function.Predicate;

/** Records the timeouts, timers and backoffs that have elapsed. */
public final class DeadlineHandler {
  private DeadlineHandler() {}

  /** Records nothing if no deadline is due, so a stale timer entry is harmless (R4). */
  public static void fireDueDeadlines(Decision decision) {
    fireDueDeadlines(decision, _ -> true);
  }

  /** Leaves the activities that do not match {@code activityFilter} unchanged. */
  public static void fireDueDeadlines(
      Decision decision, Predicate<PendingActivity> activityFilter) {
    if (Deadlines.getNextDeadlineMillis(decision.getState()) > decision.getTimeMillis()) {
      return;
    }
    if (!decision.hasOpenRun()) {
      DeletionHandler.deleteRun(decision, "");
      return;
    }
    if (RunTimeouts.getDeadlineMillis(decision.getRun()) <= decision.getTimeMillis()) {
      RunTimeouts.timeOutRun(decision);
      return;
    }
    WorkflowTaskTimeouts.fireDueDeadline(decision);
    boolean hasFiredTimer = TimerHandler.fireDueTimers(decision);
    boolean hasClosedActivity = ActivityTimeouts.fireDueDeadlines(decision, activityFilter);
    if (hasFiredTimer || hasClosedActivity) {
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
    // A change of failover version cancels a sticky timeout, but only once it is recorded.
    decision.claimVersion();
  }
}
