package dev.anabranch.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.testkit.client.ReportPages;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "steps",
    description = "List the steps that ran, or may have run, more than once.",
    footer = {
      "",
      "Examples:",
      "  anabranch rollback steps --since 2h",
      "  anabranch rollback steps --activity-type ChargeCard --csv > charges.csv"
    })
final class RepeatedStepsCommand implements Runnable {
  @Option(names = "--workflow-id", paramLabel = "ID", description = "Only this workflow.")
  private String workflowId = "";

  @Option(names = "--activity-type", paramLabel = "TYPE", description = "Only steps of this type.")
  private String activityType = "";

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description = "Only workflows that had a rollback or an activity timeout within this time.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--csv",
      description = "Print CSV. Reasons why it is incomplete go to standard error.")
  private boolean csv;

  @Mixin private ReportNamespaces namespaces;
  @Mixin private AdminOptions admin;
  @Spec private CommandSpec command;

  @Override
  public void run() {
    checkArgument(!(csv && admin.isJson()), "--csv and --json are mutually exclusive");
    ListRepeatedStepsResponse report = admin.openStub(this::readReport);
    if (!csv) {
      admin.printResult(report, RepeatedStepsPrinter::printTable);
      return;
    }
    admin.printResult(report, RepeatedStepsPrinter::printCsv);
    GapPrinter.printReasons(
        RepeatedStepsPrinter.listOmissions(report), command.commandLine().getErr());
  }

  private ListRepeatedStepsResponse readReport(AdminServiceBlockingStub stub) {
    ListRepeatedStepsRequest.Builder firstRequest =
        ListRepeatedStepsRequest.newBuilder().setWorkflowId(workflowId);

    if (maxAge != null) {
      firstRequest.setSinceTime(
          Timestamps.fromMillis(Math.max(0, System.currentTimeMillis() - maxAge.toMillis())));
    }
    ListRepeatedStepsResponse.Builder report = ListRepeatedStepsResponse.newBuilder();
    namespaces.mergeReports(
        stub,
        report,
        name ->
            ReportPages.readRepeatedSteps(
                firstRequest.setNamespace(name).build(),
                request ->
                    stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).listRepeatedSteps(request)));
    List<RepeatedStep> steps =
        report.getStepsList().stream()
            .filter(step -> activityType.isEmpty() || activityType.equals(step.getActivityType()))
            .sorted(
                Comparator.comparing(
                    step -> step.getExecutions(0).getStartTime(), Timestamps.comparator()))
            .toList();
    return report.clearSteps().addAllSteps(steps).build();
  }
}
