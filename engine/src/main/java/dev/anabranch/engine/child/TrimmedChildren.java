package dev.anabranch.engine.child;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildrenRestored;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Passes a command to the detached children that the state has dropped, at a limit or at a
 * deletion. The input index still has them.
 *
 * <p>Apply the command first. A suspended or terminated chain starts no further child, so the
 * caller can then restore the children in pages.
 */
public final class TrimmedChildren {
  private TrimmedChildren() {}

  /** Returns whether {@code message}, which has been applied, can have missed children. */
  public static boolean requiresRestoration(WorkflowState state, WorkflowMessage message) {
    return isInEffect(state, message) && !isRestored(state, message.getChildMessageId());
  }

  /** Returns the children that {@code transition} detaches, by the start ID of their parent. */
  public static Map<String, List<ChildDetached>> groupChildren(Transition transition) {
    Map<String, List<ChildDetached>> childrenByStartId = new LinkedHashMap<>();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasChildDetached()) {
        ChildDetached child = record.getChildDetached();
        childrenByStartId
            .computeIfAbsent(child.getParentStartId(), _ -> new ArrayList<>())
            .add(child);
      }
    }
    return childrenByStartId;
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

  /** Call it after the last page. A repetition of {@code command} then restores nothing. */
  public static void finishRestoration(Decision decision, WorkflowMessage command) {
    if (requiresRestoration(decision.getState(), command)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildrenRestored(
                  ChildrenRestored.newBuilder().setParentStartId(command.getChildMessageId())));
    }
  }

  /** Returns whether the state is known to have every detached child of {@code startId}. */
  static boolean isRestored(WorkflowState state, String startId) {
    return state.getRestoredStartId().equals(startId);
  }

  private static boolean isInEffect(WorkflowState state, WorkflowMessage message) {
    ChildMode mode = message.getChildModeCommand().getMode();
    return mode == ChildMode.CHILD_MODE_TERMINATED
        || (mode == ChildMode.CHILD_MODE_SUSPENDED
            && Suspensions.isSuspended(state, message.getChildMessageId()));
  }
}
