package dev.anabranch.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.anabranch.simulator.Coverage;
import dev.anabranch.simulator.RandomSimulation;
import dev.anabranch.simulator.SeedResult;
import dev.anabranch.simulator.SeedRunner;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs random simulations. Exit code 1 reports a failed seed. */
@Command(
    name = "simulate",
    description = "Run whole deployments under random faults in virtual time, and check them.",
    footer = {
      "",
      "Examples:",
      "  anabranch simulate --seeds 1000",
      "  anabranch simulate --first-seed 417 --seeds 1 --log debug"
    })
final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_SEED_COUNT = 1000;

  @Mixin private OutputOptions output;

  @Option(names = "--seeds", paramLabel = "N", description = "Number of seeds. Default: 100.")
  private long seedCount = 100;

  @Option(names = "--first-seed", paramLabel = "S", description = "First seed. Default: 1.")
  private long firstSeed = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds that run at once. Default: one per processor.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Start no seed after this many have failed. Default: 1.")
  private int maxFailureCount = 1;

  @Option(
      names = "--log",
      paramLabel = "LEVEL",
      description = "Print the log of a single seed: info for faults, debug for calls and commits.")
  private @Nullable Level logLevel;

  private final Coverage coverage = new Coverage();
  private final List<Long> failedSeeds = new ArrayList<>();
  private long finishedSeedCount;
  private long traceHash;

  /** {@code traceHash} is equal whenever the same seeds run on the same code. */
  record Summary(
      long seedCount, List<Long> failedSeeds, String traceHash, Map<String, Long> counts) {}

  @Override
  public Integer call() {
    checkArgument(seedCount > 0, "--seeds must be positive: %s", seedCount);
    checkArgument(threadCount > 0, "--threads must be positive: %s", threadCount);
    checkArgument(maxFailureCount > 0, "--max-failures must be positive: %s", maxFailureCount);
    checkArgument(logLevel == null || seedCount == 1, "--log needs --seeds 1, not %s", seedCount);
    SeedRunner.runSeeds(firstSeed, seedCount, threadCount, this::runSeed, this::recordResult);
    Summary summary =
        new Summary(
            finishedSeedCount,
            failedSeeds.stream().sorted().toList(),
            Long.toHexString(traceHash),
            coverage.getCounts());
    output.print(summary, writer -> printSummary(summary, writer));
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private SeedResult runSeed(long seed) {
    RandomSimulation simulation = new RandomSimulation(seed);
    if (logLevel != null) {
      simulation.getLog().setOutput(logLevel, output::printProgress);
    }
    return simulation.run();
  }

  private boolean recordResult(SeedResult result) {
    finishedSeedCount++;
    traceHash += result.traceHash();
    coverage.addCounts(result.coverage());
    Throwable failure = result.failure();
    if (failure != null) {
      failedSeeds.add(result.seed());
      output.printProgress("FAILED " + failure.getMessage());
      if (failure.getCause() != null) {
        output.printProgress(Throwables.getStackTraceAsString(failure.getCause()).stripTrailing());
      }
      output.printProgress(
          "Replay: anabranch simulate --first-seed %d --seeds 1 --log debug"
              .formatted(result.seed()));
    }
    if (finishedSeedCount % PROGRESS_SEED_COUNT == 0) {
      output.printProgress(finishedSeedCount + " seeds run, " + failedSeeds.size() + " failed");
    }
    return failedSeeds.size() < maxFailureCount;
  }

  private static void printSummary(Summary summary, PrintWriter writer) {
    TextTable table = new TextTable("EXERCISED", "COUNT");
    summary.counts().forEach(table::addRow);
    table.print(writer);
    writer.printf(
        "%d seeds run, %d failed, trace hash %s%n",
        summary.seedCount(), summary.failedSeeds().size(), summary.traceHash());
  }
}
