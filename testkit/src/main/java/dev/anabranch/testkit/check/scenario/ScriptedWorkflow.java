package dev.anabranch.testkit.check.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A workflow on its own task queue, whose tasks a scenario handles one call at a time. */
record ScriptedWorkflow(CheckRun run, String workflowId) {
  private static final String TYPE = "Scripted";
  private static final Duration STORE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
  private static final int TASK_TIMEOUT_SECONDS = 120;
  private static final int EXECUTION_TIMEOUT_SECONDS = 600;

  static ScriptedWorkflow startWorkflow(CheckRun run, String site) {
    ScriptedWorkflow workflow = new ScriptedWorkflow(run, "scripted-" + UUID.randomUUID());
    StartWorkflowExecutionRequest request = workflow.createStartRequest();
    workflow.callSite(site, service -> service.startWorkflowExecution(request));
    return workflow;
  }

  /** Returns when {@code site} shows the workflow's start. */
  void waitUntilStored(String site) throws IOException {
    Polling.waitUntil(
        site + " to store the start of " + workflowId,
        STORE_TIMEOUT,
        () ->
            run.getClients()
                .findAtSite(site, client -> client.readHistory(workflowId, ""))
                .isPresent());
  }

  /**
   * Starts the pending workflow task, and returns its token. The token is empty if the history at
   * {@code site} has a workflow task that another site has started.
   */
  ByteString startWorkflowTask(String site) throws IOException {
    PollWorkflowTaskQueueRequest request =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(getNamespace())
            .setTaskQueue(getTaskQueue())
            .setIdentity(site)
            .build();
    return pollUntilTask(
        site,
        service -> service.pollWorkflowTaskQueue(request).getTaskToken(),
        () -> hasTaskOfAnotherSite(site));
  }

  /** Starts the pending activity, and returns its token. */
  ByteString startActivityTask(String site) throws IOException {
    PollActivityTaskQueueRequest request =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(getNamespace())
            .setTaskQueue(getTaskQueue())
            .build();
    return pollUntilTask(
        site, service -> service.pollActivityTaskQueue(request).getTaskToken(), () -> false);
  }

  /** Completes a workflow task with a command that schedules an activity with {@code input}. */
  void scheduleActivity(String site, ByteString workflowTaskToken, String input) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
            .setScheduleActivityTaskCommandAttributes(
                ScheduleActivityTaskCommandAttributes.newBuilder()
                    .setActivityId("step")
                    .setActivityType(ActivityType.newBuilder().setName(TYPE))
                    .setTaskQueue(getTaskQueue())
                    .setInput(SdkPayloads.encodeValue(input))
                    .setStartToCloseTimeout(Durations.fromSeconds(TASK_TIMEOUT_SECONDS)));
    RespondWorkflowTaskCompletedRequest request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(getNamespace())
            .setTaskToken(workflowTaskToken)
            .addCommands(command)
            .build();
    callSite(site, service -> service.respondWorkflowTaskCompleted(request));
  }

  void completeActivity(String site, ByteString activityToken, String result) {
    RespondActivityTaskCompletedRequest request = createCompletion(activityToken, result);
    callSite(site, service -> service.respondActivityTaskCompleted(request));
  }

  /** Like {@link #completeActivity}, but returns false if the site awaits a stranded tail. */
  boolean tryCompleteActivity(String site, ByteString activityToken, String result) {
    RespondActivityTaskCompletedRequest request = createCompletion(activityToken, result);
    return callSite(
        site,
        service -> {
          try {
            service.respondActivityTaskCompleted(request);
            return true;
          } catch (StatusRuntimeException failure) {
            if (failure.getStatus().getCode() == Status.Code.UNAVAILABLE
                && String.valueOf(failure.getMessage()).contains("replication-lag window")) {
              return false;
            }
            throw failure;
          }
        });
  }

  private RespondActivityTaskCompletedRequest createCompletion(ByteString token, String result) {
    return RespondActivityTaskCompletedRequest.newBuilder()
        .setNamespace(getNamespace())
        .setTaskToken(token)
        .setResult(SdkPayloads.encodeValue(result))
        .build();
  }

  void sendSignal(String site, String input) {
    SignalWorkflowExecutionRequest request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
            .setRequestId(UUID.randomUUID().toString())
            .setSignalName(TYPE)
            .setInput(SdkPayloads.encodeValue(input))
            .build();
    callSite(site, service -> service.signalWorkflowExecution(request));
  }

  @CanIgnoreReturnValue
  private <T> T callSite(String site, Function<WorkflowServiceBlockingStub, T> call) {
    return run.getClients().callSite(site, client -> call.apply(client.getWorkflowService()));
  }

  private boolean hasTaskOfAnotherSite(String site) {
    return run.getClients().callSite(site, client -> client.readHistory(workflowId, "")).stream()
        .filter(HistoryEvent::hasWorkflowTaskStartedEventAttributes)
        .anyMatch(
            event -> !event.getWorkflowTaskStartedEventAttributes().getIdentity().equals(site));
  }

  /** Returns an empty token once {@code stopCondition} holds. */
  private ByteString pollUntilTask(
      String site,
      Function<WorkflowServiceBlockingStub, ByteString> poll,
      BooleanSupplier stopCondition)
      throws IOException {
    AtomicReference<ByteString> token = new AtomicReference<>(ByteString.EMPTY);
    Polling.waitUntil(
        site + " to dispatch a task of " + workflowId,
        run.getReports().timeout(),
        () -> {
          if (stopCondition.getAsBoolean()) {
            return true;
          }
          token.set(callSite(site, service -> poll.apply(service.withDeadlineAfter(POLL_TIMEOUT))));
          return !ByteString.EMPTY.equals(token.get());
        });
    return Objects.requireNonNull(token.get());
  }

  private StartWorkflowExecutionRequest createStartRequest() {
    return StartWorkflowExecutionRequest.newBuilder()
        .setNamespace(getNamespace())
        .setWorkflowId(workflowId)
        .setRequestId(workflowId)
        .setWorkflowType(WorkflowType.newBuilder().setName(TYPE))
        .setTaskQueue(getTaskQueue())
        .setWorkflowTaskTimeout(Durations.fromSeconds(TASK_TIMEOUT_SECONDS))
        .setWorkflowExecutionTimeout(Durations.fromSeconds(EXECUTION_TIMEOUT_SECONDS))
        .build();
  }

  private TaskQueue getTaskQueue() {
    return TaskQueue.newBuilder().setName(workflowId).build();
  }

  private String getNamespace() {
    return run.getDeployment().namespace();
  }
}
