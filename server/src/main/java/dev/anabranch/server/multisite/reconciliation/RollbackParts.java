package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StagedRollbackParts;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes consecutive lost transitions in parts of bounded size. A part has the fields of a
 * rollback record that depend on its transitions, and is reported as one record.
 */
final class RollbackParts {
  /** A part ends with the transition that reaches this size. */
  private static final int MAX_PART_BYTES = 256 << 10;

  private static final int RUN_RANGE_BYTES = 48;

  private final List<RollbackRecord> closedParts = new ArrayList<>(0);
  private RollbackRecord.Builder openPart = RollbackRecord.newBuilder();
  private ChainSummary openSummary = new ChainSummary();
  private long openBytes;
  private boolean hasExecutions;
  private StagedRollbackParts stagedParts = StagedRollbackParts.getDefaultInstance();

  /** Adds an input whose transition the site lacks. */
  void addInput(RolledBackInput description) {
    closeFullPart();
    openPart.addInputs(description);
    openBytes += description.getSerializedSize();
  }

  void addTransition(Transition transition) {
    closeFullPart();
    openSummary.addTransition(transition);
    for (WorkflowInput input : RolledBackInputs.listInputs(transition)) {
      RolledBackInput description = RollbackLog.describeInput(input);
      openPart.addInputs(description);
      openBytes += description.getSerializedSize();
    }
    for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
      // The report finds a failed step among the executions.
      if (!step.hasFailureEvent()) {
        RolledBackStep description = RollbackLog.describeStep(step);
        openPart.addSteps(description);
        openBytes += description.getSerializedSize();
        hasExecutions = true;
      }
    }
    for (TransitionRecord record : transition.getRecordsList()) {
      openBytes += record.hasRunStarted() ? RUN_RANGE_BYTES : 0;
      if (StepTracker.isExecution(record)) {
        openPart.setAttemptCount(openPart.getAttemptCount() + 1);
        hasExecutions = true;
      }
    }
  }

  /** Returns whether any part, staged or not, has started or completed a step. */
  boolean hasExecutions() {
    return hasExecutions;
  }

  /** Returns the parts that are not staged and that no further transition changes. */
  List<RollbackRecord> getClosedParts() {
    return closedParts;
  }

  StagedRollbackParts getStagedParts() {
    return stagedParts;
  }

  /** Drops the closed parts, whose rows have been staged under {@code partsId}. */
  void clearClosedParts(long partsId) {
    stagedParts =
        StagedRollbackParts.newBuilder()
            .setId(partsId)
            .setCount(stagedParts.getCount() + closedParts.size())
            .build();
    closedParts.clear();
  }

  /** Returns the parts that follow the staged ones: at least one. */
  List<RollbackRecord> listUnstagedParts() {
    List<RollbackRecord> parts = new ArrayList<>(closedParts);
    parts.add(buildOpenPart());
    return parts;
  }

  private void closeFullPart() {
    if (openBytes >= MAX_PART_BYTES) {
      closedParts.add(buildOpenPart());
      openPart = RollbackRecord.newBuilder();
      openSummary = new ChainSummary();
      openBytes = 0;
    }
  }

  private RollbackRecord buildOpenPart() {
    return openPart
        .clone()
        .setAttemptCount(openPart.getAttemptCount())
        .addAllLostRanges(openSummary.getRanges())
        .setTransitionCount(openSummary.getTransitionCount())
        .setEventCount(openSummary.getEventCount())
        .addAllRuns(openSummary.getRuns())
        .build();
  }
}
