package dev.anabranch.systemtest.random;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import dev.anabranch.simulator.Coverage;
import dev.anabranch.simulator.RandomSimulation;
import dev.anabranch.simulator.SeedResult;
import dev.anabranch.simulator.SeedRunner;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;

/**
 * Seeds that once failed replay other executions on later code, but keep their shape and faults.
 */
final class RandomSimulationTest {
  private static final int FIXED_SEED_COUNT = 12;
  private static final int MAX_THREAD_COUNT = 4;
  private static final List<String> EXPECTED_COUNTS =
      List.of(
          "activities.options-changed",
          "activities.overlapping-with-a-key",
          "activities.paused",
          "activities.started-under-a-limit",
          "archive.verified-runs",
          "backup.two-sites-restored",
          "calls.batches",
          "calls.queries",
          "calls.relayed-reads",
          "calls.schedule-changes",
          "calls.updates-with-start",
          "clock.stepped",
          "clock.wrong-at-boot",
          "disk.kill-during-copy",
          "disk.kill-during-repair",
          "failover.forced",
          "history.children",
          "history.failbacks",
          "history.forks",
          "history.heartbeats-purged",
          "history.ids-reused-after-expiry",
          "history.inputs-reinjected",
          "history.late-signals-delivered",
          "history.operations-discarded",
          "history.rebuilds",
          "history.resets",
          "history.runs-expired",
          "history.scheduled-workflows",
          "history.signals-late",
          "history.steps-salvaged",
          "history.trees-reclaimed",
          "history.update-arguments-purged",
          "history.unpauses",
          "history.updates",
          "server.cache-misses",
          "server.checkpoints",
          "server.disk-cache-hits",
          "server.packed-bytes",
          "server.tasks-from-backlog",
          "workers.absences",
          "workers.slow");

  @Test
  void fixedSeedsAndEverySeedThatEverFailedPassAndExerciseEachFeature() throws IOException {
    List<Long> seeds = listSeeds();
    Coverage coverage = new Coverage();
    List<String> failures = new CopyOnWriteArrayList<>();

    SeedRunner.runSeeds(
        0,
        seeds.size(),
        Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
        index -> runWithAllFaults(seeds.get((int) index), failures),
        result -> {
          coverage.addCounts(result.coverage());
          if (result.failure() != null) {
            failures.add(result.failure().getMessage());
          }
          return true;
        });

    assertThat(failures).isEmpty();
    assertThat(Maps.filterValues(coverage.getCounts(), count -> count > 0).keySet())
        .containsAll(EXPECTED_COUNTS);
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

  /** A short tombstone retention limits retries and clock shifts, so such a seed runs twice. */
  private static SeedResult runWithAllFaults(long seed, List<String> failures) {
    RandomSimulation simulation = new RandomSimulation(seed);
    SeedResult result = simulation.run();
    if (simulation.hasShortTombstoneRetention()) {
      RandomSimulation repetition = new RandomSimulation(seed);
      repetition.disableShortTombstoneRetention();
      Throwable failure = repetition.run().failure();
      if (failure != null) {
        failures.add("With a long tombstone retention: " + failure.getMessage());
      }
    }
    return result;
  }

  private static List<Long> listSeeds() throws IOException {
    URL resource = Resources.getResource(RandomSimulationTest.class, "regression-seeds.csv");
    Stream<Long> regressionSeeds =
        Resources.readLines(resource, StandardCharsets.UTF_8).stream()
            .filter(line -> !line.startsWith("#"))
            .map(Long::valueOf);
    return Stream.concat(LongStream.rangeClosed(1, FIXED_SEED_COUNT).boxed(), regressionSeeds)
        .distinct()
        .toList();
  }

  private static SeedResult runSeed(long seed) {
    SeedResult result = new RandomSimulation(seed).run();
    if (result.failure() != null) {
      throw new AssertionError(result.failure().getMessage(), result.failure());
    }
    return result;
  }
}
