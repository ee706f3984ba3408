package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_DATETIME;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.NewWorkflowExecutionInfo;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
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
import java.util.function.Function;

/** Starts, inspects and stops the workflows of one schedule. Each call is idempotent. */
record ScheduledWorkflows(ServerCalls calls, String namespace, ScheduleEditor schedule) {

  private static final String STOP_REASON = "stopped by the schedule's overlap policy";

  /** A larger result or failure is not passed on, so that the schedule's state stays small. */
  private static final int MAX_OUTCOME_BYTES = 256 * 1024;

  /** Bounds the search for the end of a chain whose workflow ID another chain has taken. */
  private static final int MAX_FOLLOWED_RUN_COUNT = 100;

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

  /** Returns the request for {@code action}, without the schedule's part. */
  static StartWorkflowExecutionRequest.Builder createStartRequest(
      ScheduleEditor schedule, ScheduledAction action) {
    StartWorkflowExecutionRequest.Builder request =
        createStartRequest(
            schedule.getDefinition().getSchedule().getAction().getStartWorkflow(),
            Instant.ofEpochMilli(action.getNominalTimeMillis()));
    return action.getWorkflowId().isEmpty()
        ? request
        : request.setWorkflowId(action.getWorkflowId());
  }

  /**
   * Starts the action's workflow, and returns its run. The workflow ID and the request ID depend
   * only on the action, so a repeated start finds the same run.
   */
  CompletableFuture<WorkflowExecution> startWorkflow(ScheduledAction action) {
    Instant nominalTime = Instant.ofEpochMilli(action.getNominalTimeMillis());
    String scheduleId = schedule.getDefinition().getScheduleId();
    StartWorkflowExecutionRequest.Builder request =
        createStartRequest(schedule, action)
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
        .thenApply(response -> Runs.toExecution(workflowId, response.getRunId()));
  }

  /** Returns how the running workflow has ended, or empty if it is open or there is none. */
  CompletableFuture<Optional<ClosedWorkflow>> findClosedWorkflow() {
    List<WorkflowExecution> running = schedule.getProgress().getInfo().getRunningWorkflowsList();
    if (running.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    WorkflowExecution firstRun = running.getFirst();
    return findCurrentRun(firstRun)
        .thenCompose(
            current ->
                current.isPresent()
                    ? readOutcome(firstRun, current.get())
                    : followChain(firstRun, firstRun, MAX_FOLLOWED_RUN_COUNT))
        .exceptionally(failure -> describeMissing(firstRun, failure));
  }

  /** Each run of the chain gets a request of its own, because a run can ignore it and continue. */
  CompletableFuture<?> cancelWorkflow(WorkflowExecution firstRun) {
    return stopCurrentRun(
        firstRun,
        run ->
            calls.callMethod(
                WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
                RequestCancelWorkflowExecutionRequest.newBuilder()
                    .setNamespace(namespace)
                    .setWorkflowExecution(run.getExecution())
                    .setRequestId(
                        schedule
                            .getJob()
                            .deriveRequestId("cancel/" + run.getExecution().getRunId()))
                    .setIdentity(ServerCalls.IDENTITY)
                    .setReason(STOP_REASON)
                    .build()));
  }

  CompletableFuture<?> terminateWorkflow(WorkflowExecution firstRun) {
    return stopCurrentRun(
        firstRun,
        run ->
            calls.callMethod(
                WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
                TerminateWorkflowExecutionRequest.newBuilder()
                    .setNamespace(namespace)
                    .setWorkflowExecution(run.getExecution())
                    .setFirstExecutionRunId(run.getFirstRunId())
                    .setIdentity(ServerCalls.IDENTITY)
                    .setReason(STOP_REASON)
                    .build()));
  }

  private CompletableFuture<?> stopCurrentRun(
      WorkflowExecution firstRun, Function<WorkflowExecutionInfo, CompletableFuture<?>> stop) {
    return findCurrentRun(firstRun)
        .thenCompose(
            run ->
                run.isPresent()
                    ? stop.apply(run.get()).thenApply(_ -> true)
                    : completedFuture(false))
        .handle(
            (response, failure) ->
                failure == null ? response : ServerCalls.requirePermanentFailure(failure));
  }

  /**
   * Returns the current run of the workflow ID, unless another chain has taken the ID. A rollback
   * changes the chain's first run ID, and a reset changes its request ID, so either one suffices.
   */
  private CompletableFuture<Optional<WorkflowExecutionInfo>> findCurrentRun(
      WorkflowExecution firstRun) {
    ScheduledAction action = schedule.getProgress().getRunningAction();
    return calls
        .describeRun(namespace, Runs.toExecution(firstRun.getWorkflowId(), ""))
        .thenApply(
            response -> {
              WorkflowExecutionInfo run = response.getWorkflowExecutionInfo();
              // Release 0.1.0 did not store the running action.
              boolean isStartedByAction =
                  action.equals(ScheduledAction.getDefaultInstance())
                      ? ChainOrigins.namesSchedule(run.getSearchAttributes())
                      : response
                          .getWorkflowExtendedInfo()
                          .containsRequestIdInfos(schedule.getStartRequestId(action));
              return isStartedByAction || run.getFirstRunId().equals(firstRun.getRunId())
                  ? Optional.of(run)
                  : Optional.empty();
            });
  }

  private CompletableFuture<Optional<ClosedWorkflow>> followChain(
      WorkflowExecution firstRun, WorkflowExecution run, int remainingRunCount) {
    return calls
        .describeRun(namespace, run)
        .thenApply(DescribeWorkflowExecutionResponse::getWorkflowExecutionInfo)
        .thenCompose(
            info ->
                readCloseEvent(run)
                    .thenCompose(
                        event -> {
                          String nextRunId = event.map(CloseEvents::getNextRunId).orElse("");
                          return nextRunId.isEmpty() || remainingRunCount == 1
                              ? completedFuture(
                                  event.map(close -> describeClose(firstRun, info, close)))
                              : followChain(
                                  firstRun,
                                  Runs.toExecution(run.getWorkflowId(), nextRunId),
                                  remainingRunCount - 1);
                        }));
  }

  private static Optional<ClosedWorkflow> describeMissing(
      WorkflowExecution firstRun, Throwable failure) {
    ServerCalls.requirePermanentFailure(failure);
    return Optional.of(ClosedWorkflow.createMissing(firstRun));
  }

  private CompletableFuture<Optional<ClosedWorkflow>> readOutcome(
      WorkflowExecution firstRun, WorkflowExecutionInfo lastRun) {
    if (!lastRun.hasCloseTime()) {
      return completedFuture(Optional.empty());
    }
    return readCloseEvent(lastRun.getExecution())
        .thenApply(event -> event.map(close -> describeClose(firstRun, lastRun, close)));
  }

  private CompletableFuture<Optional<HistoryEvent>> readCloseEvent(WorkflowExecution run) {
    GetWorkflowExecutionHistoryRequest request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(run)
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .build();
    return calls
        .callMethod(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request)
        .thenApply(response -> response.getHistory().getEventsList().stream().findFirst());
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
    Payloads result =
        isSmall
            ? event.getWorkflowExecutionCompletedEventAttributes().getResult()
            : Payloads.getDefaultInstance();
    return new ClosedWorkflow(
        firstRun,
        lastRun.getStatus(),
        event.hasWorkflowExecutionCompletedEventAttributes() ? result : null,
        failure,
        event.getEventTime());
  }
}
