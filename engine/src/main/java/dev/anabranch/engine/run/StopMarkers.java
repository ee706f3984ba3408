package dev.anabranch.engine.run;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.VersionClaimed;
import dev.anabranch.protocol.transition.WorkflowStopped;
import io.temporal.api.history.v1.HistoryEvent;

/**
 * Orders a termination, cancellation or deletion against the signals that a failover has stranded.
 * The stop is confirmed, so every later winner has its marker.
 */
public final class StopMarkers {
  private StopMarkers() {}

  /**
   * Records that no signal accepted before this decision may open a run. The workflow ID can have
   * an open run, a closed run or no transition. Any stranded tail of it loses, a start included.
   */
  public static void recordStop(Decision decision) {
    if (decision.getContext().formatVersion() < FormatVersions.VERSION_4) {
      decision.claimVersion();
    } else if (!decision.getState().getStopId().equals(decision.getContext().transitionId())) {
      decision.appendRecord(
          TransitionRecord.newBuilder().setWorkflowStopped(WorkflowStopped.getDefaultInstance()));
    }
  }

  /**
   * Like {@link #recordStop}, for the cancellation {@code inputId}, which has no input record. The
   * request table then has {@link InputIds#forStopMarker}, so that no retry cancels a later run.
   */
  public static void recordStopWithReceipt(Decision decision, String inputId) {
    TransitionRecord.Builder record = TransitionRecord.newBuilder();
    record.getCallBuilder().setCallId(InputIds.getCallId(InputIds.forStopMarker(inputId)));
    decision.appendRecord(
        decision.getContext().formatVersion() < FormatVersions.VERSION_4
            ? record.setVersionClaimed(VersionClaimed.getDefaultInstance())
            : record.setWorkflowStopped(WorkflowStopped.getDefaultInstance()));
  }

  /** Returns whether the workflow ID was stopped after the transition {@code originId}. */
  public static boolean isStoppedAfter(WorkflowState state, TransitionId originId) {
    return TransitionIds.isAfter(state.getStopId(), originId);
  }

  /** Keeps a run closed that a cancellation or termination has found closed, without a marker. */
  public static void applyUndelivered(WorkflowState.Builder state, TransitionRecord record) {
    if (state.getRunOrBuilder().getReopenable()
        && isStop(record.getUndeliveredEvent())
        && InputIds.isForRun(record.getInput(), state.getRunOrBuilder())) {
      state.getRunBuilder().clearReopenable();
    }
  }

  public static boolean isStop(HistoryEvent event) {
    return event.hasWorkflowExecutionCancelRequestedEventAttributes()
        || event.hasWorkflowExecutionTerminatedEventAttributes();
  }
}
