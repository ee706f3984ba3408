package dev.anabranch.testkit.differential;

import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;

import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.history.v1.HistoryEvent;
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

/** Drives one program on one server, and writes down everything that the client observes. */
final class ProgramClient {
  static final String TASK_QUEUE = "programs";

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
    String firstRunId =
        createStartStub(WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE)
            .start(steps, List.of())
            .getRunId();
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
    recordCall(
        "conflict",
        () -> createStartStub(WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE).start(steps, List.of()));
    switch (step) {
      case CLIENT_CANCEL -> stub.cancel();
      case CLIENT_TERMINATE -> stub.terminate("recalled", "detail");
      case CLIENT_SIGNAL_WITH_START ->
          createStartStub(WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE)
              .signalWithStart(
                  "resume", new Object[] {"with start"}, new Object[] {steps, List.of()});
      case CLIENT_UPDATES -> {
        for (String value : List.of("valid", "invalid", "failing", "valid")) {
          recordCall("update " + value, () -> sendUpdate(index + "-" + value, value));
        }
        stub.signal("resume", "after updates");
      }
      default -> stub.signal("resume", "scan");
    }
  }

  private String sendUpdate(String updateId, String value) {
    UpdateOptions<String> options =
        UpdateOptions.newBuilder(String.class)
            .setUpdateName("applyUpdate")
            .setUpdateId(updateId)
            .setWaitForStage(WorkflowUpdateStage.ACCEPTED)
            .build();
    return stub.startUpdate(options, value).getResult();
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
        () -> createStartStub(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE).start(steps, List.of()));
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

  private WorkflowStub createStartStub(WorkflowIdReusePolicy policy) {
    return client.newUntypedWorkflowStub(
        "ProgramWorkflow",
        WorkflowOptions.newBuilder()
            .setWorkflowId(workflowId)
            .setTaskQueue(TASK_QUEUE)
            .setWorkflowIdReusePolicy(policy)
            .setWorkflowTaskTimeout(Duration.ofMinutes(1))
            .build());
  }
}
