package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildReplaced;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * Starts a new child if a start finds only a run that a rollback has ended, a deleted run whose
 * result is unknown, or another orphan.
 *
 * <p>The new child has another run ID. Clients have seen the old run as closed, and a report of its
 * end can still reach the parent.
 */
final class ChildReplacements {
  private ChildReplacements() {}

  /** {@code reply} answers the start of {@code child}. */
  static boolean requiresReplacement(WorkflowState parent, PendingChild child, MessageReply reply) {
    if (reply.hasChildResultEvent()) {
      return reply.getChildRolledBack();
    }
    if (reply.getOutcome() == MessageReply.Outcome.OUTCOME_ALREADY_EXISTS) {
      // The loss of the orphan's start became known after this start was enqueued.
      return parent.getOutboxList().stream()
          .dropWhile(message -> !message.getId().equals(child.getMessageId()))
          .filter(ChildModes::terminatesOrphan)
          .anyMatch(message -> message.getTarget().getWorkflowId().equals(child.getWorkflowId()));
    }
    return reply.getOutcome() == MessageReply.Outcome.OUTCOME_CHILD_DELETED;
  }

  /** Returns false and appends nothing if the parent has already seen {@code child} start. */
  static boolean tryReplaceChild(Decision decision, PendingChild child) {
    String oldId = child.getMessageId();
    int startIndex = Outbox.findIndex(decision.getState(), oldId);
    if (!child.getRunId().isEmpty() || startIndex < 0) {
      return false;
    }
    WorkflowMessage oldStart = decision.getState().getOutbox(startIndex);
    Outbox.confirmMessage(decision, oldStart);
    // The old child can have descendants, and its branch can win again.
    ChildModes.sendCommand(decision, child.getWorkflowId(), oldId, CHILD_MODE_TERMINATED);
    Orphans.terminateOrphans(
        decision, orphan -> orphan.getWorkflowId().equals(child.getWorkflowId()));

    String newId = MessageIds.getReplacementId(decision.getRun(), oldId);
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setChildReplaced(
                ChildReplaced.newBuilder().setMessageId(oldId).setNewMessageId(newId)));
    recordInitiation(decision, child, newId);
    WorkflowMessage.Builder newStart = oldStart.toBuilder().setId(newId);
    newStart.getChildStartBuilder().getRequestBuilder().setRequestId(newId);
    Outbox.enqueueMessage(decision, newStart);
    return true;
  }

  /** Makes the new child an orphan if the replacement rolls back. */
  private static void recordInitiation(Decision decision, PendingChild child, String messageId) {
    HistoryEvent.Builder event =
        decision.createEvent(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED);
    event
        .getStartChildWorkflowExecutionInitiatedEventAttributesBuilder()
        .setWorkflowId(child.getWorkflowId())
        .setParentClosePolicy(child.getParentClosePolicy())
        .getWorkflowTypeBuilder()
        .setName(child.getWorkflowType());
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(Orphans.createInitiationReceipt(decision.getRun(), messageId)));
  }
}
