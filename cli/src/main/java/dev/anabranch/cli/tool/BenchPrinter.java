package dev.anabranch.cli.tool;

import dev.anabranch.cli.TextTable;
import dev.anabranch.testkit.bench.BenchReport;
import dev.anabranch.testkit.client.LatencySummary;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Prints a benchmark report as text. */
final class BenchPrinter {
  private static final int MAX_PRINTED_POOL_COUNT = 8;

  private BenchPrinter() {}

  static void printReport(BenchReport report, PrintWriter writer) {
    for (BenchReport.Phase phase : report.phases()) {
      long offeredRate = Math.round(phase.offeredStepsPerSecond());
      writer.println();
      TextTable table =
          new TextTable(
              "Load", offeredRate == 0 ? "closed loop" : offeredRate + " steps/s offered");
      table.addRow("Throughput", Math.round(phase.stepsPerSecond()) + " steps/s");
      if (phase.refusalsPerSecond() > 0) {
        table.addRow(
            "Refused starts and signals", (long) Math.ceil(phase.refusalsPerSecond()) + "/s");
      }
      addLatencyRow(table, "Step latency", phase.stepLatency());
      addLatencyRow(table, "Start or signal latency", phase.callLatency());
      addLatencyRow(table, "Replication lag", phase.replicationLag());
      if (phase.workerCache().missRatio() > 0) {
        table.addRow(
            "Worker cache misses",
            "%d%% of workflow tasks, %d events each"
                .formatted(
                    Math.round(100 * phase.workerCache().missRatio()),
                    Math.round(phase.workerCache().meanEventCount())));
      }
      phase
          .cpuMicrosPerStep()
          .forEach(
              (group, micros) ->
                  table.addRow(
                      "CPU per step, " + group, micros + " us" + formatThreadPools(phase, group)));
      addResourceRows(table, phase);
      BenchReport.Storage storage = phase.storagePerStep();
      if (storage != null) {
        table.addRow(
            "Storage per step, active",
            String.format(
                Locale.ROOT,
                "%.2f loads, %.2f disk reads, %.1f KB read, %.1f KB written (%.1f per replica)",
                storage.loadCount(),
                storage.diskReadCount(),
                storage.readBytes() / 1000,
                storage.writtenBytes() / 1000,
                storage.writtenBytesPerReplica() / 1000));
      }
      table.print(writer);
    }
    writer.printf(
        "%n%d workflow results checked, %d failures, %d steps repeated%n",
        report.checkedWorkflowCount(), report.failureCount(), report.repeatedStepCount());
    BenchReport.Repeats repeats = report.repeats();
    if (repeats != null) {
      writer.printf(
          "Repeats: %d of saved steps, %d after timeouts, %d of completed or refused workflows%n",
          repeats.savedCount(), repeats.timeoutCount(), repeats.untrackedCount());
    }
    report.failures().forEach(failure -> writer.println("  " + failure));
  }

  private static String formatThreadPools(BenchReport.Phase phase, String group) {
    Map<String, Long> microsByPool = phase.threadCpuMicrosPerStep().getOrDefault(group, Map.of());
    return microsByPool.isEmpty()
        ? ""
        : microsByPool.entrySet().stream()
            .limit(MAX_PRINTED_POOL_COUNT)
            .map(pool -> pool.getKey() + " " + pool.getValue())
            .collect(Collectors.joining(", ", " (", ")"));
  }

  private static void addResourceRows(TextTable table, BenchReport.Phase phase) {
    BenchReport.GeneratorCpu generator = phase.generatorCpu();
    table.addRow(
        "Load generator CPU",
        String.format(
            Locale.ROOT,
            "%.2f of %d cores",
            generator.usedCoreCount(),
            generator.allowedCoreCount()));
    phase
        .stolenCpuShare()
        .forEach(
            (group, share) ->
                table.addRow(
                    "Stolen CPU time, " + group,
                    String.format(Locale.ROOT, "%.1f%%", 100 * share)));
    Long allocatedBytes = phase.allocatedBytesPerStep();
    if (allocatedBytes != null) {
      table.addRow("Allocated per step, active", allocatedBytes / 1000 + " KB");
    }
  }

  private static void addLatencyRow(TextTable table, String label, LatencySummary latency) {
    if (latency.count() > 0) {
      table.addRow(label, latency.formatPercentiles());
    }
  }
}
