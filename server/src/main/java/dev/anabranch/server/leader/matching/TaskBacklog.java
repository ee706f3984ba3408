package dev.anabranch.server.leader.matching;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskChanges;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.versioning.TaskRouting;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.Subscription;
import dev.anabranch.server.partition.StateListener;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.micrometer.core.instrument.Counter;
import io.temporal.api.enums.v1.TaskQueueType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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
  private static final Duration RELOAD_DELAY = Duration.ofSeconds(10);
  static final int DEFAULT_PRIORITY = 3;

  /** The lanes with a fairness key share this many offers, and each has at least two. */
  private static final int SHARED_WINDOW_SIZE = 1024;

  /**
   * Beyond this, each sweep drops the least recently changed lanes, and a scan cycles through them.
   */
  private static final int MAX_QUEUE_COUNT = 512;

  private final MatchingContext context;
  private final LeaderSession session;
  private final WriteLease writeLease;
  private final NamespaceDirectory directory;
  private final Subscription directorySubscription;
  private final Subscription pollerSubscription;

  /** The routing from which the routes of each active namespace derive. */
  private final Map<String, TaskRouting> routingByNamespace = new HashMap<>();

  private final Map<String, QueueScan> scansByActiveNamespace = new LinkedHashMap<>();

  /** Ordered by last change. */
  private final SequencedMap<BacklogRoute, QueueBacklog> queues = new LinkedHashMap<>();

  private final Set<String> reloadingNamespaces = new HashSet<>();
  private final QueueStatistics statistics;
  private final BacklogCounter counter;
  private final Counter indexedTasks;
  private final AtomicInteger nodeOfferedCount;
  private int reportedCount;
  private boolean isSweepScheduled;

  public TaskBacklog(
      Matcher matcher,
      LeaderSession session,
      WriteLease writeLease,
      NamespaceDirectory directory,
      TaskQueueMetrics metrics) {
    this.statistics = matcher.getStatistics();
    this.counter = new BacklogCounter(session, metrics, statistics, directory);
    this.context = matcher.getContext();
    this.nodeOfferedCount = matcher.getOfferedTaskCount();
    this.session = session;
    this.writeLease = writeLease;
    this.indexedTasks = context.runtime().getMeterRegistry().counter("anabranch.matching.indexed");
    this.directory = directory;
    this.directorySubscription =
        directory.addListener(
            namespace ->
                session
                    .getLoop()
                    .execute(
                        () -> {
                          updateRouting(namespace.getId());
                          if (namespace.getDeleted()) {
                            counter.removeDeletedNamespaces();
                          }
                        }));
    this.pollerSubscription =
        matcher.addFirstPollListener(queue -> session.getLoop().execute(() -> openQueue(queue)));
    writeLease.addWritableListener(this::activateNamespace);
  }

  @Override
  public void handleStateChange(StateChange change, KeyValueWriter writer) {
    TaskChanges tasks = TaskChanges.compareStates(change.before(), change.after());
    if (tasks.removedTasks().isEmpty() && tasks.addedTasks().isEmpty()) {
      return;
    }
    // An offer can remove an empty route from queues, so all offers follow all changes.
    Set<BacklogRoute> changedQueues = new LinkedHashSet<>();
    for (DispatchableTask task : tasks.removedTasks()) {
      BacklogRow row = BacklogRow.forTask(change.key(), task);
      writer.delete(row.key());
      counter.recordChange(row, -1);
      deleteEarlierRow(row, writer, changedQueues);
      changeWindow(row, changedQueues, queue -> queue.removeRow(row.key()));
    }
    withdrawOffers(change, tasks.removedTasks());
    for (DispatchableTask task : tasks.addedTasks()) {
      addRow(BacklogRow.forTask(change.key(), task), writer, changedQueues);
    }
    changedQueues.forEach(this::offerDueTasks);
  }

  /** Returns a mutable list of the tasks of {@code state} that have no row. Blocking. */
  public static List<DispatchableTask> listTasksWithoutRow(
      KeyValueReader reader, WorkflowKey workflow, WorkflowState state) {
    List<DispatchableTask> tasks = new ArrayList<>(listTasks(state));
    tasks.removeIf(task -> reader.get(BacklogRow.forTask(workflow, task).key()) != null);
    return tasks;
  }

  /** {@code tasks} must belong to the workflow's last staged state. */
  public void addMissingRows(WorkflowKey workflow, List<DispatchableTask> tasks) {
    Set<BacklogRoute> changedQueues = new LinkedHashSet<>();
    for (DispatchableTask task : tasks) {
      BacklogRow row = BacklogRow.forTask(workflow, task);
      deleteEarlierRow(row, session, changedQueues);
      addRow(row, session, changedQueues);
    }
    changedQueues.forEach(this::offerDueTasks);
  }

  /** Replaces the counts of waiting tasks with those of the stored rows. */
  public void recountRows() {
    counter.restartCount();
  }

  /**
   * An offer with a fairness key lasts for minutes, unless a start uses it up. Other offers expire
   * soon, and their failed starts tell workers that a backlog has ended.
   */
  private void withdrawOffers(StateChange change, List<DispatchableTask> removedTasks) {
    String namespaceId = change.key().namespaceId();
    if (removedTasks.isEmpty() || !scansByActiveNamespace.containsKey(namespaceId)) {
      return;
    }
    ListMultimap<QueueKey, TaskHint> hints = createHintMap();
    for (DispatchableTask task : removedTasks) {
      boolean isLongLived =
          task.stickyQueue().isEmpty() && !task.priority().getFairnessKey().isEmpty();
      if (isLongLived && !hasStarted(change.after().getRun(), task)) {
        BacklogRow row = BacklogRow.forTask(change.key(), task);
        hints.put(getRoute(row).target(), row.hint());
      }
    }
    Multimaps.asMap(hints).forEach(context.selector()::withdrawTasks);
  }

  private static boolean hasStarted(RunState run, DispatchableTask task) {
    if (task.type() == TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW) {
      return Runs.hasStartedTask(run);
    }
    PendingActivity activity = Activities.findActivity(run, task.scheduledEventId());
    return activity != null && Activities.isRunning(activity);
  }

  private void addRow(BacklogRow row, KeyValueWriter writer, Set<BacklogRoute> changedQueues) {
    writer.put(row.key(), row.encodeValue());
    counter.recordChange(row, 1);
    indexedTasks.increment();
    changeWindow(
        row,
        changedQueues,
        queue -> {
          queue.addRow(row);
          statistics.recordAddition(queue.getTarget(), row.hint().getPriority());
        });
  }

  private void deleteEarlierRow(
      BacklogRow row, KeyValueWriter writer, Set<BacklogRoute> changedQueues) {
    if (row.hasFairnessKey()) {
      BacklogRow earlierRow = row.removeFairnessKey();
      writer.delete(earlierRow.key());
      if (queues.containsKey(getRoute(earlierRow))) {
        changeWindow(earlierRow, changedQueues, queue -> queue.removeRow(earlierRow.key()));
      }
    }
  }

  /** Stops offering a task that cannot start, so that it does not hold up its queue. */
  public void skipTask(QueueKey polledQueue, TaskHint hint) {
    withdrawRow(BacklogRow.forHint(polledQueue, hint));
  }

  /** Like {@link #skipTask}, until {@link #restoreTask}. */
  public void withdrawTask(WorkflowKey workflow, DispatchableTask task) {
    withdrawRow(BacklogRow.forTask(workflow, task));
  }

  /** Offers {@code task} again if {@code state}, the workflow's last staged state, still has it. */
  public void restoreTask(WorkflowKey workflow, WorkflowState state, DispatchableTask task) {
    if (listTasks(state).contains(task)) {
      BacklogRow row = BacklogRow.forTask(workflow, task);
      Set<BacklogRoute> changedQueues = new LinkedHashSet<>();
      changeWindow(row, changedQueues, queue -> queue.addRow(row));
      changedQueues.forEach(this::offerDueTasks);
    }
  }

  private void withdrawRow(BacklogRow row) {
    BacklogRoute route = getRoute(row);
    QueueBacklog queue = queues.get(route);
    if (queue != null) {
      queue.removeRow(row.key());
      offerDueTasks(route);
    }
  }

  /** Calls {@link #reloadNamespace} after a delay, once for all calls until then. */
  public void scheduleReload(String namespaceId) {
    if (reloadingNamespaces.add(namespaceId)) {
      session
          .getLoop()
          .schedule(
              RELOAD_DELAY,
              () -> {
                reloadingNamespaces.remove(namespaceId);
                reloadNamespace(namespaceId);
              });
    }
  }

  /** Offers the namespace's tasks again, including those that {@link #skipTask} has withdrawn. */
  public void reloadNamespace(String namespaceId) {
    if (writeLease.isWritable(namespaceId)) {
      activateNamespace(namespaceId);
    }
  }

  /** Call it when the session has closed. */
  public void close() {
    directorySubscription.cancel();
    pollerSubscription.cancel();
    counter.close();
    reportOfferedCount(0);
  }

  /** Returns the task's priority. Lower values are dispatched first. */
  public static int getPriority(DispatchableTask task) {
    int priority = task.priority().getPriorityKey();
    return priority > 0 ? priority : DEFAULT_PRIORITY;
  }

  /** Rows must not depend on the site's current version, which changes without a state change. */
  public static List<DispatchableTask> listTasks(WorkflowState state) {
    return DispatchableTasks.getTasks(state, state.getTipId().getFailoverVersion());
  }

  private void changeWindow(
      BacklogRow row, Set<BacklogRoute> changedQueues, Consumer<QueueBacklog> change) {
    if (scansByActiveNamespace.containsKey(row.queue().namespaceId())) {
      BacklogRoute route = getRoute(row);
      change.accept(getQueue(route));
      changedQueues.add(route);
    }
  }

  private BacklogRoute getRoute(BacklogRow row) {
    return BacklogRoute.forRow(getRouting(row.queue().namespaceId()), row);
  }

  private TaskRouting getRouting(String namespaceId) {
    return routingByNamespace.getOrDefault(namespaceId, TaskRouting.getDefaultInstance());
  }

  private void updateRouting(String namespaceId) {
    if (scansByActiveNamespace.containsKey(namespaceId)
        && !getRouting(namespaceId).equals(directory.getTaskRouting(namespaceId))) {
      activateNamespace(namespaceId);
    }
  }

  private QueueBacklog getQueue(BacklogRoute route) {
    QueueKey key = route.source();
    QueueBacklog queue = queues.remove(route);
    if (queue == null) {
      queue = new QueueBacklog(context, session, getRouting(key.namespaceId()), route);
      // Until a scan has finished, a queue that is not in memory can still have rows.
      if (!requireNonNull(scansByActiveNamespace.get(key.namespaceId())).isFinished()) {
        queue.markUnloaded(route.startKey().build());
      }
    }
    queues.put(route, queue);
    if (!route.fairnessKey().isEmpty()) {
      queue.setWindowSize(
          Math.clamp(SHARED_WINDOW_SIZE / queues.size(), 2, QueueBacklog.WINDOW_SIZE));
    }
    return queue;
  }

  private void offerDueTasks(BacklogRoute route) {
    QueueBacklog queue = requireNonNull(queues.get(route));
    queue.offerDueTasks();
    if (queue.isEmpty()) {
      queues.remove(route);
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
    scansByActiveNamespace.keySet().removeIf(namespaceId -> !writeLease.isWritable(namespaceId));
    queues
        .keySet()
        .removeIf(route -> !scansByActiveNamespace.containsKey(route.source().namespaceId()));
    routingByNamespace.keySet().retainAll(scansByActiveNamespace.keySet());
    while (queues.size() > MAX_QUEUE_COUNT) {
      String namespaceId = queues.pollFirstEntry().getKey().source().namespaceId();
      requireNonNull(scansByActiveNamespace.get(namespaceId)).requestPass();
    }
    ListMultimap<QueueKey, TaskHint> hints = createHintMap();
    for (QueueBacklog queue : queues.values()) {
      queue.checkRendezvousNode();
      queue.collectDueTasks(hints.get(queue.getTarget()));
    }
    queues.values().removeIf(QueueBacklog::isEmpty);
    offerTasks(hints);
    if (!queues.isEmpty()) {
      scheduleSweep();
    }
    List.copyOf(scansByActiveNamespace.values()).forEach(this::continueScan);
    reportOfferedCount(queues.values().stream().mapToInt(QueueBacklog::getOfferedCount).sum());
  }

  private void reportOfferedCount(int count) {
    nodeOfferedCount.addAndGet(count - reportedCount);
    reportedCount = count;
  }

  private void activateNamespace(String namespaceId) {
    QueueScan scan = new QueueScan(session, BacklogRow.startNamespaceKey(namespaceId).build());
    scansByActiveNamespace.put(namespaceId, scan);
    routingByNamespace.put(namespaceId, directory.getTaskRouting(namespaceId));
    // Rendezvous nodes have used up the earlier offers on starts that were refused.
    queues.keySet().removeIf(route -> route.source().namespaceId().equals(namespaceId));
    continueScan(scan);
  }

  private void continueScan(QueueScan scan) {
    if (scan.isFinished()) {
      return;
    }
    scheduleSweep();
    scan.readPage(
        firstRows -> {
          boolean hasOnlyKeyedRows = firstRows.stream().allMatch(BacklogRow::hasFairnessKey);
          loadLanes(firstRows);
          if (queues.size() < MAX_QUEUE_COUNT || (hasOnlyKeyedRows && scan.isInFirstPass())) {
            continueScan(scan);
          }
        });
  }

  /**
   * A fairness key needs only one offer in the site, and a start loads its lane. So a full table
   * gets no window for it.
   */
  private void loadLanes(List<BacklogRow> firstRows) {
    ListMultimap<QueueKey, TaskHint> hints = createHintMap();
    for (BacklogRow row : firstRows) {
      String namespaceId = row.queue().namespaceId();
      QueueScan scan = scansByActiveNamespace.get(namespaceId);
      List<BacklogRoute> routes = BacklogRoute.listRoutes(getRouting(namespaceId), row);
      for (BacklogRoute route : routes) {
        if (scan == null || queues.containsKey(route)) {
          continue;
        }
        if (queues.size() >= MAX_QUEUE_COUNT && row.hasFairnessKey() && routes.size() == 1) {
          hints.put(route.target(), row.createRoutedHint(getRouting(namespaceId)));
          scan.requestPass();
        } else {
          getQueue(route).markUnloaded(row.key());
          offerDueTasks(route);
        }
      }
    }
    offerTasks(hints);
  }

  /** Loads the lanes of a queue that has got a poller, ahead of the scan of its namespace. */
  private void openQueue(QueueKey queue) {
    QueueScan scan = scansByActiveNamespace.get(queue.namespaceId());
    if (scan != null && !scan.isFinished()) {
      for (byte[] prefix : BacklogRow.listQueuePrefixes(queue)) {
        new QueueScan(session, prefix).readPage(this::loadLanes);
      }
    }
  }

  /** Offers the tasks of all versions of {@code queue} again, because their hints were used up. */
  void repeatOffers(QueueKey queue) {
    queues.forEach(
        (route, backlog) -> {
          if (route.source().removeVersion().equals(queue)) {
            backlog.makeTasksDue();
          }
        });
  }

  private void offerTasks(ListMultimap<QueueKey, TaskHint> hints) {
    for (QueueKey target : hints.keySet()) {
      context.selector().offerTasks(target, hints.get(target), session.getGroupId().index());
    }
  }

  private static ListMultimap<QueueKey, TaskHint> createHintMap() {
    return MultimapBuilder.linkedHashKeys().arrayListValues().build();
  }
}
