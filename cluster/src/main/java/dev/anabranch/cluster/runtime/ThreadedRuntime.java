package dev.anabranch.cluster.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runtime of a production node: platform threads and the system clock. It never interrupts a
 * thread, because an interrupt closes the file channel that the thread is using.
 */
public final class ThreadedRuntime implements NodeRuntime, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ThreadedRuntime.class);
  private static final Duration IDLE_THREAD_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final CorrectedClock clock = new CorrectedClock(new SystemClock());
  private final RandomGenerator random = () -> ThreadLocalRandom.current().nextLong();
  private final List<ThreadedEventLoop> loops = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isHalted = new AtomicBoolean();
  private final SystemUtilization utilization =
      new SystemUtilization(task -> getBackgroundExecutor().execute(task));
  private final String threadNamePrefix;
  private final MeterRegistry meterRegistry;
  private final BiConsumer<String, Throwable> haltHandler;
  private final ThreadPoolExecutor backgroundPool;
  private final ThreadPoolExecutor scanPool;
  private final ThreadedEventLoop controlLoop;
  private final List<ThreadedEventLoop> dataLoops;
  private final List<EventLoop> dataLoopView;
  private final Duration minLoopCycle;

  /**
   * The thread counts of a node.
   *
   * @param minLoopCycle the least time between two wake-ups of a data or client loop. Zero is the
   *     default, since a cycle adds up to its length to each request. Set about 1 ms when many
   *     nodes share few cores, where wake-ups dominate the CPU time. See journal/runtime.md.
   */
  public record Settings(int dataLoopCount, int backgroundThreadCount, Duration minLoopCycle) {
    public Settings {
      checkArgument(dataLoopCount > 0, "dataLoopCount must be positive: %s", dataLoopCount);
      checkArgument(
          backgroundThreadCount > 0,
          "backgroundThreadCount must be positive: %s",
          backgroundThreadCount);
      checkArgument(!minLoopCycle.isNegative(), "minLoopCycle is negative: %s", minLoopCycle);
    }

    /** Returns settings with enough background threads to overlap the loops' disk reads. */
    public static Settings forDataLoops(int dataLoopCount) {
      return new Settings(dataLoopCount, 2 + 2 * dataLoopCount, Duration.ZERO);
    }
  }

  private ThreadedRuntime(
      String threadNamePrefix,
      Settings settings,
      MeterRegistry meterRegistry,
      BiConsumer<String, Throwable> haltHandler) {
    this.threadNamePrefix = threadNamePrefix;
    this.meterRegistry = meterRegistry;
    this.haltHandler = haltHandler;
    this.minLoopCycle = settings.minLoopCycle();
    this.backgroundPool = createPool("background", settings.backgroundThreadCount());
    this.scanPool = createPool("scan", Math.ceilDiv(settings.backgroundThreadCount(), 4));
    this.controlLoop = startLoop("control", Duration.ZERO);
    this.dataLoops = startPacedLoops("data", settings.dataLoopCount());
    this.dataLoopView = List.copyOf(dataLoops);
  }

  /** Starts the threads. {@code haltHandler} is called at most once, and must end the node. */
  public static ThreadedRuntime start(
      Settings settings, MeterRegistry meterRegistry, BiConsumer<String, Throwable> haltHandler) {
    return start("", settings, meterRegistry, haltHandler);
  }

  /** Starts another runtime in a process, whose threads {@code threadNamePrefix} identifies. */
  public static ThreadedRuntime start(
      String threadNamePrefix,
      Settings settings,
      MeterRegistry meterRegistry,
      BiConsumer<String, Throwable> haltHandler) {
    return new ThreadedRuntime(threadNamePrefix, settings, meterRegistry, haltHandler);
  }

  @Override
  public long getHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public CorrectedClock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop getControlLoop() {
    return controlLoop;
  }

  @Override
  public List<EventLoop> getDataLoops() {
    return dataLoopView;
  }

  /** Returns the control loop as the loop of the sockets that it serves. */
  public io.netty.channel.EventLoop getControlSocketLoop() {
    return controlLoop.getSocketLoop();
  }

  /** Returns the data loops as the loops of the sockets that they serve. */
  public List<io.netty.channel.EventLoop> getDataSocketLoops() {
    return dataLoops.stream().map(ThreadedEventLoop::getSocketLoop).toList();
  }

  /** Starts loops that serve only sockets. They stop with this runtime. */
  public EventLoopGroup startSocketLoops(String name, int loopCount) {

    return new ThreadedLoopGroup(startPacedLoops(name, loopCount));
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundPool;
  }

  @Override
  public Executor getScanExecutor() {
    return scanPool;
  }

  @Override
  public Executor createSerialExecutor(String name) {
    return startLoop(name, Duration.ZERO);
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public double getUtilization() {
    return utilization.getUtilization();
  }

  @Override
  public double getForeignUtilization() {
    return utilization.getForeignUtilization();
  }

  @Override
  public void halt(String reason, Throwable cause) {
    if (isHalted.compareAndSet(false, true)) {
      try {
        stopThreads();
        logger.error("Halting the node: {}", reason, cause);
      } finally {
        haltHandler.accept(reason, cause);
      }
    }
  }

  /** Discards queued tasks and timers, and waits for running tasks. */
  @Override
  public void close() {
    stopThreads();
    loops.forEach(ThreadedEventLoop::awaitTermination);
    if (!Uninterruptibles.awaitTerminationUninterruptibly(backgroundPool, STOP_TIMEOUT)
        || !Uninterruptibles.awaitTerminationUninterruptibly(scanPool, STOP_TIMEOUT)) {
      logger.warn("Background tasks are still running {} after the runtime closed", STOP_TIMEOUT);
    }
  }

  /** Returns whether all threads have ended. {@link #close} does not wait for a blocked one. */
  public boolean isTerminated() {
    return backgroundPool.isTerminated()
        && scanPool.isTerminated()
        && loops.stream().noneMatch(ThreadedEventLoop::isAlive);
  }

  private void stopThreads() {
    loops.forEach(ThreadedEventLoop::stop);
    for (ThreadPoolExecutor pool : List.of(backgroundPool, scanPool)) {
      pool.getQueue().clear();
      pool.shutdown();
    }
  }

  private List<ThreadedEventLoop> startPacedLoops(String name, int loopCount) {
    return IntStream.range(0, loopCount)
        .mapToObj(index -> startLoop(name + "-" + index, minLoopCycle))
        .toList();
  }

  private ThreadedEventLoop startLoop(String name, Duration minCycle) {
    ThreadedEventLoop loop = new ThreadedEventLoop(task -> createThread(name, task), minCycle);
    Gauge.builder("anabranch.runtime.queued.tasks", loop::getQueuedTaskCount)
        .tag("executor", name)
        .register(meterRegistry);
    loops.add(loop);
    loop.start();
    return loop;
  }

  private ThreadPoolExecutor createPool(String name, int threadCount) {
    AtomicInteger threadIndex = new AtomicInteger();
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> createThread(name + "-" + threadIndex.getAndIncrement(), task),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    Gauge.builder("anabranch.runtime.queued.tasks", pool.getQueue()::size)
        .tag("executor", name)
        .register(meterRegistry);
    return pool;
  }

  /** Netty's buffer pools have per-thread caches only in threads of its own class. */
  private Thread createThread(String name, Runnable task) {
    Thread thread = new FastThreadLocalThread(task, threadNamePrefix + name);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(
        (_, cause) -> halt("uncaught exception in thread " + name, cause));
    return thread;
  }
}
