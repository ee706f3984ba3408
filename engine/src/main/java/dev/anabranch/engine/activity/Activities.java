package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_STARTED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingActivityOrBuilder;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.ActivityTaskCanceledEventAttributes;
import io.temporal.api.history.v1.ActivityTaskCompletedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskStartedEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import org.jspecify.annotations.Nullable;

/** Lookups on pending activities, and the events that end one. */
public final class Activities {
  private Activities() {}

  public static boolean isRunning(PendingActivityOrBuilder activity) {
    return activity.hasStartTransitionId();
  }

  public static boolean isDispatchable(PendingActivity activity) {
    return !isRunning(activity) && !activity.getInBackoff() && !activity.hasPause();
  }

  public static @Nullable PendingActivity findActivity(RunState run, long scheduledEventId) {
    int index = findIndex(run, scheduledEventId);
    return index < 0 ? null : run.getActivities(index);
  }

  public static @Nullable PendingActivity findActivityById(RunState run, String activityId) {
    return Runs.findFirst(
        run.getActivitiesList(),
        activity -> activity.getAttributes().getActivityId().equals(activityId));
  }

  /** Returns the number of the current attempt, which a reset makes the first. */
  static int getCountedAttempt(PendingActivity activity) {
    return activity.getResetAttempts() ? 1 : activity.getAttempt();
  }

  static int findIndex(RunStateOrBuilder run, long scheduledEventId) {
    return Runs.findIndex(
        run.getActivitiesList(), activity -> activity.getScheduledEventId() == scheduledEventId);
  }

  /** Returns whether the namespace declares that the activity's input identifies its effect. */
  public static boolean isSalvagedByInput(Decision decision, PendingActivity activity) {
    String activityType = activity.getAttributes().getActivityType().getName();
    return decision
        .getContext()
        .settings()
        .getSalvageByInputActivityTypesList()
        .contains(activityType);
  }

  /** Saves the result of a step, and schedules a workflow task. */
  public static void completeActivity(
      Decision decision,
      PendingActivity activity,
      ActivityTaskCompletedEventAttributes completion,
      @Nullable CompletedStep lostStep) {
    StepReceipt.Builder receipt = createReceipt(decision, activity, lostStep);
    if (isSalvagedByInput(decision, activity)) {
      receipt.setInputKey(Fingerprints.getInputKey(activity.getAttributes()));
    }
    long startedEventId = addStartedEvent(decision, activity);
    EventBuffer.addEvent(
        decision,
        decision
            .createEvent(EVENT_TYPE_ACTIVITY_TASK_COMPLETED)
            .setActivityTaskCompletedEventAttributes(
                completion.toBuilder()
                    .setScheduledEventId(activity.getScheduledEventId())
                    .setStartedEventId(startedEventId)),
        TransitionRecord.newBuilder().setStep(receipt));
    WorkflowTaskScheduler.notifyWorkflow(decision);
  }

  /** Adds a Failed, TimedOut or Canceled event, after the Started event of a running attempt. */
  static void closeActivity(
      Decision decision, PendingActivity activity, HistoryEvent.Builder outcome) {
    long startedEventId = isRunning(activity) ? addStartedEvent(decision, activity) : 0;
    EventReferences.setReferences(outcome, activity.getScheduledEventId(), startedEventId);
    TransitionRecord.Builder record = TransitionRecord.newBuilder();
    if (!outcome.hasActivityTaskCanceledEventAttributes()) {
      record.setFailedStep(createReceipt(decision, activity, /* lostStep= */ null));
    }
    EventBuffer.addEvent(decision, outcome, record);
  }

  /**
   * Ends {@code activity} with the Failed or TimedOut event of a losing branch, and schedules a
   * workflow task.
   */
  public static void salvageFailure(
      Decision decision, PendingActivity activity, CompletedStep lostStep) {
    HistoryEvent failureEvent = lostStep.getFailureEvent();
    TimeoutType timeoutType =
        failureEvent
            .getActivityTaskTimedOutEventAttributes()
            .getFailure()
            .getTimeoutFailureInfo()
            .getTimeoutType();
    long startedEventId =
        timeoutType == TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_START
            ? 0
            : addStartedEvent(decision, activity);
    HistoryEvent.Builder event = decision.stampEvent(failureEvent.toBuilder().clearEventId());
    EventReferences.setReferences(event, activity.getScheduledEventId(), startedEventId);
    EventBuffer.addEvent(
        decision,
        event,
        TransitionRecord.newBuilder().setFailedStep(createReceipt(decision, activity, lostStep)));
    WorkflowTaskScheduler.notifyWorkflow(decision);
  }

  /**
   * Takes the failure of {@code lostStep} as that of the running attempt. Returns whether the
   * activity's current options have given it another attempt.
   */
  public static boolean tryRetryLostFailure(
      Decision decision, PendingActivity activity, CompletedStep lostStep) {
    Failure failure =
        lostStep.getFailureEvent().getActivityTaskFailedEventAttributes().getFailure();
    return ActivityRetries.retryAttempt(decision, activity, failure)
        == RetryState.RETRY_STATE_IN_PROGRESS;
  }

  private static StepReceipt.Builder createReceipt(
      Decision decision, PendingActivity activity, @Nullable CompletedStep lostStep) {
    StepReceipt.Builder receipt =
        StepReceipt.newBuilder()
            .setStepKey(activity.getStepKey())
            .setActivityId(activity.getAttributes().getActivityId())
            .setActivityType(activity.getAttributes().getActivityType().getName())
            .setAttempt(activity.getAttempt());
    if (lostStep != null) {
      return receipt
          .setSalvaged(true)
          .setResultOriginId(CompletedInputs.getResultOriginId(lostStep))
          .setTaskPosition(lostStep.getReceipt().getTaskPosition())
          .setSchedulingTaskPosition(lostStep.getReceipt().getSchedulingTaskPosition());
    }
    // A task's Completed event directly follows its Started event.
    long startedEventId =
        Math.max(0, activity.getAttributes().getWorkflowTaskCompletedEventId() - 1);
    return receipt
        .setTaskPosition(EventBuffer.getTaskPosition(decision))
        .setSchedulingTaskPosition(EventBuffer.getTaskPosition(decision, startedEventId));
  }

  static void closeAsCanceled(
      Decision decision,
      PendingActivity activity,
      ActivityTaskCanceledEventAttributes.Builder attributes) {
    closeActivity(
        decision,
        activity,
        decision
            .createEvent(EVENT_TYPE_ACTIVITY_TASK_CANCELED)
            .setActivityTaskCanceledEventAttributes(attributes));
  }

  /** Only the last attempt enters the history, together with its outcome. */
  private static long addStartedEvent(Decision decision, PendingActivity activity) {
    var attributes =
        ActivityTaskStartedEventAttributes.newBuilder()
            .setScheduledEventId(activity.getScheduledEventId())
            .setIdentity(activity.getWorkerIdentity())
            .setAttempt(activity.getAttempt());
    if (activity.hasLastFailure()) {
      attributes.setLastFailure(activity.getLastFailure());
    }
    HistoryEvent.Builder event = decision.createEvent(EVENT_TYPE_ACTIVITY_TASK_STARTED);
    if (isRunning(activity)) {
      event.setEventTime(Times.toTimestamp(activity.getStartedTimeMillis()));
    }
    return EventBuffer.addEvent(decision, event.setActivityTaskStartedEventAttributes(attributes));
  }
}
