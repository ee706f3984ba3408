package dev.anabranch.server.api.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.server.leader.matching.IntervalMean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the intake of signals against a FIFO queue that serves one call per millisecond. */
class IntakeQueueTest {
  private final IntakeQueue intake = new IntakeQueue(IntakeQueue.Kind.SIGNAL, 0, 0, 0);
  private final IntervalMean delayMillis = new IntervalMean(1, 0);
  private final Queue<Long> arrivalMillis = new ArrayDeque<>();
  private long nowMillis;
  private long resultCount;
  private int refusedCount;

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
    assertThat(offerLoad(10_000, 10).refusedCount()).isPositive();
    offerLoad(0, 5);

    for (int index = 0; index < 400; index++) {
      offerCall();
    }

    assertThat(arrivalMillis).hasSize(400);
  }

  private void offerCall() {
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMillis);
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    Futures.handleOutcome(
        admission,
        (_, failure) -> {
          if (failure == null) {
            arrivalMillis.add(nowMillis);
          } else {
            refusedCount++;
          }
        });
    intake.addCall(
        new IntakeQueue.WaitingCall(
            nowNanos, nowNanos + OverloadDetector.MAX_WAIT.toNanos(), () -> false, admission));
  }

  private Outcome offerLoad(int callsPerSecond, int seconds) {
    int servedCount = 0;
    refusedCount = 0;
    int maxQueueLength = 0;
    long offeredCount = 0;
    for (long elapsedMillis = 1; elapsedMillis <= seconds * 1_000L; elapsedMillis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(++nowMillis);
      for (; offeredCount < elapsedMillis * callsPerSecond / 1_000; offeredCount++) {
        offerCall();
      }
      if (nowMillis % OverloadDetector.RELEASE_INTERVAL.toMillis() == 0) {
        intake
            .releaseCalls(delayMillis.getMean(nowNanos), resultCount, nowNanos)
            .forEach(Runnable::run);
      }
      maxQueueLength = Math.max(maxQueueLength, arrivalMillis.size());
      if (!arrivalMillis.isEmpty()) {
        delayMillis.addSample(nowMillis - arrivalMillis.remove(), nowNanos);
        servedCount++;
        resultCount += 3;
      }
    }
    return new Outcome(servedCount, refusedCount, maxQueueLength);
  }
}
