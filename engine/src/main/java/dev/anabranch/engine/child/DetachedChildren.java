package dev.anabranch.engine.child;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildrenRestored;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The children that a chain of runs no longer waits for. The input index lists them, so that the
 * termination of an orphan reaches all its descendants, also after its deletion.
 */
public final class DetachedChildren {
  private DetachedChildren() {}

  /** Records {@code child} if the current chain can become an orphan. */
  static void detachChild(Decision decision, PendingChild child, boolean isClosed) {
    RunState run = decision.getRun();
    if (!run.getOrigin().getParentMessageId().isEmpty() || ChainOrigins.isScheduledChain(run)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildDetached(
                  ChildDetached.newBuilder()
                      .setMessageId(child.getMessageId())
                      .setWorkflowId(child.getWorkflowId())
                      .setParentStartId(ChainOrigins.getStartId(run))
                      .setClosed(isClosed)));
    }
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

  /** Enqueues {@code command}, which this workflow has received, for each of {@code children}. */
  public static void forwardCommand(
      Decision decision, WorkflowMessage command, List<ChildDetached> children) {
    ChildMode mode = command.getChildModeCommand().getMode();
    children.forEach(
        child ->
            ChildModes.sendCommand(decision, child.getWorkflowId(), child.getMessageId(), mode));
  }

  /** Returns whether the termination of the chain {@code startId} has reached all its children. */
  public static boolean isTerminationComplete(WorkflowState state, String startId) {
    return !startId.isEmpty() && state.getOrphanedStartId().equals(startId);
  }

  /** Call it after the last {@link #forwardCommand}. A repetition then forwards nothing. */
  public static void completeTermination(Decision decision, String startId) {
    if (decision.hasRun() && !isTerminationComplete(decision.getState(), startId)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildrenRestored(ChildrenRestored.newBuilder().setParentStartId(startId)));
    }
  }

  /** Before format version 4, the record could also follow a suspension. */
  public static void applyRestored(WorkflowState.Builder state, ChildrenRestored restored) {
    if (state.hasRun() && !Suspensions.isSuspended(state, restored.getParentStartId())) {
      state.setOrphanedStartId(restored.getParentStartId());
    }
  }
}
