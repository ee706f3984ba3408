package dev.anabranch.testkit.bench;

import static dev.anabranch.testkit.bench.AllocationMeter.parseThreadDump;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllocationMeterTest {
  @Test
  void includesNewThreadsAndDoesNotSubtractExitedThreads() {
    String initial =
        """
        "loop-0" #31 [71] prio=5 elapsed=9.1s allocated=2048K defined_classes=4
        "exited" #32 [72] prio=5 elapsed=9.1s allocated=100G defined_classes=0
        """;
    String current =
        """
        "loop-0" #31 [71] prio=5 elapsed=19.1s allocated=102M defined_classes=4
        "new" #33 [73] daemon prio=5 elapsed=1.0s allocated=500B defined_classes=0
        """;
    assertThat(AllocationMeter.sumIncreases(parseThreadDump(initial), parseThreadDump(current)))
        .isEqualTo((100L << 20) + 500);
  }
}
