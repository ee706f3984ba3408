package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_SUSPENDED;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;

import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Lineage;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The children that only a losing branch has started.
 *
 * <p>An orphan is suspended. The winner adopts it by issuing the same start. Otherwise it is
 * terminated, whatever its parent-close policy, when the last run that could adopt it closes or
 * another child needs its workflow ID.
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
    if (isAdoptable(decision.getRun(), orphan)) {
      ChildModes.sendCommand(
          decision, orphan.getWorkflowId(), orphan.getMessageId(), CHILD_MODE_SUSPENDED);
    } else {
      terminateOrphan(decision, orphan);
    }
  }

  public static @Nullable ChildOrphaned findOrphan(WorkflowState state, String messageId) {
    return Runs.findFirst(
        state.getOrphanedChildrenList(), orphan -> orphan.getMessageId().equals(messageId));
  }

  /** Call it after the current run has closed or has been deleted. */
  public static void terminateUnadoptableOrphans(Decision decision) {
    terminateOrphans(decision, orphan -> !isAdoptable(decision.getRun(), orphan));
  }

  public static void terminateOrphans(Decision decision, Predicate<ChildOrphaned> condition) {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      if (condition.test(orphan)) {
        terminateOrphan(decision, orphan);
      }
    }
  }

  /** Terminates each orphan that would make the start of a child with {@code workflowId} fail. */
  static void releaseWorkflowId(Decision decision, String workflowId) {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      if (!orphan.getWorkflowId().equals(workflowId)) {
        continue;
      }
      ChildModes.sendReplacingTermination(decision, workflowId, orphan.getMessageId());
    }
  }

  private static void terminateOrphan(Decision decision, ChildOrphaned orphan) {
    ChildModes.sendCommand(
        decision, orphan.getWorkflowId(), orphan.getMessageId(), CHILD_MODE_TERMINATED);
  }

  private static boolean isAdoptable(RunState run, ChildOrphaned orphan) {
    if (!orphan.getScheduledAction().isEmpty()) {
      // A schedule's run is terminated when the next one replaces it, and completes on deletion.
      return Runs.isOpen(run) || run.getStatus() == WORKFLOW_EXECUTION_STATUS_TERMINATED;
    }
    return canAdopt(run, orphan.getParentLineage());
  }

  /**
   * Returns whether {@code run} or a successor can repeat a start that the run {@code parent}
   * issued.
   */
  public static boolean canAdopt(RunState run, Lineage parent) {
    Lineage current = run.getOrigin().getLineage();
    if (!current.getOriginRunId().equals(parent.getOriginRunId())) {
      return false;
    }
    return Runs.isOpen(run)
        ? current.getRunIndex() <= parent.getRunIndex()
        : current.getRunIndex() < parent.getRunIndex()
            && !CloseEvents.getNextRunId(run.getCloseEvent()).isEmpty();
  }
}
