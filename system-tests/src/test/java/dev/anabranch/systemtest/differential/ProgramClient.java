package dev.anabranch.systemtest.differential;

import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;

import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.client.UpdateOptions;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowExecutionDescription;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.client.WorkflowUpdateStage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Drives one program on one server, and writes down everything that the client observes. */
final class ProgramClient {
  static final String TASK_QUEUE = "programs";

  private static final long FIRST_COMPLETED_EVENT_ID = 4;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private final WorkflowClient client;
  private final String workflowId;
  private final List<Step> steps;
  private final List<String> transcript = new ArrayList<>();
  private final WorkflowStub stub;

  ProgramClient(WorkflowClient client, int seed) {
    this.client = client;
    this.workflowId = "program-" + seed;
    this.steps = Step.generateProgram(seed);
    this.stub = client.newUntypedWorkflowStub(workflowId);
  }

  List<String> runProgram() throws IOException {
    transcript.add(steps.toString());
    String firstRunId = createStartStub(options -> options).start(steps, List.of()).getRunId();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).name().startsWith("CLIENT")) {
        waitForStep(steps.size() - index - 1);
        performStep(steps.get(index), index);
      }
    }
    recordCall(
        "result",
        () ->
            client
                .newUntypedWorkflowStub(workflowId, Optional.of(firstRunId), Optional.empty())
                .getResult(List.class));
    recordHistories(firstRunId);
    recordCallsToClosedRun();
    recordReset(firstRunId);
    return transcript;
  }

  private void waitForStep(int remainingCount) throws IOException {
    Polling.waitUntil(
        "step of " + workflowId + " " + steps,
        STEP_TIMEOUT,
        () -> {
          WorkflowExecutionDescription description = stub.describe();
          return !description.getRawDescription().hasPendingWorkflowTask()
              && Integer.valueOf(remainingCount)
                  .equals(description.getMemo(ProgramWorkflow.REMAINING_COUNT_KEY, Integer.class));
        });
  }

  private void performStep(Step step, int index) {
    recordCall("query", () -> stub.query("getOutcomes", List.class));
    recordCall("conflict", () -> createStartStub(options -> options).start(steps, List.of()));
    switch (step) {
      case CLIENT_CANCEL -> stub.cancel();
      case CLIENT_TERMINATE -> stub.terminate("recalled", "detail");
      case CLIENT_SIGNAL_WITH_START ->
          createStartStub(options -> options)
              .signalWithStart(
                  "resume", new Object[] {"with start"}, new Object[] {steps, List.of()});
      case CLIENT_UPDATES -> {
        for (String value : List.of("valid", "invalid", "failing", "valid")) {
          recordCall("update " + value, () -> sendUpdate(index + "-" + value, value));
        }
        stub.signal("resume", "after updates");
      }
      case CLIENT_UPDATE_WITH_START -> {
        recordCall(
            "conflicting update-with-start",
            () -> sendUpdateWithStart(index + "-conflict", WORKFLOW_ID_CONFLICT_POLICY_FAIL));
        recordCall(
            "update-with-start",
            () -> sendUpdateWithStart(index + "-valid", WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING));
        stub.signal("resume", "after update-with-start");
      }
      default -> stub.signal("resume", "scan");
    }
  }

  private String sendUpdate(String updateId, String value) {
    return stub.startUpdate(createUpdateOptions(updateId), value).getResult();
  }

  private String sendUpdateWithStart(String updateId, WorkflowIdConflictPolicy policy) {
    return createStartStub(options -> options.setWorkflowIdConflictPolicy(policy))
        .startUpdateWithStart(
            createUpdateOptions(updateId), new Object[] {"valid"}, new Object[] {steps, List.of()})
        .getResult();
  }

  private static UpdateOptions<String> createUpdateOptions(String updateId) {
    return UpdateOptions.newBuilder(String.class)
        .setUpdateName("applyUpdate")
        .setUpdateId(updateId)
        .setWaitForStage(WorkflowUpdateStage.ACCEPTED)
        .build();
  }

  /** Resets the first run to its first task, and records the events before the worker continues. */
  private void recordReset(String firstRunId) {
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getOptions().getNamespace())
            .setWorkflowExecution(Runs.toExecution(workflowId, firstRunId))
            .setRequestId("reset")
            .setReason("repeat")
            .setWorkflowTaskFinishEventId(FIRST_COMPLETED_EVENT_ID);
    String runId =
        client
            .getWorkflowServiceStubs()
            .blockingStub()
            .resetWorkflowExecution(request.build())
            .getRunId();
    List<HistoryEvent> events =
        client.fetchHistory(workflowId, runId).getEvents().stream()
            .takeWhile(
                event ->
                    event.getEventId() <= FIRST_COMPLETED_EVENT_ID
                        || !event.hasWorkflowTaskScheduledEventAttributes())
            .toList();
    transcript.addAll(Transcripts.describeHistory(events, /* isExact= */ true));
  }

  private void recordHistories(String firstRunId) {
    boolean isExact = steps.stream().noneMatch(Step::hasTimingDependentTasks);
    String runId = firstRunId;
    while (!runId.isEmpty()) {
      List<HistoryEvent> events = client.fetchHistory(workflowId, runId).getEvents();
      transcript.addAll(Transcripts.describeHistory(events, isExact));
      runId = CloseEvents.getNextRunId(events.getLast());
    }
  }

  private void recordCallsToClosedRun() {
    recordCall("status", () -> stub.describe().getStatus());
    recordCall("unknown query", () -> stub.query("unknown", String.class));
    recordCall("update", () -> sendUpdate("late", "valid"));
    recordCommand("signal", () -> stub.signal("resume", "late"));
    recordCommand("cancel", stub::cancel);
    recordCommand("terminate", () -> stub.terminate("again"));
    recordCall(
        "reuse",
        () ->
            createStartStub(
                    options ->
                        options.setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE))
                .start(steps, List.of()));
  }

  private void recordCommand(String name, Runnable command) {
    recordCall(
        name,
        () -> {
          command.run();
          return "ok";
        });
  }

  private void recordCall(String name, Supplier<Object> call) {
    try {
      transcript.add(name + ": " + call.get());
    } catch (RuntimeException e) {
      transcript.add(name + ": " + Transcripts.describeError(e));
    }
  }

  private WorkflowStub createStartStub(UnaryOperator<WorkflowOptions.Builder> customizer) {
    return client.newUntypedWorkflowStub(
        "ProgramWorkflow",
        customizer
            .apply(WorkflowOptions.newBuilder())
            .setWorkflowId(workflowId)
            .setTaskQueue(TASK_QUEUE)
            .setWorkflowTaskTimeout(Duration.ofMinutes(1))
            .build());
  }
}
