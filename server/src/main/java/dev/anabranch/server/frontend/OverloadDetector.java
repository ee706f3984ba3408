package dev.anabranch.server.frontend;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.matching.IntervalMean;
import dev.anabranch.server.matching.QueueKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Refuses starts while the site has a standing queue. With many polls that queue is in the nodes,
 * and task results are slow. With few it is in the task backlog. See journal/overload.md.
 * Thread-safe.
 */
final class OverloadDetector {
  static final Duration SLOW_RESULT_LATENCY = Duration.ofMillis(100);
  static final int MIN_RESULT_COUNT = 100;

  /**
   * The share of refused starts rises from none to all between these mean waits. A single threshold
   * makes the backlog oscillate, and workers are idle at its low points.
   */
  static final long MIN_REFUSAL_WAIT_MILLIS = 100;

  static final long FULL_REFUSAL_WAIT_MILLIS = 300;

  /** A majority, so that a burst or the partitions of one dead node do not stop all starts. */
  private static final double MAX_SLOW_RESULT_SHARE = 0.5;

  private final NodeClock clock;
  private final RandomGenerator random;
  private final ToDoubleFunction<QueueKey> backlogWaitMillis;
  private final IntervalMean slowResultShare;

  /**
   * {@code backlogWaitMillis} returns the mean time that a queue's tasks wait for saturated nodes.
   */
  OverloadDetector(
      NodeClock clock, RandomGenerator random, ToDoubleFunction<QueueKey> backlogWaitMillis) {
    this.clock = clock;
    this.random = random;
    this.backlogWaitMillis = backlogWaitMillis;
    this.slowResultShare = new IntervalMean(MIN_RESULT_COUNT, clock.getMonotonicNanos());
  }

  void recordResultLatency(long latencyNanos) {
    slowResultShare.addSample(
        latencyNanos > SLOW_RESULT_LATENCY.toNanos() ? 1 : 0, clock.getMonotonicNanos());
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if a start on {@code queues} is to be refused. */
  void checkStart(List<QueueKey> queues) {
    if (slowResultShare.getMean(clock.getMonotonicNanos()) > MAX_SLOW_RESULT_SHARE) {
      throw createRefusal(
          "most task results take over %d ms to store".formatted(SLOW_RESULT_LATENCY.toMillis()));
    }
    double waitMillis = queues.stream().mapToDouble(backlogWaitMillis).max().orElse(0);
    if (waitMillis > MIN_REFUSAL_WAIT_MILLIS
        && waitMillis > random.nextDouble(MIN_REFUSAL_WAIT_MILLIS, FULL_REFUSAL_WAIT_MILLIS)) {
      throw createRefusal(
          "the tasks of their queue wait %d ms on average for saturated nodes"
              .formatted(Math.round(waitMillis)));
    }
  }

  private static ApiException createRefusal(String condition) {
    return Errors.createResourceExhausted(
        ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
        "New workflows are refused while " + condition);
  }
}
