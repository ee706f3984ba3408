package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_CANCEL_TIMER_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_CANCEL_WORKFLOW_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_COMPLETE_WORKFLOW_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_CONTINUE_AS_NEW_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_FAIL_WORKFLOW_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_MODIFY_WORKFLOW_PROPERTIES_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_RECORD_MARKER_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_REQUEST_CANCEL_ACTIVITY_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_SCHEDULE_ACTIVITY_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_SEARCH_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_SIGNAL_WORKFLOW_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_START_CHILD_EXECUTION_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_START_TIMER_ATTRIBUTES;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_UPDATE_WORKFLOW_EXECUTION_MESSAGE;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FEATURE_DISABLED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND;

import dev.anabranch.engine.activity.ActivityCommandHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.child.ChildCommandHandler;
import dev.anabranch.engine.message.ExternalCommandHandler;
import dev.anabranch.engine.run.AnnotationCommandHandler;
import dev.anabranch.engine.run.CloseCommandHandler;
import dev.anabranch.engine.run.ContinueAsNewHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.timer.TimerHandler;
import dev.anabranch.engine.update.UpdateMessageHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the commands of one workflow task completion to their handlers, in order. */
final class CommandDispatcher {
  private final Decision decision;
  private final RespondWorkflowTaskCompletedRequest request;
  private final long completedEventId;
  private final UpdateMessageHandler updateMessages;
  private final List<Long> eagerActivityEventIds = new ArrayList<>();

  private @Nullable Map<String, Long> timerEventIds;
  private boolean hasClosedRun;

  CommandDispatcher(
      Decision decision,
      RespondWorkflowTaskCompletedRequest request,
      long completedEventId,
      List<String> deliveredUpdateIds) {
    this.decision = decision;
    this.request = request;
    this.completedEventId = completedEventId;
    this.updateMessages = new UpdateMessageHandler(decision, request, deliveredUpdateIds);
  }

  /** Throws {@link CommandException} at the first invalid command. */
  void executeCommands() {
    for (Command command : request.getCommandsList()) {
      if (hasClosedRun) {
        throw Errors.createInvalidArgument(
            "invalid command sequence: %s follows the command that closes the run",
            command.getCommandType());
      }
      try {
        executeCommand(
            new CommandContext(decision, command, completedEventId, request.getIdentity()));
      } catch (ApiException e) {
        throw new CommandException(getFailedCause(command), e.getStatus().getMessage());
      }
    }
    if (!hasClosedRun) {
      updateMessages.handleRemainingMessages();
    }
  }

  boolean hasClosedRun() {
    return hasClosedRun;
  }

  List<Long> getEagerActivityEventIds() {
    return hasClosedRun ? List.of() : eagerActivityEventIds;
  }

  private void executeCommand(CommandContext context) {
    Command command = context.command();
    switch (command.getCommandType()) {
      case COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK -> {
        long eventId = ActivityCommandHandler.scheduleActivity(context);
        // An eager multi-site step would make the whole response wait for a second site.
        if (command.getScheduleActivityTaskCommandAttributes().getRequestEagerExecution()
            && !MultiSiteSteps.isMultiSite(context.decision(), eventId)) {
          eagerActivityEventIds.add(eventId);
        }
      }
      case COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK ->
          ActivityCommandHandler.requestCancel(context);
      case COMMAND_TYPE_START_TIMER -> TimerHandler.startTimer(context, getTimerEventIds());
      case COMMAND_TYPE_CANCEL_TIMER -> TimerHandler.cancelTimer(context, getTimerEventIds());
      case COMMAND_TYPE_RECORD_MARKER -> AnnotationCommandHandler.recordMarker(context);
      case COMMAND_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES ->
          AnnotationCommandHandler.upsertSearchAttributes(context);
      case COMMAND_TYPE_MODIFY_WORKFLOW_PROPERTIES -> AnnotationCommandHandler.upsertMemo(context);
      case COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION -> ChildCommandHandler.startChild(context);
      case COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION ->
          ExternalCommandHandler.signalWorkflow(context);
      case COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION ->
          ExternalCommandHandler.cancelWorkflow(context);
      case COMMAND_TYPE_PROTOCOL_MESSAGE ->
          updateMessages.handleMessage(
              command.getProtocolMessageCommandAttributes().getMessageId());
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION ->
          closeRun(context, CloseCommandHandler::completeRun);
      case COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION -> closeRun(context, CloseCommandHandler::failRun);
      case COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION ->
          closeRun(context, CloseCommandHandler::cancelRun);
      case COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION ->
          closeRun(context, ContinueAsNewHandler::continueAsNew);
      case COMMAND_TYPE_SCHEDULE_NEXUS_OPERATION, COMMAND_TYPE_REQUEST_CANCEL_NEXUS_OPERATION ->
          throw Errors.createInvalidArgument("Nexus operations are not supported.");
      case COMMAND_TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw Errors.createInvalidArgument(
              "Unknown command type: %d.", command.getCommandTypeValue());
    }
  }

  private Map<String, Long> getTimerEventIds() {
    if (timerEventIds == null) {
      timerEventIds = TimerHandler.collectStartedEventIds(decision.getRun());
    }
    return timerEventIds;
  }

  /** A run closes only if it has seen every input that was acknowledged to a client. */
  private void closeRun(CommandContext context, Consumer<CommandContext> handler) {
    updateMessages.handleRemainingMessagesBeforeClose();
    RunState run = decision.getRun();
    if (run.getBufferedEventsList().stream().anyMatch(this::isFromOutside)) {
      throw new CommandException(WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND, "");
    }
    handler.accept(context);
    hasClosedRun = true;
  }

  /** This task's own cancel commands buffer a Canceled event, which does not prevent a close. */
  private boolean isFromOutside(HistoryEvent event) {
    return event.getActivityTaskCanceledEventAttributes().getLatestCancelRequestedEventId()
        < completedEventId;
  }

  private static WorkflowTaskFailedCause getFailedCause(Command command) {
    return switch (command.getCommandType()) {
      case COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_SCHEDULE_ACTIVITY_ATTRIBUTES;
      case COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_REQUEST_CANCEL_ACTIVITY_ATTRIBUTES;
      case COMMAND_TYPE_START_TIMER -> WORKFLOW_TASK_FAILED_CAUSE_BAD_START_TIMER_ATTRIBUTES;
      case COMMAND_TYPE_CANCEL_TIMER -> WORKFLOW_TASK_FAILED_CAUSE_BAD_CANCEL_TIMER_ATTRIBUTES;
      case COMMAND_TYPE_RECORD_MARKER -> WORKFLOW_TASK_FAILED_CAUSE_BAD_RECORD_MARKER_ATTRIBUTES;
      case COMMAND_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_SEARCH_ATTRIBUTES;
      case COMMAND_TYPE_MODIFY_WORKFLOW_PROPERTIES ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_MODIFY_WORKFLOW_PROPERTIES_ATTRIBUTES;
      case COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_START_CHILD_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_SIGNAL_WORKFLOW_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_PROTOCOL_MESSAGE ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_UPDATE_WORKFLOW_EXECUTION_MESSAGE;
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_COMPLETE_WORKFLOW_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_FAIL_WORKFLOW_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_CANCEL_WORKFLOW_EXECUTION_ATTRIBUTES;
      case COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION ->
          WORKFLOW_TASK_FAILED_CAUSE_BAD_CONTINUE_AS_NEW_ATTRIBUTES;
      case COMMAND_TYPE_SCHEDULE_NEXUS_OPERATION,
          COMMAND_TYPE_REQUEST_CANCEL_NEXUS_OPERATION,
          COMMAND_TYPE_UNSPECIFIED,
          UNRECOGNIZED ->
          WORKFLOW_TASK_FAILED_CAUSE_FEATURE_DISABLED;
    };
  }
}
