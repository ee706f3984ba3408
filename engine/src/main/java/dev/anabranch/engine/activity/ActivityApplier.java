package dev.anabranch.engine.activity;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ActivityAttemptFailed;
import dev.anabranch.protocol.transition.ActivityAttemptReleased;
import dev.anabranch.protocol.transition.ActivityAttemptStarted;
import dev.anabranch.protocol.transition.ActivityHeartbeatRecorded;
import dev.anabranch.protocol.transition.ActivityModified;
import dev.anabranch.protocol.transition.ActivityRetryDue;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.function.Consumer;

/** Applies the events of activities and the records of their attempts. */
public final class ActivityApplier {
  private ActivityApplier() {}

  public static void applyScheduled(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getActivityTaskScheduledEventAttributes();
    long stepKey = Fingerprints.getStepKey(run.getLastStepKey(), attributes);
    long timeMillis = Times.toMillis(event.getEventTime());
    if (event.getEventId() <= run.getOrigin().getBaseEventId()) {
      // The timeouts of an activity that a reset inherits count from the reset.
      timeMillis = run.getResetTimeMillis();
    }
    long delayMillis = run.getOrigin().getStandaloneActivity().getStartDelayMillis();
    PendingActivity.Builder activity =
        PendingActivity.newBuilder()
            .setScheduledEventId(event.getEventId())
            .setAttributes(attributes)
            .setScheduledTimeMillis(timeMillis + delayMillis)
            .setAttemptTimeMillis(timeMillis + delayMillis)
            .setInBackoff(delayMillis > 0)
            .setStepKey(stepKey)
            .setScheduledVersion(event.getVersion())
            .setAttempt(1);
    run.setLastStepKey(stepKey).addActivities(activity);
  }

  /**
   * Adds the task queue of the activity that was just scheduled to its step key, and to later ones.
   */
  public static void addTaskQueueToStepKey(RunState.Builder run) {
    int index = run.getActivitiesCount() - 1;
    PendingActivity activity = run.getActivities(index);
    String queueName = activity.getAttributes().getTaskQueue().getName();
    long stepKey = Fingerprints.addTaskQueue(activity.getStepKey(), queueName);
    run.setLastStepKey(stepKey).setActivities(index, activity.toBuilder().setStepKey(stepKey));
  }

  public static void applyCancelRequested(RunState.Builder run, HistoryEvent event) {
    long scheduledEventId =
        event.getActivityTaskCancelRequestedEventAttributes().getScheduledEventId();
    // The activity is gone if its outcome is buffered.
    if (Activities.findIndex(run, scheduledEventId) >= 0) {
      modifyActivity(
          run,
          scheduledEventId,
          activity -> activity.setCancelRequestedEventId(event.getEventId()));
    }
  }

  public static void applyClosed(RunState.Builder run, HistoryEvent event) {
    int index = Activities.findIndex(run, EventReferences.getInitiatingEventId(event));
    if (index >= 0) {
      if (StandaloneActivityHandler.isStandalone(run)) {
        run.setStandaloneActivity(
            run.getStandaloneActivity().toBuilder()
                .setLastState(run.getActivities(index))
                .setOutcome(event));
      }
      run.removeActivities(index);
    }
  }

  public static void applyAttemptStarted(
      RunState.Builder run,
      ActivityAttemptStarted started,
      TransitionId transitionId,
      long timeMillis) {
    modifyActivity(
        run,
        started.getScheduledEventId(),
        activity ->
            activity
                .setStartTransitionId(transitionId)
                .setStartedTimeMillis(timeMillis)
                .setWorkerIdentity(started.getIdentity())
                .setRequestId(started.getRequestId())
                .setPermitId(started.getPermitId()));
  }

  public static void applyAttemptReleased(RunState.Builder run, ActivityAttemptReleased released) {
    modifyActivity(run, released.getScheduledEventId(), ActivityApplier::endAttempt);
  }

  public static void applyAttemptFailed(
      RunState.Builder run, ActivityAttemptFailed failed, long timeMillis) {
    modifyActivity(
        run,
        failed.getScheduledEventId(),
        activity -> {
          activity
              .setAttempt(activity.getAttempt() + 1)
              .setFailedAttemptVersion(activity.getStartTransitionId().getFailoverVersion())
              .setFailedAttemptStartId(activity.getStartTransitionId())
              .setLastFailure(failed.getFailure())
              .setLastFailureTimeMillis(timeMillis);
          setAttemptTime(activity, failed.getRetryTimeMillis(), timeMillis);
          endAttempt(activity);
        });
  }

  public static void applyRetryDue(RunState.Builder run, ActivityRetryDue due) {
    modifyActivity(run, due.getScheduledEventId(), PendingActivity.Builder::clearInBackoff);
  }

  public static void applyHeartbeat(
      RunState.Builder run, ActivityHeartbeatRecorded heartbeat, long timeMillis) {
    modifyActivity(
        run,
        heartbeat.getScheduledEventId(),
        activity -> {
          activity.setHeartbeatTimeMillis(timeMillis).clearHeartbeatDetails();
          if (heartbeat.hasDetails()) {
            activity.setHeartbeatDetails(heartbeat.getDetails());
          }
        });
  }

  public static void applyModified(
      RunState.Builder run, ActivityModified modified, TransitionId transitionId, long timeMillis) {
    modifyActivity(
        run,
        modified.getScheduledEventId(),
        activity -> {
          // The server itself only postpones an attempt.
          if (modified.hasPause()
              || modified.getUnpause()
              || modified.getResetAttempts()
              || modified.hasOptions()) {
            activity.setLastChangeId(transitionId);
          }
          if (modified.hasPause()) {
            activity.setPause(modified.getPause());
          } else if (modified.getUnpause()) {
            activity
                .clearPause()
                .setScheduledTimeMillis(
                    activity.getScheduledTimeMillis() + modified.getPausedMillis());
          }
          if (modified.getClearsHeartbeatDetails()) {
            activity.clearHeartbeatDetails();
          }
          if (modified.hasOptions()) {
            if (activity.getPermitId() != 0 && !activity.hasPermitOptions()) {
              activity
                  .getPermitOptionsBuilder()
                  .setTaskQueue(activity.getAttributes().getTaskQueue())
                  .setPriority(activity.getAttributes().getPriority());
            }
            ActivityOptionsCodec.replaceOptions(activity, modified.getOptions());
          }
          activity
              .setResetAttempts(activity.getResetAttempts() || modified.getResetAttempts())
              .setResetHeartbeat(activity.getResetHeartbeat() || modified.getResetHeartbeat());
          if (!Activities.isRunning(activity)) {
            endAttempt(activity);
            if (modified.getRetryTimeMillis() != 0) {
              setAttemptTime(activity, modified.getRetryTimeMillis(), timeMillis);
            }
          }
        });
  }

  /**
   * Puts an attempt that {@code record} can have made dispatchable behind the last control
   * operation.
   */
  public static void applyBarrier(WorkflowState.Builder state, TransitionRecord record) {
    HistoryEvent event = record.hasEvent() ? record.getEvent() : record.getInheritedEvent();
    long scheduledEventId =
        switch (record.getKindCase()) {
          case ACTIVITY_ATTEMPT_FAILED -> record.getActivityAttemptFailed().getScheduledEventId();
          case ACTIVITY_RETRY_DUE -> record.getActivityRetryDue().getScheduledEventId();
          case ACTIVITY_MODIFIED -> record.getActivityModified().getScheduledEventId();
          default -> event.hasActivityTaskScheduledEventAttributes() ? event.getEventId() : 0;
        };
    if (scheduledEventId != 0) {
      modifyActivity(
          state.getRunBuilder(),
          scheduledEventId,
          activity -> activity.setBarrierId(state.getLastControlId()));
    }
  }

  /** Puts every activity of the current run behind the last control operation. */
  public static void applyBarrierToAll(WorkflowState.Builder state) {
    RunState.Builder run = state.getRunBuilder();
    for (int index = 0; index < run.getActivitiesCount(); index++) {
      run.setActivities(
          index, run.getActivities(index).toBuilder().setBarrierId(state.getLastControlId()));
    }
  }

  private static void setAttemptTime(
      PendingActivity.Builder activity, long attemptTimeMillis, long nowMillis) {
    activity.setAttemptTimeMillis(attemptTimeMillis).setInBackoff(attemptTimeMillis > nowMillis);
  }

  /** Forgets the running attempt, and performs the resets that waited for its end. */
  private static void endAttempt(PendingActivity.Builder activity) {
    if (activity.getResetAttempts()) {
      activity.setAttempt(1);
    }
    if (activity.getResetHeartbeat()) {
      activity.clearHeartbeatDetails().clearHeartbeatTimeMillis();
    }
    activity
        .clearStartTransitionId()
        .clearRequestId()
        .clearPermitId()
        .clearPermitOptions()
        .clearResetAttempts()
        .clearResetHeartbeat();
  }

  private static void modifyActivity(
      RunState.Builder run, long scheduledEventId, Consumer<PendingActivity.Builder> change) {
    int index = Activities.findIndex(run, scheduledEventId);
    checkState(index >= 0, "Run %s has no pending activity %s", run.getRunId(), scheduledEventId);
    PendingActivity.Builder activity = run.getActivities(index).toBuilder();
    change.accept(activity);
    run.setActivities(index, activity);
  }
}
