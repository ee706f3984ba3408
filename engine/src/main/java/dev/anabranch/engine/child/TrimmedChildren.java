package dev.anabranch.engine.child;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildrenRestored;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Passes a command to the detached children that only the history has.
 *
 * <p>Apply the command first. A suspended or terminated chain starts no further child, so the
 * caller can then read the history in pages.
 */
public final class TrimmedChildren {
  private TrimmedChildren() {}

  /** Returns whether {@code message}, which has been applied, can have missed children. */
  public static boolean requiresHistory(WorkflowState state, WorkflowMessage message) {
    return isInEffect(state, message) && isIncomplete(state, message.getChildMessageId());
  }

  /** Returns the children that the chain {@code startId} detaches in {@code transitions}. */
  public static List<ChildDetached> listChildren(List<Transition> transitions, String startId) {
    return transitions.stream()
        .flatMap(transition -> transition.getRecordsList().stream())
        .map(TransitionRecord::getChildDetached)
        .filter(child -> child.getParentStartId().equals(startId))
        .toList();
  }

  /** Records those {@code children} that the state lacks, and passes {@code command} to them. */
  public static void restoreChildren(
      Decision decision, WorkflowMessage command, List<ChildDetached> children) {
    if (!isInEffect(decision.getState(), command)) {
      return;
    }
    ChildMode mode = command.getChildModeCommand().getMode();
    Set<String> knownIds = new HashSet<>();
    Suspensions.listDetachedChildren(decision.getState(), command.getChildMessageId())
        .forEach(child -> knownIds.add(child.getMessageId()));
    for (ChildDetached child : children) {
      if (knownIds.add(child.getMessageId())) {
        // A closed child would replace another, and the next command must reach both.
        decision.appendRecord(
            TransitionRecord.newBuilder().setChildDetached(child.toBuilder().clearClosed()));
        ChildModes.enqueueCommand(decision, child.getWorkflowId(), child.getMessageId(), mode);
      }
    }
  }

  /** Call it after the last page. A repetition of {@code command} then requires no history. */
  public static void finishRestoration(Decision decision, WorkflowMessage command) {
    if (requiresHistory(decision.getState(), command)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildrenRestored(
                  ChildrenRestored.newBuilder().setParentStartId(command.getChildMessageId())));
    }
  }

  /** Returns whether the state can lack detached children of the chain {@code startId}. */
  static boolean isIncomplete(WorkflowState state, String startId) {
    int closedCount = Suspensions.listClosedChildren(state, startId).size();
    boolean mayBeTrimmed =
        state.getHasTrimmedChildren() || closedCount >= Suspensions.MAX_RETAINED_CLOSED_COUNT;
    return mayBeTrimmed && !state.getRestoredStartId().equals(startId);
  }

  private static boolean isInEffect(WorkflowState state, WorkflowMessage message) {
    ChildMode mode = message.getChildModeCommand().getMode();
    return mode == ChildMode.CHILD_MODE_TERMINATED
        || (mode == ChildMode.CHILD_MODE_SUSPENDED
            && Suspensions.isSuspended(state, message.getChildMessageId()));
  }
}
