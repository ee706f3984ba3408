package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.index.RequestRows;
import dev.anabranch.engine.reconciliation.LegacyStepDetector;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.RolledBackRuns;
import dev.anabranch.server.partition.context.PartitionContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What consecutive transitions of a losing branch contain that must be carried over or reported.
 */
final class RolledBackRecords {
  private final OmittedResults omittedResults;
  private final RollbackParts parts = new RollbackParts();
  private final List<WorkflowInput> inputs = new ArrayList<>();
  private final List<CompletedStep> steps = new ArrayList<>();
  private final List<RunRecord> runs = new ArrayList<>();
  private final Map<String, InputOccurrence> occurrencesByInputId = new LinkedHashMap<>();
  private final LegacyStepDetector legacyStepDetector = new LegacyStepDetector();
  private long stepBytes;
  private TransitionId lastId = TransitionIds.NONE;

  RolledBackRecords(OmittedResults omittedResults) {
    this.omittedResults = omittedResults;
  }

  /** Adds the next transition. Returns true, so that a scan continues. */
  boolean addTransition(Transition transition) {
    lastId = transition.getId();
    parts.addTransition(transition);
    legacyStepDetector.addTransition(transition);
    inputs.addAll(RolledBackInputs.listInputs(transition));
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      occurrencesByInputId.put(
          input.getReceipt().getInputId(), RequestRows.createOccurrence(transition, input));
    }
    for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
      CompletedStep keptStep = omittedResults.limitStep(step, stepBytes);
      stepBytes += keptStep.getSerializedSize();
      steps.add(keptStep);
      if (hasTooManyResults()) {
        steps.clear();
      }
    }
    runs.addAll(RolledBackRuns.createRecords(transition));
    return true;
  }

  /** Returns whether {@link #getSteps} omits all steps. */
  boolean hasTooManyResults() {
    return stepBytes > PartitionContext.MAX_SALVAGEABLE_BYTES;
  }

  /** Drops the inputs and runs, whose rows have been staged. Their descriptions stay. */
  void clearInputsAndRuns() {
    inputs.clear();
    occurrencesByInputId.clear();
    runs.clear();
  }

  LegacyStepDetector getLegacyStepDetector() {
    return legacyStepDetector;
  }

  RollbackParts getParts() {
    return parts;
  }

  /** Returns {@link TransitionIds#NONE} if no transition has been added. */
  TransitionId getLastId() {
    return lastId;
  }

  List<WorkflowInput> getInputs() {
    return inputs;
  }

  Map<String, InputOccurrence> getOccurrencesByInputId() {
    return occurrencesByInputId;
  }

  List<CompletedStep> getSteps() {
    return steps;
  }

  List<RunRecord> getRuns() {
    return runs;
  }
}
