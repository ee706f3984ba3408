package dev.anabranch.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.ClusterStatus;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** Measures throughput, latency, replication lag and CPU time while load is running. */
final class PhaseMeter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final StepLedger ledger;
  private final ScriptClient client;
  private final SiteClient site;
  private final List<ClusterStatus.Node> activeNodes;
  private final CacheMissCounter missCounter;
  private final Map<String, List<Long>> pidsByGroup;
  private final List<BenchReport.Phase> completedPhases = new CopyOnWriteArrayList<>();

  PhaseMeter(
      StepLedger ledger,
      ScriptClient client,
      SiteClient site,
      CacheMissCounter missCounter,
      BenchOptions options) {
    this.activeNodes = options.activeNodes();
    this.ledger = ledger;
    this.client = client;
    this.site = site;
    this.missCounter = missCounter;
    pidsByGroup = new LinkedHashMap<>(options.serverPids());
    pidsByGroup.put("load-generator", List.of(ProcessHandle.current().pid()));
    for (long pid : Iterables.concat(pidsByGroup.values())) {
      checkArgument(ProcessHandle.of(pid).isPresent(), "no process has the PID %s", pid);
    }
  }

  BenchReport.Phase measurePhase(double offeredStepsPerSecond, Duration duration)
      throws IOException {
    // A thread dump pauses its node, which would add to the latency of an open loop.
    AllocationMeter allocationMeter =
        new AllocationMeter(offeredStepsPerSecond == 0 ? activeNodes : List.of(), ledger);
    long endNanos = System.nanoTime() + duration.toNanos();
    return measurePhase(
        offeredStepsPerSecond, () -> System.nanoTime() - endNanos >= 0, allocationMeter);
  }

  /** Measures from now until {@code isOver} returns true. */
  BenchReport.Phase measurePhase(double offeredStepsPerSecond, BooleanSupplier isOver)
      throws IOException {
    return measurePhase(offeredStepsPerSecond, isOver, new AllocationMeter(List.of(), ledger));
  }

  private BenchReport.Phase measurePhase(
      double offeredStepsPerSecond, BooleanSupplier isOver, AllocationMeter allocationMeter)
      throws IOException {
    StorageMeter storageMeter = new StorageMeter(activeNodes);
    ledger.takeStepLatencyMicros();
    client.takeRefusedCallCount();
    client.takeCallLatencyMicros();
    missCounter.takeSummary();
    Map<Long, Long> initialCpuNanos =
        Maps.toMap(Iterables.concat(pidsByGroup.values()), PhaseMeter::readCpuNanos);
    Map<String, ThreadCpuMeter> threadMeters = new LinkedHashMap<>();
    pidsByGroup.forEach((group, pids) -> threadMeters.put(group, new ThreadCpuMeter(pids)));
    StealMeter stealMeter = new StealMeter();
    Histogram lagMicros = new Histogram(3);
    long startNanos = System.nanoTime();
    do {
      Polling.sleepFor(SAMPLE_INTERVAL);
      sampleLag(lagMicros);
    } while (!isOver.getAsBoolean());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Histogram stepMicros = ledger.takeStepLatencyMicros();
    Histogram callMicros = client.takeCallLatencyMicros();
    long stepCount = Math.max(1, stepMicros.getTotalCount());
    Map<String, Long> cpuByGroup = new LinkedHashMap<>();
    pidsByGroup.forEach(
        (group, pids) -> {
          long cpuNanos =
              pids.stream()
                  .mapToLong(
                      pid -> Math.max(0, readCpuNanos(pid) - initialCpuNanos.getOrDefault(pid, 0L)))
                  .sum();
          cpuByGroup.put(group, cpuNanos / 1000 / stepCount);
        });
    long generatorPid = ProcessHandle.current().pid();
    long generatorNanos =
        readCpuNanos(generatorPid) - initialCpuNanos.getOrDefault(generatorPid, 0L);
    BenchReport.Phase phase =
        new BenchReport.Phase(
            offeredStepsPerSecond,
            stepMicros.getTotalCount() / seconds,
            callMicros.getTotalCount() / seconds,
            client.takeRefusedCallCount() / seconds,
            LatencySummary.summarizeMicros(stepMicros),
            LatencySummary.summarizeMicros(callMicros),
            LatencySummary.summarizeMicros(lagMicros),
            missCounter.takeSummary(),
            cpuByGroup,
            new LinkedHashMap<>(
                Maps.transformValues(threadMeters, meter -> meter.computeMicrosPerStep(stepCount))),
            stealMeter.computeStolenShares(pidsByGroup),
            new BenchReport.GeneratorCpu(
                generatorNanos / 1e9 / seconds, Runtime.getRuntime().availableProcessors()),
            storageMeter.computeCostPerStep(stepCount),
            // Last, because the load continues during the thread dumps.
            allocationMeter.computeBytesPerStep());
    completedPhases.add(phase);
    return phase;
  }

  List<BenchReport.Phase> getCompletedPhases() {
    return List.copyOf(completedPhases);
  }

  private void sampleLag(Histogram lagMicros) {
    try {
      site.describeNamespace().getLagsList().stream()
          .mapToLong(PeerLag::getAgeMillis)
          .max()
          .ifPresent(ageMillis -> lagMicros.recordValue(Math.max(0, ageMillis) * 1000));
    } catch (StatusRuntimeException _) {
      // Other servers have no AdminService. The report then has no lag samples.
    }
  }

  /** Returns 0 for a process that has exited. */
  private static long readCpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElse(Duration.ZERO)
        .toNanos();
  }
}
