package dev.anabranch.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TcpModelTest {
  private static final int CHUNK_BYTES = 16_384;
  private static final int CHUNK_COUNT = 2_000;

  private final SharedBandwidth bandwidth = new SharedBandwidth();
  private final TcpModel model = new TcpModel(bandwidth, new SplittableRandom(1));

  @Test
  void delaysByHalfTheRoundTrip() {
    assertThat(model.computeArrivalNanos(0, 100, new LinkProfile(150_000, 0, 0, 0)))
        .isEqualTo(75_000_000);
  }

  @Test
  void keepsOrderUnderJitter() {
    LinkProfile profile = new LinkProfile(40_000, 30_000, 0, 0);
    long[] arrivalNanos = new long[1_000];
    for (int index = 0; index < arrivalNanos.length; index++) {
      arrivalNanos[index] = model.computeArrivalNanos(index * 1_000L, 100, profile);
    }
    assertThat(arrivalNanos).isSorted();
    assertThat(arrivalNanos[arrivalNanos.length - 1]).isBetween(30_000_000L, 36_000_000L);
  }

  @Test
  void limitsThroughputUnderLossAsTheMathisFormulaPredicts() {
    double expectedBitsPerSecond = 1460 * 8 / 0.150 * Math.sqrt(1.5 / 0.01);
    assertThat(measureBitsPerSecond(new LinkProfile(150_000, 0, 0.01, 0)))
        .isCloseTo(expectedBitsPerSecond, withinPercentage(25));
  }

  @Test
  void sharesBandwidthBetweenConnections() {
    LinkProfile profile = new LinkProfile(0, 0, 0, 10_000_000);
    new TcpModel(bandwidth, new SplittableRandom(2))
        .computeArrivalNanos(0, CHUNK_BYTES * CHUNK_COUNT, profile);
    assertThat(measureBitsPerSecond(profile)).isCloseTo(5_000_000, withinPercentage(1));
  }

  private double measureBitsPerSecond(LinkProfile profile) {
    long arrivalNanos = 0;
    for (int index = 0; index < CHUNK_COUNT; index++) {
      arrivalNanos = model.computeArrivalNanos(0, CHUNK_BYTES, profile);
    }
    return 8e9 * CHUNK_BYTES * CHUNK_COUNT / arrivalNanos;
  }
}
