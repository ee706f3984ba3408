package dev.anabranch.server.leader.matching;

import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.matching.QueueId;
import io.temporal.api.enums.v1.TaskQueueType;
import java.util.Comparator;

/**
 * Names a task queue. A sticky queue is a workflow task queue with a name of its own.
 *
 * @param versionId the worker deployment version; empty for unversioned workers and sticky queues
 */
public record QueueKey(String namespaceId, String name, boolean isActivityQueue, String versionId) {
  /** Orders the queues of one namespace and version. */
  public static final Comparator<QueueKey> NAME_ORDER =
      Comparator.comparing(QueueKey::name).thenComparing(QueueKey::isActivityQueue);

  public QueueKey(String namespaceId, String name, boolean isActivityQueue) {
    this(namespaceId, name, isActivityQueue, VersionIds.UNVERSIONED);
  }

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
    return new QueueKey(
        queue.getNamespaceId(), queue.getName(), isActivityQueue, queue.getVersionId());
  }

  public QueueKey withVersion(String newVersionId) {
    return versionId.equals(newVersionId)
        ? this
        : new QueueKey(namespaceId, name, isActivityQueue, newVersionId);
  }

  public QueueKey removeVersion() {
    return withVersion(VersionIds.UNVERSIONED);
  }

  public TaskQueueType getType() {
    return isActivityQueue
        ? TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY
        : TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW;
  }

  public QueueId toProto() {
    return QueueId.newBuilder()
        .setNamespaceId(namespaceId)
        .setName(name)
        .setType(getType())
        .setVersionId(versionId)
        .build();
  }

  // Nodes must agree on this value, and the generated method's algorithm is unspecified.
  @Override
  public int hashCode() {
    int nameHash = 31 * namespaceId.hashCode() + name.hashCode();
    return 31 * nameHash + Boolean.hashCode(isActivityQueue) + versionId.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof QueueKey key
        && isActivityQueue == key.isActivityQueue
        && name.equals(key.name)
        && versionId.equals(key.versionId)
        && namespaceId.equals(key.namespaceId);
  }
}
