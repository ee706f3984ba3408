package dev.anabranch.server.schedule;

import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DATETIME;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_UNSPECIFIED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.server.attribute.SearchAttributeTypes;
import dev.anabranch.server.job.ServerCalls;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.NewWorkflowExecutionInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, inspects and stops the workflows of one schedule. Each call is idempotent. */
record ScheduledWorkflows(ServerCalls calls, String namespace, ScheduleEditor schedule) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduledWorkflows.class);
  private static final String STOP_REASON = "stopped by the schedule's overlap policy";

  /** A larger result or failure is not passed on, so that the schedule's state stays small. */
  private static final int MAX_OUTCOME_BYTES = 256 * 1024;

  /** Returns the request for {@code workflow} at a nominal time, without the schedule's part. */
  static StartWorkflowExecutionRequest.Builder createStartRequest(
      NewWorkflowExecutionInfo workflow, Instant nominalTime) {
    StartWorkflowExecutionRequest.Builder request =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(
                workflow.getWorkflowId() + "-" + nominalTime.truncatedTo(ChronoUnit.SECONDS))
            .setWorkflowType(workflow.getWorkflowType())
            .setTaskQueue(workflow.getTaskQueue())
            .setWorkflowTaskTimeout(workflow.getWorkflowTaskTimeout())
            .setIdentity(ServerCalls.IDENTITY)
            .setMemo(workflow.getMemo())
            .setSearchAttributes(workflow.getSearchAttributes())
            .setUserMetadata(workflow.getUserMetadata())
            .setPriority(workflow.getPriority());
    Fields.copyIfPresent(
        workflow.hasWorkflowExecutionTimeout(),
        workflow.getWorkflowExecutionTimeout(),
        request::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(
        workflow.hasWorkflowRunTimeout(),
        workflow.getWorkflowRunTimeout(),
        request::setWorkflowRunTimeout);
    Fields.copyIfPresent(workflow.hasInput(), workflow.getInput(), request::setInput);
    Fields.copyIfPresent(workflow.hasHeader(), workflow.getHeader(), request::setHeader);
    if (workflow.hasRetryPolicy()) {
      request.setRetryPolicy(workflow.getRetryPolicy());
    }
    if (workflow.hasVersioningOverride()) {
      request.setVersioningOverride(workflow.getVersioningOverride());
    }
    return request;
  }

  /**
   * Starts the action's workflow, and returns its run unless the start is refused. The workflow ID
   * and the request ID depend only on the action, so a repeated start finds the same run.
   */
  CompletableFuture<Optional<WorkflowExecution>> startWorkflow(ScheduledAction action) {
    Instant nominalTime = Instant.ofEpochMilli(action.getNominalTimeMillis());
    String scheduleId = schedule.getDefinition().getScheduleId();
    StartWorkflowExecutionRequest.Builder request =
        createStartRequest(
                schedule.getDefinition().getSchedule().getAction().getStartWorkflow(), nominalTime)
            .setNamespace(namespace)
            .setRequestId(schedule.getStartRequestId(action))
            .setLastCompletionResult(schedule.getProgress().getLastCompletionResult())
            .setContinuedFailure(schedule.getProgress().getLastFailure());
    request
        .getSearchAttributesBuilder()
        .putIndexedFields(
            SearchAttributeTypes.SCHEDULED_BY_ID,
            SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_KEYWORD, scheduleId))
        .putIndexedFields(
            "TemporalScheduledStartTime",
            SearchAttributeTypes.createPayload(
                INDEXED_VALUE_TYPE_DATETIME, nominalTime.toString()));
    String workflowId = request.getWorkflowId();
    return calls
        .callMethod(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build())
        .thenApply(response -> Optional.of(Runs.toExecution(workflowId, response.getRunId())))
        .exceptionally(
            failure -> {
              String cause = ServerCalls.requirePermanentFailure(failure).getMessage();
              LOGGER.warn("Schedule {} did not start {}: {}", scheduleId, workflowId, cause);
              return Optional.empty();
            });
  }

  /** Returns how the running workflow has ended, or empty if it is open or there is none. */
  CompletableFuture<Optional<ClosedWorkflow>> findClosedWorkflow() {
    List<WorkflowExecution> running = schedule.getProgress().getInfo().getRunningWorkflowsList();
    if (running.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    WorkflowExecution firstRun = running.getFirst();
    // The current run is read, because a rollback or a continue-as-new changes the run ID.
    DescribeWorkflowExecutionRequest request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(Runs.toExecution(firstRun.getWorkflowId(), ""))
            .build();
    return calls
        .callMethod(WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(), request)
        .thenCompose(response -> readOutcome(firstRun, response.getWorkflowExecutionInfo()))
        .exceptionally(
            failure -> {
              ServerCalls.requirePermanentFailure(failure);
              return Optional.of(
                  new ClosedWorkflow(firstRun, WORKFLOW_EXECUTION_STATUS_UNSPECIFIED, null, null));
            });
  }

  CompletableFuture<?> cancelWorkflow(WorkflowExecution firstRun) {
    return ignoreRefusal(
        calls.callMethod(
            WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
            RequestCancelWorkflowExecutionRequest.newBuilder()
                .setNamespace(namespace)
                .setWorkflowExecution(Runs.toExecution(firstRun.getWorkflowId(), ""))
                .setRequestId(schedule.getJob().deriveRequestId("cancel/" + firstRun.getRunId()))
                .setIdentity(ServerCalls.IDENTITY)
                .setReason(STOP_REASON)
                .build()));
  }

  CompletableFuture<?> terminateWorkflow(WorkflowExecution firstRun) {
    return ignoreRefusal(
        calls.callMethod(
            WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
            TerminateWorkflowExecutionRequest.newBuilder()
                .setNamespace(namespace)
                .setWorkflowExecution(Runs.toExecution(firstRun.getWorkflowId(), ""))
                .setIdentity(ServerCalls.IDENTITY)
                .setReason(STOP_REASON)
                .build()));
  }

  private static CompletableFuture<?> ignoreRefusal(CompletableFuture<?> call) {
    return call.handle(
        (response, failure) ->
            failure == null ? response : ServerCalls.requirePermanentFailure(failure));
  }

  private CompletableFuture<Optional<ClosedWorkflow>> readOutcome(
      WorkflowExecution firstRun, WorkflowExecutionInfo lastRun) {
    if (lastRun.getStatus() == WORKFLOW_EXECUTION_STATUS_RUNNING) {
      return completedFuture(Optional.empty());
    }
    GetWorkflowExecutionHistoryRequest request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(lastRun.getExecution())
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .build();
    return calls
        .callMethod(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request)
        .thenApply(
            response ->
                response.getHistory().getEventsList().stream()
                    .findFirst()
                    .map(closeEvent -> describeClose(firstRun, lastRun, closeEvent)));
  }

  private static ClosedWorkflow describeClose(
      WorkflowExecution firstRun, WorkflowExecutionInfo lastRun, HistoryEvent event) {
    boolean isSmall = event.getSerializedSize() <= MAX_OUTCOME_BYTES;
    Failure failure = null;
    if (event.hasWorkflowExecutionTimedOutEventAttributes()) {
      failure = Errors.createServerFailure("workflow timed out", false);
    } else if (event.hasWorkflowExecutionFailedEventAttributes()) {
      failure =
          isSmall
              ? event.getWorkflowExecutionFailedEventAttributes().getFailure()
              : Errors.createServerFailure("workflow failed", false);
    }
    boolean hasResult = isSmall && event.hasWorkflowExecutionCompletedEventAttributes();
    return new ClosedWorkflow(
        firstRun,
        lastRun.getStatus(),
        hasResult ? event.getWorkflowExecutionCompletedEventAttributes().getResult() : null,
        failure);
  }
}
