package dev.anabranch.simulator.worker;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.command.v1.CancelWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ContinueAsNewWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.FailWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ProtocolMessageCommandAttributes;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.command.v1.SignalExternalWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.StartChildWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.update.v1.Request;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.time.Duration;

/** Creates the commands and protocol messages of scripted workflows. */
public final class Commands {
  /** An update with this name fails validation. */
  public static final String REJECTED_UPDATE_NAME = "invalid";

  /** An update with this name runs an activity. Any other completes at once with its argument. */
  public static final String ACTIVITY_UPDATE_NAME = "run-activity";

  /** Separates the ID of an update from the result of its activity. */
  public static final String UPDATE_RESULT_SEPARATOR = "=";

  public static final Failure REJECTION_FAILURE =
      Failure.newBuilder().setMessage("scripted rejection").build();

  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  static final Failure SCRIPTED_FAILURE =
      Failure.newBuilder()
          .setMessage("scripted failure")
          .setApplicationFailureInfo(ApplicationFailureInfo.getDefaultInstance())
          .build();

  static final Failure FINAL_FAILURE =
      SCRIPTED_FAILURE.toBuilder()
          .setApplicationFailureInfo(ApplicationFailureInfo.newBuilder().setNonRetryable(true))
          .build();

  static final String COMPENSATION_SUFFIX = ":compensation";

  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(3);
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.newBuilder()
          .setInitialInterval(Durations.fromMillis(300))
          .setBackoffCoefficient(2)
          .setMaximumInterval(Durations.fromSeconds(2))
          .build();

  private Commands() {}

  static Command createScheduleActivity(
      String activityId, String input, Duration duration, boolean isEager) {
    var attributes =
        ScheduleActivityTaskCommandAttributes.newBuilder()
            .setActivityId(activityId)
            .setActivityType(ActivityType.newBuilder().setName(Step.ACTIVITY_TYPE))
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setInput(TextPayloads.encodeText(input))
            .setStartToCloseTimeout(Durations.fromMillis(duration.plus(TIMEOUT_MARGIN).toMillis()))
            .setRetryPolicy(RETRY_POLICY)
            .setRequestEagerExecution(isEager);
    if (duration.compareTo(HEARTBEAT_INTERVAL) > 0) {
      attributes.setHeartbeatTimeout(
          Durations.fromMillis(HEARTBEAT_INTERVAL.plus(TIMEOUT_MARGIN).toMillis()));
    }
    return startCommand(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(attributes)
        .build();
  }

  static Command createStartTimer(String timerId, Duration duration) {
    return startCommand(CommandType.COMMAND_TYPE_START_TIMER)
        .setStartTimerCommandAttributes(
            StartTimerCommandAttributes.newBuilder()
                .setTimerId(timerId)
                .setStartToFireTimeout(Durations.fromMillis(duration.toMillis())))
        .build();
  }

  static Command createCompleteWorkflow(Payloads result) {
    return startCommand(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .setCompleteWorkflowExecutionCommandAttributes(
            CompleteWorkflowExecutionCommandAttributes.newBuilder().setResult(result))
        .build();
  }

  static Command createFailWorkflow() {
    return startCommand(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION)
        .setFailWorkflowExecutionCommandAttributes(
            FailWorkflowExecutionCommandAttributes.newBuilder().setFailure(SCRIPTED_FAILURE))
        .build();
  }

  static Command createCancelWorkflow() {
    return startCommand(CommandType.COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION)
        .setCancelWorkflowExecutionCommandAttributes(
            CancelWorkflowExecutionCommandAttributes.getDefaultInstance())
        .build();
  }

  static Command createContinueAsNew(Payloads input) {
    return startCommand(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .setContinueAsNewWorkflowExecutionCommandAttributes(
            ContinueAsNewWorkflowExecutionCommandAttributes.newBuilder().setInput(input))
        .build();
  }

  static Command createStartChild(String workflowId, Payloads input) {
    return startCommand(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION)
        .setStartChildWorkflowExecutionCommandAttributes(
            StartChildWorkflowExecutionCommandAttributes.newBuilder()
                .setWorkflowId(workflowId)
                .setWorkflowType(RequestFactory.WORKFLOW_TYPE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .setWorkflowTaskTimeout(RequestFactory.WORKFLOW_TASK_TIMEOUT)
                .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE)
                .setInput(input))
        .build();
  }

  static Command createSendSignal(Step.SendSignal signal, String payload) {
    return startCommand(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION)
        .setSignalExternalWorkflowExecutionCommandAttributes(
            SignalExternalWorkflowExecutionCommandAttributes.newBuilder()
                .setExecution(RequestFactory.createExecution(signal.workflowId(), ""))
                .setSignalName(signal.signalName())
                .setInput(TextPayloads.encodeText(payload)))
        .build();
  }

  /** Rejects or accepts the update in {@code message}. Completes it unless it runs an activity. */
  public static void addUpdateReply(
      Message message, RespondWorkflowTaskCompletedRequest.Builder reply) {
    Request request = unpackRequest(message);
    String updateId = message.getProtocolInstanceId();
    if (request.getInput().getName().equals(REJECTED_UPDATE_NAME)) {
      Rejection rejection =
          Rejection.newBuilder()
              .setRejectedRequestMessageId(message.getId())
              .setRejectedRequestSequencingEventId(message.getEventId())
              .setRejectedRequest(request)
              .setFailure(REJECTION_FAILURE)
              .build();
      reply.addMessages(createReplyMessage(updateId, "reject", Any.pack(rejection)));
      return;
    }
    Acceptance acceptance =
        Acceptance.newBuilder()
            .setAcceptedRequestMessageId(message.getId())
            .setAcceptedRequestSequencingEventId(message.getEventId())
            .setAcceptedRequest(request)
            .build();
    addMessageCommand(createReplyMessage(updateId, "accept", Any.pack(acceptance)), reply);
    if (!runsActivity(message)) {
      addUpdateCompletion(request.getMeta(), request.getInput().getArgs(), reply);
    }
  }

  static boolean runsActivity(Message update) {
    return unpackRequest(update).getInput().getName().equals(ACTIVITY_UPDATE_NAME);
  }

  static void addUpdateCompletion(
      Meta update, Payloads result, RespondWorkflowTaskCompletedRequest.Builder reply) {
    Response response =
        Response.newBuilder()
            .setMeta(update)
            .setOutcome(Outcome.newBuilder().setSuccess(result))
            .build();
    addMessageCommand(
        createReplyMessage(update.getUpdateId(), "complete", Any.pack(response)), reply);
  }

  private static void addMessageCommand(
      Message message, RespondWorkflowTaskCompletedRequest.Builder reply) {
    reply.addMessages(message);
    reply.addCommands(
        startCommand(CommandType.COMMAND_TYPE_PROTOCOL_MESSAGE)
            .setProtocolMessageCommandAttributes(
                ProtocolMessageCommandAttributes.newBuilder().setMessageId(message.getId())));
  }

  private static Message createReplyMessage(String updateId, String suffix, Any body) {
    return Message.newBuilder()
        .setId(updateId + "/" + suffix)
        .setProtocolInstanceId(updateId)
        .setBody(body)
        .build();
  }

  private static Request unpackRequest(Message message) {
    try {
      return message.getBody().unpack(Request.class);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("message " + message.getId() + " is no update", exception);
    }
  }

  private static Command.Builder startCommand(CommandType type) {
    return Command.newBuilder().setCommandType(type);
  }
}
