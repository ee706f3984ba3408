package dev.anabranch.server.api.frontend;

import com.google.common.collect.Comparators;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.server.leader.matching.IntervalMean;
import dev.anabranch.server.leader.matching.QueueKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delays new work while the site has a standing queue, so that steps in progress finish first. With
 * many polls that queue is in the nodes, and task results are slow. With few it is in the task
 * backlog. The starts of each task queue and the signals of each namespace wait in an {@link
 * IntakeQueue} of their own, which exists only during a delay. Thread-safe.
 */
final class OverloadDetector {
  /** A waiting call costs less than the retries that an early refusal would cause. */
  static final Duration MAX_WAIT = Duration.ofSeconds(2);

  static final Duration RELEASE_INTERVAL = Duration.ofMillis(20);

  private static final CompletableFuture<Boolean> ADMITTED =
      CompletableFuture.completedFuture(true);
  private static final Duration SLOW_RESULT_LATENCY = Duration.ofMillis(50);
  private static final int MIN_RESULT_COUNT = 10;

  /** A majority, so that a burst or the partitions of one dead node do not stop all new work. */
  private static final double MAX_SLOW_RESULT_SHARE = 0.5;

  private static final long MAX_SAMPLE_MILLIS = 1_000;

  /** However old a backlog is, one signal is admitted for about nine task results. */
  private static final double MAX_SIGNALED_WAIT_MILLIS = 650;

  /** {@code taskQueues} is empty for signals. */
  private record IntakeKey(IntakeQueue.Kind kind, String namespaceId, List<QueueKey> taskQueues) {}

  private final NodeClock clock;
  private final RandomGenerator random;
  private final BiConsumer<Duration, Runnable> scheduler;
  private final ToDoubleFunction<QueueKey> queueWaitMillis;
  private final ToDoubleFunction<String> signaledWaitMillis;
  private final DoubleSupplier writePressure;
  private final IntervalMean slowResultShare;
  private final IntervalMean resultLatencyMillis;
  private final LongAdder resultCount = new LongAdder();

  /** A queue is used only inside the map's atomic operations on its key. */
  private final Map<IntakeKey, IntakeQueue> queues = new ConcurrentHashMap<>();

  /**
   * The two functions return the mean time that tasks wait for saturated nodes. {@code
   * writePressure} returns the share of new work that the store needs refused.
   */
  OverloadDetector(
      NodeClock clock,
      RandomGenerator random,
      BiConsumer<Duration, Runnable> scheduler,
      ToDoubleFunction<QueueKey> queueWaitMillis,
      ToDoubleFunction<String> signaledWaitMillis,
      DoubleSupplier writePressure) {
    this.clock = clock;
    this.random = random;
    this.scheduler = scheduler;
    this.queueWaitMillis = queueWaitMillis;
    this.signaledWaitMillis = signaledWaitMillis;
    this.writePressure = writePressure;
    this.slowResultShare = new IntervalMean(MIN_RESULT_COUNT, clock.getMonotonicNanos());
    this.resultLatencyMillis = new IntervalMean(MIN_RESULT_COUNT, clock.getMonotonicNanos());
  }

  void recordResultLatency(long latencyNanos) {
    long nowNanos = clock.getMonotonicNanos();
    resultCount.increment();
    slowResultShare.addSample(latencyNanos > SLOW_RESULT_LATENCY.toNanos() ? 1 : 0, nowNanos);
    resultLatencyMillis.addSample(
        Math.min(TimeUnit.NANOSECONDS.toMillis(latencyNanos), MAX_SAMPLE_MILLIS), nowNanos);
  }

  /**
   * Completes when the call may proceed, which is at once unless it adds work of some {@code kind}.
   * Fails with {@code RESOURCE_EXHAUSTED} after {@link #MAX_WAIT} or half of the call's time.
   */
  CompletableFuture<Boolean> awaitAdmission(
      IntakeQueue.@Nullable Kind kind,
      String namespaceId,
      List<QueueKey> taskQueues,
      CallContext context) {
    if (kind == null) {
      return ADMITTED;
    }
    checkWritePressure();
    var key =
        new IntakeKey(kind, namespaceId, kind == IntakeQueue.Kind.START ? taskQueues : List.of());
    double delayMillis = getDelayMillis(key);
    if (delayMillis <= IntakeQueue.TARGET_DELAY_MILLIS && !queues.containsKey(key)) {
      return ADMITTED;
    }
    long nowNanos = clock.getMonotonicNanos();
    Duration maxWait = Comparators.min(MAX_WAIT, context.getReplyTime().dividedBy(2));
    var call =
        new IntakeQueue.WaitingCall(
            nowNanos,
            nowNanos + maxWait.toNanos(),
            context::isCancelled,
            new CompletableFuture<>());
    queues.compute(
        key,
        (_, existingQueue) -> {
          IntakeQueue queue = existingQueue;
          if (queue == null) {
            queue = new IntakeQueue(kind, delayMillis, resultCount.sum(), nowNanos);
            scheduleRelease(key);
          }
          queue.addCall(call);
          return queue;
        });
    return call.admission();
  }

  private void scheduleRelease(IntakeKey key) {
    scheduler.accept(RELEASE_INTERVAL, () -> releaseCalls(key));
  }

  private void releaseCalls(IntakeKey key) {
    double delayMillis = getDelayMillis(key);
    List<Runnable> completions = new ArrayList<>();
    queues.computeIfPresent(
        key,
        (_, queue) -> {
          completions.addAll(
              queue.releaseCalls(delayMillis, resultCount.sum(), clock.getMonotonicNanos()));
          if (queue.isIdle()) {
            return null;
          }
          scheduleRelease(key);
          return queue;
        });
    completions.forEach(Runnable::run);
  }

  private double getDelayMillis(IntakeKey key) {
    double delayMillis = getResultDelayMillis(clock.getMonotonicNanos());
    if (key.kind() == IntakeQueue.Kind.SIGNAL) {
      return delayMillis
          + Math.min(signaledWaitMillis.applyAsDouble(key.namespaceId()), MAX_SIGNALED_WAIT_MILLIS);
    }
    for (QueueKey taskQueue : key.taskQueues()) {
      delayMillis = Math.max(delayMillis, queueWaitMillis.applyAsDouble(taskQueue));
    }
    return delayMillis;
  }

  /** A write stall would also block the steps in progress. */
  private void checkWritePressure() {
    double pressure = writePressure.getAsDouble();
    if (pressure > 0 && random.nextDouble() < pressure) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
          "%d%% of starts, signals and updates are refused while this node's compactions are behind"
              .formatted(Math.round(100 * pressure)));
    }
  }

  private double getResultDelayMillis(long nowNanos) {
    double meanMillis = resultLatencyMillis.getMean(nowNanos);
    return slowResultShare.getMean(nowNanos) > MAX_SLOW_RESULT_SHARE ? meanMillis : 0;
  }
}
