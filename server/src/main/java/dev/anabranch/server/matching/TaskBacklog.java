package dev.anabranch.server.matching;

import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.StateChange;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.replication.WriteGate;
import dev.anabranch.server.store.WorkflowKey;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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

  /**
   * Beyond this, each sweep drops the least recently changed queues, and a scan cycles through
   * them.
   */
  private static final int MAX_QUEUE_COUNT = 512;

  private final MatchingContext context;
  private final LeaderSession session;
  private final WriteGate writeGate;
  private final Map<String, QueueScan> scansByActiveNamespace = new LinkedHashMap<>();

  /** Ordered by last change. */
  private final SequencedMap<QueueKey, QueueBacklog> queues = new LinkedHashMap<>();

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
      offerDueTasks(row.queue());
    }
  }

  /** Offers the namespace's tasks again, including those that {@link #skipTask} has withdrawn. */
  public void reloadNamespace(String namespaceId) {
    if (writeGate.isWritable(namespaceId)) {
      activateNamespace(namespaceId);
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
    if (scansByActiveNamespace.containsKey(key.namespaceId())) {
      change.accept(getQueue(key));
      changedQueues.add(key);
    }
  }

  private QueueBacklog getQueue(QueueKey key) {
    QueueBacklog queue = queues.remove(key);
    if (queue == null) {
      queue = new QueueBacklog(context, session, key);
      // Until a scan has finished, a queue that is not in memory can still have rows.
      if (!requireNonNull(scansByActiveNamespace.get(key.namespaceId())).isFinished()) {
        queue.markUnloaded(BacklogRow.startQueueKey(key).build());
      }
    }
    queues.put(key, queue);
    return queue;
  }

  private void offerDueTasks(QueueKey key) {
    QueueBacklog queue = requireNonNull(queues.get(key));
    queue.offerDueTasks();
    if (queue.isEmpty()) {
      queues.remove(key);
    } else {
      scheduleSweep();
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      session.getLoop().schedule(SWEEP_INTERVAL, this::sweepQueues);
    }
  }

  private void sweepQueues() {
    isSweepScheduled = false;
    scansByActiveNamespace.keySet().removeIf(namespaceId -> !writeGate.isWritable(namespaceId));
    queues.keySet().removeIf(key -> !scansByActiveNamespace.containsKey(key.namespaceId()));
    while (queues.size() > MAX_QUEUE_COUNT) {
      String namespaceId = queues.pollFirstEntry().getKey().namespaceId();
      requireNonNull(scansByActiveNamespace.get(namespaceId)).requestPass();
    }
    queues.values().forEach(QueueBacklog::checkRendezvousNode);
    List.copyOf(queues.keySet()).forEach(this::offerDueTasks);
    List.copyOf(scansByActiveNamespace.values()).forEach(this::continueScan);
    reportOfferedCount(queues.values().stream().mapToInt(QueueBacklog::getOfferedCount).sum());
  }

  private void reportOfferedCount(int count) {
    nodeOfferedCount.addAndGet(count - reportedCount);
    reportedCount = count;
  }

  private void activateNamespace(String namespaceId) {
    QueueScan scan = new QueueScan(session, namespaceId);
    scansByActiveNamespace.put(namespaceId, scan);
    // Rendezvous nodes have used up the earlier offers on starts that were refused.
    queues.keySet().removeIf(key -> key.namespaceId().equals(namespaceId));
    continueScan(scan);
  }

  private void continueScan(QueueScan scan) {
    if (scan.isFinished()) {
      return;
    }
    scheduleSweep();
    scan.readPage(
        firstRows -> {
          firstRows.forEach(this::loadQueue);
          if (queues.size() < MAX_QUEUE_COUNT) {
            continueScan(scan);
          }
        });
  }

  private void loadQueue(BacklogRow firstRow) {
    QueueKey key = firstRow.queue();
    if (scansByActiveNamespace.containsKey(key.namespaceId()) && !queues.containsKey(key)) {
      getQueue(key).markUnloaded(firstRow.key());
      offerDueTasks(key);
    }
  }
}
