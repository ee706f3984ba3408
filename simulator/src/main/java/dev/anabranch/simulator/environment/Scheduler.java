package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import java.time.Duration;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs events in virtual time on the calling thread. Events with equal times run in FIFO order. */
public final class Scheduler {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final ScopedValue<Scheduler> RUNNING_SCHEDULER = ScopedValue.newInstance();

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimulationLog log = new SimulationLog(this);
  private long nowNanos;
  private long nextSequence;
  private long traceHash;
  private @Nullable TaskQueue currentQueue;
  private @Nullable SimulationFailure failure;

  public Scheduler(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the scheduler whose event the calling thread is running. */
  static @Nullable Scheduler findRunningScheduler() {
    return RUNNING_SCHEDULER.isBound() ? RUNNING_SCHEDULER.get() : null;
  }

  public static String formatTime(long timeNanos) {
    return String.format(Locale.ROOT, "%.6f s", timeNanos / 1e9);
  }

  public long getSeed() {
    return seed;
  }

  public SimulationLog getLog() {
    return log;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns a new generator. Its sequence does not depend on how other generators are used. */
  public SplittableRandom splitRandom() {
    return random.split();
  }

  public long getEventCount() {
    return nextSequence;
  }

  /** Returns a hash of all event times and traced values, which is equal in equal executions. */
  public long getTraceHash() {
    return traceHash;
  }

  public void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * HASH_MULTIPLIER;
  }

  /** Returns the node and thread of the running task, or "test" outside any node. */
  public String getCurrentThreadName() {
    return currentQueue == null ? "test" : currentQueue.getName();
  }

  /** Runs {@code task} outside any node. An exception that escapes it fails the simulation. */
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleNanos(delay.toNanos(), task);
  }

  public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
    Event event = new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task);
    events.add(event);
    return event;
  }

  public void runFor(Duration duration) {
    runEvents(() -> false, nowNanos + duration.toNanos());
  }

  /** Runs until {@code condition} holds, and fails after two virtual minutes. */
  public void runUntil(String description, BooleanSupplier condition) {
    runUntil(description, DEFAULT_TIMEOUT, condition);
  }

  /** Runs until {@code condition} holds. It is evaluated after every event. */
  public void runUntil(String description, Duration timeout, BooleanSupplier condition) {
    if (!runEvents(condition, nowNanos + timeout.toNanos())) {
      throw createFailure("timeout of " + timeout + " waiting for: " + description, null);
    }
  }

  /** Runs until {@code future} completes. Returns its result, or throws its unwrapped exception. */
  public <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    runUntil("completion of a future", future::isDone);
    if (future.state() == CompletableFuture.State.FAILED
        && future.exceptionNow() instanceof RuntimeException exception) {
      throw exception;
    }
    return future.join();
  }

  /** Passes the outcome of {@code future} on. An exception in a handler fails the simulation. */
  public <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> resultHandler, Consumer<Throwable> failureHandler) {
    Futures.handleOutcome(
        future,
        (result, failure) ->
            runGuarded(
                () -> {
                  if (failure == null) {
                    resultHandler.accept(result);
                  } else {
                    failureHandler.accept(failure);
                  }
                }));
  }

  /** Ends the simulation after the current event, even if the caller swallows exceptions. */
  public void reportFailure(String description, @Nullable Throwable cause) {
    if (failure == null) {
      failure = createFailure(description, cause);
    }
  }

  public SimulationFailure createFailure(String description, @Nullable Throwable cause) {
    return new SimulationFailure(seed, nowNanos, description, cause);
  }

  @Nullable TaskQueue getCurrentQueue() {
    return currentQueue;
  }

  void setCurrentQueue(@Nullable TaskQueue queue) {
    currentQueue = queue;
  }

  private boolean runEvents(BooleanSupplier condition, long deadlineNanos) {
    return ScopedValue.where(RUNNING_SCHEDULER, this)
        .call(
            () -> {
              while (true) {
                if (failure != null) {
                  throw failure;
                }
                if (condition.getAsBoolean()) {
                  return true;
                }
                if (!runNextEvent(deadlineNanos)) {
                  nowNanos = deadlineNanos;
                  return false;
                }
              }
            });
  }

  private boolean runNextEvent(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.timeNanos > deadlineNanos) {
      return false;
    }
    events.remove();
    Runnable task = event.task;
    if (task != null) {
      nowNanos = event.timeNanos;
      addToTrace(nowNanos);
      runGuarded(task);
    }
    return true;
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | AssertionError exception) {
      reportFailure(exception.toString(), exception);
    }
  }

  private static final class Event implements Comparable<Event>, ScheduledTask {
    private final long timeNanos;
    private final long sequence;
    private @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
