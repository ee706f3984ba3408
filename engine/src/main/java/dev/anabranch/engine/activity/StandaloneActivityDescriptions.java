package dev.anabranch.engine.activity;

import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.activity.v1.ActivityExecutionInfo;
import io.temporal.api.activity.v1.ActivityExecutionOutcome;
import io.temporal.api.enums.v1.ActivityExecutionStatus;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.failure.v1.CanceledFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.TerminatedFailureInfo;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.PendingActivityInfo;

/** Describes the run of a standalone activity as that activity. */
public final class StandaloneActivityDescriptions {
  private StandaloneActivityDescriptions() {}

  /** Returns the activity's current state, or its last one if the run is closed. */
  public static PendingActivity getActivity(RunState run) {
    return Runs.isOpen(run) ? run.getActivities(0) : run.getStandaloneActivity().getLastState();
  }

  public static ActivityExecutionInfo.Builder describeActivity(RunState run) {
    PendingActivity activity = getActivity(run);
    var attributes = activity.getAttributes();
    var info =
        ActivityExecutionInfo.newBuilder()
            .setActivityId(attributes.getActivityId())
            .setRunId(run.getRunId())
            .setActivityType(attributes.getActivityType())
            .setStatus(toActivityStatus(run.getStatus()))
            .setTaskQueue(attributes.getTaskQueue().getName())
            .setScheduleToCloseTimeout(attributes.getScheduleToCloseTimeout())
            .setScheduleToStartTimeout(attributes.getScheduleToStartTimeout())
            .setStartToCloseTimeout(attributes.getStartToCloseTimeout())
            .setHeartbeatTimeout(attributes.getHeartbeatTimeout())
            .setRetryPolicy(attributes.getRetryPolicy())
            .setScheduleTime(Times.toTimestamp(run.getStartTimeMillis()))
            .setExecutionTime(Times.toTimestamp(activity.getScheduledTimeMillis()))
            .setStartDelay(
                Times.toDuration(run.getOrigin().getStandaloneActivity().getStartDelayMillis()))
            .setStateTransitionCount(run.getTransitionCount())
            .setCanceledReason(run.getStandaloneActivity().getCancelReason());
    Fields.copyIfSet(attributes.getPriority(), info::setPriority);
    Fields.copyIfPresent(attributes.hasHeader(), attributes.getHeader(), info::setHeader);
    Fields.copyIfSet(run.getUserMetadata(), info::setUserMetadata);
    PendingActivityInfo attempt = ActivityDescriptions.describeActivity(activity);
    copyAttempt(attempt, info);
    if (Runs.isOpen(run)) {
      info.setRunState(attempt.getState());
      Fields.copyIfSet(attempt.getNextAttemptScheduleTime(), info::setNextAttemptScheduleTime);
      Fields.copyIfSet(attempt.getCurrentRetryInterval(), info::setCurrentRetryInterval);
    } else {
      long closeMillis = Times.toMillis(run.getCloseEvent().getEventTime());
      info.setCloseTime(Times.toTimestamp(closeMillis))
          .setExecutionDuration(Times.toDuration(closeMillis - run.getStartTimeMillis()));
      HistoryEvent outcome = run.getStandaloneActivity().getOutcome();
      if (Activities.isRunning(activity) && !outcome.hasActivityTaskCanceledEventAttributes()) {
        Fields.copyIfSet(outcome.getEventTime(), info::setLastAttemptCompleteTime);
      }
      Fields.copyIfSet(
          outcome.getActivityTaskFailedEventAttributes().getFailure(), info::setLastFailure);
      Fields.copyIfSet(
          outcome.getActivityTaskTimedOutEventAttributes().getFailure(), info::setLastFailure);
    }
    return info;
  }

  /** Returns the result or failure of a closed run. */
  public static ActivityExecutionOutcome getOutcome(RunState run) {
    HistoryEvent event = run.getStandaloneActivity().getOutcome();
    var outcome = ActivityExecutionOutcome.newBuilder();
    switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          outcome.setResult(event.getActivityTaskCompletedEventAttributes().getResult());
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          outcome.setFailure(event.getActivityTaskFailedEventAttributes().getFailure());
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          outcome.setFailure(event.getActivityTaskTimedOutEventAttributes().getFailure());
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED -> {
        var info = CanceledFailureInfo.newBuilder();
        Fields.copyIfSet(
            event.getActivityTaskCanceledEventAttributes().getDetails(), info::setDetails);
        outcome.setFailure(
            Failure.newBuilder().setMessage("Activity canceled").setCanceledFailureInfo(info));
      }
      default -> {
        var termination = run.getCloseEvent().getWorkflowExecutionTerminatedEventAttributes();
        outcome.setFailure(
            Failure.newBuilder()
                .setMessage(termination.getReason())
                .setTerminatedFailureInfo(
                    TerminatedFailureInfo.newBuilder().setIdentity(termination.getIdentity())));
      }
    }
    return outcome.build();
  }

  public static ActivityExecutionStatus toActivityStatus(WorkflowExecutionStatus status) {
    return ActivityExecutionStatus.valueOf(status.name().replace("WORKFLOW_", "ACTIVITY_"));
  }

  private static void copyAttempt(PendingActivityInfo attempt, ActivityExecutionInfo.Builder info) {
    info.setAttempt(attempt.getAttempt()).setLastWorkerIdentity(attempt.getLastWorkerIdentity());
    Fields.copyIfSet(attempt.getHeartbeatDetails(), info::setHeartbeatDetails);
    Fields.copyIfSet(attempt.getLastHeartbeatTime(), info::setLastHeartbeatTime);
    Fields.copyIfSet(attempt.getLastStartedTime(), info::setLastStartedTime);
    Fields.copyIfSet(attempt.getLastFailure(), info::setLastFailure);
    Fields.copyIfSet(attempt.getLastAttemptCompleteTime(), info::setLastAttemptCompleteTime);
    Fields.copyIfSet(attempt.getExpirationTime(), info::setExpirationTime);
  }
}
