package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The children that only a losing branch has initiated.
 *
 * <p>A start leaves the outbox only once it is confirmed, so such a child exists only if the
 * namespace had no confirmation quorum or has lost confirmed history. It is terminated with its
 * descendants, whatever its parent-close policy. A winner that repeats the start gets a new child.
 */
public final class Orphans {
  private Orphans() {}

  /** Returns the receipt that makes the initiation of a child known to every other branch (R7). */
  public static InputReceipt.Builder createInitiationReceipt(RunState parent, String messageId) {
    return InputReceipt.newBuilder()
        .setInputId(InputIds.forChild(messageId))
        .setChildMessageId(messageId)
        .setParentLineage(parent.getOrigin().getLineage());
  }

  /** Records the initiation of a child on a losing branch. */
  public static void recordOrphan(Decision decision, WorkflowInput initiation) {
    var attributes = initiation.getEvent().getStartChildWorkflowExecutionInitiatedEventAttributes();

    InputReceipt receipt = initiation.getReceipt();
    ChildOrphaned orphan =
        ChildOrphaned.newBuilder()
            .setMessageId(receipt.getChildMessageId())
            .setWorkflowId(attributes.getWorkflowId())
            .setParentClosePolicy(attributes.getParentClosePolicy())
            .setParentLineage(receipt.getParentLineage())
            .setScheduledAction(receipt.getScheduledAction())
            .build();
    decision.appendRecord(TransitionRecord.newBuilder().setChildOrphaned(orphan));
    terminateOrphan(decision, orphan);
  }

  public static @Nullable ChildOrphaned findOrphan(WorkflowState state, String messageId) {
    return Runs.findFirst(
        state.getOrphanedChildrenList(), orphan -> orphan.getMessageId().equals(messageId));
  }

  /** Terminates those orphans that an earlier release has suspended. */
  public static void terminateOrphans(Decision decision, Predicate<ChildOrphaned> condition) {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      if (condition.test(orphan)) {
        terminateOrphan(decision, orphan);
      }
    }
  }

  /** Returns whether the current run is a closed orphan, which no reuse policy protects. */
  public static boolean isClosedOrphan(WorkflowState state) {
    RunState run = state.getRun();
    return RollbackTermination.ORPHAN.matchesEvent(run.getCloseEvent())
        || (!Runs.isOpen(run)
            && DetachedChildren.isTerminationComplete(state, ChainOrigins.getStartId(run)));
  }

  private static void terminateOrphan(Decision decision, ChildOrphaned orphan) {
    ChildModes.sendCommand(
        decision, orphan.getWorkflowId(), orphan.getMessageId(), CHILD_MODE_TERMINATED);
  }
}
