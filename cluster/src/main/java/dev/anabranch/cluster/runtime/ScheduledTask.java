package dev.anabranch.cluster.runtime;

/** A task that an {@link EventLoop} runs after a delay. */
@FunctionalInterface
public interface ScheduledTask {
  /** Prevents the task from running, if it has not started. Call it on the task's loop. */
  void cancel();
}
