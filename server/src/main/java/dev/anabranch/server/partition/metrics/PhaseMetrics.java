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
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Records the phases of a step's calls. Histograms of single phases cannot tell what delayed the
 * slowest calls, so each phase is also summed by the duration of its whole call. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // A step records about 70 values, so their meters are in arrays.
public final class PhaseMetrics {
  private static final StepPhase[] PHASES = StepPhase.values();

  private final MeterRegistry registry;
  private final Map<String, MethodTimers> timersByMethod = new ConcurrentHashMap<>();

  /** By bucket, then by phase. */
  private final AtomicReferenceArray<Counter> counters =
      new AtomicReferenceArray<>(PhaseTimers.BUCKET_COUNT * PHASES.length);

  public PhaseMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Records a call at the client's node. {@code attemptNanos} includes {@code leaderNanos}. */
  public void recordFrontendCall(
      String methodName, long callNanos, long attemptNanos, long leaderNanos) {
    MethodTimers timers = getTimers(methodName);
    int bucketIndex = PhaseTimers.findBucket(callNanos);
    recordPart(timers, StepPhase.CALL, callNanos, bucketIndex);
    recordPart(timers, StepPhase.FRONTEND, callNanos - attemptNanos, bucketIndex);
    recordPart(timers, StepPhase.FORWARDING, attemptNanos - leaderNanos, bucketIndex);
  }

  public void recordLeaderCall(String methodName, CallTimer timer) {
    MethodTimers timers = getTimers(methodName);
    int bucketIndex = PhaseTimers.findBucket(timer.getTotalNanos());
    recordPart(timers, StepPhase.LEADER, timer.getTotalNanos(), bucketIndex);
    for (StepPhase phase : PHASES) {
      if (timer.hasEnded(phase)) {
        recordPart(timers, phase, timer.getNanos(phase), bucketIndex);
      }
    }
  }

  /** Records a phase by itself. A negative duration, from two different clocks, counts as zero. */
  public void recordPhase(String methodName, StepPhase phase, long durationNanos) {
    getTimers(methodName).recordPhase(phase, durationNanos);
  }

  private MethodTimers getTimers(String methodName) {
    MethodTimers timers = timersByMethod.get(methodName);
    return timers != null ? timers : timersByMethod.computeIfAbsent(methodName, MethodTimers::new);
  }

  private void recordPart(MethodTimers timers, StepPhase phase, long partNanos, int bucketIndex) {
    timers.recordPhase(phase, partNanos);
    int index = bucketIndex * PHASES.length + phase.ordinal();
    Counter counter = counters.get(index);
    if (counter == null) {
      counter =
          registry.counter(
              "anabranch.step.breakdown.seconds",
              createTags(phase).and("bucket", PhaseTimers.formatUpperBound(bucketIndex)));
      counters.set(index, counter);
    }
    counter.increment(Math.max(0, partNanos) / 1e9);
  }

  private static Tags createTags(StepPhase phase) {
    return Tags.of("phase", phase.name().toLowerCase(Locale.ROOT));
  }

  /**
   * Each timer is registered at its first use. The registry returns the same one to all threads.
   */
  private final class MethodTimers {
    private final String methodName;
    private final AtomicReferenceArray<Timer> timersByPhase =
        new AtomicReferenceArray<>(PHASES.length);

    MethodTimers(String methodName) {
      this.methodName = methodName;
    }

    void recordPhase(StepPhase phase, long durationNanos) {
      Timer timer = timersByPhase.get(phase.ordinal());
      if (timer == null) {
        timer =
            PhaseTimers.createTimer(
                registry, "anabranch.step.phase", createTags(phase).and("method", methodName));
        timersByPhase.set(phase.ordinal(), timer);
      }
      timer.record(Math.max(0, durationNanos), NANOSECONDS);
    }
  }
}
