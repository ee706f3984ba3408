package dev.anabranch.engine.child;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_REQUEST_CANCEL;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCancelRequestedEventAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Terminates or cancels children when their parent closes. */
public final class ParentClosePolicies {
  private static final String REASON = "by parent close policy";

  private ParentClosePolicies() {}

  /** Applies the policies of {@code children} of the closed current run, and ends its orphans. */
  public static void closeChildren(Decision decision, List<PendingChild> children) {
    for (PendingChild child : children) {
      closeChild(
          decision, child.getMessageId(), child.getWorkflowId(), child.getParentClosePolicy());
      // Even a terminated child can leave abandoned children.
      DetachedChildren.detachChild(decision, child, /* isClosed= */ false);
    }
    Orphans.terminateOrphans(decision, _ -> true);
  }

  /** Applies the policies of those {@code children} that a reset run has not inherited. */
  public static void closeChildrenExceptPending(Decision decision, List<PendingChild> children) {
    Set<String> inheritedIds = new HashSet<>();
    decision.getRun().getChildrenList().forEach(child -> inheritedIds.add(child.getMessageId()));
    closeChildren(
        decision,
        children.stream().filter(child -> !inheritedIds.contains(child.getMessageId())).toList());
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
            .setId(MessageIds.forParentClose(decision.getRun(), startMessageId))
            .setTarget(Runs.toExecution(workflowId, ""))
            .setChildMessageId(startMessageId)
            .setRequestEvent(event));
  }
}
