package dev.anabranch.cli.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cli.AddressOptions;
import dev.anabranch.cli.OutputOptions;
import dev.anabranch.cli.TextTable;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Pauses or unpauses one workflow, or each open run that matches a query. */
abstract class PauseCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 1_000;
  private static final int CONCURRENT_CALL_COUNT = 64;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final String IDENTITY = "anabranch-cli";
  private static final Pattern QUERY_END =
      Pattern.compile("(?i)(\\border\\s+by\\s+`?\\w+`?(\\s+(asc|desc))?)?[\\s;]*$");

  @ArgGroup(multiplicity = "1")
  private Target target = new Target();

  @Option(names = "--reason", paramLabel = "TEXT", description = "Kept in the history.")
  private String reason = "";

  @Mixin private NamespaceOption namespace;
  @Mixin private AddressOptions address;
  @Mixin private OutputOptions output;

  private final boolean isPause;

  static final class Target {
    @Parameters(paramLabel = "ID", description = "The workflow ID.")
    private String workflowId = "";

    @Option(
        names = "--query",
        paramLabel = "QUERY",
        description = "A list filter that selects the runs.")
    private @Nullable String query;
  }

  record Failure(String workflowId, String runId, String reason) {}

  record Result(int changedCount, List<Failure> failures) {}

  @Command(
      name = "pause",
      description = "Pause workflows. They record signals, results and timers, and start no task.",
      footer = {
        "",
        "Example:",
        "  anabranch workflow pause --query \"WorkflowType = 'Shipment'\" --reason 'bad build'"
      })
  static final class Pause extends PauseCommand {
    Pause() {
      super(/* isPause= */ true);
    }
  }

  @Command(name = "unpause", description = "Let paused workflows continue.")
  static final class Unpause extends PauseCommand {
    Unpause() {
      super(/* isPause= */ false);
    }
  }

  private PauseCommand(boolean isPause) {
    this.isPause = isPause;
  }

  @Override
  public Integer call() {
    Result result =
        address.callSite(channel -> changeTargets(WorkflowServiceGrpc.newBlockingStub(channel)));
    output.print(result, writer -> printResult(result, writer));
    return result.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Result changeTargets(WorkflowServiceBlockingStub stub) {
    if (target.query == null) {
      changeRun(stub, WorkflowExecution.newBuilder().setWorkflowId(target.workflowId).build());
      return new Result(1, List.of());
    }
    if (target.query.isBlank()) {
      throw new IllegalArgumentException("--query must not be empty");
    }
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(namespace.getName())
            .setQuery(orderByStartTime(target.query))
            .setPageSize(PAGE_SIZE);
    WorkflowExecutionStatus sourceStatus =
        isPause
            ? WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING
            : WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED;
    Timestamp cutoff = readNewestStartTime(stub, target.query);
    int runCount = 0;
    List<Failure> failures = new ArrayList<>();
    do {
      var page =
          stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).listWorkflowExecutions(request.build());
      List<WorkflowExecution> runs =
          page.getExecutionsList().stream()
              .filter(run -> run.getStatus() == sourceStatus)
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_CALL_COUNT,
                      run -> Optional.of(run).filter(_ -> hasChainBegunBy(stub, run, cutoff))))
              .flatMap(Optional::stream)
              .map(WorkflowExecutionInfo::getExecution)
              .toList();
      runs.stream()
          .gather(Gatherers.mapConcurrent(CONCURRENT_CALL_COUNT, run -> tryChangeRun(stub, run)))
          .flatMap(Optional::stream)
          .forEachOrdered(failures::add);
      runCount += runs.size();
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return new Result(runCount - failures.size(), failures);
  }

  private Timestamp readNewestStartTime(WorkflowServiceBlockingStub stub, String query) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(namespace.getName())
            .setQuery(removeOrder(query) + " ORDER BY StartTime DESC")
            .setPageSize(1);
    while (true) {
      var page =
          stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).listWorkflowExecutions(request.build());
      if (page.getExecutionsCount() > 0) {
        return page.getExecutions(0).getStartTime();
      }
      if (page.getNextPageToken().isEmpty()) {
        return Timestamps.EPOCH;
      }
      request.setNextPageToken(page.getNextPageToken());
    }
  }

  /** Later workflows are omitted, because they can start faster than they are changed. */
  private boolean hasChainBegunBy(
      WorkflowServiceBlockingStub stub, WorkflowExecutionInfo run, Timestamp cutoff) {
    if (Timestamps.compare(run.getStartTime(), cutoff) <= 0) {
      return true;
    }
    if (run.getFirstRunId().equals(run.getExecution().getRunId())) {
      return false;
    }
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(namespace.getName())
            .setExecution(run.getExecution().toBuilder().setRunId(run.getFirstRunId()))
            .build();
    try {
      var firstRun =
          stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT).describeWorkflowExecution(request);
      return Timestamps.compare(firstRun.getWorkflowExecutionInfo().getStartTime(), cutoff) <= 0;
    } catch (StatusRuntimeException e) {
      // Retention has deleted the first run, or its age is unknown.
      return true;
    }
  }

  /** In this order, a run that continues as new has its successor on a later page. */
  static String orderByStartTime(String query) {
    return removeOrder(query) + " ORDER BY StartTime ASC";
  }

  private static String removeOrder(String query) {
    return QUERY_END.matcher(query).replaceFirst("");
  }

  private Optional<Failure> tryChangeRun(WorkflowServiceBlockingStub stub, WorkflowExecution run) {
    try {
      changeRun(stub, run);
      return Optional.empty();
    } catch (StatusRuntimeException e) {
      return Optional.of(
          new Failure(run.getWorkflowId(), run.getRunId(), String.valueOf(e.getMessage())));
    }
  }

  private void changeRun(WorkflowServiceBlockingStub stub, WorkflowExecution run) {
    String requestId = UUID.randomUUID().toString();
    for (int attempt = 1; ; attempt++) {
      try {
        sendRequest(stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT), run, requestId);
        return;
      } catch (StatusRuntimeException e) {
        Status.Code code = e.getStatus().getCode();
        if (attempt == MAX_ATTEMPT_COUNT
            || (code != Status.Code.UNAVAILABLE && code != Status.Code.RESOURCE_EXHAUSTED)) {
          throw e;
        }
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  private void sendRequest(
      WorkflowServiceBlockingStub stub, WorkflowExecution run, String requestId) {
    if (isPause) {
      stub.pauseWorkflowExecution(
          PauseWorkflowExecutionRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setWorkflowId(run.getWorkflowId())
              .setRunId(run.getRunId())
              .setIdentity(IDENTITY)
              .setReason(reason)
              .setRequestId(requestId)
              .build());
    } else {
      stub.unpauseWorkflowExecution(
          UnpauseWorkflowExecutionRequest.newBuilder()
              .setNamespace(namespace.getName())
              .setWorkflowId(run.getWorkflowId())
              .setRunId(run.getRunId())
              .setIdentity(IDENTITY)
              .setReason(reason)
              .setRequestId(requestId)
              .build());
    }
  }

  private void printResult(Result result, PrintWriter writer) {
    writer.printf("%s %d workflows.%n", isPause ? "Paused" : "Unpaused", result.changedCount());
    if (!result.failures().isEmpty()) {
      TextTable table = new TextTable("FAILED WORKFLOW", "RUN", "REASON");
      result
          .failures()
          .forEach(
              failure -> table.addRow(failure.workflowId(), failure.runId(), failure.reason()));
      table.print(writer);
    }
  }
}
