package dev.anabranch.cli.tool;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.testkit.bench.ScaleLoad;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "scale-load",
    description = "Run the workload cold through failovers, as one of several load generators.",
    footer = {
      "",
      "Examples:",
      "  anabranch scale-load --name a --address e1:7233,w1:7233 --rate-file rate --timeline a.jsonl"
    })
public final class ScaleLoadCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      required = true,
      description = "The task queue and the prefix of the workflow IDs. Use each name once.")
  private String name;

  @Option(
      names = "--address",
      split = ",",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The nodes of all sites.")
  private List<String> addresses;

  @Option(names = "--namespace", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private String namespace = LocalCluster.NAMESPACE;

  @Option(
      names = "--size",
      paramLabel = "N",
      description = "Workflows that get signals. Default: ${DEFAULT-VALUE}.")
  private int signalledWorkflowCount = 10_000;

  @Option(
      names = "--open-workflows",
      paramLabel = "N",
      description = "Further workflows, which stay idle. Default: ${DEFAULT-VALUE}.")
  private int idleWorkflowCount;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers, spread over all addresses. Default: ${DEFAULT-VALUE}.")
  private int workerCount = 300;

  @Option(
      names = "--rate-file",
      paramLabel = "FILE",
      required = true,
      description = "Holds the steps per second, and can change. \"finish\" checks every result.")
  private Path rateFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      required = true,
      description = "Gets one line of JSON per second.")
  private Path timelineFile;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (signalledWorkflowCount < 1 || idleWorkflowCount < 0 || workerCount < addresses.size()) {
      throw new ParameterException(
          command.commandLine(),
          "--size must be positive, --open-workflows not negative, and --workers at least the"
              + " number of addresses");
    }
    ScaleLoad.Totals totals =
        ScaleLoad.runLoad(
            new ScaleLoad.Options(
                name,
                namespace,
                addresses,
                signalledWorkflowCount,
                idleWorkflowCount,
                workerCount,
                rateFile,
                timelineFile),
            output::printProgress);
    output.print(totals, writer -> printTotals(totals, writer));
    return totals.failureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static void printTotals(ScaleLoad.Totals totals, PrintWriter writer) {
    writer.printf(
        "%d steps, %d repeated; %d signals without a step; %d workflows checked; %d failures%n",
        totals.stepCount(),
        totals.repeatedStepCount(),
        totals.pendingStepCount(),
        totals.checkedWorkflowCount(),
        totals.failureCount());
    totals.failures().forEach(writer::println);
  }
}
