package dev.anabranch.systemtest.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.RandomSimulation;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random seeds with versioned workers. {@code -Dversioning.seedCount} runs more of them. */
class VersionedSimulationTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("versioning.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void seedKeepsEveryInvariant(long seed) {
    RandomSimulation simulation = new RandomSimulation(seed);
    simulation.enableWorkerVersioning();

    assertThat(simulation.run().failure()).isNull();
  }
}
