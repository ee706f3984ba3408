package dev.anabranch.engine.run;

import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionPausedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionUnpausedEventAttributes;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseWorkflowExecutionResponse;

/** Pauses and unpauses a run. A paused run records its inputs, and starts no task. */
public final class PauseHandler {
  private PauseHandler() {}

  public static PauseWorkflowExecutionResponse pauseRun(
      Decision decision, PauseWorkflowExecutionRequest request) {
    checkFields(decision, request.getIdentity(), request.getReason(), request.getRequestId());
    if (decision.requireOpenRun(request.getRunId()).hasPause()) {
      throw Errors.createFailedPrecondition("Workflow is already paused.");
    }
    EventBuffer.addEvent(
        decision,
        decision
            .createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_PAUSED)
            .setWorkerMayIgnore(true)
            .setWorkflowExecutionPausedEventAttributes(
                WorkflowExecutionPausedEventAttributes.newBuilder()
                    .setIdentity(request.getIdentity())
                    .setReason(request.getReason())
                    .setRequestId(request.getRequestId())));
    return PauseWorkflowExecutionResponse.getDefaultInstance();
  }

  public static UnpauseWorkflowExecutionResponse unpauseRun(
      Decision decision, UnpauseWorkflowExecutionRequest request) {
    checkFields(decision, request.getIdentity(), request.getReason(), request.getRequestId());
    if (!decision.requireOpenRun(request.getRunId()).hasPause()) {
      throw Errors.createFailedPrecondition("Workflow is not paused.");
    }
    EventBuffer.addEvent(
        decision,
        decision
            .createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UNPAUSED)
            .setWorkerMayIgnore(true)
            .setWorkflowExecutionUnpausedEventAttributes(
                WorkflowExecutionUnpausedEventAttributes.newBuilder()
                    .setIdentity(request.getIdentity())
                    .setReason(request.getReason())
                    .setRequestId(request.getRequestId())));
    WorkflowTaskScheduler.notifyWorkflow(decision);
    return UnpauseWorkflowExecutionResponse.getDefaultInstance();
  }

  /** Returns whether no task of the current run may start. */
  public static boolean forbidsDispatch(WorkflowStateOrBuilder state) {
    return state.getRunOrBuilder().hasPause() || Suspensions.isSuspended(state);
  }

  /** Returns the status that clients see. */
  public static WorkflowExecutionStatus getVisibleStatus(RunState run) {
    return run.hasPause()
        ? WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED
        : run.getStatus();
  }

  /** Returns the Paused event of the paused {@code run}, without its event ID and request ID. */
  public static HistoryEvent describePause(RunState run) {
    return HistoryEvent.newBuilder()
        .setEventType(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_PAUSED)
        .setEventTime(run.getPause().getPausedTime())
        .setWorkflowExecutionPausedEventAttributes(
            WorkflowExecutionPausedEventAttributes.newBuilder()
                .setIdentity(run.getPause().getIdentity())
                .setReason(run.getPause().getReason()))
        .build();
  }

  private static void checkFields(
      Decision decision, String identity, String reason, String requestId) {
    // An earlier release would fold either event as the close of the run.
    if (decision.getContext().formatVersion() < FormatVersions.VERSION_4) {
      throw Errors.createFailedPrecondition(
          "Pausing a workflow needs format version 4. Upgrade all sites first.");
    }
    decision.getLimits().checkIdLength("Identity", identity);
    decision.getLimits().checkIdLength("Reason", reason);
    decision.getLimits().checkIdLength("RequestId", requestId);
  }
}
