package dev.anabranch.server.api.frontend;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A clock that moves only when a test advances it. */
public final class ManualClock implements NodeClock {
  private long nowNanos;

  public void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }
}
