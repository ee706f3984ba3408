package dev.anabranch.engine.update;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static io.temporal.api.enums.v1.ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT;

import com.google.rpc.Code;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.UpdateAdmitted;
import dev.anabranch.protocol.transition.UpdateRejected;
import io.temporal.api.errordetails.v1.WorkflowNotReadyFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Request;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;

/**
 * Admits updates. An admitted update is part of the state but not of the history, which it enters
 * only if the worker accepts it.
 */
public final class UpdateHandler {
  private static final int MAX_TASK_ATTEMPT_FOR_UPDATE = 2;

  private UpdateHandler() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code request} is invalid whatever the state. */
  public static void checkRequest(UpdateWorkflowExecutionRequest request, WorkflowLimits limits) {
    Request update = request.getRequest();
    limits.checkRequiredId("UpdateId", update.getMeta().getUpdateId());
    limits.checkRequiredId("Update name", update.getInput().getName());
    limits.checkPayloadSize("Update input", update.getInput());
    if (update.getCompletionCallbacksCount() > 0) {
      throw Errors.createInvalidArgument("CompletionCallbacks is not supported.");
    }
  }

  /** Admits the update to the current run, unless that run already has it. */
  public static void admitUpdate(Decision decision, UpdateWorkflowExecutionRequest request) {
    checkRequest(request, decision.getLimits());
    String runId = request.getWorkflowExecution().getRunId();
    decision.requireRun(runId);
    RunState run = decision.requireRunOfChain(runId, request.getFirstExecutionRunId());
    String updateId = request.getRequest().getMeta().getUpdateId();
    if (Updates.hasUpdate(run, updateId)) {
      renewAdmission(decision, updateId);
      return;
    }
    if (!Runs.isOpen(run)) {
      throw Errors.createRunClosed();
    }
    if (run.hasPause()) {
      throw Errors.createFailedPrecondition("Workflow is paused. Cannot update the workflow.");
    }
    checkCapacity(run);
    SignalHandler.checkNotClosing(run);
    appendAdmission(
        decision,
        UpdateAdmitted.newBuilder()
            .setRequest(request.getRequest())
            .setNamesRun(!runId.isEmpty() || !request.getFirstExecutionRunId().isEmpty()));
  }

  /** Records that a client still awaits an update that an earlier failover version admitted. */
  public static void renewAdmission(Decision decision, String updateId) {
    PendingUpdate pending = Updates.findPendingUpdate(decision.getRun(), updateId);
    if (pending != null && decision.hasOpenRun() && isAdmissionOutdated(decision, pending)) {
      readmitUpdate(decision, pending);
    }
  }

  /**
   * Withdraws each update that no client has repeated since the failover. The earlier site can have
   * rejected it, and without a confirmation quorum have told its client so.
   */
  public static void withdrawOutdatedUpdates(Decision decision) {
    for (PendingUpdate update : decision.getRun().getUpdatesList()) {
      if (isAdmissionOutdated(decision, update)) {
        decision.appendRecord(
            TransitionRecord.newBuilder()
                .setUpdateRejected(UpdateRejected.newBuilder().setUpdateId(update.getUpdateId())));
      }
    }
  }

  private static boolean isAdmissionOutdated(Decision decision, PendingUpdate update) {
    return update.getAdmissionVersion() != 0
        && update.getAdmissionVersion() != decision.getFailoverVersion()
        && !update.hasReinjection()
        && !update.getInHistory();
  }

  /**
   * Moves the updates that {@code previous} did not accept to the run that continues it. One that a
   * worker already ignored is left to its caller to send again: it would otherwise end the backoff
   * of every later run.
   */
  public static void carryOverUpdates(Decision decision, RunState previous) {
    for (PendingUpdate update : previous.getUpdatesList()) {
      if (!Updates.isAccepted(update)
          && !isAdmissionOutdated(decision, update)
          && (!update.getDelivered() || update.hasReinjection())) {
        readmitUpdate(decision, update);
      }
    }
  }

  /**
   * Lists as dropped the updates that an earlier release had re-injected into {@code closedRun}.
   */
  public static void refuseReinjectedUpdates(Decision decision, RunState closedRun) {
    closedRun.getUpdatesList().forEach(update -> refuseIfReinjected(decision, update));
  }

  /** The later record of an input supersedes the one of its admission. */
  static void refuseIfReinjected(Decision decision, PendingUpdate update) {
    if (update.hasReinjection()) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setUndeliveredEvent(Updates.toAdmittedEvent(update.getRequest()))
              .setInput(
                  update.getReinjection().toBuilder().setDisposition(INPUT_DISPOSITION_REFUSED)));
    }
  }

  private static void readmitUpdate(Decision decision, PendingUpdate update) {
    UpdateAdmitted.Builder admitted =
        UpdateAdmitted.newBuilder()
            .setRequest(update.getRequest())
            .setNamesRun(update.getNamesRun());
    Fields.copyIfSet(update.getReinjection(), admitted::setReinjection);
    appendAdmission(decision, admitted);
  }

  /** Writes an Admitted event if {@code event}, which a reset skipped, holds an update request. */
  public static void reapplyEvent(Decision decision, HistoryEvent event) {
    Request request = Updates.findRequest(event);
    if (request != null && !Updates.hasUpdate(decision.getRun(), request.getMeta().getUpdateId())) {
      decision.appendEvent(decision.stampEvent(Updates.toAdmittedEvent(request).toBuilder()));
    }
  }

  private static void appendAdmission(Decision decision, UpdateAdmitted.Builder admitted) {
    decision.appendRecord(TransitionRecord.newBuilder().setUpdateAdmitted(admitted));
    WorkflowTaskScheduler.scheduleSpeculativeTask(decision);
  }

  private static void checkCapacity(RunState run) {
    if (run.getWorkflowTask().getAttempt() > MAX_TASK_ATTEMPT_FOR_UPDATE) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Unable to perform workflow execution update due to Workflow Task in failed state.",
          WorkflowNotReadyFailure.getDefaultInstance());
    }
    if (run.getUpdatesCount() >= Updates.MAX_IN_FLIGHT_COUNT) {
      throw Errors.createResourceExhausted(
          RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT,
          "limit on number of concurrent in-flight updates has been reached (%d)"
              .formatted(Updates.MAX_IN_FLIGHT_COUNT));
    }
    if (run.getUpdatesCount() + run.getCompletedUpdatesCount() >= Updates.MAX_TOTAL_COUNT) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "The limit on the total number of distinct updates in this workflow has been reached (%d)."
              .formatted(Updates.MAX_TOTAL_COUNT));
    }
  }
}
