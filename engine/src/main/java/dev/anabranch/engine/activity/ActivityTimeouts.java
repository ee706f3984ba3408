package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_IN_PROGRESS;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_TIMEOUT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_HEARTBEAT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_CLOSE;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_START;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_START_TO_CLOSE;

import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.transition.ActivityRetryDue;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.TimeoutFailureInfo;
import io.temporal.api.history.v1.ActivityTaskTimedOutEventAttributes;
import java.util.function.Predicate;

/** The deadlines of an activity: its four timeouts and its retry backoff. */
public final class ActivityTimeouts {
  private ActivityTimeouts() {}

  public static long getDeadlineMillis(PendingActivity activity) {
    long timeoutMillis = getTimeoutMillis(activity, getEarliestTimeout(activity));
    return activity.getInBackoff()
        ? Math.min(timeoutMillis, activity.getAttemptTimeMillis())
        : timeoutMillis;
  }

  /** Returns when the schedule-to-close timeout elapses, or {@link Deadlines#NONE}. */
  public static long getExpirationMillis(PendingActivity activity) {
    return Deadlines.addTimeout(
        activity.getScheduledTimeMillis(), activity.getAttributes().getScheduleToCloseTimeout());
  }

  public static boolean isTimeoutDue(Decision decision, PendingActivity activity) {
    return getTimeoutMillis(activity, getEarliestTimeout(activity)) <= decision.getTimeMillis();
  }

  /**
   * Records the elapsed deadlines of the activities that match {@code filter}. Returns whether any
   * activity ended.
   */
  public static boolean fireDueDeadlines(Decision decision, Predicate<PendingActivity> filter) {
    boolean hasClosedActivity = false;
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      if (!filter.test(activity)) {
        continue;
      }
      if (isTimeoutDue(decision, activity)) {
        hasClosedActivity |= timeOutAttempt(decision, activity, getEarliestTimeout(activity));
      } else if (getDeadlineMillis(activity) <= decision.getTimeMillis()) {
        decision.appendRecord(
            TransitionRecord.newBuilder()
                .setActivityRetryDue(
                    ActivityRetryDue.newBuilder()
                        .setScheduledEventId(activity.getScheduledEventId())));
      }
    }
    return hasClosedActivity;
  }

  /**
   * Times out, ahead of its deadline, each attempt that started under an earlier failover version
   * and matches {@code filter}. An activity that cannot be retried closes. Returns how many
   * attempts there were.
   */
  public static int retryAttemptsOfEarlierVersions(
      Decision decision, Predicate<PendingActivity> filter) {
    int retryCount = 0;
    boolean hasClosedActivity = false;
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      if (Activities.isRunning(activity)
          && activity.getStartTransitionId().getFailoverVersion() < decision.getFailoverVersion()
          && filter.test(activity)) {
        hasClosedActivity |= timeOutAttempt(decision, activity, TIMEOUT_TYPE_START_TO_CLOSE);
        retryCount++;
      }
    }
    if (hasClosedActivity) {
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
    return retryCount;
  }

  /**
   * An attempt starts after its activity is scheduled, even within one millisecond, so the
   * schedule-to-close timeout wins a tie with its timeouts. It loses one with schedule-to-start.
   */
  private static TimeoutType getEarliestTimeout(PendingActivity activity) {
    if (!Activities.isRunning(activity)) {
      return getEarlier(activity, TIMEOUT_TYPE_SCHEDULE_TO_START, TIMEOUT_TYPE_SCHEDULE_TO_CLOSE);
    }
    TimeoutType attemptTimeout =
        getEarlier(activity, TIMEOUT_TYPE_START_TO_CLOSE, TIMEOUT_TYPE_HEARTBEAT);
    return getEarlier(activity, TIMEOUT_TYPE_SCHEDULE_TO_CLOSE, attemptTimeout);
  }

  private static TimeoutType getEarlier(
      PendingActivity activity, TimeoutType first, TimeoutType second) {
    return getTimeoutMillis(activity, first) <= getTimeoutMillis(activity, second) ? first : second;
  }

  private static long getTimeoutMillis(PendingActivity activity, TimeoutType type) {
    var attributes = activity.getAttributes();
    return switch (type) {
      case TIMEOUT_TYPE_SCHEDULE_TO_CLOSE ->
          activity.hasPause() ? Deadlines.NONE : getExpirationMillis(activity);
      case TIMEOUT_TYPE_SCHEDULE_TO_START ->
          activity.hasPause()
              ? Deadlines.NONE
              : Deadlines.addTimeout(
                  activity.getAttemptTimeMillis(), attributes.getScheduleToStartTimeout());
      case TIMEOUT_TYPE_START_TO_CLOSE ->
          Deadlines.addTimeout(
              activity.getStartedTimeMillis(), attributes.getStartToCloseTimeout());
      case TIMEOUT_TYPE_HEARTBEAT ->
          Deadlines.addTimeout(
              Math.max(activity.getStartedTimeMillis(), activity.getHeartbeatTimeMillis()),
              attributes.getHeartbeatTimeout());
      case TIMEOUT_TYPE_UNSPECIFIED, UNRECOGNIZED -> Deadlines.NONE;
    };
  }

  /** Returns whether the activity ended, rather than being retried. */
  private static boolean timeOutAttempt(
      Decision decision, PendingActivity activity, TimeoutType type) {
    Failure.Builder failure = createFailure(type);
    RetryState retryState = ActivityRetries.retryAttempt(decision, activity, failure.build());
    if (retryState == RETRY_STATE_IN_PROGRESS) {
      return false;
    }
    if (retryState == RETRY_STATE_TIMEOUT && type != TIMEOUT_TYPE_SCHEDULE_TO_START) {
      failure =
          createFailure(TIMEOUT_TYPE_SCHEDULE_TO_CLOSE)
              .setMessage(
                  "Not enough time to schedule next retry before activity ScheduleToClose timeout, giving up retrying");
    }
    if (activity.hasLastFailure()) {
      failure.setCause(activity.getLastFailure());
    }
    if (activity.hasHeartbeatDetails()) {
      failure
          .getTimeoutFailureInfoBuilder()
          .setLastHeartbeatDetails(activity.getHeartbeatDetails());
    }
    Activities.closeActivity(
        decision,
        activity,
        decision
            .createEvent(EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT)
            .setActivityTaskTimedOutEventAttributes(
                ActivityTaskTimedOutEventAttributes.newBuilder()
                    .setFailure(failure)
                    .setRetryState(retryState)));
    return true;
  }

  private static Failure.Builder createFailure(TimeoutType type) {
    return Failure.newBuilder()
        .setMessage("activity %s timeout".formatted(RetryPolicies.getTimeoutName(type)))
        .setSource("Server")
        .setTimeoutFailureInfo(TimeoutFailureInfo.newBuilder().setTimeoutType(type));
  }
}
