package dev.anabranch.testkit.client;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import java.util.List;

/** Sums over the rollback records of one site. */
public record RollbackTotals(
    long workflowCount,
    long eventCount,
    long stepCount,
    long salvagedStepCount,
    long reinjectedInputCount) {

  public static RollbackTotals sumRollbacks(List<RollbackRecord> rollbacks) {
    return new RollbackTotals(
        rollbacks.stream().map(RollbackRecord::getWorkflowId).distinct().count(),
        rollbacks.stream().mapToLong(RollbackRecord::getEventCount).sum(),
        rollbacks.stream().mapToLong(RollbackRecord::getStepsCount).sum(),
        rollbacks.stream()
            .flatMap(rollback -> rollback.getStepsList().stream())
            .filter(step -> step.getOutcome() == StepOutcome.STEP_OUTCOME_SALVAGED)
            .count(),
        rollbacks.stream()
            .flatMap(rollback -> rollback.getInputsList().stream())
            .filter(input -> input.getOutcome() == InputOutcome.INPUT_OUTCOME_REINJECTED)
            .count());
  }
}
