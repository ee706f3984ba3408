package dev.anabranch.engine.activity;

import com.google.protobuf.Duration;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingActivity;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;

/** Converts between an activity's attributes and the options that an operator can change. */
public final class ActivityOptionsCodec {
  private ActivityOptionsCodec() {}

  public static ActivityOptions toOptions(ActivityTaskScheduledEventAttributes attributes) {
    return ActivityOptions.newBuilder()
        .setTaskQueue(attributes.getTaskQueue())
        .setScheduleToCloseTimeout(attributes.getScheduleToCloseTimeout())
        .setScheduleToStartTimeout(attributes.getScheduleToStartTimeout())
        .setStartToCloseTimeout(attributes.getStartToCloseTimeout())
        .setHeartbeatTimeout(attributes.getHeartbeatTimeout())
        .setRetryPolicy(attributes.getRetryPolicy())
        .setPriority(attributes.getPriority())
        .build();
  }

  static void replaceOptions(PendingActivity.Builder activity, ActivityOptions options) {
    if (!activity.hasOriginalOptions()) {
      activity.setOriginalOptions(toOptions(activity.getAttributes()));
    }
    activity.setAttributes(setOptions(activity.getAttributes().toBuilder(), options));
  }

  static ActivityTaskScheduledEventAttributes.Builder setOptions(
      ActivityTaskScheduledEventAttributes.Builder attributes, ActivityOptions options) {
    attributes.clearPriority();
    if (options.getPriority().getSerializedSize() > 0) {
      attributes.setPriority(options.getPriority());
    }
    return attributes
        .setTaskQueue(options.getTaskQueue())
        .setScheduleToCloseTimeout(options.getScheduleToCloseTimeout())
        .setScheduleToStartTimeout(options.getScheduleToStartTimeout())
        .setStartToCloseTimeout(options.getStartToCloseTimeout())
        .setHeartbeatTimeout(options.getHeartbeatTimeout())
        .setRetryPolicy(options.getRetryPolicy());
  }

  /**
   * Fills in the defaults of {@code options}, and shortens each timeout to the one that encloses
   * it. Throws {@code INVALID_ARGUMENT}.
   */
  static ActivityOptions normalizeOptions(Decision decision, ActivityOptions.Builder options) {
    Times.checkNotNegative("ScheduleToCloseTimeout", options.getScheduleToCloseTimeout());
    Times.checkNotNegative("ScheduleToStartTimeout", options.getScheduleToStartTimeout());
    Times.checkNotNegative("StartToCloseTimeout", options.getStartToCloseTimeout());
    Times.checkNotNegative("HeartbeatTimeout", options.getHeartbeatTimeout());
    Priorities.checkPriority(options.getPriority());
    if (Times.toMillis(options.getScheduleToCloseTimeout()) == 0
        && Times.toMillis(options.getStartToCloseTimeout()) == 0) {
      throw Errors.createInvalidArgument(
          "A valid StartToClose or ScheduleToCloseTimeout is not set on the activity.");
    }
    var start = decision.getRun().getStart();
    String queueName = options.getTaskQueue().getName();
    decision.getLimits().checkIdLength("TaskQueue", queueName);
    Duration scheduleToClose =
        Times.getShorterTimeout(options.getScheduleToCloseTimeout(), start.getWorkflowRunTimeout());
    Duration startToClose =
        Times.getShorterTimeout(options.getStartToCloseTimeout(), scheduleToClose);
    if (Times.toMillis(options.getHeartbeatTimeout()) > Times.toMillis(startToClose)) {
      options.setHeartbeatTimeout(startToClose);
    }
    return options
        .setTaskQueue(queueName.isEmpty() ? start.getTaskQueue() : Runs.toNormalQueue(queueName))
        .setScheduleToCloseTimeout(scheduleToClose)
        .setScheduleToStartTimeout(
            Times.getShorterTimeout(options.getScheduleToStartTimeout(), scheduleToClose))
        .setStartToCloseTimeout(startToClose)
        .setRetryPolicy(RetryPolicies.normalizePolicy(options.getRetryPolicy()))
        .build();
  }
}
