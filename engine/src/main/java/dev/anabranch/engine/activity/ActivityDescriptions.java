package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.PendingActivityState.PENDING_ACTIVITY_STATE_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.PendingActivityState.PENDING_ACTIVITY_STATE_PAUSED;
import static io.temporal.api.enums.v1.PendingActivityState.PENDING_ACTIVITY_STATE_PAUSE_REQUESTED;
import static io.temporal.api.enums.v1.PendingActivityState.PENDING_ACTIVITY_STATE_SCHEDULED;
import static io.temporal.api.enums.v1.PendingActivityState.PENDING_ACTIVITY_STATE_STARTED;

import com.google.protobuf.Timestamp;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingActivity;
import io.temporal.api.enums.v1.PendingActivityState;
import io.temporal.api.workflow.v1.PendingActivityInfo;
import java.util.function.Consumer;

/** Describes pending activities. */
public final class ActivityDescriptions {
  private ActivityDescriptions() {}

  public static PendingActivityInfo describeActivity(PendingActivity activity) {
    var attributes = activity.getAttributes();
    var info =
        PendingActivityInfo.newBuilder()
            .setActivityId(attributes.getActivityId())
            .setActivityType(attributes.getActivityType())
            .setState(getState(activity))
            .setAttempt(Activities.getCountedAttempt(activity))
            .setMaximumAttempts(attributes.getRetryPolicy().getMaximumAttempts())
            .setScheduledTime(Times.toTimestamp(activity.getAttemptTimeMillis()))
            .setLastWorkerIdentity(activity.getWorkerIdentity())
            .setPaused(activity.hasPause())
            .setActivityOptions(ActivityOptionsCodec.toOptions(attributes));
    if (!attributes.hasPriority()) {
      info.getActivityOptionsBuilder().clearPriority();
    }
    Fields.copyIfSet(activity.getHeartbeatDetails(), info::setHeartbeatDetails);
    Fields.copyIfSet(activity.getLastFailure(), info::setLastFailure);
    Fields.copyIfSet(activity.getPause(), info::setPauseInfo);
    Fields.copyIfSet(attributes.getPriority(), info::setPriority);
    copyTime(activity.getHeartbeatTimeMillis(), info::setLastHeartbeatTime);
    copyTime(activity.getStartedTimeMillis(), info::setLastStartedTime);
    copyTime(activity.getLastFailureTimeMillis(), info::setLastAttemptCompleteTime);
    copyTime(ActivityTimeouts.getExpirationMillis(activity), info::setExpirationTime);
    if (activity.getInBackoff()) {
      info.setNextAttemptScheduleTime(Times.toTimestamp(activity.getAttemptTimeMillis()));
      if (activity.hasLastFailure()) {
        info.setCurrentRetryInterval(
            Times.toDuration(
                activity.getAttemptTimeMillis() - activity.getLastFailureTimeMillis()));
      }
    }
    return info.build();
  }

  private static PendingActivityState getState(PendingActivity activity) {
    boolean isRunning = Activities.isRunning(activity);
    if (activity.getCancelRequestedEventId() != 0) {
      return PENDING_ACTIVITY_STATE_CANCEL_REQUESTED;
    }
    if (activity.hasPause()) {
      return isRunning ? PENDING_ACTIVITY_STATE_PAUSE_REQUESTED : PENDING_ACTIVITY_STATE_PAUSED;
    }
    return isRunning ? PENDING_ACTIVITY_STATE_STARTED : PENDING_ACTIVITY_STATE_SCHEDULED;
  }

  private static void copyTime(long timeMillis, Consumer<Timestamp> setter) {
    if (timeMillis != 0 && timeMillis != Deadlines.NONE) {
      setter.accept(Times.toTimestamp(timeMillis));
    }
  }
}
