package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_COMPLETED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED;
import static dev.anabranch.protocol.reconciliation.StepOutcome.STEP_OUTCOME_REPEATED;

import com.google.common.collect.Lists;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Instances that are, or can be, one step. Those with the same workflow ID and input form a
 * variant. Only a variant can be repeated; several variants are possibly repeated.
 */
public record TrackedStep(List<StepInstance> instances) {
  private static final int REPORTED_COUNT_AT_EACH_END = 16;

  /** Uses the start time, because origin sequences of different partitions are not comparable. */
  private static final Comparator<StepExecution> START_ORDER =
      Comparator.<StepExecution>comparingLong(each -> each.getStartId().getFailoverVersion())
          .thenComparing(StepExecution::getStartTime, Timestamps.comparator());

  /**
   * Returns the rows of {@code steps} by ascending start, an order that is stable between pages.
   */
  public static List<RepeatedStep> listRows(List<TrackedStep> steps) {
    return steps.stream()
        .flatMap(step -> step.createRows().stream())
        .sorted(Comparator.comparing(row -> row.getExecutions(0), START_ORDER))
        .toList();
  }

  public String getActivityType() {
    return instances.getFirst().step().getActivityType();
  }

  /** Returns the attempts that can have reached a worker, by ascending start. */
  public List<StepExecution> listExecutions() {
    return streamSteps()
        .flatMap(step -> step.getExecutionsList().stream())
        .sorted(START_ORDER)
        .toList();
  }

  public boolean isLost() {
    return instances.stream().allMatch(StepInstance::isLost);
  }

  /** Returns the outcome of {@code instance}, which must be part of this step. */
  public StepOutcome getOutcome(StepInstance instance) {
    if (getVariant(instance).hasSeveralCompletions()) {
      return STEP_OUTCOME_REPEATED;
    }
    if (isRedispatched()) {
      return STEP_OUTCOME_POSSIBLY_REPEATED;
    }
    return streamSteps().anyMatch(ScheduledStep::getCompletedOnWinner)
        ? StepOutcome.STEP_OUTCOME_SALVAGED
        : StepOutcome.STEP_OUTCOME_ROLLED_BACK;
  }

  /**
   * Returns whether two instances exclude each other only through the starts of their ancestors.
   */
  public boolean isMatchedThroughAncestor() {
    List<StepOrigin> origins = Lists.transform(instances, each -> each.origins().getLast());
    return IntStream.range(1, origins.size())
        .anyMatch(
            index ->
                !origins.subList(0, index).stream().allMatch(origins.get(index)::excludesOrigin));
  }

  /**
   * Returns no row if the step ran once. Otherwise each repeated variant has a row. The other
   * variants share a row, which also has the last execution of each repeated one.
   */
  private List<RepeatedStep> createRows() {
    if (!isRedispatched()) {
      return List.of();
    }
    List<RepeatedStep> rows = new ArrayList<>();
    List<StepExecution> uncertainExecutions = new ArrayList<>();
    for (TrackedStep variant : instances.stream().map(this::getVariant).distinct().toList()) {
      List<StepExecution> executions = variant.listExecutions();
      if (variant.hasSeveralCompletions()) {
        rows.add(createRow(STEP_OUTCOME_REPEATED, executions));
        uncertainExecutions.add(executions.getLast());
      } else {
        uncertainExecutions.addAll(executions);
      }
    }
    if (uncertainExecutions.size() > 1) {
      uncertainExecutions.sort(START_ORDER);
      rows.add(createRow(STEP_OUTCOME_POSSIBLY_REPEATED, uncertainExecutions));
    }
    return rows;
  }

  boolean excludesStep(TrackedStep other) {
    return instances.stream()
        .allMatch(instance -> other.instances.stream().allMatch(instance::excludesInstance));
  }

  TrackedStep mergeStep(TrackedStep other) {
    return new TrackedStep(Stream.concat(instances.stream(), other.instances.stream()).toList());
  }

  private TrackedStep getVariant(StepInstance instance) {
    return new TrackedStep(
        instances.stream()
            .filter(each -> each.getWorkflowId().equals(instance.getWorkflowId()))
            .filter(each -> each.step().getInputKey() == instance.step().getInputKey())
            .toList());
  }

  /** Returns whether the step ran again for another reason than a failure that the winner knows. */
  private boolean isRedispatched() {
    return streamSteps().anyMatch(ScheduledStep::getRedispatched)
        || streamSteps().filter(step -> step.getExecutionsCount() > 0).count() > 1
        || hasSeveralCompletions();
  }

  private boolean hasSeveralCompletions() {
    return listExecutions().stream().filter(TrackedStep::isCompleted).count() > 1;
  }

  private Stream<ScheduledStep> streamSteps() {
    return instances.stream().map(StepInstance::step);
  }

  private RepeatedStep createRow(StepOutcome outcome, List<StepExecution> executions) {
    RepeatedStep.Builder row =
        RepeatedStep.newBuilder()
            .setWorkflowId(executions.getFirst().getWorkflowId())
            .setActivityType(getActivityType())
            .setOutcome(outcome)
            .setExecutionCount(executions.size());
    for (int index = 0; index < executions.size(); index++) {
      int distanceToEnd = Math.min(index, executions.size() - 1 - index);
      if (distanceToEnd < REPORTED_COUNT_AT_EACH_END || isCompleted(executions.get(index))) {
        row.addExecutions(executions.get(index));
      }
    }
    return row.build();
  }

  private static boolean isCompleted(StepExecution execution) {
    return execution.getStatus() == EXECUTION_STATUS_COMPLETED;
  }
}
