package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Three nodes share each link, and one with priority claims it from the others. */
final class SharedLinkLagLimitTest extends LagLimitFixture {
  SharedLinkLagLimitTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(6));
  }

  @Test
  void controlOperationsOfOtherPartitionsKeepNoPartitionAboveTheLimit() {
    sendSignalsAndTerminations(/* seconds= */ 90, /* countPerSecond= */ 1);

    assertThat(Collections.max(lagMillis)).isBetween(1_000L, 5_000L);
  }
}
