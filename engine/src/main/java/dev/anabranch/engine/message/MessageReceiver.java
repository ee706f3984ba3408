package dev.anabranch.engine.message;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.ChildStartHandler;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.MessageReply.Outcome;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.function.Predicate;

/** Processes a message at its target. Processing a message again has no further effect. */
public final class MessageReceiver {
  private MessageReceiver() {}

  /** Returns the IDs that the caller of {@link #receiveMessage} looks up in the input index. */
  public static List<String> listInputIds(WorkflowMessage message) {
    return message.hasChildModeCommand()
        ? ChildModes.listInputIds(message.getChildMessageId())
        : List.of(InputIds.forMessage(message.getId()));
  }

  /**
   * Applies {@code message} to the workflow of {@code decision}.
   *
   * @param hasInput whether the branch has one of the IDs that {@link #listInputIds} returns
   */
  public static MessageReply receiveMessage(
      Decision decision, WorkflowMessage message, Predicate<String> hasInput) {
    InputReceipt.Builder receipt = createReceipt(message);
    String inputId = receipt.getInputId();
    return switch (message.getBodyCase()) {
      case CHILD_START ->
          ChildStartHandler.startChild(decision, message, receipt.build(), hasInput.test(inputId));
      case CHILD_RESULT_EVENT -> {
        boolean isAwaited =
            ChildResults.deliverResult(
                decision,
                message.getChildResultEvent(),
                receipt.build(),
                message.getHasDetachedChildren());
        boolean isAccepted = isAwaited || hasInput.test(inputId);
        yield toReply(isAccepted ? Outcome.OUTCOME_ACCEPTED : Outcome.OUTCOME_NOT_FOUND);
      }
      case REQUEST_EVENT ->
          toReply(
              hasInput.test(inputId)
                  ? Outcome.OUTCOME_ACCEPTED
                  : receiveRequest(decision, message, receipt));
      case CHILD_MODE_COMMAND -> {
        boolean isFound = ChildModes.receiveCommand(decision, message, hasInput);
        yield toReply(isFound ? Outcome.OUTCOME_ACCEPTED : Outcome.OUTCOME_NOT_FOUND);
      }
      case CHILD_MODE_REPORT -> receiveModeReport(decision, message);
      case BODY_NOT_SET ->
          throw Errors.createInvalidArgument("Message %s has no body.", message.getId());
    };
  }

  /**
   * Records a child's result that the parent does not wait for. If the parent rolls back to where
   * it does, re-injection delivers the result.
   */
  public static void recordUnawaitedResult(Decision decision, WorkflowMessage message) {
    recordRefusal(decision, message.getChildResultEvent(), createReceipt(message));
    Outbox.confirmChildStart(decision, message.getChildMessageId());
  }

  private static MessageReply receiveModeReport(Decision decision, WorkflowMessage report) {
    if (!decision.getState().hasTipId()) {
      return toReply(Outcome.OUTCOME_NOT_FOUND);
    }
    ChildModes.receiveReport(decision, report);
    return toReply(Outcome.OUTCOME_ACCEPTED);
  }

  private static InputReceipt.Builder createReceipt(WorkflowMessage message) {
    InputReceipt.Builder receipt =
        InputReceipt.newBuilder().setInputId(InputIds.forMessage(message.getId()));
    return message.hasChildResultEvent()
        ? receipt.setChildMessageId(message.getChildMessageId())
        : receipt;
  }

  private static void recordRefusal(
      Decision decision, HistoryEvent event, InputReceipt.Builder receipt) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(receipt.setDisposition(INPUT_DISPOSITION_REFUSED)));
  }

  private static Outcome receiveRequest(
      Decision decision, WorkflowMessage message, InputReceipt.Builder receipt) {
    RunState run = decision.getRun();
    if (!decision.hasRun() || !isTarget(decision, message)) {
      return Outcome.OUTCOME_NOT_FOUND;
    }
    HistoryEvent.Builder event = decision.stampEvent(message.getRequestEvent().toBuilder());
    if (event.hasWorkflowExecutionSignaledEventAttributes()) {
      return receiveSignal(decision, event, receipt.build());
    }
    receipt.setFirstRunId(Runs.getFirstRunId(run));
    if (event.hasWorkflowExecutionTerminatedEventAttributes() && Runs.isOpen(run)) {
      TerminateHandler.deliverTermination(decision, event, receipt.build());
    } else if (CancelHandler.isCancelable(run)) {
      CancelHandler.deliverCancel(decision, event, receipt.build());
    } else {
      // The request takes effect by re-injection if the close rolls back.
      recordRefusal(decision, event.build(), receipt);
    }
    return Outcome.OUTCOME_ACCEPTED;
  }

  private static Outcome receiveSignal(
      Decision decision, HistoryEvent.Builder event, InputReceipt receipt) {
    if (!decision.hasOpenRun()) {
      return Outcome.OUTCOME_NOT_FOUND;
    }
    if (SignalHandler.isAtSignalLimit(decision.getRun(), decision.getLimits())) {
      return Outcome.OUTCOME_SIGNAL_LIMIT_EXCEEDED;
    }
    SignalHandler.checkBackpressure(decision.getRun(), event);
    EventBuffer.deliverInput(decision, event, receipt);
    return Outcome.OUTCOME_ACCEPTED;
  }

  private static boolean isTarget(Decision decision, WorkflowMessage message) {
    RunState run = decision.getRun();
    if (!message.getChildMessageId().isEmpty()) {
      return message.getChildMessageId().equals(run.getOrigin().getParentMessageId());
    }
    String senderId = message.getSender().getWorkflowId();
    String runId = message.getTarget().getRunId();
    // A parent knows only the first run ID of its child, which a reset of the child replaces.
    boolean isResetChild =
        message.getChildOnly()
            && runId.equals(run.getOrigin().getParentMessageId())
            && !runId.equals(run.getOrigin().getLineage().getOriginRunId());
    return !senderId.equals(decision.getWorkflowId())
        && (runId.isEmpty() || runId.equals(run.getRunId()) || isResetChild)
        && (!message.getChildOnly()
            || senderId.equals(run.getStart().getParentWorkflowExecution().getWorkflowId()));
  }

  private static MessageReply toReply(Outcome outcome) {
    return MessageReply.newBuilder().setOutcome(outcome).build();
  }
}
