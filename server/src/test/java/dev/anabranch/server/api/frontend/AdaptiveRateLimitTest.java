package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.leader.matching.IntervalMean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the limit against a FIFO queue that serves one call per millisecond. */
class AdaptiveRateLimitTest {
  private final AdaptiveRateLimit limit = new AdaptiveRateLimit(0);
  private final IntervalMean delayMillis = new IntervalMean(1, 0);
  private final Queue<Long> arrivalMillis = new ArrayDeque<>();
  private long nowMillis;

  private record Outcome(int servedCount, int refusedCount, int maxQueueLength) {}

  @ParameterizedTest
  @ValueSource(ints = {1_500, 3_000, 10_000})
  void keepsThroughputAndBoundsTheQueueUnderOverload(int offeredPerSecond) {
    assertThat(offerLoad(500, 10).refusedCount()).isZero();
    offerLoad(offeredPerSecond, 10);

    Outcome overload = offerLoad(offeredPerSecond, 60);
    offerLoad(500, 5);

    assertThat(overload.servedCount()).isGreaterThan(57_000);
    assertThat(overload.maxQueueLength()).isLessThan(1_000);
    assertThat(offerLoad(500, 10)).isEqualTo(new Outcome(5_000, 0, 1));
  }

  @Test
  void admitsBurstsAgainOnceTheDelayHasEnded() {
    var _ = limit.tryAdmitCall(2 * AdaptiveRateLimit.TARGET_DELAY_MILLIS, 0);
    int refusedCount = 0;

    for (int second = 1; second <= 30; second++) {
      refusedCount = 0;
      for (int index = 0; index < 400; index++) {
        refusedCount += limit.tryAdmitCall(0, TimeUnit.SECONDS.toNanos(second)) ? 0 : 1;
      }
    }

    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesNothingForAShortDelay() {
    for (int millis = 0; millis < 5_000; millis++) {
      double delayMillis = millis / 500 == 6 ? 400 : 150;

      assertThat(limit.tryAdmitCall(delayMillis, TimeUnit.MILLISECONDS.toNanos(millis))).isTrue();
    }
  }

  private Outcome offerLoad(int callsPerSecond, int seconds) {
    int servedCount = 0;
    int refusedCount = 0;
    int maxQueueLength = 0;
    long offeredCount = 0;
    for (long elapsedMillis = 1; elapsedMillis <= seconds * 1_000L; elapsedMillis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(++nowMillis);
      for (; offeredCount < elapsedMillis * callsPerSecond / 1_000; offeredCount++) {
        if (limit.tryAdmitCall(delayMillis.getMean(nowNanos), nowNanos)) {
          arrivalMillis.add(nowMillis);
        } else {
          refusedCount++;
        }
      }
      maxQueueLength = Math.max(maxQueueLength, arrivalMillis.size());
      if (!arrivalMillis.isEmpty()) {
        delayMillis.addSample(nowMillis - arrivalMillis.remove(), nowNanos);
        servedCount++;
      }
    }
    return new Outcome(servedCount, refusedCount, maxQueueLength);
  }
}
