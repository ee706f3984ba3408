package dev.anabranch.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order. Tasks must not block. An exception that escapes a
 * task halts the node. Any thread can submit.
 */
public interface EventLoop extends Executor {
  /**
   * Like {@link #execute}, for a short task that other nodes wait for. It can overtake ordinary
   * tasks, and what it sends can leave before they run.
   */
  default void executeUrgently(Runnable task) {
    execute(task);
  }

  ScheduledTask schedule(Duration delay, Runnable task);

  /**
   * Schedules the next run of a periodic {@code task}, after at most {@code period}. A loop can
   * align the periodic tasks of its node, so that they share wake-ups and packets.
   */
  default ScheduledTask scheduleTick(Duration period, Runnable task) {
    return schedule(period, task);
  }

  /** Returns whether the caller is running on this loop. */
  boolean isCurrent();
}
