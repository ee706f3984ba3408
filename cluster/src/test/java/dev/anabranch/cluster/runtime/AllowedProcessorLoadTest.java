package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowedProcessorLoadTest {
  @Test
  void countsOnlyTheProcessorsOfTheAffinityMask() {
    String statistics =
        """
        cpu  80 0 10 105 5 0 0 0 0 0
        cpu0 0 0 0 100 0 0 0 0 0 0
        cpu1 80 0 10 5 5 0 0 0 0 0
        """;

    assertThat(new AllowedProcessorLoad().computeLoad("Cpus_allowed:\t00,00000002\n", statistics))
        .isEqualTo(0.9);
  }
}
