package dev.anabranch.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.slf4j.event.Level;

/**
 * Seeds that once failed replay other executions on later code, but keep their shape and faults.
 */
final class RandomSimulationTest {
  private static final int FIXED_SEED_COUNT = 12;

  @Test
  void fixedSeedsPassAndExerciseReconciliation() {
    Coverage coverage = new Coverage();
    for (long seed = 1; seed <= FIXED_SEED_COUNT; seed++) {
      coverage.addCounts(runSeed(seed).coverage());
    }
    assertThat(coverage.getCounts())
        .extractingByKeys(
            "failover.forced", "history.forks", "history.inputs-reinjected", "history.rebuilds")
        .allMatch(count -> count > 0);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "regression-seeds.csv")
  void regressionSeedPasses(long seed) {
    runSeed(seed);
  }

  @Test
  void seedReplaysExactlyWithAndWithoutLog() {
    RandomSimulation loggedSimulation = new RandomSimulation(1);
    List<String> lines = new ArrayList<>();
    loggedSimulation.getLog().setOutput(Level.DEBUG, lines::add);
    assertThat(loggedSimulation.run().traceHash())
        .isEqualTo(runSeed(1).traceHash())
        .isNotEqualTo(runSeed(2).traceHash());
    assertThat(lines).anyMatch(line -> line.matches("[\\d.]+ s \\[east-1 .*\\] .*"));
  }

  private static SeedResult runSeed(long seed) {
    SeedResult result = new RandomSimulation(seed).run();
    if (result.failure() != null) {
      throw new AssertionError(result.failure().getMessage(), result.failure());
    }
    return result;
  }
}
