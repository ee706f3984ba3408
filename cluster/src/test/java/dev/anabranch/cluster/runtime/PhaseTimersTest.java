package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhaseTimersTest {
  @ParameterizedTest
  @CsvSource({
    "0, 1.25E-4",
    "125000, 1.25E-4",
    "125001, 2.5E-4",
    "4000000, 0.004",
    "4000001, 0.008",
    "16384000000, 16.384",
    "16384000001, +Inf",
    "9000000000000, +Inf"
  })
  void bucketIncludesItsUpperBound(long durationNanos, String expectedBound) {
    assertThat(PhaseTimers.formatUpperBound(PhaseTimers.findBucket(durationNanos)))
        .isEqualTo(expectedBound);
  }
}
