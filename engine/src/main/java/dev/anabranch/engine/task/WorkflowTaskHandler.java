package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED;
import static io.temporal.api.enums.v1.SuggestContinueAsNewReason.SUGGEST_CONTINUE_AS_NEW_REASON_HISTORY_SIZE_TOO_LARGE;
import static io.temporal.api.enums.v1.SuggestContinueAsNewReason.SUGGEST_CONTINUE_AS_NEW_REASON_TOO_MANY_HISTORY_EVENTS;
import static io.temporal.api.enums.v1.SuggestContinueAsNewReason.SUGGEST_CONTINUE_AS_NEW_REASON_TOO_MANY_UPDATES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_GRPC_MESSAGE_TOO_LARGE;

import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.StickyQueue;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowTaskFailedEventAttributes;
import io.temporal.api.history.v1.WorkflowTaskStartedEventAttributes;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import java.util.Optional;

/** Starts and fails workflow tasks. */
public final class WorkflowTaskHandler {
  private static final long SUGGESTED_MAX_EVENT_COUNT = 4_096;
  private static final long SUGGESTED_MAX_HISTORY_BYTES = 4 << 20;

  private WorkflowTaskHandler() {}

  /**
   * Starts the scheduled task, if there is one.
   *
   * @param requestId identifies the poll, and is kept in the state until the task ends
   * @param fromStickyQueue false for a poller of the normal queue, which ends stickiness
   */
  public static Optional<StartedWorkflowTask> startTask(
      Decision decision, String identity, String requestId, boolean fromStickyQueue) {
    RunState run = decision.getRun();
    if (!run.hasWorkflowTask()
        || Runs.hasStartedTask(run)
        || PauseHandler.forbidsDispatch(decision.getState())) {
      return Optional.empty();
    }
    if (!fromStickyQueue) {
      WorkflowTaskScheduler.setStickyQueue(decision, StickyQueue.getDefaultInstance());
    }
    UpdateHandler.withdrawOutdatedUpdates(decision);
    WorkflowTaskScheduler.replaceOutdatedTask(decision);
    HistoryEvent.Builder event = createStartedEvent(decision, identity, requestId);
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    if (WorkflowTaskScheduler.isTransient(task)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setTransientEvent(event.setEventId(task.getScheduledEventId() + 1)));
    } else {
      decision.appendEvent(event);
    }
    return Optional.of(
        StartedWorkflowTask.fromState(decision.getContext().namespaceId(), decision.getState()));
  }

  public static void handleFailure(
      Decision decision, TaskToken token, RespondWorkflowTaskFailedRequest request) {
    requireStartedTask(decision, token);
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    var attributes =
        WorkflowTaskFailedEventAttributes.newBuilder()
            .setCauseValue(request.getCauseValue())
            .setIdentity(request.getIdentity());
    if (request.hasFailure()) {
      attributes.setFailure(decision.getLimits().limitFailure(request.getFailure()));
    }
    if (request.getCause() == WORKFLOW_TASK_FAILED_CAUSE_GRPC_MESSAGE_TOO_LARGE
        && !token.getCarriesQueries()) {
      // Every retry would produce the same oversized completion. A retry carries no queries.
      TerminateHandler.terminateByServer(decision, "GrpcMessageTooLarge");
      return;
    }
    if (token.getHasPartialHistory() && WorkflowTaskScheduler.isUpdateTask(decision.getRun())) {
      WorkflowTaskFailures.repeatWithFullHistory(decision);
      return;
    }
    WorkflowTaskFailures.retryTask(
        decision, WorkflowTaskFailures.createFailedEvent(decision, attributes));
  }

  /** Ends stickiness. An empty {@code runId} is the current run. */
  public static void resetStickyQueue(Decision decision, String runId) {
    if (Runs.isOpen(decision.requireRun(runId))) {
      WorkflowTaskScheduler.setStickyQueue(decision, StickyQueue.getDefaultInstance());
    }
  }

  /** Throws {@code NOT_FOUND} unless {@code token} names the started task of this branch. */
  public static PendingWorkflowTask requireStartedTask(Decision decision, TaskToken token) {
    RunState run = decision.requireOpenRun(token.getRunId());
    PendingWorkflowTask task = run.getWorkflowTask();
    if (!Runs.hasStartedTask(run)
        || task.getScheduledEventId() != token.getScheduledEventId()
        || task.getAttempt() != token.getAttempt()
        || !task.getStartTransitionId().equals(token.getStartTransitionId())) {
      throw Errors.createNotFound("Workflow task not found.");
    }
    return task;
  }

  private static HistoryEvent.Builder createStartedEvent(
      Decision decision, String identity, String requestId) {
    RunState run = decision.getRun();
    var attributes =
        WorkflowTaskStartedEventAttributes.newBuilder()
            .setScheduledEventId(run.getWorkflowTask().getScheduledEventId())
            .setIdentity(identity)
            .setRequestId(requestId)
            .setTargetWorkerDeploymentVersionChanged(VersionRouter.hasTargetChanged(decision, run))
            .setHistorySizeBytes(run.getHistorySizeBytes());
    if (run.getHistorySizeBytes() >= SUGGESTED_MAX_HISTORY_BYTES) {
      attributes.addSuggestContinueAsNewReasons(
          SUGGEST_CONTINUE_AS_NEW_REASON_HISTORY_SIZE_TOO_LARGE);
    }
    if (run.getNextEventId() >= SUGGESTED_MAX_EVENT_COUNT) {
      attributes.addSuggestContinueAsNewReasons(
          SUGGEST_CONTINUE_AS_NEW_REASON_TOO_MANY_HISTORY_EVENTS);
    }
    if (Updates.isNearLimit(run)) {
      attributes.addSuggestContinueAsNewReasons(SUGGEST_CONTINUE_AS_NEW_REASON_TOO_MANY_UPDATES);
    }
    attributes.setSuggestContinueAsNew(attributes.getSuggestContinueAsNewReasonsCount() > 0);
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_TASK_STARTED)
        .setWorkflowTaskStartedEventAttributes(attributes);
  }
}
