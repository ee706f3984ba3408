package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_IN_PROGRESS;

import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.ActivityAttemptReleased;
import dev.anabranch.protocol.transition.ActivityAttemptStarted;
import dev.anabranch.protocol.transition.ActivityHeartbeatRecorded;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.ActivityTaskCanceledEventAttributes;
import io.temporal.api.history.v1.ActivityTaskCompletedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskFailedEventAttributes;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedResponse;
import java.util.Optional;

/** Starts the attempts of activities, and handles what workers report about them. */
public final class ActivityTaskHandler {
  private ActivityTaskHandler() {}

  /**
   * Starts an attempt, if the activity is dispatchable and none of its timeouts has elapsed.
   *
   * @param requestId identifies the poll, and is kept in the state until the attempt ends
   */
  public static Optional<PollActivityTaskQueueResponse> startAttempt(
      Decision decision, long scheduledEventId, String identity, String requestId) {
    return startAttempt(decision, scheduledEventId, identity, requestId, /* permitId= */ 0);
  }

  /** {@code permitId} names the attempt's slot under a concurrency limit, and is otherwise 0. */
  public static Optional<PollActivityTaskQueueResponse> startAttempt(
      Decision decision, long scheduledEventId, String identity, String requestId, long permitId) {
    PendingActivity activity = Activities.findActivity(decision.getRun(), scheduledEventId);
    if (activity == null
        || !Activities.isDispatchable(activity)
        || PauseHandler.forbidsDispatch(decision.getState())
        || ActivityTimeouts.getDeadlineMillis(activity) <= decision.getTimeMillis()) {
      return Optional.empty();
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setActivityAttemptStarted(
                ActivityAttemptStarted.newBuilder()
                    .setScheduledEventId(scheduledEventId)
                    .setIdentity(identity)
                    .setRequestId(requestId)
                    .setPermitId(permitId)));
    return Optional.of(ActivityPollResponses.buildResponse(decision, scheduledEventId));
  }

  /** Calls {@link #releaseAttempt} for each attempt that runs under {@code requestId}. */
  public static void releaseAttempts(Decision decision, String requestId) {
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      if (decision.hasOpenRun()
          && Activities.isRunning(activity)
          && activity.getRequestId().equals(requestId)) {
        releaseActivity(decision, activity);
      }
    }
  }

  /** Undoes the start of an attempt that no worker received. */
  public static void releaseAttempt(Decision decision, TaskToken token) {
    releaseActivity(decision, requireRunningActivity(decision, token));
  }

  private static void releaseActivity(Decision decision, PendingActivity activity) {
    if (activity.getCancelRequestedEventId() != 0) {
      var attributes =
          ActivityTaskCanceledEventAttributes.newBuilder()
              .setLatestCancelRequestedEventId(activity.getCancelRequestedEventId());
      Activities.closeAsCanceled(decision, activity, attributes);
      WorkflowTaskScheduler.notifyWorkflow(decision);
      return;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setActivityAttemptReleased(
                ActivityAttemptReleased.newBuilder()
                    .setScheduledEventId(activity.getScheduledEventId())));
  }

  /** A token that names the activity by ID completes it even if no attempt is running. */
  public static RespondActivityTaskCompletedResponse handleCompletion(
      Decision decision, TaskToken token, RespondActivityTaskCompletedRequest request) {
    PendingActivity activity = requireActivity(decision, token);
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    if (!failIfOversized(decision, activity, "Complete result", request.getResult())) {
      var completion =
          ActivityTaskCompletedEventAttributes.newBuilder().setIdentity(request.getIdentity());
      if (request.hasResult()) {
        completion.setResult(request.getResult());
      }
      Activities.completeActivity(decision, activity, completion.build(), /* lostStep= */ null);
    }
    return RespondActivityTaskCompletedResponse.getDefaultInstance();
  }

  public static RespondActivityTaskFailedResponse handleFailure(
      Decision decision, TaskToken token, RespondActivityTaskFailedRequest request) {
    PendingActivity activity = requireRunningActivity(decision, token);
    WorkflowLimits limits = decision.getLimits();
    limits.checkIdLength("Identity", request.getIdentity());
    if (request.hasLastHeartbeatDetails()
        && !limits.isOversized(request.getLastHeartbeatDetails())) {
      appendHeartbeat(decision, activity, request.getLastHeartbeatDetails());
    }
    Failure failure = limits.limitFailure(request.getFailure());
    failAttempt(decision, activity, failure, request.getIdentity());
    var response = RespondActivityTaskFailedResponse.newBuilder();
    if (limits.isOversized(request.getFailure())) {
      response.addFailures(failure);
    }
    return response.build();
  }

  public static RespondActivityTaskCanceledResponse cancel(
      Decision decision, TaskToken token, RespondActivityTaskCanceledRequest request) {
    PendingActivity activity = requireRunningActivity(decision, token);
    decision.getLimits().checkIdLength("Identity", request.getIdentity());
    if (activity.getCancelRequestedEventId() == 0) {
      throw Errors.createInvalidArgument(
          "unable to mark activity as canceled without activity being request canceled first");
    }
    if (!failIfOversized(decision, activity, "Cancel details", request.getDetails())) {
      var attributes =
          ActivityTaskCanceledEventAttributes.newBuilder()
              .setLatestCancelRequestedEventId(activity.getCancelRequestedEventId())
              .setIdentity(request.getIdentity());
      if (request.hasDetails()) {
        attributes.setDetails(request.getDetails());
      }
      Activities.closeAsCanceled(decision, activity, attributes);
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
    return RespondActivityTaskCanceledResponse.getDefaultInstance();
  }

  public static RecordActivityTaskHeartbeatResponse recordHeartbeat(
      Decision decision, TaskToken token, RecordActivityTaskHeartbeatRequest request) {
    PendingActivity activity = requireRunningActivity(decision, token);
    if (failIfOversized(decision, activity, "Heartbeat details", request.getDetails())) {
      return RecordActivityTaskHeartbeatResponse.newBuilder().setCancelRequested(true).build();
    }
    appendHeartbeat(decision, activity, request.getDetails());
    return RecordActivityTaskHeartbeatResponse.newBuilder()
        .setCancelRequested(activity.getCancelRequestedEventId() != 0)
        .setActivityPaused(activity.hasPause())
        .setActivityReset(activity.getResetAttempts())
        .build();
  }

  private static void appendHeartbeat(
      Decision decision, PendingActivity activity, Payloads details) {
    var heartbeat =
        ActivityHeartbeatRecorded.newBuilder().setScheduledEventId(activity.getScheduledEventId());
    if (details.getPayloadsCount() > 0) {
      heartbeat.setDetails(details);
    }
    decision.appendRecord(TransitionRecord.newBuilder().setActivityHeartbeatRecorded(heartbeat));
  }

  private static boolean failIfOversized(
      Decision decision, PendingActivity activity, String fieldName, Payloads payloads) {
    if (!decision.getLimits().isOversized(payloads)) {
      return false;
    }
    String message = decision.getLimits().describeOversized(fieldName, payloads);
    Failure failure = Errors.createServerFailure(message, /* nonRetryable= */ true);
    failAttempt(decision, activity, failure, activity.getWorkerIdentity());
    return true;
  }

  private static void failAttempt(
      Decision decision, PendingActivity activity, Failure failure, String identity) {
    RetryState retryState = ActivityRetries.retryAttempt(decision, activity, failure);
    if (retryState != RETRY_STATE_IN_PROGRESS) {
      Activities.closeActivity(
          decision,
          activity,
          decision
              .createEvent(EVENT_TYPE_ACTIVITY_TASK_FAILED)
              .setActivityTaskFailedEventAttributes(
                  ActivityTaskFailedEventAttributes.newBuilder()
                      .setFailure(failure)
                      .setIdentity(identity)
                      .setRetryState(retryState)));
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
  }

  private static PendingActivity requireRunningActivity(Decision decision, TaskToken token) {
    PendingActivity activity = requireActivity(decision, token);
    if (!Activities.isRunning(activity)) {
      throw createActivityNotFound();
    }
    return activity;
  }

  /** The same event ID can name another step on another branch, but the transition ID cannot. */
  private static PendingActivity requireActivity(Decision decision, TaskToken token) {
    RunState run = decision.requireOpenRun(token.getRunId());
    if (!token.getActivityId().isEmpty()) {
      PendingActivity activity = Activities.findActivityById(run, token.getActivityId());
      if (activity == null) {
        throw Errors.createNotFound(
            "cannot find pending activity with ActivityID " + token.getActivityId());
      }
      return activity;
    }
    PendingActivity activity = Activities.findActivity(run, token.getScheduledEventId());
    if (activity == null
        || !Activities.isRunning(activity)
        || activity.getAttempt() != token.getAttempt()
        || !activity.getStartTransitionId().equals(token.getStartTransitionId())) {
      throw createActivityNotFound();
    }
    return activity;
  }

  private static ApiException createActivityNotFound() {
    return Errors.createNotFound(
        "invalid activityID or activity already timed out or invoking workflow is completed");
  }
}
