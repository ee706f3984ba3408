package dev.anabranch.cli.admin;

import dev.anabranch.cli.admin.UpgradeChecker.Finding;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code upgrade} commands. */
@Command(
    name = "upgrade",
    description = "Check a deployment of an earlier release before its upgrade.",
    subcommands = UpgradeCommand.CheckCommand.class)
public final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "check",
      description =
          "List what an upgrade of the site would drop. It changes nothing, and exits with 1 if the upgrade should wait.",
      footer = {"", "Example:", "  anabranch upgrade check --address east.example.com:7233"})
  static final class CheckCommand implements Callable<Integer> {
    @Option(
        names = "--offline",
        description =
            "All sites will be stopped and upgraded together, which any earlier release allows.")
    private boolean isOffline;

    @Mixin private AdminOptions admin;

    record Report(boolean ready, List<Finding> findings) {}

    @Override
    public Integer call() {
      List<Finding> findings = admin.openStub(stub -> UpgradeChecker.checkSite(stub, isOffline));
      Report report = new Report(findings.isEmpty(), findings);
      admin.printResult(report, CheckCommand::printReport);
      return report.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static void printReport(Report report, PrintWriter output) {
      for (Finding finding : report.findings()) {
        output.printf(
            "BLOCKING: namespace %s%s: %s%n",
            finding.namespace(),
            finding.workflowId().isEmpty() ? "" : ", workflow " + finding.workflowId(),
            finding.description());
      }
      output.println(
          report.ready()
              ? "This site is ready for the upgrade."
              : "This site is not ready for the upgrade.");
    }
  }
}
