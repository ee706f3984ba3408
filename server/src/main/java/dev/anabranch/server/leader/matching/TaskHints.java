package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.TaskHint;
import java.util.Comparator;

/** The order and the home queue of task hints. */
final class TaskHints {
  /** Dispatch order. Within a priority, the task that has waited longest in any partition leads. */
  static final Comparator<TaskHint> ORDER =
      Comparator.comparingInt(TaskHint::getPriority)
          .thenComparingLong(TaskHint::getReadyTimeMillis)
          .thenComparing(TaskHint::getWorkflowId)
          .thenComparingLong(TaskHint::getScheduledEventId)
          .thenComparing(TaskHint::getQueryId);

  private TaskHints() {}

  /** Returns the name of the queue to which the task is offered first. */
  static String getQueueName(TaskHint hint) {
    return hint.getStickyQueue().isEmpty() ? hint.getNormalQueue() : hint.getStickyQueue();
  }

  /** Returns the normal queue of the workflow task that {@code hint} names. */
  static QueueKey getNormalQueue(String namespaceId, TaskHint hint) {
    return QueueKey.forWorkflowTasks(namespaceId, hint.getNormalQueue())
        .withVersion(hint.getTargetVersionId());
  }
}
