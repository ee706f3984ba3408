package dev.anabranch.server.matching;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.StateChange;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.server.replication.WriteGate;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The index of one partition's tasks that wait for a poller. Every site maintains the rows, in the
 * commit that changes the workflow; only a site that can write offers the tasks. A task that starts
 * in the decision that creates it never gets a row. Confined to the partition's loop.
 */
public final class TaskBacklog implements StateListener {
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final int DEFAULT_PRIORITY = 3;

  private final MatchingContext context;
  private final LeaderSession session;
  private final WriteGate writeGate;
  private final Set<String> activeNamespaceIds = new LinkedHashSet<>();
  private final Map<QueueKey, QueueBacklog> queues = new LinkedHashMap<>();
  private final Counter indexedTasks;
  private final AtomicInteger nodeOfferedCount;
  private int reportedCount;
  private boolean isSweepScheduled;

  public TaskBacklog(Matcher matcher, LeaderSession session, WriteGate writeGate) {
    this.context = matcher.getContext();
    this.nodeOfferedCount = matcher.getOfferedTaskCount();
    this.session = session;
    this.writeGate = writeGate;
    this.indexedTasks = context.runtime().getMeterRegistry().counter("anabranch.matching.indexed");
    writeGate.addWritableListener(this::activateNamespace);
  }

  @Override
  public void handleStateChange(StateChange change, KeyValueWriter writer) {
    List<DispatchableTask> oldTasks = listTasks(change.before());
    List<DispatchableTask> newTasks = listTasks(change.after());
    if (oldTasks.equals(newTasks)) {
      return;
    }
    Set<QueueKey> changedQueues = new LinkedHashSet<>();
    for (BacklogRow row : subtractTasks(change.key(), oldTasks, newTasks)) {
      writer.delete(row.key());
      changeWindow(row.queue(), changedQueues, queue -> queue.removeRow(row.key()));
    }
    for (BacklogRow row : subtractTasks(change.key(), newTasks, oldTasks)) {
      writer.put(row.key(), row.encodeValue());
      indexedTasks.increment();
      changeWindow(row.queue(), changedQueues, queue -> queue.addRow(row));
    }
    changedQueues.forEach(this::offerDueTasks);
  }

  /** Stops offering a task that cannot start, so that it does not hold up its queue. */
  public void skipTask(QueueKey polledQueue, TaskHint hint) {
    BacklogRow row = BacklogRow.forHint(polledQueue, hint);
    QueueBacklog queue = queues.get(row.queue());
    if (queue != null) {
      queue.removeRow(row.key());
    }
  }

  /** Call it when the session has closed. */
  public void close() {
    reportOfferedCount(0);
  }

  /** Returns the task's priority. Lower values are dispatched first. */
  public static int getPriority(DispatchableTask task) {
    int priority = task.priority().getPriorityKey();
    return priority > 0 ? priority : DEFAULT_PRIORITY;
  }

  // Rows must not depend on the site's current version, which changes without a state change.
  private static List<DispatchableTask> listTasks(WorkflowState state) {
    return DispatchableTasks.getTasks(state, state.getTipId().getFailoverVersion());
  }

  private static List<BacklogRow> subtractTasks(
      WorkflowKey workflow, List<DispatchableTask> tasks, List<DispatchableTask> excludedTasks) {
    Set<DispatchableTask> excluded = new HashSet<>(excludedTasks);
    return tasks.stream()
        .filter(task -> !excluded.contains(task))
        .map(task -> BacklogRow.forTask(workflow, task))
        .toList();
  }

  private void changeWindow(
      QueueKey key, Set<QueueKey> changedQueues, Consumer<QueueBacklog> change) {
    if (activeNamespaceIds.contains(key.namespaceId())) {
      change.accept(getQueue(key));
      changedQueues.add(key);
    }
  }

  private QueueBacklog getQueue(QueueKey key) {
    return queues.computeIfAbsent(key, absent -> new QueueBacklog(context, session, key));
  }

  private void offerDueTasks(QueueKey key) {
    QueueBacklog queue = getQueue(key);
    queue.offerDueTasks();
    if (queue.isEmpty()) {
      queues.remove(key);
    } else if (!isSweepScheduled) {
      isSweepScheduled = true;
      session.getLoop().schedule(SWEEP_INTERVAL, this::sweepQueues);
    }
  }

  private void sweepQueues() {
    isSweepScheduled = false;
    activeNamespaceIds.removeIf(namespaceId -> !writeGate.isWritable(namespaceId));
    queues.keySet().removeIf(key -> !activeNamespaceIds.contains(key.namespaceId()));
    queues.values().forEach(QueueBacklog::checkRendezvousNode);
    List.copyOf(queues.keySet()).forEach(this::offerDueTasks);
    reportOfferedCount(queues.values().stream().mapToInt(QueueBacklog::getOfferedCount).sum());
  }

  private void reportOfferedCount(int count) {
    nodeOfferedCount.addAndGet(count - reportedCount);
    reportedCount = count;
  }

  private void activateNamespace(String namespaceId) {
    activeNamespaceIds.add(namespaceId);
    // Rendezvous nodes have used up the earlier offers on starts that were refused.
    queues.keySet().removeIf(key -> key.namespaceId().equals(namespaceId));
    session
        .awaitCommit()
        .thenCompose(committed -> session.read(reader -> readFirstRows(reader, namespaceId)))
        .whenComplete(
            (firstRows, failure) -> {
              if (failure != null) {
                session.getLoop().schedule(SWEEP_INTERVAL, () -> activateNamespace(namespaceId));
              } else if (activeNamespaceIds.contains(namespaceId)) {
                firstRows.forEach(this::loadQueue);
              }
            });
  }

  private void loadQueue(BacklogRow firstRow) {
    getQueue(firstRow.queue()).markUnloaded(firstRow.key());
    offerDueTasks(firstRow.queue());
  }

  /** Returns the first row of each queue, with one seek per queue. */
  private static List<BacklogRow> readFirstRows(KeyValueReader reader, String namespaceId) {
    List<BacklogRow> rows = new ArrayList<>();
    byte[] startKey = BacklogRow.startNamespaceKey(namespaceId).build();
    byte[] endKey = KeyBuilder.getPrefixEnd(startKey);
    while (true) {
      int previousCount = rows.size();
      reader.scan(
          startKey,
          endKey,
          (key, value) -> {
            rows.add(BacklogRow.parseRow(key, value));
            return false;
          });
      if (rows.size() == previousCount) {
        return rows;
      }
      startKey = BacklogRow.startQueueKey(rows.getLast().queue()).buildPrefixEnd();
    }
  }
}
