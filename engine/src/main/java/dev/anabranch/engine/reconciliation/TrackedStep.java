package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_COMPLETED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_RELEASED;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** One step of a workflow ID, with its executions on all branches. */
public final class TrackedStep {
  private static final int REPORTED_COUNT_AT_EACH_END = 16;

  private final String activityType;
  private final List<TrackedExecution> executions = new ArrayList<>(1);

  /** For each branch that has the step, the path to its first start or its completion there. */
  private final List<Branch> occurrences = new ArrayList<>(1);

  private final List<Long> stepKeys = new ArrayList<>(1);
  private boolean hasResultOnWinner;

  TrackedStep(String activityType) {
    this.activityType = activityType;
  }

  public String getActivityType() {
    return activityType;
  }

  /** Returns the step key of each completion, on any branch. */
  public List<Long> getStepKeys() {
    return stepKeys;
  }

  /** Returns the attempts that can have reached a worker, by ascending start. */
  public List<StepExecution> listExecutions() {
    return listDispatched().stream().map(TrackedExecution::buildReport).toList();
  }

  /** Returns whether the step ran again for another reason than a failure that the winner knows. */
  public boolean isRepeated() {
    List<TrackedExecution> dispatched = listDispatched();
    if (dispatched.size() < 2) {
      return false;
    }
    return !dispatched.getLast().getReport().getWinning()
        || !dispatched.subList(0, dispatched.size() - 1).stream()
            .allMatch(TrackedExecution::hasFailedOnWinner);
  }

  public StepOutcome getOutcome() {
    if (!isRepeated()) {
      return hasResultOnWinner
          ? StepOutcome.STEP_OUTCOME_SALVAGED
          : StepOutcome.STEP_OUTCOME_ROLLED_BACK;
    }
    List<Long> completedInputKeys =
        executions.stream()
            .filter(TrackedStep::isCompleted)
            .map(TrackedExecution::getInputKey)
            .toList();
    return Set.copyOf(completedInputKeys).size() < completedInputKeys.size()
        ? StepOutcome.STEP_OUTCOME_REPEATED
        : StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED;
  }

  public RepeatedStep.Builder describeRepetition() {
    List<TrackedExecution> dispatched = listDispatched();
    RepeatedStep.Builder step =
        RepeatedStep.newBuilder()
            .setActivityType(activityType)
            .setOutcome(getOutcome())
            .setExecutionCount(dispatched.size());
    for (int index = 0; index < dispatched.size(); index++) {
      int distanceToEnd = Math.min(index, dispatched.size() - 1 - index);
      if (distanceToEnd < REPORTED_COUNT_AT_EACH_END || isCompleted(dispatched.get(index))) {
        step.addExecutions(dispatched.get(index).buildReport());
      }
    }
    return step;
  }

  void addOccurrence(Branch path) {
    occurrences.add(path);
  }

  void addExecution(TrackedExecution execution) {
    executions.add(execution);
  }

  boolean hasSeveralExecutions() {
    return executions.size() > 1;
  }

  void recordCompletion(long stepKey, boolean isOnWinner) {
    stepKeys.add(stepKey);
    hasResultOnWinner |= isOnWinner;
  }

  boolean occursOn(Branch branch) {
    return occurrences.stream().anyMatch(path -> branch.contains(path.getTipId()));
  }

  /** Returns whether {@code other} has the same type, and no branch has both steps. */
  boolean isRivalOf(TrackedStep other) {
    return activityType.equals(other.activityType)
        && occurrences.stream().noneMatch(other::occursOn)
        && other.occurrences.stream().noneMatch(this::occursOn);
  }

  void mergeStep(TrackedStep other) {
    executions.addAll(other.executions);
    occurrences.addAll(other.occurrences);
    stepKeys.addAll(other.stepKeys);
    hasResultOnWinner |= other.hasResultOnWinner;
  }

  private List<TrackedExecution> listDispatched() {
    return executions.stream()
        .filter(execution -> execution.getReport().getStatus() != EXECUTION_STATUS_RELEASED)
        .sorted(
            Comparator.comparing(
                execution -> execution.getReport().getStartId(), TransitionIds.ORDER))
        .toList();
  }

  private static boolean isCompleted(TrackedExecution execution) {
    return execution.getReport().getStatus() == EXECUTION_STATUS_COMPLETED;
  }
}
