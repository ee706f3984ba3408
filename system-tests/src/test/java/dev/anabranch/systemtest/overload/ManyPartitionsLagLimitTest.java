package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Twelve partitions on three nodes share each link. */
final class ManyPartitionsLagLimitTest extends LagLimitFixture {
  ManyPartitionsLagLimitTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(12));
  }

  @Test
  @ExpectedToFail(
      value = "A partition considers only its own lag, and only at its best standby",
      withExceptions = AssertionError.class)
  void lagStaysWithinTheLimitBesideFrequentControlOperations() {
    sendSignalsAndTerminations(/* seconds= */ 100, /* countPerSecond= */ 3);

    assertThat(Collections.max(lagMillis)).isBetween(1_000L, 5_000L);
  }
}
