package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.MemoryBudget.Reservation;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the histories of workflow tasks. A task whose history is not in memory needs one of the
 * node's permits before it starts, so it waits for a slow disk in the backlog, where its timeout
 * does not run. Confined to the partition's loop.
 *
 * <p>A waiting task holds no poll. It keeps its position in the queue for permits, and is offered
 * again when it has one. See journal/bugs/limits-2-reads-for-timed-out-tasks.md.
 */
final class TaskHistoryReads {
  /** A granted permit passes to the next task if no poll has taken its task by then. */
  private static final Duration GRANT_TIMEOUT = Duration.ofMillis(500);

  /** While tasks wait longer for their permits, calls that would add such a task are refused. */
  private static final Duration MAX_WAIT_FOR_NEW_WORK = Duration.ofSeconds(2);

  /** Leaves permits for other tasks while the longest histories are read. */
  private static final int MAX_PERMITS_PER_TASK = 16;

  private final Partition partition;
  private final Matcher matcher;
  private final NodeClock clock;
  private final EventLoop loop;
  private final MemoryBudget nodePermits;
  private final UnusedPermits unusedPermits;

  /** Oldest first. The backlog's windows bound their number. */
  private final SequencedMap<WorkflowKey, WaitingTask> waitingTasks = new LinkedHashMap<>();

  private final Map<ByteString, CompletableFuture<HistoryPage>> readsByTaskToken = new HashMap<>();

  TaskHistoryReads(
      Partition partition, Matcher matcher, NodeClock clock, UnusedPermits unusedPermits) {
    this.unusedPermits = unusedPermits;
    this.partition = partition;
    this.matcher = matcher;
    this.clock = clock;
    this.loop = partition.getSession().getLoop();
    this.nodePermits = partition.getTaskReadPermits();
  }

  /** Returns whether the workflow task of {@code key} is queued for a permit. */
  boolean awaitsPermit(WorkflowKey key, Poller poller, TaskHint hint) {
    WaitingTask task = waitingTasks.get(key);
    if (task == null || task.permit.getGrant().isDone()) {
      return false;
    }
    task.poller = poller;
    task.hint = hint;
    return true;
  }

  /**
   * Runs {@code start}, which starts the scheduled workflow task and reads its history. If that
   * needs a permit and none is free, it starts nothing, and queues a task that has a {@code hint}.
   */
  CompletableFuture<StartedTask> startWithPermit(
      WorkflowTransaction update,
      boolean isSticky,
      Poller poller,
      @Nullable TaskHint hint,
      Supplier<CompletableFuture<StartedTask>> start) {
    if (!needsRead(update, isSticky)) {
      return start.get();
    }
    Reservation permit = takePermit(update, isSticky, poller, hint);
    if (permit == null) {
      return CompletableFuture.completedFuture(StartedTasks.NONE);
    }
    try {
      return start.get().whenComplete((_, _) -> permit.releaseBytes());
    } catch (RuntimeException e) {
      permit.releaseBytes();
      throw e;
    }
  }

  private @Nullable Reservation takePermit(
      WorkflowTransaction update, boolean isSticky, Poller poller, @Nullable TaskHint hint) {
    WorkflowKey key = update.getKey();
    WaitingTask task = waitingTasks.get(key);
    if (task != null) {
      return task.permit.getGrant().isDone() && waitingTasks.remove(key, task) ? task.permit : null;
    }
    Reservation permit = nodePermits.reserveBytes(countPermits(update, isSticky));
    if (permit.getGrant().isDone()) {
      return permit;
    }
    if (hint == null) {
      permit.releaseBytes();
    } else {
      WaitingTask queuedTask = new WaitingTask(permit, clock.getMonotonicNanos(), poller, hint);
      waitingTasks.put(key, queuedTask);
      Futures.handleOutcome(permit.getGrant(), loop, (_, _) -> offerTask(key, queuedTask));
    }
    return null;
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if {@code update} adds a read to a standing queue. */
  void checkNewWork(WorkflowTransaction update) {
    if (waitingTasks.isEmpty()) {
      return;
    }
    long waitNanos = clock.getMonotonicNanos() - waitingTasks.firstEntry().getValue().arrivalNanos;
    RunState run = update.getDecision().getRun();
    boolean addsTask =
        run.hasWorkflowTask()
            && !Runs.hasStartedTask(run)
            && !update.getDecision().getParentState().getRun().hasWorkflowTask();
    if (waitNanos > MAX_WAIT_FOR_NEW_WORK.toNanos()
        && addsTask
        && needsRead(update, run.getWorkflowTask().getSticky())) {
      throw Failures.createOverloadError(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
          "Workflow tasks wait %d ms for their history reads; the limit is %d ms."
              .formatted(
                  TimeUnit.NANOSECONDS.toMillis(waitNanos), MAX_WAIT_FOR_NEW_WORK.toMillis()));
    }
  }

  /** Reads the first page of {@code task}. A search for the task shares a read in progress. */
  CompletableFuture<HistoryPage> readHistory(WorkflowSnapshot snapshot, StartedWorkflowTask task) {
    ByteString token = task.response().getTaskToken();
    CompletableFuture<HistoryPage> sharedRead =
        readsByTaskToken.isEmpty() ? null : readsByTaskToken.get(token);
    if (sharedRead != null) {
      return sharedRead;
    }
    CompletableFuture<HistoryPage> read =
        partition
            .getStepMetrics()
            .timeTaskHistoryRead(
                () ->
                    partition
                        .getHistoryReader()
                        .readTaskHistory(
                            snapshot,
                            task.firstEventId(),
                            task.lastStoredEventId(),
                            task.transientEvents()));
    if (!read.isDone()) {
      readsByTaskToken.put(token, read);
      Futures.handleOutcome(read, (_, _) -> readsByTaskToken.remove(token));
    }
    return read;
  }

  void close() {
    List<WaitingTask> tasks = List.copyOf(waitingTasks.values());
    waitingTasks.clear();
    tasks.forEach(task -> task.permit.releaseBytes());
  }

  private void offerTask(WorkflowKey key, WaitingTask task) {
    if (!task.equals(waitingTasks.get(key))) {
      return;
    }
    matcher.offerTask(QueueKey.fromProto(task.poller.getQueue()), task.hint);
    QueueKey queue = QueueKey.forWorkflowTasks(key.namespaceId(), task.hint.getNormalQueue());
    if (unusedPermits.hasExpiredSince(queue, task.arrivalNanos)) {
      waitingTasks.remove(key);
      task.permit.releaseBytes();
      return;
    }
    loop.schedule(
        GRANT_TIMEOUT,
        () -> {
          if (waitingTasks.remove(key, task)) {
            unusedPermits.recordExpiry(queue, clock.getMonotonicNanos());
            task.permit.releaseBytes();
          }
        });
  }

  private static boolean needsRead(WorkflowTransaction update, boolean isSticky) {
    return !update.hasEventsInMemory(getFirstEventId(update.getDecision().getRun(), isSticky));
  }

  /** One for each page, because the worker's calls for the later pages use the same disk. */
  private static long countPermits(WorkflowTransaction update, boolean isSticky) {
    RunState run = update.getDecision().getRun();
    long eventCount = run.getNextEventId() - getFirstEventId(run, isSticky);
    return Math.clamp(Math.ceilDiv(eventCount, HistoryPage.MAX_PAGE_SIZE), 1, MAX_PERMITS_PER_TASK);
  }

  private static long getFirstEventId(RunState run, boolean isSticky) {
    return isSticky ? run.getPreviousStartedEventId() + 1 : 1;
  }

  /**
   * When a task of each queue last left its permit unused, on any partition of the node. The tasks
   * that were waiting by then wait for workers, and must not hold permits in turn. Thread-safe.
   */
  static final class UnusedPermits {
    /** Queues share entries by hash, which bounds the memory and needs no removal. */
    private final long[] expiryNanos = new long[1024];

    UnusedPermits(long nowNanos) {
      Arrays.fill(expiryNanos, nowNanos);
    }

    synchronized void recordExpiry(QueueKey queue, long nowNanos) {
      expiryNanos[getIndex(queue)] = nowNanos;
    }

    synchronized boolean hasExpiredSince(QueueKey queue, long startNanos) {
      return expiryNanos[getIndex(queue)] - startNanos > 0;
    }

    private int getIndex(QueueKey queue) {
      return Math.floorMod(queue.hashCode(), expiryNanos.length);
    }
  }

  private static final class WaitingTask {
    private final Reservation permit;
    private final long arrivalNanos;

    /** The last offer. A sticky task moves to its normal queue while it waits. */
    private Poller poller;

    private TaskHint hint;

    WaitingTask(Reservation permit, long arrivalNanos, Poller poller, TaskHint hint) {
      this.permit = permit;
      this.arrivalNanos = arrivalNanos;
      this.poller = poller;
      this.hint = hint;
    }
  }
}
