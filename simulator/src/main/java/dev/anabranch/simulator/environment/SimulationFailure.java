package dev.anabranch.simulator.environment;

import org.jspecify.annotations.Nullable;

/** A violated invariant, an unexpected halt or a timeout. The seed in its message replays it. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  SimulationFailure(long seed, long nowNanos, String description, @Nullable Throwable cause) {
    super("seed " + seed + " at " + Scheduler.formatTime(nowNanos) + ": " + description, cause);
  }
}
