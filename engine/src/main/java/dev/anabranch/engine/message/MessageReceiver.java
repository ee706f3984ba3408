package dev.anabranch.engine.message;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.ChildStartHandler;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.MessageReply.Outcome;
import dev.anabranch.protocol.transition.SenderRelation;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.stream.Stream;

/** Processes a message at its target. Processing a message again has no further effect. */
public final class MessageReceiver {
  private MessageReceiver() {}

  /** Returns the IDs that the caller of {@link #receiveMessage} looks up in the input index. */
  public static List<String> listInputIds(WorkflowMessage message) {
    if (message.hasChildModeCommand()) {
      return ChildModes.listInputIds(message.getChildMessageId());
    }
    Stream<String> inputIds =
        Stream.of(message.getId(), message.getPendingChildMessageId())
            .filter(id -> !id.isEmpty())
            .map(InputIds::forMessage);
    return (isStop(message)
            ? Stream.concat(inputIds, Stream.of(getStopMarkerId(message)))
            : inputIds)
        .toList();
  }

  /**
   * Applies {@code message} to the workflow of {@code decision}.
   *
   * @param inputs has the IDs that {@link #listInputIds} returns
   */
  public static MessageReply receiveMessage(
      Decision decision, WorkflowMessage message, RequestTable inputs) {
    InputReceipt.Builder receipt = createReceipt(decision, message);
    String inputId = receipt.getInputId();
    return switch (message.getBodyCase()) {
      case CHILD_START ->
          ChildStartHandler.startChild(
              decision, message, receipt.build(), inputs.hasInput(inputId));
      case CHILD_RESULT_EVENT -> {
        boolean isAwaited =
            ChildResults.deliverResult(
                decision,
                message.getChildResultEvent(),
                receipt.setTaskPosition(EventBuffer.getTaskPosition(decision)).build());
        boolean isAccepted = isAwaited || inputs.hasInput(inputId);
        yield toReply(isAccepted ? Outcome.OUTCOME_ACCEPTED : Outcome.OUTCOME_NOT_FOUND);
      }
      case REQUEST_EVENT -> {
        if (ChildModes.terminatesOrphan(message)
            && message.getSender().getWorkflowId().equals(decision.getWorkflowId())) {
          // The sender has terminated itself.
          yield toReply(Outcome.OUTCOME_ACCEPTED);
        }
        if (hasStopMarker(message, inputs)) {
          yield toReply(Outcome.OUTCOME_ACCEPTED);
        }
        InputOccurrence earlier = inputs.findInput(inputId);
        if (earlier == null
            || (!isStop(message) && earlier.getDisposition() == INPUT_DISPOSITION_REFUSED)) {
          yield toReply(receiveRequest(decision, message, receipt));
        }
        yield toReply(
            requiresRedelivery(decision, message, earlier, inputs)
                ? receiveRequest(decision, message, receipt.setOriginId(earlier.getTransitionId()))
                : Outcome.OUTCOME_ACCEPTED);
      }
      case CHILD_MODE_COMMAND -> {
        boolean isFound = ChildModes.receiveCommand(decision, message, inputs);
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
    recordRefusal(decision, message.getChildResultEvent(), createReceipt(decision, message));
    Outbox.confirmChildStart(decision, message.getChildMessageId());
  }

  /**
   * Records that the sender of {@code message} gets a failure, if it is a signal. A delivery on a
   * losing branch is then accounted for, also one by an earlier release.
   */
  public static void recordRefusedSignal(Decision decision, WorkflowMessage message) {
    if (message.getRequestEvent().hasWorkflowExecutionSignaledEventAttributes()) {
      recordRefusal(decision, message.getRequestEvent(), createReceipt(decision, message));
    }
  }

  /** Returns whether {@code message} cancels or terminates its target. */
  public static boolean isStop(WorkflowMessage message) {
    return message.hasRequestEvent()
        && !message.getRequestEvent().hasWorkflowExecutionSignaledEventAttributes();
  }

  /** Returns whether an earlier delivery of {@code message} found no run, and wrote a marker. */
  public static boolean hasStopMarker(WorkflowMessage message, RequestTable inputs) {
    return isStop(message) && inputs.hasInput(getStopMarkerId(message));
  }

  private static String getStopMarkerId(WorkflowMessage message) {
    return InputIds.forStopMarker(InputIds.forMessage(message.getId()));
  }

  /** Returns false if {@code message} addresses whichever run of its target is current. */
  public static boolean namesChain(WorkflowMessage message) {
    return message.getChildOnly()
        || !message.getChildMessageId().isEmpty()
        || !message.getTarget().getRunId().isEmpty();
  }

  private static MessageReply receiveModeReport(Decision decision, WorkflowMessage report) {
    if (!decision.getState().hasTipId()) {
      return toReply(Outcome.OUTCOME_NOT_FOUND);
    }
    Suspensions.receiveReport(decision, report);
    return toReply(Outcome.OUTCOME_ACCEPTED);
  }

  /** The sender repeats a message whose delivery rolls back, so that is not re-injected. */
  private static InputReceipt.Builder createReceipt(Decision decision, WorkflowMessage message) {
    InputReceipt.Builder receipt =
        InputReceipt.newBuilder()
            .setInputId(InputIds.forMessage(message.getId()))
            .setAwaitedConfirmation(
                decision.getContext().formatVersion() >= FormatVersions.VERSION_4);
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

  /**
   * Returns whether the open run can take a request whose record {@code earlier} did not reach its
   * chain: re-injection found no run for it, or it went to a child that this chain has replaced.
   */
  private static boolean requiresRedelivery(
      Decision decision, WorkflowMessage message, InputOccurrence earlier, RequestTable inputs) {
    RunState run = decision.getRun();
    if (!Runs.isOpen(run)
        || !isTarget(decision, message)
        || (message.getRequestEvent().hasWorkflowExecutionCancelRequestedEventAttributes()
            && !CancelHandler.isCancelable(run))) {
      return false;
    }
    if (message.getPendingChildMessageId().isEmpty()) {
      return earlier.getReinjected() && earlier.getDisposition() != INPUT_DISPOSITION_DELIVERED;
    }
    InputOccurrence start =
        inputs.findInput(InputIds.forMessage(message.getPendingChildMessageId()));
    return isFromParent(run, message)
        && (earlier.getDisposition() != INPUT_DISPOSITION_DELIVERED
            || (start != null
                && TransitionIds.isAfter(start.getTransitionId(), earlier.getTransitionId())));
  }

  private static SenderRelation getSenderRelation(Decision decision, WorkflowMessage message) {
    RunState run = decision.getRun();
    String senderId = message.getSender().getWorkflowId();
    if (isFromParent(run, message)
        || run.getChildrenList().stream()
            .anyMatch(child -> child.getWorkflowId().equals(senderId))) {
      return SenderRelation.SENDER_RELATION_PARENT_OR_CHILD;
    }
    return message.getRootWorkflowId().equals(Runs.getRootWorkflowId(run, decision.getWorkflowId()))
        ? SenderRelation.SENDER_RELATION_SAME_ROOT
        : SenderRelation.SENDER_RELATION_UNRELATED;
  }

  private static boolean isFromParent(RunState run, WorkflowMessage message) {
    String startId = message.getPendingChildMessageId();
    return !startId.isEmpty() && startId.equals(run.getOrigin().getParentMessageId());
  }

  private static Outcome receiveRequest(
      Decision decision, WorkflowMessage message, InputReceipt.Builder receipt) {
    RunState run = decision.getRun();
    if (!decision.hasRun() || !isTarget(decision, message)) {
      return Outcome.OUTCOME_NOT_FOUND;
    }
    HistoryEvent.Builder event = decision.stampEvent(message.getRequestEvent().toBuilder());
    if (event.hasWorkflowExecutionSignaledEventAttributes()) {
      return receiveSignal(
          decision, event, receipt.setSenderRelation(getSenderRelation(decision, message)).build());
    }
    receipt.setFirstRunId(Runs.getFirstRunId(run));
    if (event.hasWorkflowExecutionTerminatedEventAttributes() && Runs.isOpen(run)) {
      TerminateHandler.deliverTermination(decision, event, receipt.build());
    } else if (CancelHandler.isCancelable(run)) {
      CancelHandler.deliverCancel(decision, event, receipt.build());
    } else {
      receipt.setFoundClosedRun(
          event.hasWorkflowExecutionCancelRequestedEventAttributes() && !Runs.isOpen(run));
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
    ChildResults.recordStartOfSender(
        decision,
        event.getWorkflowExecutionSignaledEventAttributes().getExternalWorkflowExecution());
    EventBuffer.deliverInput(decision, event, receipt);
    return Outcome.OUTCOME_ACCEPTED;
  }

  /** Returns whether the request {@code message} addresses the current run. */
  public static boolean isTarget(Decision decision, WorkflowMessage message) {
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
