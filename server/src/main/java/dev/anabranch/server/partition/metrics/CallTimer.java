package dev.anabranch.server.partition.metrics;

import dev.anabranch.cluster.runtime.NodeClock;
import java.util.EnumMap;
import java.util.Map;

/** Divides the time since its creation into consecutive phases. Not thread-safe. */
public final class CallTimer {
  private final NodeClock clock;
  private final Map<StepPhase, Long> nanosByPhase = new EnumMap<>(StepPhase.class);
  private final long startNanos;
  private long phaseStartNanos;

  public CallTimer(NodeClock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    phaseStartNanos = startNanos;
  }

  /** Adds the time since the end of the previous phase to {@code phase}. */
  public void endPhase(StepPhase phase) {
    long nowNanos = clock.getMonotonicNanos();
    nanosByPhase.merge(phase, nowNanos - phaseStartNanos, Long::sum);
    phaseStartNanos = nowNanos;
  }

  /** Returns the sum of the phases that have ended. */
  public long getTotalNanos() {
    return phaseStartNanos - startNanos;
  }

  Map<StepPhase, Long> getNanosByPhase() {
    return nanosByPhase;
  }
}
