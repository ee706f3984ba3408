package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_PENDING_ACTIVITIES_LIMIT_EXCEEDED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_SCHEDULE_ACTIVITY_DUPLICATE_ID;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.ActivityTaskCancelRequestedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskCanceledEventAttributes;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;

/** Handles the commands that schedule and cancel activities. */
public final class ActivityCommandHandler {
  private static final Payloads NOT_STARTED_DETAILS =
      Payloads.newBuilder()
          .addPayloads(
              Payload.newBuilder()
                  .putMetadata("encoding", ByteString.copyFromUtf8("json/plain"))
                  .setData(ByteString.copyFromUtf8("\"ACTIVITY_ID_NOT_STARTED\"")))
          .build();

  private ActivityCommandHandler() {}

  /** Returns the ID of the Scheduled event. */
  public static long scheduleActivity(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getScheduleActivityTaskCommandAttributes();
    checkCommand(decision, command);
    ActivityOptions.Builder options =
        ActivityOptions.newBuilder()
            .setTaskQueue(command.getTaskQueue())
            .setScheduleToCloseTimeout(command.getScheduleToCloseTimeout())
            .setScheduleToStartTimeout(command.getScheduleToStartTimeout())
            .setStartToCloseTimeout(command.getStartToCloseTimeout())
            .setHeartbeatTimeout(command.getHeartbeatTimeout())
            .setRetryPolicy(command.getRetryPolicy())
            .setPriority(command.getPriority());
    var attributes =
        ActivityTaskScheduledEventAttributes.newBuilder()
            .setActivityId(command.getActivityId())
            .setActivityType(command.getActivityType())
            .setWorkflowTaskCompletedEventId(context.completedEventId());
    ActivityOptionsCodec.setOptions(
        attributes, ActivityOptionsCodec.normalizeOptions(decision, options));
    if (command.hasHeader()) {
      attributes.setHeader(command.getHeader());
    }
    if (command.hasInput()) {
      attributes.setInput(command.getInput());
    }
    String runQueueName = decision.getRun().getStart().getTaskQueue().getName();
    return decision.appendEvent(
        context
            .createEvent(EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
            .setActivityTaskScheduledEventAttributes(attributes),
        TransitionRecord.newBuilder()
            .setStepKeyHasTaskQueue(!attributes.getTaskQueue().getName().equals(runQueueName)));
  }

  /** Cancels the activity at once if no attempt is running. Otherwise a heartbeat tells it. */
  public static void requestCancel(CommandContext context) {
    Decision decision = context.decision();
    long scheduledEventId =
        context.command().getRequestCancelActivityTaskCommandAttributes().getScheduledEventId();
    PendingActivity activity = Activities.findActivity(decision.getRun(), scheduledEventId);
    if (activity == null && !hasBufferedOutcome(decision.getRun(), scheduledEventId)) {
      throw Errors.createInvalidArgument(
          "No activity with ScheduledEventId %d is pending.", scheduledEventId);
    }
    long requestEventId =
        decision.appendEvent(
            context
                .createEvent(EVENT_TYPE_ACTIVITY_TASK_CANCEL_REQUESTED)
                .setActivityTaskCancelRequestedEventAttributes(
                    ActivityTaskCancelRequestedEventAttributes.newBuilder()
                        .setScheduledEventId(scheduledEventId)
                        .setWorkflowTaskCompletedEventId(context.completedEventId())));
    if (activity == null || Activities.isRunning(activity)) {
      return;
    }
    // The event is buffered so that it follows the events of all commands.
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setBufferedEvent(
                decision
                    .createEvent(EVENT_TYPE_ACTIVITY_TASK_CANCELED)
                    .setActivityTaskCanceledEventAttributes(
                        ActivityTaskCanceledEventAttributes.newBuilder()
                            .setScheduledEventId(scheduledEventId)
                            .setLatestCancelRequestedEventId(requestEventId)
                            .setDetails(NOT_STARTED_DETAILS)
                            .setIdentity(context.identity()))));
  }

  private static boolean hasBufferedOutcome(RunState run, long scheduledEventId) {
    return scheduledEventId > 0
        && run.getBufferedEventsList().stream()
            .anyMatch(event -> EventReferences.getInitiatingEventId(event) == scheduledEventId);
  }

  private static void checkCommand(
      Decision decision, ScheduleActivityTaskCommandAttributes command) {
    WorkflowLimits limits = decision.getLimits();
    limits.checkRequiredId("ActivityId", command.getActivityId());
    limits.checkRequiredId("ActivityType", command.getActivityType().getName());
    limits.checkPayloadSize("ScheduleActivityTaskCommandAttributes.Input", command.getInput());
    RunState run = decision.getRun();
    if (Activities.findActivityById(run, command.getActivityId()) != null) {
      throw new CommandException(
          WORKFLOW_TASK_FAILED_CAUSE_SCHEDULE_ACTIVITY_DUPLICATE_ID,
          "ActivityId %s is in use".formatted(command.getActivityId()));
    }
    CommandException.checkPendingCount(
        decision,
        run.getActivitiesCount(),
        "activities",
        WORKFLOW_TASK_FAILED_CAUSE_PENDING_ACTIVITIES_LIMIT_EXCEEDED);
  }
}
