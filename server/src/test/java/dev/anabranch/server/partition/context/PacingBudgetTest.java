package dev.anabranch.server.partition.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;

class PacingBudgetTest {
  private static final Duration WINDOW = Duration.ofMillis(100);
  private static final Duration STEADY_LATENCY = Duration.ofMillis(2);

  private long nowNanos;
  private final PacingBudget budget =
      new PacingBudget(
          new NodeClock() {
            @Override
            public long getMonotonicNanos() {
              return nowNanos;
            }

            @Override
            public long getWallClockMillis() {
              throw new UnsupportedOperationException("pacing must not depend on the wall clock");
            }
          },
          1);

  @Test
  void reservationsAreSpacedByTheRate() {
    int oneSecondCost = (int) budget.getRate();

    assertThat(budget.reserveCost(oneSecondCost)).isZero();
    assertThat(budget.reserveCost(1)).isEqualTo(Duration.ofSeconds(1).toNanos());
  }

  @Test
  void permitsOfOneTickStartTogether() {
    budget.reserveCost((int) budget.getRate());

    assertThat(budget.reserveCost(1)).isEqualTo(budget.reserveCost(1));
  }

  @Test
  void oneLongPauseAmongSteadyCommitsDoesNotLowerTheRate() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    for (int index = 0; index < 20; index++) {
      budget.recordLiveCommit(nowNanos - STEADY_LATENCY.toNanos());
    }
    runWindows(1, STEADY_LATENCY.multipliedBy(100), true);

    assertThat(budget.getRate()).isGreaterThanOrEqualTo(initialRate);
  }

  @Test
  void rateFallsWhileLiveP99LatencyIsTenTimesItsSteadyValue() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    for (int window = 0; window < 20; window++) {
      for (int index = 0; index < 19; index++) {
        budget.recordLiveCommit(nowNanos - STEADY_LATENCY.toNanos());
      }
      runWindows(1, STEADY_LATENCY.multipliedBy(10), true);
    }

    assertThat(budget.getRate()).isLessThan(initialRate);
  }

  @Test
  void tailThatIsAlsoPresentWithoutBackgroundWorkDoesNotLowerTheRate() {
    runWindowsWithTail(100, false);
    double initialRate = budget.getRate();
    runWindowsWithTail(20, true);

    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void tailThatStaysHighAtTheMinimumRateStopsLimitingIt() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindowsWithTail(300, true);

    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void rateRisesWhileLiveLatencyIsSteady() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindows(10, STEADY_LATENCY, true);

    assertThat(budget.getRate()).isGreaterThan(3 * initialRate);
  }

  @Test
  void sameLatencyRaisesALowRateAndLowersAHighRate() {
    Duration sharedLatency = Duration.ofNanos(3_400_000);
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindows(20, sharedLatency, true);
    double lowRate = budget.getRate();
    runWindows(20, STEADY_LATENCY, true);
    double highRate = budget.getRate();

    runWindows(20, sharedLatency, true);

    assertThat(lowRate).isGreaterThan(initialRate);
    assertThat(budget.getRate()).isStrictlyBetween(lowRate, highRate);
  }

  @Test
  void rateFallsToAPositiveMinimumWhileLiveLatencyIsHighAndThenRecovers() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindows(50, STEADY_LATENCY.multipliedBy(3), true);
    assertThat(budget.getRate()).isStrictlyBetween(initialRate / 10, initialRate / 2);

    runWindows(20, STEADY_LATENCY, true);
    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void latencyThatStaysHighAtTheMinimumRateStopsLimitingIt() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindows(300, STEADY_LATENCY.multipliedBy(3), true);

    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void latencyWithoutBackgroundWorkBecomesTheBaseline() {
    runWindows(10, STEADY_LATENCY, false);
    runWindows(100, STEADY_LATENCY.multipliedBy(3), false);
    double initialRate = budget.getRate();
    runWindows(10, STEADY_LATENCY.multipliedBy(3), true);

    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void gapsInABacklogDoNotRaiseTheBaseline() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    for (int gap = 0; gap < 10; gap++) {
      runWindows(1, STEADY_LATENCY.multipliedBy(4), true);
      runWindows(5, STEADY_LATENCY.multipliedBy(4), false);
    }
    runWindows(15, STEADY_LATENCY.multipliedBy(4), true);

    assertThat(budget.getRate()).isLessThan(initialRate / 2);
  }

  @Test
  void stallAtTheStartOfABacklogDoesNotRaiseTheBaseline() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();
    runWindows(10, STEADY_LATENCY.multipliedBy(200), true);
    runWindows(20, STEADY_LATENCY.multipliedBy(4), true);

    assertThat(budget.getRate()).isLessThan(initialRate / 2);
  }

  @Test
  void backlogYieldsWhileLiveCallsAreDelayedButNotForever() {
    runWindows(10, STEADY_LATENCY, false);
    double initialRate = budget.getRate();

    runDelayedWindows(20, true);
    double yieldingRate = budget.getRate();
    runDelayedWindows(400, true);

    assertThat(yieldingRate).isStrictlyBetween(0.0, initialRate / 30);
    assertThat(budget.getRate()).isGreaterThan(initialRate);
  }

  @Test
  void delayWithoutBackgroundWorkDoesNotUseUpTheTimeForWhichABacklogYields() {
    double initialRate = budget.getRate();
    runDelayedWindows(400, false);

    runDelayedWindows(20, true);

    assertThat(budget.getRate()).isLessThan(initialRate / 30);
  }

  @Test
  void rateSettlesWhereTheTasksThatItCausesDoNotQueue() {
    double workerRate = 4 * budget.getRate();
    runWindows(10, STEADY_LATENCY, false);
    double queuedCost = 0;
    DoubleSummaryStatistics waitMillis = new DoubleSummaryStatistics();
    DoubleSummaryStatistics rates = new DoubleSummaryStatistics();

    for (int window = 0; window < 400; window++) {
      queuedCost = Math.max(0, queuedCost + (budget.getRate() - workerRate) / 10);
      budget.recordLiveDelay(1000 * queuedCost / workerRate);
      runWindows(1, STEADY_LATENCY, true);
      if (window >= 100) {
        waitMillis.accept(1000 * queuedCost / workerRate);
        rates.accept(budget.getRate());
      }
    }

    assertThat(waitMillis.getMax()).isLessThan(100);
    assertThat(rates.getAverage()).isGreaterThan(0.7 * workerRate);
  }

  private void runDelayedWindows(int windowCount, boolean hasBacklog) {
    for (int window = 0; window < windowCount; window++) {
      budget.recordLiveDelay(200);
      runWindows(1, STEADY_LATENCY, hasBacklog);
    }
  }

  private void runWindowsWithTail(int windowCount, boolean hasBackgroundWork) {
    for (int window = 0; window < windowCount; window++) {
      for (int index = 0; index < 19; index++) {
        budget.recordLiveCommit(nowNanos - STEADY_LATENCY.toNanos());
      }
      runWindows(1, STEADY_LATENCY.multipliedBy(10), hasBackgroundWork);
    }
  }

  private void runWindows(int windowCount, Duration liveLatency, boolean hasBacklog) {
    for (int window = 0; window < windowCount; window++) {
      long delayNanos = 0;
      while (hasBacklog && delayNanos < WINDOW.toNanos()) {
        delayNanos = budget.reserveCost(10);
      }
      nowNanos += WINDOW.toNanos();
      budget.recordLiveCommit(nowNanos - liveLatency.toNanos());
    }
  }
}
