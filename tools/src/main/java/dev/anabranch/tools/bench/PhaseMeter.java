package dev.anabranch.tools.bench;

import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.tools.client.LatencySummary;
import dev.anabranch.tools.client.SiteClient;
import dev.anabranch.tools.cluster.Polling;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** Measures throughput, latency, replication lag and CPU time while load is running. */
final class PhaseMeter {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final StepLedger ledger;
  private final ScriptClient client;
  private final SiteClient site;
  private final CacheMissCounter missCounter;
  private final Map<String, List<Long>> pidsByGroup;

  PhaseMeter(
      StepLedger ledger,
      ScriptClient client,
      SiteClient site,
      CacheMissCounter missCounter,
      Map<String, List<Long>> serverPids) {
    this.ledger = ledger;
    this.client = client;
    this.site = site;
    this.missCounter = missCounter;
    pidsByGroup = new LinkedHashMap<>(serverPids);
    pidsByGroup.put("load-generator", List.of(ProcessHandle.current().pid()));
    // Fails before the run if a process does not exist.
    pidsByGroup.values().forEach(PhaseMeter::readCpuNanos);
  }

  BenchReport.Phase measurePhase(double offeredStepsPerSecond, Duration duration)
      throws IOException {
    long endNanos = System.nanoTime() + duration.toNanos();
    return measurePhase(offeredStepsPerSecond, () -> System.nanoTime() - endNanos >= 0);
  }

  /** Measures from now until {@code isOver} returns true. */
  BenchReport.Phase measurePhase(double offeredStepsPerSecond, BooleanSupplier isOver)
      throws IOException {
    ledger.takeStepLatencyMicros();
    client.takeCallLatencyMicros();
    missCounter.takeSummary();
    Map<String, Long> cpuByGroup = new LinkedHashMap<>();
    pidsByGroup.forEach((group, pids) -> cpuByGroup.put(group, readCpuNanos(pids)));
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
    pidsByGroup.forEach(
        (group, pids) ->
            cpuByGroup.merge(
                group, readCpuNanos(pids), (start, end) -> (end - start) / 1000 / stepCount));
    return new BenchReport.Phase(
        offeredStepsPerSecond,
        stepMicros.getTotalCount() / seconds,
        callMicros.getTotalCount() / seconds,
        LatencySummary.summarizeMicros(stepMicros),
        LatencySummary.summarizeMicros(callMicros),
        LatencySummary.summarizeMicros(lagMicros),
        missCounter.takeSummary(),
        cpuByGroup);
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

  private static long readCpuNanos(List<Long> pids) {
    long totalNanos = 0;
    for (long pid : pids) {
      totalNanos +=
          ProcessHandle.of(pid)
              .flatMap(process -> process.info().totalCpuDuration())
              .orElseThrow(() -> new IllegalArgumentException("no process has the PID " + pid))
              .toNanos();
    }
    return totalNanos;
  }
}
