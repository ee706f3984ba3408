package dev.anabranch.cluster.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.ManualIoEventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on its own thread, which also serves sockets. A cycle reads the sockets that are
 * ready, runs urgent tasks, writes what they have sent, runs timers and other tasks, and writes
 * again. It blocks while idle, and only the first submission after that pays for a wake-up.
 *
 * <p>No wake-up is lost: the loop sets {@code isParked} before its last check of the queue, and a
 * submitter reads {@code isParked} after it has added its task. Admission control at the sources of
 * tasks bounds the queue, since a loop cannot refuse the completion of work that it started.
 */
final class ThreadedEventLoop implements EventLoop {
  private static final int QUEUE_CHUNK_SIZE = 1024;

  /** Bounds how long tasks can delay timers and sockets, and timers can delay tasks. */
  private static final int MAX_BATCH_SIZE = 256;

  private static final long MAX_WRITE_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The timeouts of {@link ManualIoEventLoop#run(long, long)} that have a special meaning. */
  private static final long NO_TIMEOUT = 0;

  private static final long SKIP_SOCKET_TASKS = -1;

  private static final int TIMER_SLACK_DIVISOR = 32;
  private static final long MAX_TIMER_SLACK_NANOS = 1 << 23;
  private static final Duration MAX_TIMER_DELAY = Duration.ofDays(36_500);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** Differs between processes, so that the election timeouts of nodes do not coincide. */
  private static final long TICK_ORIGIN_NANOS =
      System.nanoTime() - ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final Queue<Runnable> urgentTasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_SIZE);
  private final TimerHeap<Timer> timers = new TimerHeap<>();
  private final AtomicBoolean isParked = new AtomicBoolean();
  private final Thread thread;
  private final ManualIoEventLoop socketLoop;
  private final long minCycleNanos;
  private volatile boolean isStopped;

  /**
   * An exception that escapes a task ends the thread and goes to its uncaught-exception handler.
   */
  ThreadedEventLoop(ThreadFactory threadFactory, Duration minCycle) {
    this.minCycleNanos = minCycle.toNanos();
    this.thread = threadFactory.newThread(this::runLoop);
    this.socketLoop =
        new ManualIoEventLoop(thread, SystemSockets.createHandlerFactory()) {
          @Override
          protected boolean canBlock() {
            return tasks.isEmpty() && urgentTasks.isEmpty() && !isStopped;
          }
        };
  }

  void start() {
    thread.start();
  }

  /** Prevents further tasks from starting, and closes the sockets. */
  void stop() {
    isStopped = true;
    socketLoop.wakeup();
  }

  void awaitTermination() {
    if (!isCurrent()) {
      Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
    }
  }

  boolean isAlive() {
    return thread.isAlive();
  }

  /** Returns the view of this loop on which Netty registers sockets. */
  io.netty.channel.EventLoop getSocketLoop() {
    return socketLoop;
  }

  int getQueuedTaskCount() {
    return tasks.size() + urgentTasks.size();
  }

  @Override
  public void execute(Runnable task) {
    submitTask(tasks, task);
  }

  @Override
  public void executeUrgently(Runnable task) {
    submitTask(urgentTasks, task);
  }

  private void submitTask(Queue<Runnable> queue, Runnable task) {
    if (isStopped) {
      return;
    }
    queue.add(task);
    if (isParked.get() && isParked.compareAndSet(true, false)) {
      socketLoop.wakeup();
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return addTimer(new Timer(computeDeadline(delay), task));
  }

  @Override
  public ScheduledTask scheduleTick(Duration period, Runnable task) {
    long nowNanos = System.nanoTime();
    long periodNanos = period.toNanos();
    long elapsedNanos = Math.floorMod(nowNanos - TICK_ORIGIN_NANOS, periodNanos);
    return addTimer(new Timer(nowNanos - elapsedNanos + periodNanos, task));
  }

  private Timer addTimer(Timer timer) {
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

  /** The sockets close after a failure too, because the process can outlive a halted node. */
  private void runLoop() {
    try {
      runCycles();
    } catch (RuntimeException | Error failure) {
      isStopped = true;
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
    closeSockets();
  }

  private void runCycles() {
    while (!isStopped) {
      long cycleStartNanos = System.nanoTime();
      readSockets(cycleStartNanos);
      if (!urgentTasks.isEmpty()) {
        runTasks(urgentTasks);
        socketLoop.runNonBlockingTasks(MAX_WRITE_PHASE_NANOS);
      }
      runDueTimers();
      runTasks(tasks);
      runTasks(urgentTasks);
      socketLoop.runNonBlockingTasks(MAX_WRITE_PHASE_NANOS);
      LockSupport.parkNanos(cycleStartNanos + minCycleNanos - System.nanoTime());
    }
  }

  /** Blocks until a socket is ready, a task is submitted or a timer is due. */
  private void readSockets(long nowNanos) {
    Timer timer = timers.findFirst();
    long timeoutNanos = timer == null ? NO_TIMEOUT : Math.max(1, timer.deadlineNanos - nowNanos);
    isParked.set(true);
    socketLoop.run(timeoutNanos, SKIP_SOCKET_TASKS);
    isParked.set(false);
  }

  private void runDueTimers() {
    long nowNanos = System.nanoTime();
    for (int timerCount = 0; timerCount < MAX_BATCH_SIZE && !isStopped; timerCount++) {
      Timer timer = timers.findFirst();
      if (timer == null || timer.deadlineNanos - nowNanos > 0) {
        return;
      }
      timers.remove(timer);
      Runnable task = timer.task;
      if (task != null) {
        timer.task = null;
        task.run();
      }
    }
  }

  private void runTasks(Queue<Runnable> queue) {
    for (int taskCount = 0; taskCount < MAX_BATCH_SIZE && !isStopped; taskCount++) {
      Runnable task = queue.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }

  private void closeSockets() {
    NettyFutures.logFailure(socketLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    while (!socketLoop.isTerminated()) {
      socketLoop.runNow();
    }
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
