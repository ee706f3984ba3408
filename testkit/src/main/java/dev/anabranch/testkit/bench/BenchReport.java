package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.LatencySummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark run.
 *
 * @param repeats null if the workers do not observe the acknowledgements of all steps
 * @param failureCount wrong results and calls that failed despite the SDK's retries
 * @param failures descriptions of the first few of them
 */
public record BenchReport(
    String workload,
    String driver,
    List<Phase> phases,
    long checkedWorkflowCount,
    long repeatedStepCount,
    @Nullable Repeats repeats,
    long failureCount,
    List<String> failures) {

  /**
   * The repeated steps by cause.
   *
   * @param savedCount the server had acknowledged the result of an earlier attempt
   * @param timeoutCount it had not, so an attempt has timed out
   * @param untrackedCount the workflow had been completed or refused, so the cause is unknown
   */
  public record Repeats(long savedCount, long timeoutCount, long untrackedCount) {}

  /**
   * One measurement interval.
   *
   * @param offeredStepsPerSecond 0 in a closed-loop phase
   * @param refusalsPerSecond starts and signals that were refused because of overload
   * @param stepLatency from the return of the previous step, or else from the intended time of the
   *     start, signal or timer, to the start of the step
   * @param callLatency from the intended time of a start or signal to its acknowledgement
   * @param replicationLag the age of the oldest entry that a standby site lacks, sampled
   * @param cpuMicrosPerStep by process group; "load-generator" is this process
   * @param threadCpuMicrosPerStep by process group and thread pool
   * @param stolenCpuShare by process group, of the time of the cores on which it may run
   * @param allocatedBytesPerStep on the heaps of the active site; only in a closed-loop phase
   */
  public record Phase(
      double offeredStepsPerSecond,
      double stepsPerSecond,
      double callsPerSecond,
      double refusalsPerSecond,
      LatencySummary stepLatency,
      LatencySummary callLatency,
      LatencySummary replicationLag,
      WorkerCache workerCache,
      Map<String, Long> cpuMicrosPerStep,
      Map<String, Map<String, Long>> threadCpuMicrosPerStep,
      Map<String, Double> stolenCpuShare,
      GeneratorCpu generatorCpu,
      @Nullable Storage storagePerStep,
      @Nullable Long allocatedBytesPerStep) {}

  /** The mean number of cores that this process used, and the number on which it may run. */
  public record GeneratorCpu(double usedCoreCount, int allowedCoreCount) {}

  /**
   * The work of the active site's storage.
   *
   * @param diskReadCount the read requests of the whole machine
   */
  public record Storage(
      double loadCount,
      double diskReadCount,
      double readBytes,
      double writtenBytes,
      double writtenBytesPerReplica) {}

  /**
   * The effect of the workers' caches.
   *
   * @param missRatio the share of workflow tasks for which a worker replayed the history
   * @param meanEventCount the mean length of those histories
   */
  public record WorkerCache(double missRatio, double meanEventCount) {}
}
