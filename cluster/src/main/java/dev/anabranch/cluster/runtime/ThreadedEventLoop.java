package dev.anabranch.cluster.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on its own thread. It parks while idle, and only the first submission after it has
 * parked pays for a wake-up.
 *
 * <p>No wake-up is lost: the loop sets {@code isParked} before its last check of the queue, and a
 * submitter reads {@code isParked} after it has added its task. Admission control at the sources of
 * tasks bounds the queue, since a loop cannot refuse the completion of work that it started.
 */
final class ThreadedEventLoop implements EventLoop {
  private static final int QUEUE_CHUNK_SIZE = 1024;

  /** Bounds how long tasks can delay timers, and timers can delay tasks. */
  private static final int MAX_BATCH_SIZE = 256;

  private static final int TIMER_SLACK_DIVISOR = 32;
  private static final long MAX_TIMER_SLACK_NANOS = 1 << 23;
  private static final Duration MAX_TIMER_DELAY = Duration.ofDays(36_500);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final TimerHeap<Timer> timers = new TimerHeap<>();
  private final AtomicBoolean isParked = new AtomicBoolean();
  private final Thread thread;
  private final CyclePacer pacer;
  private volatile boolean isStopped;

  /**
   * An exception that escapes a task ends the thread and goes to its uncaught-exception handler.
   */
  ThreadedEventLoop(Thread.Builder threadBuilder, CyclePacer pacer) {
    this.pacer = pacer;
    this.thread = threadBuilder.unstarted(this::runLoop);
  }

  void start() {
    thread.start();
  }

  /** Prevents further tasks from starting. */
  void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  void awaitTermination() {
    if (!isCurrent()) {
      Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }
  }

  int getQueuedTaskCount() {
    return tasks.size();
  }

  @Override
  public void execute(Runnable task) {
    if (isStopped) {
      return;
    }
    tasks.add(task);
    if (isParked.get() && isParked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(computeDeadline(delay), task);
    if (isCurrent()) {
      timers.add(timer);
    } else {
      execute(timer::addUnlessCancelled);
    }
    return timer;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean isCurrent() {
    return Thread.currentThread() == thread;
  }

  /** Rounds up by at most 3% of {@code delay}, so that nearby timers share one wake-up. */
  private static long computeDeadline(Duration delay) {
    if (delay.isNegative()) {
      return System.nanoTime();
    }
    long delayNanos = (delay.compareTo(MAX_TIMER_DELAY) < 0 ? delay : MAX_TIMER_DELAY).toNanos();
    long slackNanos =
        Long.highestOneBit(Math.clamp(delayNanos / TIMER_SLACK_DIVISOR, 1, MAX_TIMER_SLACK_NANOS));
    return (System.nanoTime() + delayNanos + slackNanos - 1) & -slackNanos;
  }

  private void runLoop() {
    long cycleStartNanos = System.nanoTime();
    while (!isStopped) {
      if (runDueTimers() + runTasks() == 0) {
        LockSupport.parkNanos(pacer.finishCycle(cycleStartNanos, System.nanoTime()));
        parkUntilNextEvent();
        cycleStartNanos = System.nanoTime();
      }
    }
  }

  private int runDueTimers() {
    long nowNanos = System.nanoTime();
    int timerCount = 0;
    for (; timerCount < MAX_BATCH_SIZE && !isStopped; timerCount++) {
      Timer timer = timers.findFirst();
      if (timer == null || timer.deadlineNanos - nowNanos > 0) {
        break;
      }
      timers.remove(timer);
      Runnable task = timer.task;
      if (task != null) {
        timer.task = null;
        task.run();
      }
    }
    return timerCount;
  }

  private int runTasks() {
    int taskCount = 0;
    for (; taskCount < MAX_BATCH_SIZE && !isStopped; taskCount++) {
      Runnable task = tasks.poll();
      if (task == null) {
        break;
      }
      task.run();
    }
    return taskCount;
  }

  private void parkUntilNextEvent() {
    isParked.set(true);
    if (tasks.isEmpty() && !isStopped) {
      Timer timer = timers.findFirst();
      if (timer == null) {
        LockSupport.park();
      } else {
        LockSupport.parkNanos(timer.deadlineNanos - System.nanoTime());
      }
    }
    isParked.set(false);
  }

  private final class Timer extends TimerHeap.Entry implements ScheduledTask {
    /** Null once the timer has run or has been cancelled. */
    private volatile @Nullable Runnable task;

    Timer(long deadlineNanos, Runnable task) {
      super(deadlineNanos);
      this.task = task;
    }

    void addUnlessCancelled() {
      if (task != null) {
        timers.add(this);
      }
    }

    @Override
    public void cancel() {
      task = null;
      if (isCurrent()) {
        timers.remove(this);
      } else {
        execute(() -> timers.remove(this));
      }
    }
  }
}
