package dev.anabranch.cli.tool;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import dev.anabranch.cli.admin.BranchTreePrinter;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.client.RollbackTotals;
import dev.anabranch.testkit.demo.Demo;
import dev.anabranch.testkit.demo.DemoReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Run shipments on three local sites, kill the active one, and check the results.")
public final class DemoCommand implements Callable<Integer> {
  @Option(names = "--shipments", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int shipmentCount = 210;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keep the data here, for 'cluster up'. Default: a temporary directory.")
  private @Nullable Path directory;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: free ports.")
  private int basePort;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    checkArgument(shipmentCount > 0, "--shipments is %s, expected at least 1", shipmentCount);
    WorkDirectory workDirectory = WorkDirectory.create(directory, "demo");
    ProgressLog log = new ProgressLog(output::printProgress);
    DemoReport report = Demo.runDemo(workDirectory.path(), basePort, shipmentCount, log);
    output.print(report, writer -> printReport(report, writer));
    if (!report.failures().isEmpty()) {
      return ExitCode.SOFTWARE;
    }
    workDirectory.deleteIfTemporary();
    return ExitCode.OK;
  }

  private static void printReport(DemoReport report, PrintWriter writer) {
    RollbackTotals rollbacks = report.rollbacks();
    writer.println();
    TextTable table = new TextTable("Events stranded", Long.toString(report.strandedEventCount()));
    table.addRow(
        "Events rolled back",
        rollbacks.eventCount() + ", in " + rollbacks.workflowCount() + " forked histories");
    table.addRow("Signals re-injected", rollbacks.reinjectedInputCount());
    table.addRow(
        "Steps repeated",
        "%d of %d; each had its idempotency key"
            .formatted(report.repeatedStepCount(), report.stepCount()));
    table.addRow(
        "Payments repeated",
        "%d of %d; these steps have multi-site durability"
            .formatted(report.repeatedPaymentCount(), report.paymentCount()));
    table.addRow(
        "Shipments canceled",
        report.canceledShipmentCount() + " more; no acknowledged cancellation rolled back");
    table.print(writer);
    writer.printf("%nThe history tree of %s:%n", report.forkedWorkflowId());
    BranchTreePrinter.printTree(report.forkedHistory(), writer);
    writer.println();
    if (report.failures().isEmpty()) {
      writer.printf(
          "PASSED: all %d shipments have the right result, each of the %d accepted signals%n"
              + "arrived once, and the histories are identical at the three sites.%n",
          report.shipmentCount(), report.signalCount());
    }
    report.failures().forEach(failure -> writer.println("FAILED: " + failure));
  }
}
