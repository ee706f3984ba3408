package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CyclePacerTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long cpuNanos;
  private final CyclePacer pacer =
      new CyclePacer(Duration.ZERO, Duration.ofMillis(1), () -> cpuNanos, 0);

  @Test
  void lightlyLoadedLoopDoesNotSleep() {
    assertThat(runForOneSecond(0.2)).isNegative();
  }

  @Test
  void loadedLoopSleepsForTheRestOfItsCycle() {
    assertThat(runForOneSecond(0.4)).isBetween(590_000L, 600_000L);
  }

  @Test
  void pacingEndsWithTheLoad() {
    runForOneSecond(0.4);

    assertThat(runForOneSecond(0.05)).isNegative();
  }

  private long runForOneSecond(double utilization) {
    long sleepNanos = 0;
    for (int cycle = 0; cycle < 1000; cycle++) {
      cpuNanos += (long) (utilization * MILLISECOND);
      sleepNanos = pacer.finishCycle(nowNanos, nowNanos + (long) (utilization * MILLISECOND));
      nowNanos += MILLISECOND;
    }
    return sleepNanos;
  }
}
