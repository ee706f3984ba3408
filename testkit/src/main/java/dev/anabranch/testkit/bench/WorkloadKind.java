package dev.anabranch.testkit.bench;

import java.util.Locale;

/** The workloads, and what the size parameter means for each. */
public enum WorkloadKind {
  /** Workflows whose steps run back to back, between an eighth of the size and the size. */
  WARM(400),
  /**
   * As many open workflows as the size, with 150 events on average. Signals wake them for one step.
   * A fifth go to a few busy workflows, and the rest are uniform; half of the workflow tasks miss
   * the worker's cache.
   */
  COLD(10_000),
  /** Zipf-distributed signals to as many open workflows as the size, all in the worker's cache. */
  SIGNALS(1_000),
  /** Bursts of as many signals as the size to one workflow ID, beside warm steps. */
  BURST(10_000),

  /** Workflows that run as many parallel steps as the size. */
  FANOUT(200),
  /** As many workflows as the size, whose timers all fall due within the phase's duration. */
  TIMERS(10_000),
  /** Workflows with as many sequential steps as the size; each history is then read back. */
  LONG_HISTORY(6_500);

  private final int defaultSize;

  WorkloadKind(int defaultSize) {
    this.defaultSize = defaultSize;
  }

  int getDefaultSize() {
    return defaultSize;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
