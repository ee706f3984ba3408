package dev.anabranch.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order. Tasks must not block. An exception that escapes a
 * task halts the node. Any thread can submit.
 */
public interface EventLoop extends Executor {
  ScheduledTask schedule(Duration delay, Runnable task);

  /** Returns whether the caller is running on this loop. */
  boolean isCurrent();
}
