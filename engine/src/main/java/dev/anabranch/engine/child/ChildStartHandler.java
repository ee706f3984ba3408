package dev.anabranch.engine.child;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartRequests;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** Starts a workflow as a child, or adopts it if the same message has started it before. */
public final class ChildStartHandler {
  private ChildStartHandler() {}

  /**
   * Never starts a child twice on one branch, even if its runs have been deleted.
   *
   * @param isDuplicate whether the branch has the input of {@code receipt}
   */
  public static MessageReply startChild(
      Decision decision, WorkflowMessage message, InputReceipt receipt, boolean isDuplicate) {
    if (isStartedBy(decision.getRun(), message)) {
      return adoptChild(decision.getWorkflowId(), decision.getRun());
    }
    StartWorkflowExecutionRequest request = message.getChildStart().getRequest();
    boolean wasStarted =
        isDuplicate
            || message.getChildStart().getAdoptOnly()
            || message.getId().equals(decision.getState().getDeletedParentMessageId());
    WorkflowMessage unconfirmedResult =
        Runs.findFirst(
            decision.getState().getOutboxList().reversed(),
            each -> each.hasChildResultEvent() && each.getChildMessageId().equals(message.getId()));
    if (wasStarted && unconfirmedResult != null) {
      return MessageReply.newBuilder()
          .setChildResultEvent(unconfirmedResult.getChildResultEvent())
          .setChildRolledBack(
              unconfirmedResult.getId().equals(MessageIds.forLostChild(message.getId())))
          .build();
    }
    if (wasStarted) {
      return MessageReply.newBuilder()
          .setOutcome(MessageReply.Outcome.OUTCOME_CHILD_DELETED)
          .build();
    }
    if (StartHandler.findConflict(decision, request) != null) {
      return MessageReply.newBuilder()
          .setOutcome(MessageReply.Outcome.OUTCOME_ALREADY_EXISTS)
          .build();
    }
    HistoryEvent.Builder event = StartRequests.createStartedEvent(decision, request);
    event
        .getWorkflowExecutionStartedEventAttributesBuilder()
        .setParentWorkflowNamespace(decision.getContext().namespaceName())
        .setParentWorkflowNamespaceId(decision.getContext().namespaceId())
        .setParentWorkflowExecution(message.getSender())
        .setParentInitiatedEventId(message.getInitiatedEventId())
        .setRootWorkflowExecution(message.getChildStart().getRootExecution());
    Fields.copyIfSet(
        message.getChildStart().getInheritedPinnedVersion(),
        event.getWorkflowExecutionStartedEventAttributesBuilder()::setInheritedPinnedVersion);
    StartHandler.beginChain(
        decision,
        request,
        RunStarted.newBuilder()
            .setRunId(message.getId())
            .setParentMessageId(message.getId())
            .setRootVersion(message.getChildStart().getRootVersion())
            .setIsSuspendable(true),
        event,
        TransitionRecord.newBuilder().setInput(receipt));
    WorkflowTaskScheduler.notifyWorkflow(decision);
    return MessageReply.getDefaultInstance();
  }

  /** Returns whether {@code message} started the chain of the current run, even a deleted one. */
  public static boolean hasStartedLastChain(Decision decision, WorkflowMessage message) {
    return decision.hasRun()
        ? isStartedBy(decision.getRun(), message)
        : message.getId().equals(decision.getState().getDeletedParentMessageId());
  }

  /** Returns whether {@code message} started the chain of {@code run}. */
  private static boolean isStartedBy(RunState run, WorkflowMessage message) {
    return message.getId().equals(run.getOrigin().getParentMessageId());
  }

  /** Returns the reply for a child that exists, given the last run of its chain. */
  public static MessageReply adoptChild(String workflowId, RunState lastRun) {
    MessageReply.Builder reply = MessageReply.newBuilder();
    if (!Runs.isOpen(lastRun)) {
      reply.setChildResultEvent(ChildResultEvents.createResultEvent(workflowId, lastRun));
      reply.setChildRolledBack(RollbackTermination.isRollbackEvent(lastRun.getCloseEvent()));
    }
    return reply.build();
  }
}
