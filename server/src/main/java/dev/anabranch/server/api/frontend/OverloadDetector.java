package dev.anabranch.server.api.frontend;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.TokenBucket;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Refuses new work while the site has a standing queue, so that steps in progress finish first.
 * With many polls that queue is in the nodes, and task results are slow. With few it is in the task
 * backlog. See journal/overload.md. Thread-safe.
 */
final class OverloadDetector {
  /**
   * The share of refused starts rises from none to all between these delays. A single threshold
   * makes the backlog oscillate, and workers are idle at its low points.
   */
  static final long MIN_REFUSAL_WAIT_MILLIS = 100;

  static final long FULL_REFUSAL_WAIT_MILLIS = 200;

  /** So few starts cause no overload, and a delay then has another cause, such as a restart. */
  static final int MIN_STARTS_PER_SECOND = 5;

  /** Signals keep the delay above that at which starts are refused, and must not starve them. */
  static final int SIGNALS_PER_GUARANTEED_START = 10;

  private final NodeClock clock;

  private final RandomGenerator random;
  private final ToDoubleFunction<QueueKey> queueWaitMillis;
  private final ToDoubleFunction<String> signaledWaitMillis;
  private final DoubleSupplier writePressure;
  private final DoubleConsumer delayListener;
  private final ResultDelay resultDelay;
  private final NamespaceShares shares;
  private final RefusedStarts refusedStarts = new RefusedStarts();
  private final Map<String, NamespaceState> statesByNamespaceId = new ConcurrentHashMap<>();

  /**
   * The two functions return the mean time that tasks wait for saturated nodes. {@code
   * writePressure} returns the share of new work that the store needs refused. {@code
   * delayListener} gets the delay in milliseconds that each new call meets, if there is one.
   */
  OverloadDetector(
      NodeClock clock,
      RandomGenerator random,
      ToDoubleFunction<QueueKey> queueWaitMillis,
      ToDoubleFunction<String> signaledWaitMillis,
      DoubleSupplier writePressure,
      DoubleConsumer delayListener) {
    this.clock = clock;
    this.random = random;
    this.queueWaitMillis = queueWaitMillis;
    this.signaledWaitMillis = signaledWaitMillis;
    this.writePressure = writePressure;
    this.delayListener = delayListener;
    this.shares = new NamespaceShares(clock.getMonotonicNanos());
    this.resultDelay = new ResultDelay(clock.getMonotonicNanos());
  }

  void recordResultLatency(long latencyNanos) {
    resultDelay.recordLatency(latencyNanos, clock.getMonotonicNanos());
  }

  void countAdmittedCall(String namespaceId) {
    shares.countCall(namespaceId);
  }

  Duration getResultDelay() {
    return Duration.ofMillis((long) resultDelay.getMillis(clock.getMonotonicNanos()));
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if a write takes longer than {@code replyTime}. */
  void checkDeadline(Duration replyTime) {
    Duration delay = getResultDelay();
    if (replyTime.compareTo(delay) < 0) {
      throw Errors.createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
          "This node's writes take %d ms, and the call's deadline leaves %d ms"
              .formatted(delay.toMillis(), replyTime.toMillis()));
    }
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if a start on {@code queues} is to be refused. */
  void checkStart(WorkflowKey key, List<QueueKey> queues) {
    checkWritePressure();
    long nowNanos = clock.getMonotonicNanos();
    double waitMillis = queues.stream().mapToDouble(queueWaitMillis).max().orElse(0);
    double delayMillis = Math.max(waitMillis, getCausedDelayMillis(key.namespaceId(), nowNanos));
    reportDelay(delayMillis);
    if (delayMillis > MIN_REFUSAL_WAIT_MILLIS
        && delayMillis > random.nextDouble(MIN_REFUSAL_WAIT_MILLIS, FULL_REFUSAL_WAIT_MILLIS)) {
      long waitNanos = refusedStarts.recordAttempt(key, nowNanos);
      if (!getState(key.namespaceId()).takeGuaranteedStart(waitNanos, nowNanos)) {
        throw createRefusal("New workflows", delayMillis);
      }
      refusedStarts.removeStart(key);
    }
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if a signal or an update is to be refused. */
  void checkSignal(String namespaceId) {
    checkWritePressure();
    long nowNanos = clock.getMonotonicNanos();
    double delayMillis =
        signaledWaitMillis.applyAsDouble(namespaceId) + getCausedDelayMillis(namespaceId, nowNanos);
    reportDelay(delayMillis);
    NamespaceState state = getState(namespaceId);

    if (!state.signalLimit.tryAdmitCall(delayMillis, nowNanos)) {
      throw createRefusal("Some signals and updates", delayMillis);
    }
    state.countSignal();
  }

  private void reportDelay(double delayMillis) {
    double reportedMillis =
        writePressure.getAsDouble() > 0 ? FULL_REFUSAL_WAIT_MILLIS : delayMillis;
    if (reportedMillis > 0) {
      delayListener.accept(reportedMillis);
    }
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

  private double getCausedDelayMillis(String namespaceId, long nowNanos) {
    double delayMillis = resultDelay.getMillis(nowNanos);
    return delayMillis == 0 || shares.isLight(namespaceId, nowNanos) ? 0 : delayMillis;
  }

  private NamespaceState getState(String namespaceId) {
    return statesByNamespaceId.computeIfAbsent(
        namespaceId, _ -> new NamespaceState(clock.getMonotonicNanos()));
  }

  private static ApiException createRefusal(String calls, double delayMillis) {
    return Errors.createResourceExhausted(
        ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_SYSTEM_OVERLOADED,
        "%s are refused while tasks wait %d ms on average for saturated nodes"
            .formatted(calls, Math.round(delayMillis)));
  }

  private static final class NamespaceState {
    private static final int MAX_SIGNAL_CREDIT = 100 * SIGNALS_PER_GUARANTEED_START;

    /** Unused guaranteed starts accumulate for this time, so none is lost by the reservation. */
    private static final long LONGEST_WAIT_EXPIRY_NANOS = Duration.ofSeconds(1).toNanos();

    private final AdaptiveRateLimit signalLimit;
    private final TokenBucket guaranteedStarts;
    private int signalCredit;

    /**
     * The longest recent wait of a refused start, which counts until {@link #longestWaitEndNanos}.
     */
    private long longestWaitNanos;

    private long longestWaitEndNanos;

    NamespaceState(long nowNanos) {
      signalLimit = new AdaptiveRateLimit(nowNanos);
      guaranteedStarts = new TokenBucket(MIN_STARTS_PER_SECOND, nowNanos);
    }

    synchronized void countSignal() {
      signalCredit = Math.min(signalCredit + 1, MAX_SIGNAL_CREDIT);
    }

    /** Returns false for a start that has waited less than half as long as another. */
    synchronized boolean takeGuaranteedStart(long waitNanos, long nowNanos) {
      if (waitNanos >= longestWaitNanos || nowNanos - longestWaitEndNanos >= 0) {
        longestWaitNanos = waitNanos;
        longestWaitEndNanos = nowNanos + LONGEST_WAIT_EXPIRY_NANOS;
      }
      if (2 * waitNanos < longestWaitNanos) {
        return false;
      }
      if (signalCredit < SIGNALS_PER_GUARANTEED_START) {
        return guaranteedStarts.takeTokens(1, nowNanos) == 1;
      }
      signalCredit -= SIGNALS_PER_GUARANTEED_START;
      return true;
    }
  }
}
