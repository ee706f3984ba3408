package dev.anabranch.simulator.invariant;

import com.google.protobuf.Message;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.client.JobRequests;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.Scheduler;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a client's write. All attempts of one request have equal values.
 *
 * @param runId empty if the request addresses the current run
 * @param id the request ID, the update ID, or a unique text that the request stores
 * @param isControlOperation false for a start or signal that terminates no run
 */
record ClientWrite(
    Kind kind, String workflowId, String runId, String id, boolean isControlOperation) {
  static final String JOB_PREFIX = "temporal-sys-";
  private static final String SCHEDULE_PREFIX = JOB_PREFIX + "scheduler:";
  private static final String BATCH_PREFIX = JOB_PREFIX + "batch:";

  enum Kind {
    START,
    SIGNAL,
    UPDATE,
    CANCELLATION,
    TERMINATION,
    DELETION,
    RESET,
    ACTIVITY_OPTIONS,
    SCHEDULE_CREATION,
    SCHEDULE_DELETION,
    /** The update or pause of a schedule, or the start of a batch. */
    JOB_CHANGE
  }

  /** Returns null for a read, a worker's call, or a write whose effect cannot be identified. */
  static @Nullable ClientWrite findInCall(CallRecord call) {
    // A deletion stores nothing of its request, so each attempt counts as a request.
    String attemptId = "at " + Scheduler.formatTime(call.startNanos());
    return switch (call.request()) {
      case StartWorkflowExecutionRequest start ->
          createStart(
              Kind.START,
              start.getWorkflowId(),
              start.getRequestId(),
              start.getWorkflowIdConflictPolicy());
      case SignalWithStartWorkflowExecutionRequest start ->
          createStart(
              Kind.SIGNAL,
              start.getWorkflowId(),
              start.getRequestId(),
              start.getWorkflowIdConflictPolicy());
      case SignalWorkflowExecutionRequest signal ->
          new ClientWrite(
              Kind.SIGNAL,
              signal.getWorkflowExecution().getWorkflowId(),
              signal.getWorkflowExecution().getRunId(),
              signal.getRequestId(),
              /* isControlOperation= */ false);
      case UpdateWorkflowExecutionRequest update -> createUpdate(update);
      case ExecuteMultiOperationRequest request ->
          createUpdate(request.getOperationsList().getLast().getUpdateWorkflow());
      case RequestCancelWorkflowExecutionRequest cancel ->
          createOperation(Kind.CANCELLATION, cancel.getWorkflowExecution(), cancel.getRequestId());
      case TerminateWorkflowExecutionRequest request ->
          createOperation(Kind.TERMINATION, request.getWorkflowExecution(), request.getReason());
      case DeleteWorkflowExecutionRequest request ->
          createOperation(Kind.DELETION, request.getWorkflowExecution(), attemptId);
      case ResetWorkflowExecutionRequest reset ->
          createOperation(Kind.RESET, reset.getWorkflowExecution(), reset.getRequestId());
      case UpdateActivityOptionsRequest request ->
          createOperation(
              Kind.ACTIVITY_OPTIONS,
              request.getExecution(),
              getOptionsId(request.getActivityOptions()));
      case CreateScheduleRequest request ->
          createJobOperation(
              Kind.SCHEDULE_CREATION,
              SCHEDULE_PREFIX + request.getScheduleId(),
              request.getRequestId());
      case DeleteScheduleRequest request ->
          createJobOperation(
              Kind.SCHEDULE_DELETION, SCHEDULE_PREFIX + request.getScheduleId(), attemptId);
      case UpdateScheduleRequest request ->
          findJobChange(SCHEDULE_PREFIX + request.getScheduleId(), request);
      case PatchScheduleRequest request ->
          findJobChange(SCHEDULE_PREFIX + request.getScheduleId(), request);
      case StartBatchOperationRequest request ->
          findJobChange(BATCH_PREFIX + request.getJobId(), request);
      default -> null;
    };
  }

  static String getOptionsId(ActivityOptions options) {
    return String.join(",", options.getRetryPolicy().getNonRetryableErrorTypesList());
  }

  /** Returns whether the server can tell a retry from a new request. */
  boolean hasRequestId() {
    return switch (kind) {
      case TERMINATION, DELETION, ACTIVITY_OPTIONS, SCHEDULE_DELETION -> false;
      default -> true;
    };
  }

  @Override
  public String toString() {
    return "%s %s of %s %s".formatted(kind, id, workflowId, runId).strip();
  }

  private static ClientWrite createStart(
      Kind kind, String workflowId, String requestId, WorkflowIdConflictPolicy policy) {
    boolean terminatesRun =
        policy == WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
    return new ClientWrite(kind, workflowId, "", requestId, terminatesRun);
  }

  private static ClientWrite createUpdate(UpdateWorkflowExecutionRequest update) {
    return createOperation(
        Kind.UPDATE, update.getWorkflowExecution(), update.getRequest().getMeta().getUpdateId());
  }

  private static ClientWrite createOperation(Kind kind, WorkflowExecution target, String id) {
    return new ClientWrite(
        kind, target.getWorkflowId(), target.getRunId(), id, /* isControlOperation= */ true);
  }

  private static ClientWrite createJobOperation(Kind kind, String workflowId, String id) {
    return createOperation(kind, RequestFactory.createExecution(workflowId, ""), id);
  }

  private static @Nullable ClientWrite findJobChange(String workflowId, Message request) {
    List<String> notes = JobRequests.extractNotes(request);
    return notes.isEmpty()
        ? null
        : createJobOperation(Kind.JOB_CHANGE, workflowId, notes.getFirst());
  }
}
