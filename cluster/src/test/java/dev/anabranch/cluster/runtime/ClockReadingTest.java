package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClockReadingTest {
  @ParameterizedTest
  @CsvSource({"9000000, 0, 9000000", "0, 10, 9000000", "9000000, -60000, 9000000"})
  void elapsedTimeFollowsTheClockThatAdvancedMore(
      long bootTimeNanos, long wallClockMillis, long expectedNanos) {
    assertThat(
            new ClockReading(bootTimeNanos, wallClockMillis).getNanosSince(new ClockReading(0, 0)))
        .isEqualTo(expectedNanos);
  }

  @Test
  void systemBootTimeAdvancesAtLeastAsMuchAsMonotonicTime() throws InterruptedException {
    NodeClock clock = new SystemClock();
    long bootStartNanos = clock.getBootTimeNanos();
    long monotonicStartNanos = clock.getMonotonicNanos();
    Thread.sleep(Duration.ofMillis(20));
    long monotonicNanos = clock.getMonotonicNanos() - monotonicStartNanos;

    assertThat(clock.getBootTimeNanos() - bootStartNanos).isGreaterThanOrEqualTo(monotonicNanos);
  }
}
