package dev.anabranch.systemtest.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.Coverage;
import dev.anabranch.simulator.RandomSimulation;
import dev.anabranch.simulator.SeedResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random seeds without faults. {@code -DidlePoller.seedCount} runs more of them. */
final class IdlePollerSimulationTest {
  @Test
  void noTaskWaitsBesideAnIdlePollerBeyondItsLimits() {
    Coverage coverage = new Coverage();
    List<String> failures = new ArrayList<>();

    for (long seed = 1; seed <= Long.getLong("idlePoller.seedCount", 10); seed++) {
      RandomSimulation simulation = new RandomSimulation(seed);
      simulation.disableFaults();
      SeedResult result = simulation.run();
      coverage.addCounts(result.coverage());
      if (result.failure() != null) {
        failures.add(result.failure().getMessage());
      }
    }

    assertThat(failures).isEmpty();
    assertThat(coverage.getCounts().get("tasks.samples-at-a-limit")).isPositive();
    assertThat(coverage.getCounts().get("tasks.long-backlogs")).isPositive();
    assertThat(coverage.getCounts().get("tasks.counts-compared")).isPositive();
    assertThat(coverage.getCounts().get("workers.absences")).isPositive();
  }
}
