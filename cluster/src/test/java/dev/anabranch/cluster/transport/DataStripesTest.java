package dev.anabranch.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class DataStripesTest {
  private static final NodeId FIRST = new NodeId("east", "first");
  private static final NodeId SECOND = new NodeId("east", "second");

  @Test
  void eachDirectionHasItsOwnStripeToTheSameLoop() {
    List<Integer> stripes =
        List.of(
            DataStripes.getOrdinaryStripe(3),
            DataStripes.getForwardingStripe(FIRST, SECOND, 3),
            DataStripes.getForwardingStripe(SECOND, FIRST, 3));

    assertThat(stripes).doesNotHaveDuplicates();
    assertThat(stripes).map(DataStripes::getLoopIndex).containsOnly(3);
    assertThat(stripes).map(DataStripes::isForwardingStripe).containsExactly(false, true, true);
  }
}
