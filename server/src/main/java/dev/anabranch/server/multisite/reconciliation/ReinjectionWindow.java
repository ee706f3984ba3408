package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the workflow tasks that a partition's re-injections have added to a task queue and that no
 * worker has taken, because live tasks wait behind them. Confined to the partition's loop.
 *
 * <p>A pass takes a slot before it re-injects, and the start of its task frees that slot. So
 * re-injection follows the pace of the workers. It still ends if they are absent or busy: a queue
 * whose tasks do not start has no bound, and the starts of other tasks free slots too. See
 * journal/live-steps-in-a-rollback.md.
 */
final class ReinjectionWindow {
  private static final int SLOTS_PER_SITE = 48;
  private static final int OTHER_STARTS_PER_SLOT = 4;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_STALLED_QUEUE_COUNT = 1024;

  /**
   * One slot in each of many partitions can be too many, so a long wait delays the slot's reuse.
   */
  private static final Duration TARGET_WAIT = Duration.ofMillis(30);

  private static final int REUSE_DELAY_FACTOR = 8;

  /** A shorter wait holds back the tail's stream, so that passes find its rows in the caches. */
  private static final Duration SUSPENSION_DELAY = Duration.ofSeconds(1);

  private record QueueId(String namespaceId, String name) {}

  private record Waiter(WorkflowKey key, Slot slot, CompletableFuture<Void> permit) {}

  private final WorkflowStore store;
  private final DirtyWorkflows jobs;
  private final EventLoop loop;
  private final NodeClock clock;
  private final int slotCount;
  private final Map<QueueId, QueueWindow> windowsByQueue = new HashMap<>();
  private final Set<QueueId> stalledQueues =
      Collections.newSetFromMap(BoundedMap.createLruMap(MAX_STALLED_QUEUE_COUNT));

  ReinjectionWindow(WorkflowStore store, DirtyWorkflows jobs) {
    this.jobs = jobs;
    this.store = store;
    this.loop = store.getSession().getLoop();
    this.clock = store.getContext().getRuntime().getClock();
    this.slotCount = Math.ceilDiv(SLOTS_PER_SITE, store.getContext().getPartitionCount());
  }

  /** Starts {@code pass}, which re-injects the inputs of {@code key}, once it may add a task. */
  CompletableFuture<Void> runPass(WorkflowKey key, Supplier<CompletableFuture<Void>> pass) {
    return store
        .getCache()
        .useEntry(key, entry -> completedFuture(findBoundedQueue(entry)))
        .thenCompose(
            queue ->
                queue.isEmpty()
                    ? pass.get()
                    : windowsByQueue
                        .computeIfAbsent(queue.get(), QueueWindow::new)
                        .runPass(key, pass));
  }

  private Optional<QueueId> findBoundedQueue(WorkflowEntry entry) {
    RunState run = entry.getState().getRun();
    boolean canAddTask =
        PendingInputs.mayHaveRows(entry)
            && store.getWriteLease().isWritable(entry.getKey().namespaceId())
            && Runs.isOpen(run)
            && !run.hasWorkflowTask();
    return Optional.of(getQueueId(entry.getKey(), run))
        .filter(queue -> canAddTask && !stalledQueues.contains(queue));
  }

  void recordChange(StateChange change) {
    if (change.cause() != StateChange.Cause.DECISION
        || (windowsByQueue.isEmpty() && stalledQueues.isEmpty())) {
      return;
    }
    WorkflowKey key = change.key();
    RunState before = change.before().getRun();
    RunState after = change.after().getRun();
    QueueId queue = getQueueId(key, after);
    boolean isStart = !Runs.hasStartedTask(before) && Runs.hasStartedTask(after);
    if (isStart) {
      stalledQueues.remove(queue);
    }
    QueueWindow window = windowsByQueue.get(queue);
    if (window != null) {
      window.recordTask(key, isStart, after.hasWorkflowTask() && !Runs.hasStartedTask(after));
    }
  }

  private static QueueId getQueueId(WorkflowKey key, RunState run) {
    return new QueueId(key.namespaceId(), run.getStart().getTaskQueue().getName());
  }

  private enum SlotState {
    REQUESTED,
    PASS_RUNNING,
    TASK_WAITING,
    AWAITING_REUSE
  }

  private static final class Slot {
    private SlotState state = SlotState.REQUESTED;
    private long stateStartNanos;

    void setState(SlotState newState, long nowNanos) {
      state = newState;
      stateStartNanos = nowNanos;
    }
  }

  /** Exists while a slot of its queue is taken. */
  private final class QueueWindow {
    private final QueueId queue;
    private final SequencedMap<WorkflowKey, Slot> slotsByKey = new LinkedHashMap<>();
    private final SequencedMap<WorkflowKey, Waiter> waiters = new LinkedHashMap<>();
    private long lastStartNanos = clock.getMonotonicNanos();
    private int otherStartCount;

    QueueWindow(QueueId queue) {
      this.queue = queue;
    }

    CompletableFuture<Void> runPass(WorkflowKey key, Supplier<CompletableFuture<Void>> pass) {
      Waiter waiter = new Waiter(key, new Slot(), new CompletableFuture<>());
      waiter.slot().setState(SlotState.REQUESTED, clock.getMonotonicNanos());
      waiters.put(key, waiter);
      admitWaiters();
      if (!waiter.permit().isDone()) {
        // The passes of other queues must not wait for this one's workers.
        long oldestWaitNanos =
            clock.getMonotonicNanos() - waiters.firstEntry().getValue().slot().stateStartNanos;
        loop.schedule(
            Duration.ofNanos(Math.max(0, SUSPENSION_DELAY.toNanos() - oldestWaitNanos)),
            () -> jobs.suspendJob(waiter.permit()));
      }
      return waiter
          .permit()
          .thenCompose(_ -> pass.get())
          .whenComplete(
              (_, _) -> {
                if (waiter.slot().state == SlotState.PASS_RUNNING) {
                  freeSlot(key, waiter.slot());
                }
              });
    }

    void recordTask(WorkflowKey key, boolean isStart, boolean isWaiting) {
      long nowNanos = clock.getMonotonicNanos();
      if (isStart) {
        lastStartNanos = nowNanos;
      }
      Waiter waiter = waiters.remove(key);
      if (waiter != null) {
        // A step of a workflow in use can be waiting for its inputs.
        loop.execute(() -> waiter.permit().complete(null));
      }
      Slot slot = slotsByKey.get(key);
      if (slot == null || slot.state == SlotState.AWAITING_REUSE) {
        if (isStart && ++otherStartCount % OTHER_STARTS_PER_SLOT == 0) {
          freeSlotBehindBacklog(nowNanos);
        }
      } else if (isWaiting) {
        if (slot.state == SlotState.PASS_RUNNING) {
          slot.setState(SlotState.TASK_WAITING, nowNanos);
        }
      } else {
        long waitNanos = slot.state == SlotState.TASK_WAITING ? nowNanos - slot.stateStartNanos : 0;
        long delayNanos = REUSE_DELAY_FACTOR * Math.max(0, waitNanos - TARGET_WAIT.toNanos());
        slot.setState(SlotState.AWAITING_REUSE, nowNanos);
        loop.schedule(
            Duration.ofNanos(Math.min(delayNanos, STALL_TIMEOUT.toNanos())),
            () -> freeSlot(key, slot));
      }
    }

    /** Gives re-injection a fifth of the workers while other tasks keep them all busy. */
    private void freeSlotBehindBacklog(long nowNanos) {
      Map.Entry<WorkflowKey, Slot> oldest = slotsByKey.firstEntry();
      if (oldest != null && nowNanos - oldest.getValue().stateStartNanos > TARGET_WAIT.toNanos()) {
        freeSlot(oldest.getKey(), oldest.getValue());
      }
    }

    private void freeSlot(WorkflowKey key, Slot slot) {
      if (slotsByKey.remove(key, slot)) {
        loop.execute(this::admitWaiters);
      }
    }

    private void admitWaiters() {
      while (!waiters.isEmpty()
          && (slotsByKey.size() < slotCount || stalledQueues.contains(queue))) {
        Waiter waiter = waiters.pollFirstEntry().getValue();
        waiter.slot().setState(SlotState.PASS_RUNNING, clock.getMonotonicNanos());
        slotsByKey.put(waiter.key(), waiter.slot());
        loop.schedule(STALL_TIMEOUT, () -> expireSlot(waiter.key(), waiter.slot()));
        waiter.permit().complete(null);
      }
      if (slotsByKey.isEmpty()) {
        windowsByQueue.remove(queue, this);
      }
    }

    private void expireSlot(WorkflowKey key, Slot slot) {
      if (slot.state == SlotState.AWAITING_REUSE || !slot.equals(slotsByKey.get(key))) {
        return;
      }
      if (clock.getMonotonicNanos() - lastStartNanos >= STALL_TIMEOUT.toNanos()) {
        stalledQueues.add(queue);
      }
      freeSlot(key, slot);
    }
  }
}
