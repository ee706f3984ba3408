package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_SUSPENDED;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.SuspensionChanged;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * The chains of runs that a release before 0.4.0 has suspended as orphans. A suspension ends when
 * the parent repeats the start, needs the workflow ID or closes.
 */
public final class Suspensions {
  private Suspensions() {}

  /** Returns whether the current run must not dispatch a task. */
  public static boolean isSuspended(WorkflowStateOrBuilder state) {
    return state.getSuspendedStartIdsCount() > 0
        && isSuspended(state, ChainOrigins.getStartId(state.getRun()));
  }

  public static boolean isSuspended(WorkflowStateOrBuilder state, String startId) {
    return state.getSuspendedStartIdsList().contains(startId);
  }

  public static void applyChanged(WorkflowState.Builder state, SuspensionChanged change) {
    List<String> startIds = new ArrayList<>(state.getSuspendedStartIdsList());
    startIds.remove(change.getStartId());
    if (change.getSuspended()) {
      startIds.add(change.getStartId());
    }
    state.clearSuspendedStartIds().addAllSuspendedStartIds(startIds);
  }

  /**
   * Resumes a child whose suspension has rolled back at its parent, and terminates one whose
   * adoption has. The child of a suspended parent gets its next mode from that parent.
   */
  public static void receiveReport(Decision decision, WorkflowMessage report) {
    WorkflowState state = decision.getState();
    String startId = report.getChildMessageId();
    ChildMode mode = ChildModes.requireKnownMode(report.getChildModeReport());
    if (ChildModes.findUnconfirmedCommand(state, startId) != null) {
      return;
    }
    if (mode != CHILD_MODE_SUSPENDED) {
      Orphans.terminateOrphans(decision, orphan -> orphan.getMessageId().equals(startId));
    } else if (Orphans.findOrphan(state, startId) == null
        && !mayHaveSuspendedParent(state, startId)) {
      ChildModes.sendCommand(
          decision, report.getSender().getWorkflowId(), startId, CHILD_MODE_RUNNING);
    }
  }

  static void setSuspended(Decision decision, String startId, boolean isSuspended) {
    if (isSuspended != isSuspended(decision.getState(), startId)) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setSuspensionChanged(
                  SuspensionChanged.newBuilder().setStartId(startId).setSuspended(isSuspended)));
    }
  }

  private static boolean mayHaveSuspendedParent(WorkflowState parent, String startId) {
    boolean isPending =
        parent.getRun().getChildrenList().stream()
            .anyMatch(child -> child.getMessageId().equals(startId));
    return isPending ? isSuspended(parent) : parent.getSuspendedStartIdsCount() > 0;
  }
}
