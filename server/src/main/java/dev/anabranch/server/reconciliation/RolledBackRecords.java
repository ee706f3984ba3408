package dev.anabranch.server.reconciliation;

import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.LostRuns;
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
  private int attemptCount;

  /** Adds the next transition. Returns true, so that a scan continues. */
  boolean addTransition(Transition transition) {
    summary.addTransition(transition);
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      inputs.add(input);
      occurrencesByInputId.put(
          input.getReceipt().getInputId(), InputLookup.createOccurrence(transition, input));
    }
    steps.addAll(Transitions.getCompletedSteps(transition));
    runs.addAll(LostRuns.createRecords(transition));
    for (TransitionRecord record : transition.getRecordsList()) {
      if (StepTracker.isExecution(record)) {
        attemptCount++;
      }
    }
    return true;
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
