package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.runtime.CorrectedClock;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One boot of a {@link VirtualMachine}. After it ends, none of its tasks run or have effects. */
public final class VirtualProcess implements NodeRuntime {
  private static final Duration LOOP_DELAY = Duration.ofNanos(50_000);
  private static final Duration BACKGROUND_DELAY = Duration.ofMillis(2);
  private static final Duration SERIAL_DELAY = Duration.ofNanos(300_000);
  private static final int DATA_LOOP_COUNT = 2;
  private static final int BACKGROUND_THREAD_COUNT = 3;

  private final VirtualMachine machine;
  private final CorrectedClock clock;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  private final List<TaskQueue> queues = new ArrayList<>();
  private final List<TaskQueue> dataLoops = new ArrayList<>();
  private final List<TaskQueue> backgroundThreads = new ArrayList<>();
  private final List<Runnable> terminationListeners = new ArrayList<>();
  private final TaskQueue controlLoop;
  private final TaskQueue networkThread;
  private @Nullable KeyValueStore store;
  private boolean isAlive = true;
  private long blockedUntilNanos;
  private boolean isPaused;

  VirtualProcess(VirtualMachine machine, Scheduler scheduler) {
    this.machine = machine;
    this.clock = new CorrectedClock(machine.getClock());
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
    this.controlLoop = createQueue("control", LOOP_DELAY);
    this.networkThread = createQueue("network", LOOP_DELAY);
    for (int index = 0; index < DATA_LOOP_COUNT; index++) {
      dataLoops.add(createQueue("data-" + index, LOOP_DELAY));
    }
    for (int index = 0; index < BACKGROUND_THREAD_COUNT; index++) {
      backgroundThreads.add(createQueue("background-" + index, BACKGROUND_DELAY));
    }
  }

  public NodeId getNodeId() {
    return machine.getNodeId();
  }

  public Disk getDisk() {
    return machine.getDisk().openDisk(this);
  }

  /** Returns the counterpart of RocksDB. */
  KeyValueStore getBaseStore() {
    return new VirtualStore(machine.getDisk(), this);
  }

  /** Returns the store with the layers that a real node has. */
  public KeyValueStore getStore() {
    if (store == null) {
      store = machine.getDisk().openStore(this);
    }
    return store;
  }

  public PeerNetwork getPeerNetwork() {
    return machine.getNetwork().openEndpoint(this);
  }

  /** Returns the thread on which frames and client requests arrive. */
  public Executor getNetworkExecutor() {
    return networkThread;
  }

  /** Runs {@code listener} outside the process, just after the process has ended. */
  public void addTerminationListener(Runnable listener) {
    terminationListeners.add(listener);
  }

  /** Stops or resumes the data loops, as a task that does not end would. */
  public void setDataLoopsBlocked(boolean isBlocked) {
    dataLoops.forEach(loop -> loop.setHeld(isBlocked));
  }

  public boolean isAlive() {
    return isAlive;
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
    return Collections.unmodifiableList(dataLoops);
  }

  @Override
  public Executor getScanExecutor() {
    return getBackgroundExecutor();
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> {
      TaskQueue thread = backgroundThreads.get(random.nextInt(BACKGROUND_THREAD_COUNT));
      machine.submitUnlessHeld(() -> thread.execute(task));
    };
  }

  @Override
  public Executor createSerialExecutor(String name) {
    return createQueue(name, SERIAL_DELAY);
  }

  @Override
  public double getUtilization() {
    return machine.getUtilization();
  }

  @Override
  public double getForeignUtilization() {
    return 0;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public void halt(String reason, Throwable cause) {
    if (isAlive) {
      machine.handleHalt(reason, cause);
    }
  }

  long getRemainingThrottledNanos() {
    return machine.getRemainingThrottledNanos();
  }

  void recordBlockedThread(long endNanos) {
    blockedUntilNanos = Math.max(blockedUntilNanos, endNanos);
  }

  /** Returns when the last thread that is blocked by now continues. */
  public long getBlockedUntilNanos() {
    return blockedUntilNanos;
  }

  boolean canRunTasks() {
    return isAlive && !isPaused;
  }

  long toVirtualNanos(Duration delay) {
    return machine.getClock().toVirtualNanos(delay);
  }

  void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | AssertionError | ProcessTerminated | StackOverflowError failure) {
      halt("uncaught exception in " + scheduler.getCurrentThreadName(), failure);
    }
  }

  /** Unwinds the calling task if this process has ended. */
  void requireAlive() {
    if (!isAlive) {
      throw new ProcessTerminated();
    }
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    queues.forEach(TaskQueue::scheduleDrain);
  }

  void terminate() {
    isAlive = false;
    queues.forEach(TaskQueue::discardTasks);
    terminationListeners.forEach(listener -> scheduler.scheduleNanos(0, listener));
  }

  private TaskQueue createQueue(String name, Duration maxDelay) {
    TaskQueue queue = new TaskQueue(getNodeId().name() + " " + name, this, scheduler, maxDelay);
    queues.add(queue);
    return queue;
  }
}
