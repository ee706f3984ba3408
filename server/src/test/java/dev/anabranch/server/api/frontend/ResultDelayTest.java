package dev.anabranch.server.api.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResultDelayTest {
  private final ResultDelay delay = new ResultDelay(0);
  private long nowNanos;

  @Test
  void showsAStarvedNodeThatStoresFewResults() {
    recordResults(/* count= */ 10, /* intervalMillis= */ 200, /* latencyMillis= */ 3_000);
    assertThat(delay.getMillis(nowNanos)).isEqualTo(3_000);

    recordResults(/* count= */ 1, /* intervalMillis= */ 200, /* latencyMillis= */ 20);
    assertThat(delay.getMillis(nowNanos)).isZero();
  }

  @Test
  void endsWithoutFurtherResults() {
    recordResults(/* count= */ 10, /* intervalMillis= */ 200, /* latencyMillis= */ 3_000);

    assertThat(delay.getMillis(nowNanos + MILLISECONDS.toNanos(2_000))).isZero();
  }

  @Test
  void ignoresTheResultsOfOneStall() {
    recordResults(/* count= */ 20, /* intervalMillis= */ 1, /* latencyMillis= */ 3_000);

    assertThat(delay.getMillis(nowNanos)).isZero();
  }

  private void recordResults(int count, long intervalMillis, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += MILLISECONDS.toNanos(intervalMillis);
      delay.recordLatency(MILLISECONDS.toNanos(latencyMillis), nowNanos);
    }
  }
}
