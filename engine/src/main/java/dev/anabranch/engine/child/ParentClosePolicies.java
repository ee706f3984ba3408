package dev.anabranch.engine.child;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_REQUEST_CANCEL;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.Lineage;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCancelRequestedEventAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Terminates or cancels children when their parent closes.
 *
 * <p>A child that only a losing branch started is an orphan. The winner adopts it by issuing the
 * same start. Otherwise it gets its policy when the run that could have adopted it closes.
 */
public final class ParentClosePolicies {
  private static final String REASON = "by parent close policy";

  private ParentClosePolicies() {}

  /** Applies the policies of {@code children} and of the orphans of the closed current run. */
  public static void closeChildren(Decision decision, List<PendingChild> children) {
    for (PendingChild child : children) {
      closeChild(
          decision, child.getMessageId(), child.getWorkflowId(), child.getParentClosePolicy());
    }
    closeUnadoptableOrphans(decision);
  }

  /** Applies the policies of those {@code children} that a reset run has not inherited. */
  public static void closeChildrenExceptPending(Decision decision, List<PendingChild> children) {
    Set<String> inheritedIds = new HashSet<>();
    decision.getRun().getChildrenList().forEach(child -> inheritedIds.add(child.getMessageId()));
    closeChildren(
        decision,
        children.stream().filter(child -> !inheritedIds.contains(child.getMessageId())).toList());
  }

  /** Records the initiation of a child on a losing branch. */
  public static void recordOrphan(Decision decision, WorkflowInput initiation) {
    var attributes = initiation.getEvent().getStartChildWorkflowExecutionInitiatedEventAttributes();
    String messageId = initiation.getReceipt().getChildMessageId();
    if (attributes.getParentClosePolicy() == PARENT_CLOSE_POLICY_ABANDON) {
      return;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setChildOrphaned(
                ChildOrphaned.newBuilder()
                    .setMessageId(messageId)
                    .setWorkflowId(attributes.getWorkflowId())
                    .setParentClosePolicy(attributes.getParentClosePolicy())
                    .setParentLineage(initiation.getReceipt().getParentLineage())));
    closeUnadoptableOrphans(decision);
  }

  static @Nullable ChildOrphaned findOrphan(WorkflowState state, String messageId) {
    return Runs.findFirst(
        state.getOrphanedChildrenList(), orphan -> orphan.getMessageId().equals(messageId));
  }

  private static void closeUnadoptableOrphans(Decision decision) {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      if (!isAdoptable(decision.getRun(), orphan.getParentLineage())) {
        closeChild(
            decision, orphan.getMessageId(), orphan.getWorkflowId(), orphan.getParentClosePolicy());
      }
    }
  }

  private static boolean isAdoptable(RunState run, Lineage parent) {
    Lineage current = run.getOrigin().getLineage();
    if (!current.getOriginRunId().equals(parent.getOriginRunId())) {
      return false;
    }
    return Runs.isOpen(run)
        ? current.getRunIndex() <= parent.getRunIndex()
        : current.getRunIndex() < parent.getRunIndex()
            && !CloseEvents.getNextRunId(run.getCloseEvent()).isEmpty();
  }

  private static void closeChild(
      Decision decision, String startMessageId, String workflowId, ParentClosePolicy policy) {
    if (policy == PARENT_CLOSE_POLICY_ABANDON) {
      return;
    }
    HistoryEvent.Builder event =
        policy == PARENT_CLOSE_POLICY_REQUEST_CANCEL
            ? decision
                .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED)
                .setWorkflowExecutionCancelRequestedEventAttributes(
                    WorkflowExecutionCancelRequestedEventAttributes.newBuilder()
                        .setIdentity(Runs.SERVER_IDENTITY)
                        .setExternalWorkflowExecution(decision.getExecution()))
            : TerminateHandler.createEvent(decision, REASON);
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(MessageIds.forParentClose(startMessageId))
            .setTarget(Runs.toExecution(workflowId, ""))
            .setChildMessageId(startMessageId)
            .setRequestEvent(event));
  }
}
