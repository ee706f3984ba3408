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
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * One task in a partition's backlog index. The tasks of one queue and fairness key form a lane,
 * whose keys sort in dispatch order. The value names the normal queue of a sticky task, is the
 * weight of a task with a fairness key, and is otherwise empty. The version of {@code queue} is the
 * directive of the task's run.
 */
record BacklogRow(QueueKey queue, byte[] key, TaskHint hint) {
  private static final int ACTIVITY_FLAG = 1;

  /** The queue's name is followed by a version directive. Format version 2. */
  private static final int DIRECTIVE_FLAG = 2;

  /** The name and any directive are followed by a fairness key. Format version 4. */
  private static final int FAIRNESS_FLAG = 4;

  static BacklogRow forTask(WorkflowKey workflow, DispatchableTask task) {
    TaskHint.Builder hint =
        TaskHint.newBuilder()
            .setWorkflowId(workflow.workflowId())
            .setScheduledEventId(task.scheduledEventId())
            .setPriority(TaskBacklog.getPriority(task))
            .setReadyTimeMillis(Math.max(0, task.scheduledTimeMillis()))
            .setNormalQueue(task.taskQueue())
            .setStickyQueue(task.stickyQueue())
            .setVersionDirective(task.versionDirective());
    if (task.stickyQueue().isEmpty() && !task.priority().getFairnessKey().isEmpty()) {
      hint.setFairnessKey(task.priority().getFairnessKey())
          .setFairnessWeight(task.priority().getFairnessWeight());
    }
    return forHint(QueueKey.forTask(workflow.namespaceId(), task), hint.build());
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
        startLaneKey(queue, hint.getFairnessKey())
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
    String fairnessKey = (flags & FAIRNESS_FLAG) != 0 ? parser.readString() : "";
    boolean isSticky = fairnessKey.isEmpty() && value.length > 0;
    TaskHint hint =
        TaskHint.newBuilder()
            .setPriority((int) parser.readLong())
            .setReadyTimeMillis(parser.readLong())
            .setWorkflowId(parser.readString())
            .setScheduledEventId(parser.readLong())
            .setNormalQueue(isSticky ? new String(value, UTF_8) : queueName)
            .setStickyQueue(isSticky ? queueName : "")
            .setVersionDirective(directive)
            .setFairnessKey(fairnessKey)
            .setFairnessWeight(fairnessKey.isEmpty() ? 0 : ByteBuffer.wrap(value).getFloat())
            .build();
    return new BacklogRow(
        new QueueKey(namespaceId, queueName, isActivityQueue, directive), key, hint);
  }

  static KeyBuilder startNamespaceKey(String namespaceId) {
    return PartitionTable.TASK_BACKLOG.startKey().addString(namespaceId);
  }

  static KeyBuilder startLaneKey(QueueKey queue, String fairnessKey) {
    boolean hasDirective = !queue.versionId().isEmpty();
    int flags = (hasDirective ? DIRECTIVE_FLAG : 0) | (fairnessKey.isEmpty() ? 0 : FAIRNESS_FLAG);
    KeyBuilder key = startQueueKey(queue, flags);
    if (hasDirective) {
      key.addString(queue.versionId());
    }
    return fairnessKey.isEmpty() ? key : key.addString(fairnessKey);
  }

  /** Returns the prefixes of all rows with the name and type of {@code queue}. */
  static List<byte[]> listQueuePrefixes(QueueKey queue) {
    return Stream.of(0, DIRECTIVE_FLAG, FAIRNESS_FLAG, DIRECTIVE_FLAG | FAIRNESS_FLAG)
        .map(flags -> startQueueKey(queue, flags).build())
        .toList();
  }

  private static KeyBuilder startQueueKey(QueueKey queue, int flags) {
    return startNamespaceKey(queue.namespaceId())
        .addByte(flags | (queue.isActivityQueue() ? ACTIVITY_FLAG : 0))
        .addString(queue.name());
  }

  boolean hasFairnessKey() {
    return !hint.getFairnessKey().isEmpty();
  }

  /** Returns the row that a release before 0.4.0 has for this task. */
  BacklogRow removeFairnessKey() {
    return forHint(queue, hint.toBuilder().clearFairnessKey().clearFairnessWeight().build());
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
    if (hasFairnessKey()) {
      return ByteBuffer.allocate(Float.BYTES).putFloat(hint.getFairnessWeight()).array();
    }
    return hint.getStickyQueue().isEmpty() ? new byte[0] : hint.getNormalQueue().getBytes(UTF_8);
  }
}
