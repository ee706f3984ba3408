package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.state.DeadlineHandler;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.timer.TimerIndex;
import dev.anabranch.server.partition.timer.TimerQueue;
import dev.anabranch.server.partition.timer.TimerRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Visits timer rows as they fall due.
 *
 * <p>A row only says when to look: the state of the winning branch decides what is due, so a timer
 * of a losing branch cannot fire (R4). Every site moves rows whose deadline is later. A site that
 * cannot write parks the rest, so that at activation only the workflows that are really overdue
 * need work.
 */
final class TimerService {
  private static final int MAX_TAKEN_ROWS = 64;
  private static final long OVERDUE_MILLIS = 2_000;

  // A jump of the wall clock is noticed within this time.
  private static final long MAX_SLEEP_MILLIS = 5_000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int VISIT_COST = 4;
  // Live timers queue behind the backlog, so a partition visits at least 1,280 rows per second.
  private static final Duration MAX_PACING_DELAY = Duration.ofMillis(50);

  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionContext context;
  private final WriteLease lease;
  private final TimerIndex index;
  private final Map<String, Wakeup> wakeups = new HashMap<>();
  private final Map<String, Long> writableSinceMillis = new HashMap<>();
  private Predicate<WorkflowKey> hold = _ -> false;
  private Consumer<WorkflowTransaction> deadlineHandler =
      update -> DeadlineHandler.fireDueDeadlines(update.getDecision());

  private record Wakeup(long timeMillis, ScheduledTask task) {}

  TimerService(WorkflowStore store, TimerIndex index) {
    this.store = store;
    this.session = store.getSession();
    this.context = store.getContext();
    this.lease = store.getWriteLease();
    this.index = index;
  }

  void setDeadlineHandler(Consumer<WorkflowTransaction> handler) {
    deadlineHandler = handler;
  }

  void start() {
    index.setChangeHandler(this::scheduleWakeup);
    lease.addWritableListener(
        namespaceId -> {
          TimerQueue queue = index.getQueue(namespaceId);
          writableSinceMillis.put(namespaceId, context.getWallClockMillis());
          queue.unparkRows();
          scheduleWakeup(queue);
        });
  }

  private void scheduleWakeup(TimerQueue queue) {
    long timeMillis = queue.needsScan() ? 0 : queue.getNextTimeMillis();
    Wakeup scheduled = wakeups.get(queue.getNamespaceId());
    if (timeMillis == Long.MAX_VALUE
        || queue.getTakenCount() >= MAX_TAKEN_ROWS
        || (scheduled != null && scheduled.timeMillis() <= timeMillis)) {
      return;
    }
    if (scheduled != null) {
      scheduled.task().cancel();
    }
    long nowMillis = context.getWallClockMillis();
    long delayMillis = Math.clamp(timeMillis - nowMillis, 0, MAX_SLEEP_MILLIS);
    ScheduledTask task =
        session.getLoop().schedule(Duration.ofMillis(delayMillis), () -> visitDueRows(queue));
    wakeups.put(
        queue.getNamespaceId(), new Wakeup(Math.min(timeMillis, nowMillis + delayMillis), task));
  }

  private void visitDueRows(TimerQueue queue) {
    long nowMillis = context.getWallClockMillis();
    for (int count = queue.getTakenCount();
        count < MAX_TAKEN_ROWS && queue.getNextTimeMillis() <= nowMillis;
        count++) {
      visitRow(queue, queue.takeRow(), nowMillis);
      queue.advanceWatermark(nowMillis);
    }
    if (queue.needsScan()) {
      scanRows(queue);
    }
    wakeups.remove(queue.getNamespaceId());
    scheduleWakeup(queue);
  }

  private void scanRows(TimerQueue queue) {
    Futures.handleOrHalt(
        context.getRuntime(),
        queue.startScan(),
        rows -> {
          queue.finishScan(rows);
          scheduleWakeup(queue);
        },
        failure -> retryLater(queue, failure, queue::abortScan));
  }

  private void visitRow(TimerQueue queue, TimerRow row, long nowMillis) {
    WorkflowKey key = new WorkflowKey(queue.getNamespaceId(), row.workflowId());
    CompletableFuture<Void> permit =
        isBacklog(queue, row, nowMillis)
            ? store.getPacer().acquirePermit(VISIT_COST, MAX_PACING_DELAY)
            : CompletableFuture.completedFuture(null);
    Futures.handleOrHalt(
        context.getRuntime(),
        permit.thenCompose(
            _ -> store.getBackgroundLoads().useEntry(key, entry -> visitEntry(queue, row, entry))),
        _ -> {
          queue.releaseRow(row);
          scheduleWakeup(queue);
        },
        failure ->
            retryLater(
                queue,
                failure,
                () -> {
                  queue.releaseRow(row);
                  queue.addWaitingRow(row);
                }));
  }

  /** A row that fell due while the site could write is live work, however late its visit is. */
  private boolean isBacklog(TimerQueue queue, TimerRow row, long nowMillis) {
    String namespaceId = queue.getNamespaceId();
    long liveSinceMillis =
        lease.isWritable(namespaceId)
            ? writableSinceMillis.getOrDefault(namespaceId, nowMillis)
            : nowMillis;
    return row.timeMillis() < liveSinceMillis - OVERDUE_MILLIS;
  }

  private CompletableFuture<Void> visitEntry(TimerQueue queue, TimerRow row, WorkflowEntry entry) {
    if (!prepareToFire(queue, row, entry)) {
      return CompletableFuture.completedFuture(null);
    }
    return store
        .getQueues()
        .submitOperation(
            entry.getKey(),
            List.of(),
            (current, inputs) -> {
              if (prepareToFire(queue, row, current)) {
                fireDeadlines(row, current, inputs);
              }
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Returns whether a deadline can fire now. Otherwise it moves, deletes or parks the row. */
  private boolean prepareToFire(TimerQueue queue, TimerRow row, WorkflowEntry entry) {
    if (entry.getHead().getTimerMillis() != row.timeMillis()) {
      return false;
    }
    long deadlineMillis = TimerIndex.getDeadlineMillis(entry);
    if (deadlineMillis > context.getWallClockMillis()) {
      moveRow(queue, row, entry, deadlineMillis);
      return false;
    }
    if (!lease.isWritable(queue.getNamespaceId())) {
      queue.parkRow(row);
      return false;
    }
    return true;
  }

  void setHold(Predicate<WorkflowKey> newHold) {
    hold = newHold;
  }

  private void fireDeadlines(TimerRow row, WorkflowEntry entry, InputLookup inputs) {
    AtomicBoolean isHeld = new AtomicBoolean();
    TransitionId previousTipId = entry.getState().getTipId();
    Futures.logUnexpectedFailure(
        store
            .getPipeline()
            .decide(
                entry,
                inputs,
                update -> {
                  isHeld.set(update.holdsDeadlines() || hold.test(entry.getKey()));
                  if (!isHeld.get()) {
                    deadlineHandler.accept(update);
                  }
                  return true;
                }));
    // The pipeline has logged any failure. The row stays, so the next visit repeats the attempt.
    boolean hasFired = !isHeld.get() && !previousTipId.equals(entry.getState().getTipId());

    long retryMillis = context.getWallClockMillis() + RETRY_DELAY.toMillis();
    if (entry.getHead().getTimerMillis() == row.timeMillis()) {
      TimerQueue queue = index.getQueue(entry.getKey().namespaceId());
      moveRow(queue, row, entry, hasFired ? Deadlines.NONE : retryMillis);
    }
  }

  private void moveRow(TimerQueue queue, TimerRow row, WorkflowEntry entry, long timeMillis) {

    if (!index.moveRow(entry, timeMillis)) {
      queue.addWaitingRow(row);

    } else {
      store.getHeadWriter().writeHead(entry);
    }
  }

  private void retryLater(TimerQueue queue, Throwable failure, Runnable recovery) {
    Failures.reportFailure("the timers of namespace " + queue.getNamespaceId(), failure);
    session
        .getLoop()
        .schedule(
            RETRY_DELAY,
            () -> {
              recovery.run();
              scheduleWakeup(queue);
            });
  }
}
