package dev.anabranch.server.matching;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;

/**
 * One task in a partition's backlog index. A queue's keys sort in dispatch order. The value names
 * the normal queue of a sticky task, and is otherwise empty.
 */
record BacklogRow(QueueKey queue, byte[] key, TaskHint hint) {
  static BacklogRow forTask(WorkflowKey workflow, DispatchableTask task) {
    TaskHint hint =
        TaskHint.newBuilder()
            .setWorkflowId(workflow.workflowId())
            .setScheduledEventId(task.scheduledEventId())
            .setPriority(TaskBacklog.getPriority(task))
            .setReadyTimeMillis(Math.max(0, task.scheduledTimeMillis()))
            .setNormalQueue(task.taskQueue())
            .setStickyQueue(task.stickyQueue())
            .build();
    return forHint(QueueKey.forTask(workflow.namespaceId(), task), hint);
  }

  /** {@code polledQueue} supplies the namespace and the type; {@code hint} names the queue. */
  static BacklogRow forHint(QueueKey polledQueue, TaskHint hint) {
    QueueKey queue =
        new QueueKey(
            polledQueue.namespaceId(), TaskHints.getQueueName(hint), polledQueue.isActivityQueue());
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
    boolean isActivityQueue = parser.readByte() == 1;
    String queueName = parser.readString();
    boolean isSticky = value.length > 0;
    TaskHint hint =
        TaskHint.newBuilder()
            .setPriority((int) parser.readLong())
            .setReadyTimeMillis(parser.readLong())
            .setWorkflowId(parser.readString())
            .setScheduledEventId(parser.readLong())
            .setNormalQueue(isSticky ? new String(value, UTF_8) : queueName)
            .setStickyQueue(isSticky ? queueName : "")
            .build();
    return new BacklogRow(new QueueKey(namespaceId, queueName, isActivityQueue), key, hint);
  }

  static KeyBuilder startNamespaceKey(String namespaceId) {
    return PartitionTable.TASK_BACKLOG.startKey().addString(namespaceId);
  }

  static KeyBuilder startQueueKey(QueueKey queue) {
    return startNamespaceKey(queue.namespaceId())
        .addByte(queue.isActivityQueue() ? 1 : 0)
        .addString(queue.name());
  }

  byte[] encodeValue() {
    return hint.getStickyQueue().isEmpty() ? new byte[0] : hint.getNormalQueue().getBytes(UTF_8);
  }
}
