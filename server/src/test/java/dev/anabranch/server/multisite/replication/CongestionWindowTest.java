package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link has a round trip of 40 ms when it is idle, and 1 MiB is in flight. */
class CongestionWindowTest {
  private final CongestionWindow window = new CongestionWindow(0);
  private long nowNanos;

  CongestionWindowTest() {
    window.addInFlightBytes(1 << 20);
    recordResponses(/* count= */ 10, /* linkMillis= */ 40, /* processingMillis= */ 0);
  }

  @Test
  void shrinksWhileTheLinkHasAQueueAndRecoversAfterwards() {
    recordResponses(/* count= */ 10, /* linkMillis= */ 1_000, /* processingMillis= */ 0);
    assertThat(window.getWindowBytes()).isEqualTo(CongestionWindow.MIN_BYTES);

    recordResponses(/* count= */ 120, /* linkMillis= */ 40, /* processingMillis= */ 0);
    assertThat(window.getWindowBytes()).isGreaterThan(window.getInFlightBytes());
  }

  @Test
  void shrinksToTheHeadroomOfALighterLoad() {
    window.addInFlightBytes(-(3 << 18));

    recordResponses(/* count= */ 4_000, /* linkMillis= */ 40, /* processingMillis= */ 0);

    assertThat(window.getWindowBytes()).isEqualTo(CongestionWindow.HEADROOM_FACTOR << 18);
  }

  @Test
  void ignoresASlowReceiver() {
    recordResponses(/* count= */ 10, /* linkMillis= */ 40, /* processingMillis= */ 2_000);

    assertThat(window.getWindowBytes()).isEqualTo(CongestionWindow.HEADROOM_FACTOR << 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 400, 600, 1_500, 2_500})
  void recoversWhenTheRoundTripRisesPermanently(long linkMillis) {
    recordResponses(
        (int) (MINUTES.toMillis(4) / linkMillis), linkMillis, /* processingMillis= */ 0);

    assertThat(window.getWindowBytes()).isEqualTo(CongestionWindow.HEADROOM_FACTOR << 20);
  }

  private void recordResponses(int count, long linkMillis, long processingMillis) {
    for (int index = 0; index < count; index++) {
      long sendNanos = nowNanos;
      nowNanos += MILLISECONDS.toNanos(linkMillis + processingMillis);
      window.recordResponse(sendNanos, nowNanos, MILLISECONDS.toNanos(processingMillis));
      window.recordDelivery(window.getInFlightBytes(), MILLISECONDS.toNanos(linkMillis), nowNanos);
    }
  }
}
