package dev.anabranch.engine.state;

import io.temporal.api.common.v1.Priority;
import io.temporal.api.enums.v1.TaskQueueType;

/**
 * A task that waits for a poller.
 *
 * @param taskQueue the normal queue
 * @param stickyQueue the queue to try first, or an empty string
 * @param versionDirective what the run requires of the worker's version; see {@code VersionRouter}
 * @param scheduledTimeMillis when the task became dispatchable
 */
public record DispatchableTask(
    TaskQueueType type,
    long scheduledEventId,
    int attempt,
    String taskQueue,
    String stickyQueue,
    String versionDirective,
    Priority priority,
    long scheduledTimeMillis) {
  /**
   * Returns whether the same polls can take this task and {@code other}, a task of the same run.
   */
  public boolean hasSameQueue(DispatchableTask other) {
    return type == other.type
        && taskQueue.equals(other.taskQueue)
        && stickyQueue.equals(other.stickyQueue)
        && versionDirective.equals(other.versionDirective);
  }
}
