package dev.anabranch.server.partition.metrics;

import dev.anabranch.cluster.runtime.NodeClock;

/** Divides the time since its creation into consecutive phases. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box each duration.
public final class CallTimer {
  private static final int PHASE_COUNT = StepPhase.values().length;

  private final NodeClock clock;
  private final long[] nanosByPhase = new long[PHASE_COUNT];
  private final long startNanos;
  private long phaseStartNanos;
  private int endedPhaseBits;

  public CallTimer(NodeClock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    phaseStartNanos = startNanos;
  }

  /** Adds the time since the end of the previous phase to {@code phase}. */
  public void endPhase(StepPhase phase) {
    long nowNanos = clock.getMonotonicNanos();
    nanosByPhase[phase.ordinal()] += nowNanos - phaseStartNanos;
    endedPhaseBits |= 1 << phase.ordinal();
    phaseStartNanos = nowNanos;
  }

  /** Returns the sum of the phases that have ended. */
  public long getTotalNanos() {
    return phaseStartNanos - startNanos;
  }

  boolean hasEnded(StepPhase phase) {
    return (endedPhaseBits & 1 << phase.ordinal()) != 0;
  }

  long getNanos(StepPhase phase) {
    return nanosByPhase[phase.ordinal()];
  }
}
