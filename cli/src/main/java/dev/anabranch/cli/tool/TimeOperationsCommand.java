package dev.anabranch.cli.tool;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.testkit.bench.operations.Operation;
import dev.anabranch.testkit.bench.operations.OperationBenchmark;
import dev.anabranch.testkit.bench.operations.OperationTiming;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "time-operations",
    description =
        "Time each client operation through the Java SDK, on one or more servers in turn.",
    footer = {
      "",
      "Examples:",
      "  anabranch time-operations --address 127.0.0.1:7233,127.0.0.1:8233",
      "  anabranch time-operations --operation signal,query --samples 500"
    })
public final class TimeOperationsCommand implements Callable<Integer> {
  @Option(
      names = "--address",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7233",
      description = "The Temporal-compatible servers to compare. Default: ${DEFAULT-VALUE}.")
  private List<String> addresses;

  @Option(names = "--namespace", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String namespace = LocalCluster.NAMESPACE;

  @Option(
      names = "--operation",
      split = ",",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: all.")
  private List<Operation> operations = List.of(Operation.values());

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "Samples of a small operation. A large one gets 3. Default: ${DEFAULT-VALUE}.")
  private int sampleCount = 100;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    List<OperationTiming> timings =
        OperationBenchmark.timeOperations(
            addresses, namespace, operations, sampleCount, output::printProgress);
    output.print(timings, writer -> printTimings(timings, writer));
    return ExitCode.OK;
  }

  private static void printTimings(List<OperationTiming> timings, PrintWriter writer) {
    TextTable table =
        new TextTable("OPERATION", "ADDRESS", "SAMPLES", "MEDIAN MS", "P99 MS", "MAX MS");
    for (OperationTiming timing : timings) {
      table.addRow(
          timing.operation(),
          timing.address(),
          timing.sampleCount(),
          "%.1f".formatted(timing.medianMillis()),
          "%.1f".formatted(timing.p99Millis()),
          "%.1f".formatted(timing.maxMillis()));
    }
    writer.println();
    table.print(writer);
  }
}
