package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.time.Instant;

/** The clocks of one machine. They keep running while its process is paused. */
public final class VirtualClock implements NodeClock {
  /** The wall-clock time of a correct clock when a simulation starts. */
  public static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private static final long PARTS_PER_MILLION = 1_000_000;
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long MAX_TIMER_DELAY_DAYS = 36_500;

  private final Scheduler scheduler;
  private long anchorVirtualNanos;
  private long anchorElapsedNanos;
  private long driftPartsPerMillion;
  private long monotonicOriginNanos;
  private long suspendedNanos;
  private long wallClockOriginMillis = START_TIME.toEpochMilli();
  private long maxWallClockMillis;

  VirtualClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + getElapsedNanos();
  }

  @Override
  public long getBootTimeNanos() {
    return getMonotonicNanos() + suspendedNanos;
  }

  @Override
  public long getWallClockMillis() {
    long nowMillis = wallClockOriginMillis + getElapsedNanos() / NANOS_PER_MILLI;
    maxWallClockMillis = Math.max(maxWallClockMillis, nowMillis);
    return nowMillis;
  }

  /** Returns the latest time that any reading of the wall clock has returned, including one now. */
  public long getMaxWallClockMillis() {
    return Math.max(maxWallClockMillis, getWallClockMillis());
  }

  /** Moves the wall clock by {@code offset}, which can be negative. */
  public void shiftWallClock(Duration offset) {
    wallClockOriginMillis += offset.toMillis();
  }

  /** Removes {@code duration} from the monotonic clock, as a suspension of that length does. */
  public void omitFromMonotonicClock(Duration duration) {
    monotonicOriginNanos -= duration.toNanos();
  }

  /** Adds {@code duration} to the boot-time clock, as a kernel does that knows of a suspension. */
  public void addToBootTimeClock(Duration duration) {
    suspendedNanos += duration.toNanos();
  }

  /** Steps the wall clock to the correct time. */
  public void synchronizeWallClock() {
    long errorNanos = getElapsedNanos() - scheduler.getNowNanos();
    wallClockOriginMillis = START_TIME.toEpochMilli() - errorNanos / NANOS_PER_MILLI;
  }

  /** Sets how much faster than virtual time both clocks run. A negative value slows them. */
  public void setDrift(long driftPartsPerMillion) {
    anchorElapsedNanos = getElapsedNanos();
    anchorVirtualNanos = scheduler.getNowNanos();
    this.driftPartsPerMillion = driftPartsPerMillion;
  }

  void setMonotonicOrigin(long originNanos) {
    monotonicOriginNanos = originNanos;
  }

  /** Returns a virtual duration in which this clock advances by at least {@code delay}. */
  long toVirtualNanos(Duration delay) {
    if (delay.isNegative()) {
      return 0;
    }
    long delayNanos =
        delay.toDays() < MAX_TIMER_DELAY_DAYS
            ? delay.toNanos()
            : Duration.ofDays(MAX_TIMER_DELAY_DAYS).toNanos();
    if (driftPartsPerMillion == 0) {
      return delayNanos;
    }
    double rate = 1 + (double) driftPartsPerMillion / PARTS_PER_MILLION;
    return (long) Math.ceil((delayNanos + 1) / rate);
  }

  private long getElapsedNanos() {
    long virtualNanos = scheduler.getNowNanos() - anchorVirtualNanos;
    double driftNanos = (double) virtualNanos * driftPartsPerMillion / PARTS_PER_MILLION;
    return anchorElapsedNanos + virtualNanos + (long) driftNanos;
  }
}
