package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;

/**
 * One virtual thread of execution in a process. Tasks run in FIFO order after a random scheduling
 * delay, which interleaves the threads of a process at task boundaries.
 *
 * <p>A blocking call returns at once and adds to the task's blocked time. That time delays the
 * thread's next task, and every task that the blocked task submits afterwards.
 */
final class TaskQueue implements EventLoop {
  private static final int MEAN_TASKS_PER_EVENT = 6;

  /** A task is charged for all its syncs at once, so the end of a disk fault cannot shorten it. */
  private static final long MAX_BLOCKED_NANOS = Duration.ofSeconds(15).toNanos();

  private final String name;
  private final VirtualProcess process;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final long maxDelayNanos;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable drainTask = this::runTasks;
  private boolean isDrainScheduled;
  private long blockedNanos;
  private boolean isHeld;

  TaskQueue(String name, VirtualProcess process, Scheduler scheduler, Duration maxDelay) {
    this.name = name;
    this.process = process;
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
    this.maxDelayNanos = maxDelay.toNanos();
  }

  String getName() {
    return name;
  }

  @Override
  public void execute(Runnable task) {
    TaskQueue caller = scheduler.getCurrentQueue();
    if (caller != null && caller.blockedNanos > 0 && !isCurrent()) {
      scheduler.scheduleNanos(caller.blockedNanos, () -> enqueueTask(task));
    } else {
      enqueueTask(task);
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(task);
    timer.event = scheduler.scheduleNanos(process.toVirtualNanos(delay), () -> enqueueTask(timer));
    return timer;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean isCurrent() {
    return scheduler.getCurrentQueue() == this;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  void addBlockedTime(long durationNanos) {
    blockedNanos = Math.min(blockedNanos + durationNanos, MAX_BLOCKED_NANOS);
  }

  void scheduleDrain() {
    if (!isDrainScheduled && !isHeld && !tasks.isEmpty() && process.canRunTasks()) {
      isDrainScheduled = true;
      scheduler.scheduleNanos(
          process.getRemainingThrottledNanos() + random.nextLong(maxDelayNanos), drainTask);
    }
  }

  void setHeld(boolean isHeld) {
    this.isHeld = isHeld;
    scheduleDrain();
  }

  void discardTasks() {
    tasks.clear();
  }

  private void enqueueTask(Runnable task) {
    if (process.isAlive()) {
      tasks.add(task);
      scheduleDrain();
    }
  }

  private void runTasks() {
    scheduler.setCurrentQueue(this);
    while (!isHeld && process.canRunTasks() && !tasks.isEmpty()) {
      process.runTask(tasks.remove());
      if (blockedNanos > 0 || random.nextInt(MEAN_TASKS_PER_EVENT) == 0) {
        break;
      }
    }
    scheduler.setCurrentQueue(null);
    if (blockedNanos > 0) {
      scheduler.scheduleNanos(blockedNanos, drainTask);
      process.recordBlockedThread(scheduler.getNowNanos() + blockedNanos);
      blockedNanos = 0;
    } else {
      isDrainScheduled = false;
      scheduleDrain();
    }
  }

  /** A timer that is due can wait in the queue, where cancellation must still take effect. */
  private static final class Timer implements ScheduledTask, Runnable {
    private Runnable task;
    private ScheduledTask event = () -> {};

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      task.run();
    }

    @Override
    public void cancel() {
      task = () -> {};
      event.cancel();
    }
  }
}
