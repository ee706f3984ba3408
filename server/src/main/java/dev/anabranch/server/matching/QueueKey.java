package dev.anabranch.server.matching;

import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.matching.QueueId;
import io.temporal.api.enums.v1.TaskQueueType;

/** Names a task queue. A sticky queue is a workflow task queue with a name of its own. */
public record QueueKey(String namespaceId, String name, boolean isActivityQueue) {
  public static QueueKey forWorkflowTasks(String namespaceId, String name) {
    return new QueueKey(namespaceId, name, false);
  }

  public static QueueKey forActivities(String namespaceId, String name) {
    return new QueueKey(namespaceId, name, true);
  }

  /** Returns the queue to which {@code task} goes first, which can be a sticky queue. */
  public static QueueKey forTask(String namespaceId, DispatchableTask task) {
    String name = task.stickyQueue().isEmpty() ? task.taskQueue() : task.stickyQueue();
    return new QueueKey(namespaceId, name, task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
  }

  public static QueueKey fromProto(QueueId queue) {
    boolean isActivityQueue = queue.getType() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
    return new QueueKey(queue.getNamespaceId(), queue.getName(), isActivityQueue);
  }

  public QueueId toProto() {
    return QueueId.newBuilder()
        .setNamespaceId(namespaceId)
        .setName(name)
        .setType(
            isActivityQueue
                ? TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY
                : TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW)
        .build();
  }

  // Nodes must agree on this value, and the generated method's algorithm is unspecified.
  @Override
  public int hashCode() {
    return 31 * (31 * namespaceId.hashCode() + name.hashCode()) + Boolean.hashCode(isActivityQueue);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof QueueKey key
        && isActivityQueue == key.isActivityQueue
        && name.equals(key.name)
        && namespaceId.equals(key.namespaceId);
  }
}
