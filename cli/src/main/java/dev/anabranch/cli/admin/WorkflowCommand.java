package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.AdminOptions.CALL_TIMEOUT;

import dev.anabranch.cli.TextTable;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.ListBatchFailuresRequest;
import dev.anabranch.protocol.admin.ListBatchFailuresResponse;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.admin.RetryStepsRequest;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.BatchFailure;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.RetryStepsResponse;
import java.io.PrintWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code workflow} commands. The {@code temporal} CLI does everything else with workflows. */
@Command(
    name = "workflow",
    description =
        "Show a workflow's history tree, pause workflows, and retry steps after a site failure.",
    subcommands = {
      WorkflowCommand.BranchesCommand.class,
      WorkflowCommand.RetryStepsCommand.class,
      PauseCommand.Pause.class,
      PauseCommand.Unpause.class,
      WorkflowCommand.BatchFailuresCommand.class
    })
public final class WorkflowCommand {
  private WorkflowCommand() {}

  @Command(
      name = "branches",
      description = "Draw the history tree of a workflow ID, or print one branch's events.",
      footer = {
        "",
        "Examples:",
        "  anabranch workflow branches shipment-17",
        "  anabranch workflow branches shipment-17 --show 10:5120"
      })
  static final class BranchesCommand implements Runnable {
    private static final Pattern TRANSITION_ID = Pattern.compile("(\\d{1,18}):(\\d{1,18})");

    @Parameters(paramLabel = "ID", description = "The workflow ID.")
    private String workflowId;

    @Option(
        names = "--show",
        paramLabel = "TIP",
        description = "Print the events of the branch that ends at this tip of the tree.")
    private String tip = "";

    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      if (!tip.isEmpty()) {
        admin.printResult(admin.openStub(this::readBranch), BranchTreePrinter::printEvents);
        return;
      }
      DescribeBranchesRequest request =
          DescribeBranchesRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setWorkflowId(workflowId)
              .build();
      admin.callAndPrint(stub -> stub.describeBranches(request), BranchTreePrinter::printTree);
    }

    private ReadBranchResponse readBranch(AdminServiceBlockingStub stub) {
      ReadBranchRequest.Builder request =
          ReadBranchRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setWorkflowId(workflowId)
              .setTipId(parseTip());
      ReadBranchResponse.Builder allPages =
          ReadBranchResponse.newBuilder().setTipId(request.getTipId());
      while (true) {
        ReadBranchResponse page = stub.withDeadlineAfter(CALL_TIMEOUT).readBranch(request.build());
        allPages.addAllEvents(page.getEventsList());
        if (!page.hasNextAfterId()) {
          return allPages.build();
        }
        request.setAfterId(page.getNextAfterId());
      }
    }

    private TransitionId parseTip() {
      Matcher matcher = TRANSITION_ID.matcher(tip);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("--show must be VERSION:SEQUENCE, not '" + tip + "'");
      }
      return TransitionId.newBuilder()
          .setFailoverVersion(Long.parseLong(matcher.group(1)))
          .setOriginSequence(Long.parseLong(matcher.group(2)))
          .build();
    }
  }

  @Command(
      name = "retry-steps",
      description = {
        "Retry the running activities that a former active site started, before they time out.",
        "One that cannot be retried times out at once.",
        "Use it only when that site's workers are gone. Call the active site."
      },
      footer = {"", "Example:", "  anabranch workflow retry-steps --started-at east --dry-run"})
  static final class RetryStepsCommand implements Runnable {
    @Option(
        names = "--started-at",
        required = true,
        paramLabel = "SITE",
        description = "The former active site.")
    private String site;

    @Option(names = "--activity-type", paramLabel = "TYPE", description = "Only this type.")
    private String activityType = "";

    @Option(names = "--dry-run", description = "Count the steps without retrying them.")
    private boolean dryRun;

    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      admin.printResult(
          admin.openStub(this::retryAllPages),
          (result, output) ->
              output.printf(
                  "%s %d steps.%n", dryRun ? "Would retry" : "Retried", result.getStepCount()));
    }

    private RetryStepsResponse retryAllPages(AdminServiceBlockingStub stub) {
      RetryStepsRequest.Builder request =
          RetryStepsRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setStartedAtSite(site)
              .setActivityType(activityType)
              .setDryRun(dryRun);
      long stepCount = 0;
      do {
        RetryStepsResponse page = stub.withDeadlineAfter(CALL_TIMEOUT).retrySteps(request.build());
        stepCount += page.getStepCount();
        request.setPageToken(page.getNextPageToken());
      } while (!request.getPageToken().isEmpty());
      return RetryStepsResponse.newBuilder().setStepCount(stepCount).build();
    }
  }

  @Command(
      name = "batch-failures",
      description =
          "List the first workflows that a batch operation could not change, with the reasons.")
  static final class BatchFailuresCommand implements Runnable {
    @Parameters(paramLabel = "JOB", description = "The job ID of the batch operation.")
    private String jobId;

    @Mixin private NamespaceOption namespace;
    @Mixin private AdminOptions admin;

    @Override
    public void run() {
      var request =
          ListBatchFailuresRequest.newBuilder().setNamespace(namespace.getName()).setJobId(jobId);
      admin.callAndPrint(
          stub -> stub.listBatchFailures(request.build()), BatchFailuresCommand::printFailures);
    }

    private static void printFailures(ListBatchFailuresResponse response, PrintWriter output) {
      TextTable table = new TextTable("WORKFLOW ID", "RUN ID", "REASON");
      for (BatchFailure failure : response.getFailuresList()) {
        table.addRow(
            failure.getExecution().getWorkflowId(),
            failure.getExecution().getRunId(),
            failure.getReason());
      }
      table.print(output);
      output.printf(
          "Listed %d of %d failures.%n", response.getFailuresCount(), response.getFailedCount());
    }
  }
}
