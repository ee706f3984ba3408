package dev.anabranch.server.leader.matching;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;

/**
 * One task in a partition's backlog index. A queue's keys sort in dispatch order. The value names
 * the normal queue of a sticky task, and is otherwise empty. The version of {@code queue} is the
 * directive of the task's run.
 */
record BacklogRow(QueueKey queue, byte[] key, TaskHint hint) {
  private static final int ACTIVITY_FLAG = 1;

  /** The queue's name is followed by a version directive. Format version 2. */
  private static final int DIRECTIVE_FLAG = 2;

  static BacklogRow forTask(WorkflowKey workflow, DispatchableTask task) {
    TaskHint hint =
        TaskHint.newBuilder()
            .setWorkflowId(workflow.workflowId())
            .setScheduledEventId(task.scheduledEventId())
            .setPriority(TaskBacklog.getPriority(task))
            .setReadyTimeMillis(Math.max(0, task.scheduledTimeMillis()))
            .setNormalQueue(task.taskQueue())
            .setStickyQueue(task.stickyQueue())
            .setVersionDirective(task.versionDirective())
            .build();
    return forHint(QueueKey.forTask(workflow.namespaceId(), task), hint);
  }

  /** {@code polledQueue} supplies the namespace and the type; {@code hint} names the queue. */
  static BacklogRow forHint(QueueKey polledQueue, TaskHint hint) {
    QueueKey queue =
        new QueueKey(
            polledQueue.namespaceId(),
            TaskHints.getQueueName(hint),
            polledQueue.isActivityQueue(),
            hint.getVersionDirective());
    byte[] key =
        startQueueKey(queue)
            .addLong(hint.getPriority())
            .addLong(hint.getReadyTimeMillis())
            .addString(hint.getWorkflowId())
            .addLong(hint.getScheduledEventId())
            .build();
    return new BacklogRow(queue, key, hint);
  }

  static BacklogRow parseRow(byte[] key, byte[] value) {
    KeyParser parser = new KeyParser(key);
    parser.readByte();
    String namespaceId = parser.readString();
    int flags = parser.readByte();
    boolean isActivityQueue = (flags & ACTIVITY_FLAG) != 0;
    String queueName = parser.readString();
    String directive = (flags & DIRECTIVE_FLAG) != 0 ? parser.readString() : VersionRouter.UNPINNED;
    boolean isSticky = value.length > 0;
    TaskHint hint =
        TaskHint.newBuilder()
            .setPriority((int) parser.readLong())
            .setReadyTimeMillis(parser.readLong())
            .setWorkflowId(parser.readString())
            .setScheduledEventId(parser.readLong())
            .setNormalQueue(isSticky ? new String(value, UTF_8) : queueName)
            .setStickyQueue(isSticky ? queueName : "")
            .setVersionDirective(directive)
            .build();
    return new BacklogRow(
        new QueueKey(namespaceId, queueName, isActivityQueue, directive), key, hint);
  }

  static KeyBuilder startNamespaceKey(String namespaceId) {
    return PartitionTable.TASK_BACKLOG.startKey().addString(namespaceId);
  }

  static KeyBuilder startQueueKey(QueueKey queue) {
    boolean hasDirective = !queue.versionId().isEmpty();
    int flags = (queue.isActivityQueue() ? ACTIVITY_FLAG : 0) | (hasDirective ? DIRECTIVE_FLAG : 0);
    KeyBuilder key = startNamespaceKey(queue.namespaceId()).addByte(flags).addString(queue.name());
    return hasDirective ? key.addString(queue.versionId()) : key;
  }

  boolean isSticky() {
    return !hint.getStickyQueue().isEmpty();
  }

  /** Returns the version whose workers can start the task. */
  String selectTarget(TaskRouting routing) {
    return VersionRouter.selectTarget(
        routing,
        queue.getType(),
        hint.getNormalQueue(),
        hint.getVersionDirective(),
        hint.getWorkflowId());
  }

  TaskHint createRoutedHint(TaskRouting routing) {
    String versionId = selectTarget(routing);
    return versionId.isEmpty() ? hint : hint.toBuilder().setTargetVersionId(versionId).build();
  }

  byte[] encodeValue() {
    return hint.getStickyQueue().isEmpty() ? new byte[0] : hint.getNormalQueue().getBytes(UTF_8);
  }
}
