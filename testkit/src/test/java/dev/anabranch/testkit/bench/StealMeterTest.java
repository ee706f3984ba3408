package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class StealMeterTest {
  @Test
  void sumsStealTicksOfAllowedCoresOnly() {
    String statistics =
        """
        cpu  3 6 9 12 15 18 21 700 0 0
        cpu0 1 2 3 4 5 6 7 100 0 0
        cpu1 1 2 3 4 5 6 7 200 0 0
        cpu2 1 2 3 4 5 6 7 400 0 0
        """;
    assertThat(StealMeter.sumStealTicks(statistics, BigInteger.valueOf(0b101))).isEqualTo(500);
  }
}
