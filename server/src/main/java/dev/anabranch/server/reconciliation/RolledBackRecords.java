package dev.anabranch.server.reconciliation;

import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.LostRuns;
import dev.anabranch.server.partition.WorkflowWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What consecutive transitions of a losing branch contain that must be carried over or reported.
 */
final class RolledBackRecords {
  private final ChainSummary summary = new ChainSummary();
  private final List<WorkflowInput> inputs = new ArrayList<>();
  private final List<CompletedStep> steps = new ArrayList<>();
  private final List<RunRecord> runs = new ArrayList<>();
  private final Map<String, InputOccurrence> occurrencesByInputId = new LinkedHashMap<>();
  private final List<RolledBackStep> stepDescriptions = new ArrayList<>();
  private final List<RolledBackInput> inputDescriptions = new ArrayList<>();
  private long stepBytes;
  private int attemptCount;

  /** Adds the next transition. Returns true, so that a scan continues. */
  boolean addTransition(Transition transition) {
    summary.addTransition(transition);
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      inputs.add(input);
      inputDescriptions.add(RollbackLog.describeInput(input));
      occurrencesByInputId.put(
          input.getReceipt().getInputId(), InputLookup.createOccurrence(transition, input));
    }
    for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
      // The report finds a failed step among the executions.
      if (!step.hasFailureEvent()) {
        stepDescriptions.add(RollbackLog.describeStep(step));
      }
      stepBytes += step.getSerializedSize();
      steps.add(step);
      if (hasTooManyResults()) {
        steps.clear();
      }
    }
    runs.addAll(LostRuns.createRecords(transition));
    for (TransitionRecord record : transition.getRecordsList()) {
      if (StepTracker.isExecution(record)) {
        attemptCount++;
      }
    }
    return true;
  }

  /** Returns whether {@link #getSteps} omits all steps. */
  boolean hasTooManyResults() {
    return stepBytes > WorkflowWriter.MAX_SALVAGEABLE_BYTES;
  }

  /** Drops the inputs and runs, whose rows have been staged. Their descriptions stay. */
  void clearInputsAndRuns() {
    inputs.clear();
    occurrencesByInputId.clear();
    runs.clear();
  }

  List<RolledBackStep> getStepDescriptions() {
    return stepDescriptions;
  }

  List<RolledBackInput> getInputDescriptions() {
    return inputDescriptions;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  ChainSummary getSummary() {
    return summary;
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
