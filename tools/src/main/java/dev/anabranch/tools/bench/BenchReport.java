package dev.anabranch.tools.bench;

import dev.anabranch.tools.client.LatencySummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a benchmark run.
 *
 * @param failureCount wrong results and calls that failed despite the SDK's retries
 * @param failures descriptions of the first few of them
 */
public record BenchReport(
    String workload,
    String driver,
    List<Phase> phases,
    long checkedWorkflowCount,
    long repeatedStepCount,
    long failureCount,
    List<String> failures) {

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
      @Nullable Storage storagePerStep) {}

  /**
   * The work of the active site's storage.
   *
   * @param diskReadCount the read requests of the whole machine
   */
  public record Storage(
      double loadCount, double diskReadCount, double readBytes, double writtenBytes) {}

  /**
   * The effect of the workers' caches.
   *
   * @param missRatio the share of workflow tasks for which a worker replayed the history
   * @param meanEventCount the mean length of those histories
   */
  public record WorkerCache(double missRatio, double meanEventCount) {}
}
