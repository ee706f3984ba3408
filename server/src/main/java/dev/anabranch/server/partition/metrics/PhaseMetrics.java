package dev.anabranch.server.partition.metrics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.anabranch.cluster.runtime.PhaseTimers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records the phases of a step's calls. Histograms of single phases cannot tell what delayed the
 * slowest calls, so each phase is also summed by the duration of its whole call. Thread-safe.
 */
public final class PhaseMetrics {
  private final MeterRegistry registry;
  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
  private final Map<CounterKey, Counter> counters = new ConcurrentHashMap<>();

  private record TimerKey(String methodName, StepPhase phase) {}

  private record CounterKey(StepPhase phase, int bucketIndex) {}

  public PhaseMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Records a call at the client's node. {@code attemptNanos} includes {@code leaderNanos}. */
  public void recordFrontendCall(
      String methodName, long callNanos, long attemptNanos, long leaderNanos) {
    recordPart(methodName, StepPhase.CALL, callNanos, callNanos);
    recordPart(methodName, StepPhase.FRONTEND, callNanos - attemptNanos, callNanos);
    recordPart(methodName, StepPhase.FORWARDING, attemptNanos - leaderNanos, callNanos);
  }

  public void recordLeaderCall(String methodName, CallTimer timer) {
    long totalNanos = timer.getTotalNanos();
    recordPart(methodName, StepPhase.LEADER, totalNanos, totalNanos);
    timer
        .getNanosByPhase()
        .forEach((phase, nanos) -> recordPart(methodName, phase, nanos, totalNanos));
  }

  /** Records a phase by itself. A negative duration, from two different clocks, counts as zero. */
  public void recordPhase(String methodName, StepPhase phase, long durationNanos) {
    timers
        .computeIfAbsent(new TimerKey(methodName, phase), this::registerTimer)
        .record(Math.max(0, durationNanos), NANOSECONDS);
  }

  private void recordPart(String methodName, StepPhase phase, long partNanos, long totalNanos) {
    recordPhase(methodName, phase, partNanos);
    counters
        .computeIfAbsent(
            new CounterKey(phase, PhaseTimers.findBucket(totalNanos)), this::registerCounter)
        .increment(Math.max(0, partNanos) / 1e9);
  }

  private Timer registerTimer(TimerKey key) {
    return PhaseTimers.createTimer(
        registry, "anabranch.step.phase", createTags(key.phase()).and("method", key.methodName()));
  }

  private Counter registerCounter(CounterKey key) {
    return registry.counter(
        "anabranch.step.breakdown.seconds",
        createTags(key.phase()).and("bucket", PhaseTimers.formatUpperBound(key.bucketIndex())));
  }

  private static Tags createTags(StepPhase phase) {
    return Tags.of("phase", phase.name().toLowerCase(Locale.ROOT));
  }
}
