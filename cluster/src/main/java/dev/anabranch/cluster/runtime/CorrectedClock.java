package dev.anabranch.cluster.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A machine's clocks, whose wall clock is replaced by the median of several clocks while it differs
 * from that median by more than {@link #TOLERANCE_MILLIS}. Thread-safe.
 *
 * <p>The other clocks are extrapolated with the boot-time clock, so a step of the local wall clock
 * is corrected from its first reading.
 */
public final class CorrectedClock implements NodeClock {
  /** It exceeds the error of a remote reading plus the drift until the next one. */
  public static final long TOLERANCE_MILLIS = 2_000;

  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(2);

  private final NodeClock machineClock;
  private final CompletableFuture<Void> comparison = new CompletableFuture<>();
  private volatile @Nullable OffsetRange range;

  private record OffsetRange(long minMillis, long maxMillis) {}

  public CorrectedClock(NodeClock machineClock) {
    this.machineClock = machineClock;
  }

  @Override
  public long getMonotonicNanos() {
    return machineClock.getMonotonicNanos();
  }

  @Override
  public long getBootTimeNanos() {
    return machineClock.getBootTimeNanos();
  }

  public long getBootTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getBootTimeNanos());
  }

  @Override
  public long getUncorrectedWallClockMillis() {
    return machineClock.getWallClockMillis();
  }

  @Override
  public long getWallClockMillis() {
    return correctTime(machineClock.getWallClockMillis());
  }

  /** Returns what is added to the machine's wall clock. It is 0 within the tolerance. */
  public long getCorrectionMillis() {
    long localMillis = machineClock.getWallClockMillis();
    return correctTime(localMillis) - localMillis;
  }

  private long correctTime(long localMillis) {
    OffsetRange current = range;
    if (current == null) {
      return localMillis;
    }
    long bootMillis = getBootTimeMillis();
    long medianMillis =
        Math.clamp(localMillis, bootMillis + current.minMillis(), bootMillis + current.maxMillis());
    return Math.abs(medianMillis - localMillis) <= TOLERANCE_MILLIS ? localMillis : medianMillis;
  }

  /**
   * Sets the two middle values of an even number of other clocks, each as its time less {@link
   * #getBootTimeMillis}.
   */
  public void setOffsetRange(long minMillis, long maxMillis) {
    range = new OffsetRange(minMillis, maxMillis);
  }

  /**
   * Completes once the wall clock has been compared with other clocks for the first time, or after
   * a timeout on {@code loop}. A machine can boot with a wrong clock.
   */
  public CompletableFuture<Void> awaitComparison(EventLoop loop) {
    if (!isCompared()) {
      loop.schedule(COMPARISON_TIMEOUT, this::finishComparison);
    }
    return comparison;
  }

  public boolean isCompared() {
    return comparison.isDone();
  }

  public void finishComparison() {
    comparison.complete(null);
  }

  /** Ends the correction, because no other clock is left. */
  public void clearOffsetRange() {
    range = null;
  }
}
