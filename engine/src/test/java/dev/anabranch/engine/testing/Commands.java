package dev.anabranch.engine.testing;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import java.util.function.Consumer;

/** Builds the commands and payloads of tests. */
public final class Commands {
  private Commands() {}

  public static Payloads toPayloads(String text) {
    return Payloads.newBuilder()
        .addPayloads(Payload.newBuilder().setData(ByteString.copyFromUtf8(text)))
        .build();
  }

  public static String toText(Payloads payloads) {
    return payloads.getPayloads(0).getData().toStringUtf8();
  }

  public static Failure createFailure(String type) {
    return Failure.newBuilder()
        .setMessage(type)
        .setApplicationFailureInfo(ApplicationFailureInfo.newBuilder().setType(type))
        .build();
  }

  /** The activity's type and input equal its ID, and an attempt times out after 60 s. */
  public static Command scheduleActivity(String activityId) {
    return scheduleActivity(activityId, _ -> {});
  }

  public static Command scheduleActivity(
      String activityId, Consumer<ScheduleActivityTaskCommandAttributes.Builder> customizer) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
    customizer.accept(
        command
            .getScheduleActivityTaskCommandAttributesBuilder()
            .setActivityId(activityId)
            .setActivityType(ActivityType.newBuilder().setName(activityId))
            .setInput(toPayloads(activityId))
            .setStartToCloseTimeout(Times.toDuration(60_000)));
    return command.build();
  }

  public static Command cancelActivity(long scheduledEventId) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK);
    command
        .getRequestCancelActivityTaskCommandAttributesBuilder()
        .setScheduledEventId(scheduledEventId);
    return command.build();
  }

  public static Command startTimer(String timerId, long timeoutMillis) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_START_TIMER);
    command
        .getStartTimerCommandAttributesBuilder()
        .setTimerId(timerId)
        .setStartToFireTimeout(Times.toDuration(timeoutMillis));
    return command.build();
  }

  public static Command cancelTimer(String timerId) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_CANCEL_TIMER);
    command.getCancelTimerCommandAttributesBuilder().setTimerId(timerId);
    return command.build();
  }

  public static Command recordMarker(String name) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_RECORD_MARKER);
    command.getRecordMarkerCommandAttributesBuilder().setMarkerName(name);
    return command.build();
  }

  public static Command upsertMemo(String key, String value) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_MODIFY_WORKFLOW_PROPERTIES);
    command
        .getModifyWorkflowPropertiesCommandAttributesBuilder()
        .getUpsertedMemoBuilder()
        .putFields(key, toPayloads(value).getPayloads(0));
    return command.build();
  }

  public static Command completeRun(String result) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION);
    command.getCompleteWorkflowExecutionCommandAttributesBuilder().setResult(toPayloads(result));
    return command.build();
  }

  public static Command failRun(String type) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION);
    command.getFailWorkflowExecutionCommandAttributesBuilder().setFailure(createFailure(type));
    return command.build();
  }

  public static Command continueAsNew() {
    return create(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION).build();
  }

  public static Command startChild(String workflowId, ParentClosePolicy policy) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
    command
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId)
        .setWorkflowType(WorkflowType.newBuilder().setName("Leg"))
        .setParentClosePolicy(policy);
    return command.build();
  }

  public static Command signalWorkflow(String workflowId, String signalName) {
    Command.Builder command = create(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setExecution(Runs.toExecution(workflowId, ""))
        .setSignalName(signalName);
    return command.build();
  }

  public static Command cancelWorkflow(String workflowId) {
    Command.Builder command =
        create(CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId);
    return command.build();
  }

  private static Command.Builder create(CommandType type) {
    return Command.newBuilder().setCommandType(type);
  }
}
