package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(50));

  @ParameterizedTest
  @CsvSource({"0, 10", "10, 20", "40, 50", "50, 50"})
  void doublesDelayWithinItsBounds(long delayMillis, long expectedMillis) {
    assertThat(BACKOFF.getNextDelay(Duration.ofMillis(delayMillis))).hasMillis(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "3, 40", "4, 50", "2147483647, 50"})
  void derivesDelayFromFailureCount(int failureCount, long expectedMillis) {
    assertThat(BACKOFF.getDelay(failureCount)).hasMillis(expectedMillis);
  }
}
