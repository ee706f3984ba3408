package dev.anabranch.cli.tool;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.testkit.bench.queries.QueryBenchmark;
import dev.anabranch.testkit.bench.queries.QueryTiming;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "time-queries",
    description = "Fill an empty namespace with workflows, and time lists, counts and a batch.",
    footer = {"", "Examples:", "  anabranch time-queries --workflows 1000000"})
public final class TimeQueriesCommand implements Callable<Integer> {
  @Option(names = "--address", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private String address = "127.0.0.1:7233";

  @Option(names = "--namespace", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String namespace = LocalCluster.NAMESPACE;

  @Option(
      names = "--workflows",
      paramLabel = "N",
      required = true,
      description =
          "Workflows to start. They stay open, and a later run with the same N reuses them.")
  private int workflowCount;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      description = "How long each query is repeated. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    try (SiteClient client = new SiteClient(address, namespace)) {
      List<QueryTiming> timings =
          new QueryBenchmark(client, workflowCount, duration, output::printProgress).timeQueries();
      output.print(timings, writer -> printTimings(timings, writer));
    }
    return ExitCode.OK;
  }

  private static void printTimings(List<QueryTiming> timings, PrintWriter writer) {
    TextTable table =
        new TextTable("CALL", "SAMPLES", "FAILED", "MEDIAN MS", "MAX MS", "SIGNAL P99 MS");
    for (QueryTiming timing : timings) {
      table.addRow(
          timing.name(),
          timing.sampleCount(),
          timing.failureCount(),
          "%.1f".formatted(timing.medianMillis()),
          "%.1f".formatted(timing.maxMillis()),
          "%.1f".formatted(timing.signalP99Millis()));
    }
    writer.println();
    table.print(writer);
  }
}
