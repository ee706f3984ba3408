package dev.anabranch.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.testkit.cluster.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a benchmark run.
 *
 * @param addresses one client and one worker connect to each
 * @param rates the steps per second of each phase, or 0 for a closed loop; if empty, a closed-loop
 *     phase finds the saturation throughput and one open-loop phase runs below it
 * @param concurrency the concurrent operations of closed-loop phases
 * @param size the workload's size parameter, or 0 for its default; see {@link WorkloadKind}
 * @param phasesPerRate the consecutive phases at each rate, between which the load continues
 * @param serverPids the processes whose CPU time is reported, by the name of their group
 * @param activeNodes the local processes whose storage work is reported
 * @param maxP99 if set, the phases search for the highest rate that holds this step latency
 * @param saturates whether closed-loop phases at the end search for the highest throughput
 * @param progressTimeout the run fails after this time without a step, accepted call or result
 * @param timelineFile if set, receives the latency of each second
 */
public record BenchOptions(
    List<String> addresses,
    String namespace,
    WorkloadKind workload,
    Driver driver,
    List<Double> rates,
    int concurrency,
    int size,
    Duration warmUp,
    Duration duration,
    int phasesPerRate,
    int pollerCount,
    Cold cold,
    Background background,
    Map<String, List<Long>> serverPids,
    List<ClusterStatus.Node> activeNodes,
    @Nullable Duration maxP99,
    boolean saturates,
    Duration progressTimeout,
    @Nullable Path timelineFile) {

  /** The poller count that leaves all options of SDK workers at their defaults. */
  static final int SDK_DEFAULT_POLLERS = 0;

  /** The implementation of the workers. */
  public enum Driver {
    SDK,
    /** SDK workers that start with the poller count, and then follow the server's suggestions. */
    AUTOSCALING,
    PROTOCOL
  }

  /**
   * The parameters of the cold workload.
   *
   * @param meanEventCount the mean length of a history
   * @param workerCacheSize if positive, the workflows that each worker caches, with no forced
   *     misses
   * @param populationFile if set, the workflows stay open after the run and are listed in this
   *     file, and a run that finds the file continues with them
   * @param completesPopulation whether the run completes and checks those workflows instead
   */
  public record Cold(
      int meanEventCount,
      int workerCacheSize,
      @Nullable Path populationFile,
      boolean completesPopulation) {
    public Cold {
      checkArgument(
          !completesPopulation || populationFile != null,
          "completing a population requires its file");
      checkArgument(
          workerCacheSize >= 0, "the worker cache size must not be negative: %s", workerCacheSize);
      checkArgument(
          meanEventCount >= 10 && meanEventCount <= 10_000,
          "the mean history must have 10 to 10000 events: %s",
          meanEventCount);
    }
  }

  /**
   * What a large deployment has besides its load.
   *
   * @param openWorkflowCount workflows to create first, which then stay open and idle
   * @param fleetSize if positive, this many protocol workers with a connection each replace the one
   *     worker per address
   * @param fleetAddresses the addresses that those workers connect to, which can include standby
   *     sites
   * @param sharedQueue if set, the task queue, which other load generators also serve
   */
  public record Background(
      int openWorkflowCount,
      int fleetSize,
      List<String> fleetAddresses,
      @Nullable String sharedQueue) {
    public Background {
      checkArgument(
          openWorkflowCount >= 0,
          "the open workflow count must not be negative: %s",
          openWorkflowCount);
      checkArgument(fleetSize >= 0, "the worker count must not be negative: %s", fleetSize);
    }
  }

  public BenchOptions {
    checkArgument(!addresses.isEmpty(), "no address is given");
    checkArgument(
        rates.stream().allMatch(rate -> rate >= 0), "rates must not be negative: %s", rates);
    checkArgument(concurrency > 0, "concurrency must be positive: %s", concurrency);
    checkArgument(
        cold.populationFile() == null || workload == WorkloadKind.COLD,
        "a population file requires the workload cold, not %s",
        workload);
    checkArgument(
        background.sharedQueue() == null || workload == WorkloadKind.WARM,
        "a shared queue requires the workload warm, not %s",
        workload);
    checkArgument(
        maxP99 == null || phasesPerRate == 1,
        "a search has one phase per rate, not %s",
        phasesPerRate);
    checkArgument(
        !saturates || (workload != WorkloadKind.TIMERS && workload != WorkloadKind.BURST),
        "the workload %s has no saturation throughput",
        workload);
    checkArgument(
        progressTimeout.isPositive(), "the progress timeout must be positive: %s", progressTimeout);
    checkArgument(size >= 0, "size must not be negative: %s", size);
    checkArgument(duration.isPositive(), "duration must be positive: %s", duration);
    checkArgument(phasesPerRate > 0, "the phase count must be positive: %s", phasesPerRate);
    checkArgument(
        pollerCount >= 2 || (pollerCount == SDK_DEFAULT_POLLERS && driver != Driver.PROTOCOL),
        "the poller count must be at least 2, or 0 with SDK workers: %s",
        pollerCount);
    checkArgument(
        pollerCount != SDK_DEFAULT_POLLERS || cold.workerCacheSize() == 0,
        "a poller count of 0 keeps the SDK's cache size, so it excludes a worker cache size: %s",
        cold.workerCacheSize());
  }

  int getSizeOrDefault() {
    return size == 0 ? workload.getDefaultSize() : size;
  }
}
