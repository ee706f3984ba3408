package dev.anabranch.cli.admin;

import static java.util.Objects.requireNonNullElse;

import dev.anabranch.protocol.admin.RemoveArchivedRunsRequest;
import dev.anabranch.protocol.admin.RemoveArchivedRunsResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code archive} commands. */
@Command(
    name = "archive",
    description = "Remove workflows from a namespace's archive of closed runs.",
    subcommands = ArchiveCommand.RemoveCommand.class)
public final class ArchiveCommand {
  private ArchiveCommand() {}

  @Command(
      name = "remove",
      description = {
        "Erase the archived runs of a workflow ID. Call the active site.",
        "The runs must have been deleted, by retention or by 'temporal workflow delete'."
      },
      footer = {"", "Example:", "  anabranch archive remove shipment-17 -n shipments"})
  static final class RemoveCommand implements Callable<Integer> {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    @Parameters(paramLabel = "WORKFLOW_ID", description = "The workflow ID.")
    private String workflowId;

    @Option(
        names = {"-n", "--namespace"},
        paramLabel = "NAME",
        description = "Default: default.")
    private String namespace = "default";

    @Option(names = "--run-id", paramLabel = "ID", description = "Only this run. Default: all.")
    private @Nullable String runId;

    @Mixin private ConfirmationPrompt confirmation;
    @Mixin private AdminOptions admin;
    @Spec private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
      if (runId != null && runId.isEmpty()) {
        throw new ParameterException(spec.commandLine(), "--run-id is empty.");
      }
      PrintWriter prompt = spec.commandLine().getErr();
      prompt
          .printf(
              "This erases %s of workflow ID %s from the archive of namespace %s, and cannot be undone.%n",
              runId == null ? "all runs" : "run " + runId, workflowId, namespace)
          .flush();
      if (!confirmation.requestConfirmation(prompt, workflowId)) {
        return ExitCode.SOFTWARE;
      }
      RemoveArchivedRunsRequest request =
          RemoveArchivedRunsRequest.newBuilder()
              .setNamespace(namespace)
              .setWorkflowId(workflowId)
              .setRunId(requireNonNullElse(runId, ""))
              .build();
      RemoveArchivedRunsResponse response =
          admin.openStub(stub -> stub.withDeadlineAfter(CALL_TIMEOUT).removeArchivedRuns(request));
      admin.printResult(response, RemoveCommand::printRuns);
      return ExitCode.OK;
    }

    private static void printRuns(RemoveArchivedRunsResponse response, PrintWriter output) {
      response.getRunIdsList().forEach(id -> output.println("Removed run " + id + "."));
      if (response.getRunIdsCount() == 0) {
        output.println("The archive has no such run.");
      }
    }
  }
}
