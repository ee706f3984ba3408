package dev.anabranch.engine.update;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_UPDATE_WORKFLOW_EXECUTION_MESSAGE;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.protocol.ClientMessages;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.UpdateRejected;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.WorkflowExecutionUpdateAcceptedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionUpdateCompletedEventAttributes;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.update.v1.Rejection;
import io.temporal.api.update.v1.Response;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Handles the Acceptance, Rejection and Response messages of one workflow task completion. */
public final class UpdateMessageHandler {
  private static final Failure UNPROCESSED_FAILURE =
      Failure.newBuilder()
          .setMessage(
              "Workflow Update is rejected because it wasn't processed by worker. Probably, Workflow"
                  + " Update is not supported by the worker.")
          .setSource("Server")
          .setApplicationFailureInfo(
              ApplicationFailureInfo.newBuilder()
                  .setType("UnprocessedUpdate")
                  .setNonRetryable(true))
          .build();

  private final Decision decision;
  private final Map<String, Message> unhandledMessages = new LinkedHashMap<>();
  private final List<String> deliveredUpdateIds;
  private final boolean isHeartbeat;

  /**
   * @param deliveredUpdateIds the updates whose requests the task carried
   */
  public UpdateMessageHandler(
      Decision decision,
      RespondWorkflowTaskCompletedRequest request,
      List<String> deliveredUpdateIds) {
    this.decision = decision;
    this.deliveredUpdateIds = deliveredUpdateIds;
    this.isHeartbeat = request.getForceCreateNewWorkflowTask();
    request.getMessagesList().forEach(message -> unhandledMessages.put(message.getId(), message));
  }

  public static boolean areAllRejections(List<Message> messages) {
    return messages.stream().allMatch(message -> message.getBody().is(Rejection.class));
  }

  /** Handles the message that a ProtocolMessage command positions among the other commands. */
  public void handleMessage(String messageId) {
    Message message = unhandledMessages.remove(messageId);
    if (message == null) {
      throw createException("ProtocolMessageCommand referenced absent message ID " + messageId);
    }
    PendingUpdate update =
        Updates.findPendingUpdate(decision.getRun(), message.getProtocolInstanceId());
    Any body = message.getBody();
    try {
      if (update == null) {
        // A worker that replays an Admitted event repeats its rejection.
        if (!body.is(Rejection.class)) {
          throw createException(
              "update %s wasn't found".formatted(message.getProtocolInstanceId()));
        }
      } else if (body.is(Acceptance.class) && !Updates.isAccepted(update)) {
        acceptUpdate(update, ClientMessages.parseMessage(Acceptance.parser(), body.getValue()));
      } else if (body.is(Rejection.class) && !Updates.isAccepted(update)) {
        rejectUpdate(
            update, ClientMessages.parseMessage(Rejection.parser(), body.getValue()).getFailure());
      } else if (body.is(Response.class) && Updates.isAccepted(update)) {
        completeUpdate(update, ClientMessages.parseMessage(Response.parser(), body.getValue()));
      } else {
        throw createException(
            "update %s is in no state to receive %s"
                .formatted(update.getUpdateId(), body.getTypeUrl()));
      }
    } catch (InvalidProtocolBufferException e) {
      throw createException("message %s is malformed: %s".formatted(messageId, e.getMessage()));
    }
  }

  /** Handles the messages that no command referenced. The close aborts what the worker ignored. */
  public void handleRemainingMessagesBeforeClose() {
    List.copyOf(unhandledMessages.keySet()).forEach(this::handleMessage);
  }

  /** Handles the messages that no command referenced, and rejects what the worker ignored. */
  public void handleRemainingMessages() {
    handleRemainingMessagesBeforeClose();
    if (isHeartbeat) {
      return;
    }
    for (String updateId : deliveredUpdateIds) {
      PendingUpdate update = Updates.findPendingUpdate(decision.getRun(), updateId);
      if (update != null && !Updates.isAccepted(update)) {
        rejectUpdate(update, UNPROCESSED_FAILURE);
      }
    }
  }

  private void acceptUpdate(PendingUpdate update, Acceptance acceptance) {
    var attributes =
        WorkflowExecutionUpdateAcceptedEventAttributes.newBuilder()
            .setProtocolInstanceId(update.getUpdateId())
            .setAcceptedRequestMessageId(acceptance.getAcceptedRequestMessageId())
            .setAcceptedRequestSequencingEventId(acceptance.getAcceptedRequestSequencingEventId());
    TransitionRecord.Builder record = TransitionRecord.newBuilder();
    if (!update.getInHistory()) {
      attributes.setAcceptedRequest(update.getRequest());
      RunState run = decision.getRun();
      record.setInput(
          InputIds.createChainReceipt(Updates.getInputId(run, update.getUpdateId()), run)
              .toBuilder()
              .setNamesRun(update.getNamesRun()));
    }
    decision.appendEvent(
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)
            .setWorkflowExecutionUpdateAcceptedEventAttributes(attributes),
        record);
  }

  private void rejectUpdate(PendingUpdate update, Failure failure) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUpdateRejected(
                UpdateRejected.newBuilder()
                    .setUpdateId(update.getUpdateId())
                    .setFailure(decision.getLimits().limitFailure(failure))));
    UpdateHandler.refuseIfReinjected(decision, update);
  }

  private void completeUpdate(PendingUpdate update, Response response) {
    if (decision.getLimits().isOversized(response)) {
      throw createException(decision.getLimits().describeOversized("Update outcome", response));
    }
    decision.appendEvent(
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED)
            .setWorkflowExecutionUpdateCompletedEventAttributes(
                WorkflowExecutionUpdateCompletedEventAttributes.newBuilder()
                    .setMeta(response.getMeta().toBuilder().setUpdateId(update.getUpdateId()))
                    .setAcceptedEventId(update.getAcceptedEventId())
                    .setOutcome(response.getOutcome())));
  }

  private static CommandException createException(String detail) {
    return new CommandException(
        WORKFLOW_TASK_FAILED_CAUSE_BAD_UPDATE_WORKFLOW_EXECUTION_MESSAGE, detail);
  }
}
