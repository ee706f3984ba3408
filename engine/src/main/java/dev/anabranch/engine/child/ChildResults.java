package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.StartChildWorkflowExecutionFailedCause.START_CHILD_WORKFLOW_EXECUTION_FAILED_CAUSE_WORKFLOW_ALREADY_EXISTS;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.outbox.CheckResultRequest;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildStart;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.history.v1.ChildWorkflowExecutionStartedEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.StartChildWorkflowExecutionFailedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Carries the start and the result of a child to its parent.
 *
 * <p>A parent identifies a child by the message that started it, never by an event ID, so a child
 * of a losing branch cannot complete a different child of the winning one.
 */
public final class ChildResults {
  private ChildResults() {}

  /**
   * Sends the result of the current run, which has ended its chain, to its parent if it has one.
   */
  public static void reportToParent(Decision decision) {
    RunState run = decision.getRun();
    String startMessageId = run.getOrigin().getParentMessageId();
    if (startMessageId.isEmpty()) {
      return;
    }
    enqueueResult(
        decision,
        RollbackTermination.isRollbackEvent(run.getCloseEvent())
            ? MessageIds.forLostChild(startMessageId)
            : MessageIds.forChildResult(run),
        run.getStart(),
        startMessageId,
        ChildResultEvents.createResultEvent(decision.getWorkflowId(), run));
  }

  /** Tells the parent that a child whose start is on a losing branch has been terminated. */
  public static void reportLostChild(
      Decision decision, WorkflowExecutionStartedEventAttributes start) {
    String startMessageId = start.getFirstExecutionRunId();
    if (startMessageId.equals(decision.getRun().getOrigin().getParentMessageId())) {
      return;
    }
    enqueueResult(
        decision,
        MessageIds.forLostChild(startMessageId),
        start,
        startMessageId,
        ChildResultEvents.createTerminatedEvent(
            start.getParentWorkflowNamespaceId(),
            start.getParentWorkflowNamespace(),
            Runs.toExecution(decision.getWorkflowId(), startMessageId),
            start.getWorkflowType()));
  }

  private static void enqueueResult(
      Decision decision,
      String messageId,
      WorkflowExecutionStartedEventAttributes start,
      String startMessageId,
      HistoryEvent result) {
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(messageId)
            .setTarget(start.getParentWorkflowExecution())
            .setChildMessageId(startMessageId)
            .setChildResultEvent(result));
  }

  /** Gives the parent the result if it waits for that child. Returns whether it does. */
  public static boolean deliverResult(
      Decision decision, HistoryEvent result, InputReceipt receipt) {
    PendingChild child = findChild(decision, receipt.getChildMessageId());
    if (child == null) {
      return false;
    }
    if (isLostChildReceipt(receipt)) {
      if (ChildReplacements.tryReplaceChild(decision, child)) {
        return false;
      }
      // The report can come from a branch that loses to one on which the child is open.
      ChildModes.sendCommand(
          decision, child.getWorkflowId(), child.getMessageId(), CHILD_MODE_TERMINATED);
    }
    appendResult(decision, child, result, TransitionRecord.newBuilder().setInput(receipt));
    Outbox.confirmChildStart(decision, child.getMessageId());
    WorkflowTaskScheduler.notifyWorkflow(decision);
    return true;
  }

  /**
   * Asks the child for its result, because {@code result} can be from a branch of the child that
   * has lost. The parent uses {@code result} only if the child no longer exists.
   */
  public static void requestResult(Decision decision, HistoryEvent result, InputReceipt receipt) {
    PendingChild child = findChild(decision, receipt.getChildMessageId());
    if (child == null) {
      return;
    }
    if (child.getRunId().isEmpty()) {
      EventBuffer.addEvent(decision, createStartedEvent(decision, child));
      WorkflowTaskScheduler.notifyWorkflow(decision);
    }
    HistoryEvent.Builder initiated =
        HistoryEvent.newBuilder().setEventId(child.getInitiatedEventId());
    initiated
        .getStartChildWorkflowExecutionInitiatedEventAttributesBuilder()
        .setWorkflowId(child.getWorkflowId())
        .setWorkflowType(getType(child));
    ChildCommandHandler.enqueueStart(
        decision,
        child.getMessageId(),
        initiated.build(),
        ChildStart.newBuilder().setAdoptOnly(true).setRecordedResultEvent(result));
  }

  /** Returns whether {@code input} is the result of a child that the current run waits for. */
  public static boolean isAwaitedResult(Decision decision, WorkflowInput input) {
    return EventReferences.isChildOutcome(input.getEvent())
        && !isLostChildReceipt(input.getReceipt())
        && findChild(decision, input.getReceipt().getChildMessageId()) != null;
  }

  /** Returns the request that asks the child whether {@code result} is on its winning branch. */
  public static CheckResultRequest createResultCheck(String namespaceId, WorkflowInput result) {
    WorkflowExecution child = ChildResultEvents.getExecution(result.getEvent());
    return CheckResultRequest.newBuilder()
        .setNamespaceId(namespaceId)
        .setWorkflowId(child.getWorkflowId())
        .setStartMessageId(result.getReceipt().getChildMessageId())
        .setRunId(child.getRunId())
        .setInputId(result.getReceipt().getInputId())
        .build();
  }

  /** Returns whether {@code record} holds a result that a child has sent, awaited or not. */
  public static boolean isResultRecord(TransitionRecord record) {
    String startId = record.getInput().getChildMessageId();
    String inputId = record.getInput().getInputId();
    return !startId.isEmpty()
        && !inputId.equals(InputIds.forChild(startId))
        && !isLostChildReceipt(record.getInput());
  }

  /** Returns whether {@code receipt} reports that the start of a child has rolled back. */
  public static boolean isLostChildReceipt(InputReceipt receipt) {
    String messageId = MessageIds.forLostChild(receipt.getChildMessageId());
    return receipt.getInputId().equals(InputIds.forMessage(messageId));
  }

  /**
   * Call it before a signal of {@code sender}: a child's signal can overtake the reply to its
   * start.
   */
  public static void recordStartOfSender(Decision decision, WorkflowExecution sender) {
    PendingChild child = findChild(decision, sender.getRunId());
    if (child != null && child.getRunId().isEmpty()) {
      EventBuffer.addEvent(decision, createStartedEvent(decision, child));
    }
  }

  /** Tells the parent whether its child has started. */
  public static void recordStartReply(
      Decision decision, WorkflowMessage message, MessageReply reply) {
    PendingChild child = findChild(decision, message.getId());
    if (child == null) {
      return;
    }
    if (ChildReplacements.requiresReplacement(decision.getState(), child, reply)
        && ChildReplacements.tryReplaceChild(decision, child)) {
      return;
    }
    boolean isAccepted = reply.getOutcome() == MessageReply.Outcome.OUTCOME_ACCEPTED;
    if (reply.hasChildResultEvent()) {
      addResult(decision, child, reply.getChildResultEvent());
    } else if (child.getRunId().isEmpty()) {
      EventBuffer.addEvent(
          decision,
          isAccepted
              ? createStartedEvent(decision, child)
              : createStartFailedEvent(decision, child));
    } else if (isAccepted) {
      return;
    } else if (message.getChildStart().hasRecordedResultEvent()) {
      HistoryEvent result = message.getChildStart().getRecordedResultEvent();
      addResult(decision, child, result);
    } else {
      // The child is gone and has sent no result, so its start has rolled back.
      HistoryEvent result =
          ChildResultEvents.createTerminatedEvent(
              decision.getContext().namespaceId(),
              decision.getContext().namespaceName(),
              Runs.toExecution(child.getWorkflowId(), child.getRunId()),
              getType(child));
      addResult(decision, child, result);
    }
    WorkflowTaskScheduler.notifyWorkflow(decision);
  }

  static void addResult(Decision decision, PendingChild child, HistoryEvent result) {
    appendResult(decision, child, result, TransitionRecord.newBuilder());
  }

  /** The result can overtake the replies to the start and to a cancellation. */
  private static void appendResult(
      Decision decision, PendingChild child, HistoryEvent result, TransitionRecord.Builder record) {
    long startedEventId =
        child.getRunId().isEmpty()
            ? EventBuffer.addEvent(decision, createStartedEvent(decision, child))
            : child.getStartedEventId();
    Outbox.recordCancellationReplies(decision, child.getMessageId());
    HistoryEvent.Builder event = decision.stampEvent(result.toBuilder().clearEventId());
    EventReferences.setReferences(event, child.getInitiatedEventId(), startedEventId);
    EventBuffer.addEvent(decision, event, record);
    DetachedChildren.detachChild(decision, child, /* isClosed= */ true);
  }

  private static @Nullable PendingChild findChild(Decision decision, String messageId) {
    return Runs.findFirst(
        decision.getRun().getChildrenList(), child -> child.getMessageId().equals(messageId));
  }

  private static HistoryEvent.Builder createStartedEvent(Decision decision, PendingChild child) {
    return decision
        .createEvent(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
        .setChildWorkflowExecutionStartedEventAttributes(
            ChildWorkflowExecutionStartedEventAttributes.newBuilder()
                .setNamespace(decision.getContext().namespaceName())
                .setNamespaceId(decision.getContext().namespaceId())
                .setInitiatedEventId(child.getInitiatedEventId())
                .setWorkflowExecution(Runs.toExecution(child.getWorkflowId(), child.getMessageId()))
                .setWorkflowType(getType(child)));
  }

  private static HistoryEvent.Builder createStartFailedEvent(
      Decision decision, PendingChild child) {
    return decision
        .createEvent(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED)
        .setStartChildWorkflowExecutionFailedEventAttributes(
            StartChildWorkflowExecutionFailedEventAttributes.newBuilder()
                .setNamespace(decision.getContext().namespaceName())
                .setNamespaceId(decision.getContext().namespaceId())
                .setInitiatedEventId(child.getInitiatedEventId())
                .setWorkflowId(child.getWorkflowId())
                .setWorkflowType(getType(child))
                .setCause(START_CHILD_WORKFLOW_EXECUTION_FAILED_CAUSE_WORKFLOW_ALREADY_EXISTS));
  }

  private static WorkflowType getType(PendingChild child) {
    return WorkflowType.newBuilder().setName(child.getWorkflowType()).build();
  }
}
