package dev.anabranch.engine.child;

import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.ChildrenRestored;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.SuspensionChanged;
import java.util.ArrayList;
import java.util.List;

/**
 * The state of suspended chains of runs. A chain is identified by its start ID: the ID of the
 * parent's message or of the schedule's request that started it.
 */
public final class Suspensions {
  /** How many detached children of earlier runs a new run retains. See {@link TrimmedChildren}. */
  private static final int MAX_RETAINED_DETACHED_COUNT = 256;

  /** How many closed children of one chain the state retains. */
  static final int MAX_RETAINED_CLOSED_COUNT = 8;

  private Suspensions() {}

  /** Returns whether the current run must not dispatch a task. */
  public static boolean isSuspended(WorkflowState state) {
    return state.getSuspendedStartIdsCount() > 0 && isSuspended(state, getStartId(state.getRun()));
  }

  public static boolean isSuspended(WorkflowStateOrBuilder state, String startId) {
    return state.getSuspendedStartIdsList().contains(startId);
  }

  public static String getStartId(RunState run) {
    RunStarted origin = run.getOrigin();
    return origin.getParentMessageId().isEmpty()
        ? origin.getRequestId()
        : origin.getParentMessageId();
  }

  public static void applyChanged(WorkflowState.Builder state, SuspensionChanged change) {
    List<String> startIds = new ArrayList<>(state.getSuspendedStartIdsList());
    startIds.remove(change.getStartId());
    if (change.getSuspended()) {
      startIds.add(change.getStartId());
    }
    state.clearSuspendedStartIds().addAllSuspendedStartIds(startIds);
    if (!state.hasRun()) {
      trimTombstone(state);
    }
  }

  /** Adds {@code child}, which replaces the oldest closed child of its chain at the limit. */
  public static void applyDetached(WorkflowState.Builder state, ChildDetached child) {
    if (child.getClosed()) {
      List<ChildDetached> closedChildren = listClosedChildren(state, child.getParentStartId());
      if (closedChildren.size() >= MAX_RETAINED_CLOSED_COUNT) {
        int oldestIndex = state.getDetachedChildrenList().indexOf(closedChildren.getFirst());
        state.removeDetachedChildren(oldestIndex).clearRestoredStartId();
      }
    }
    if (state.hasRun() || isSuspended(state, child.getParentStartId())) {
      state.addDetachedChildren(child);
    }
  }

  /**
   * Retains only the children of suspended chains. Sites reclaim a tombstone without such a chain
   * at different times, so it must equal the empty state.
   */
  public static void trimTombstone(WorkflowState.Builder state) {
    List<ChildDetached> retained =
        state.getDetachedChildrenList().stream()
            .filter(child -> isSuspended(state, child.getParentStartId()))
            .toList();
    state.clearDetachedChildren().addAllDetachedChildren(retained).clearRestoredStartId();
  }

  public static void applyRestored(WorkflowState.Builder state, ChildrenRestored restored) {
    if (state.hasRun() || isSuspended(state, restored.getParentStartId())) {
      state.setRestoredStartId(restored.getParentStartId());
    }
  }

  static List<ChildDetached> listDetachedChildren(WorkflowStateOrBuilder state, String startId) {
    return state.getDetachedChildrenList().stream()
        .filter(child -> child.getParentStartId().equals(startId))
        .toList();
  }

  private static List<ChildDetached> listClosedChildren(
      WorkflowStateOrBuilder state, String startId) {
    return listDetachedChildren(state, startId).stream().filter(ChildDetached::getClosed).toList();
  }

  /** Bounds the list of a workflow ID that detaches children in run after run. */
  public static void trimDetachedChildren(WorkflowState.Builder state) {
    int excessCount = state.getDetachedChildrenCount() - MAX_RETAINED_DETACHED_COUNT;
    // The children of a suspended chain are suspended too, and must get its next mode.
    if (excessCount > 0 && state.getSuspendedStartIdsCount() == 0) {
      List<ChildDetached> retained =
          state.getDetachedChildrenList().stream().skip(excessCount).toList();
      state.clearDetachedChildren().addAllDetachedChildren(retained);
      state.clearRestoredStartId();
    }
  }
}
