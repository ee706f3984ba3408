package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_RELEASED;

import com.google.common.collect.Lists;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.ScheduledStepOrBuilder;
import dev.anabranch.protocol.reconciliation.StepExecution;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import java.util.ArrayList;
import java.util.List;

/** One Scheduled event of an activity, with its attempts on all branches that have the event. */
final class TrackedActivity {
  private final ScheduledStep.Builder step;
  private final List<TrackedExecution> executions = new ArrayList<>(1);

  /** For each branch, the first attempt, or the completion if the result was salvaged. */
  private final List<TransitionId> occurrenceIds = new ArrayList<>(1);

  TrackedActivity(ScheduledStep.Builder step) {
    this.step = step;
  }

  ScheduledStepOrBuilder getKeys() {
    return step;
  }

  void addOccurrence(TransitionId id) {
    occurrenceIds.add(id);
  }

  TrackedExecution addExecution(
      StepExecution.Builder start, ActivityTaskScheduledEventAttributes attributes) {
    TrackedExecution execution =
        executions.isEmpty()
            ? new TrackedExecution(start, attributes)
            : new TrackedExecution(start, executions.getFirst());
    executions.add(execution);
    return execution;
  }

  boolean hasSeveralExecutions() {
    return executions.size() > 1;
  }

  void recordCompletion(long stepKey, boolean isOnWinner) {
    step.addStepKeys(stepKey).setCompletedOnWinner(step.getCompletedOnWinner() || isOnWinner);
  }

  ScheduledStep buildStep(HistoryTree tree) {
    List<TrackedExecution> dispatched =
        executions.stream()
            .filter(execution -> execution.getReport().getStatus() != EXECUTION_STATUS_RELEASED)
            .toList();
    return step.clone()
        .setOccurrences(StepOrigin.createOccurrences(tree, occurrenceIds))
        .addAllExecutions(Lists.transform(dispatched, TrackedExecution::buildReport))
        .setRedispatched(dispatched.size() > 1 && !isRetryAfterFailures(dispatched))
        .build();
  }

  private static boolean isRetryAfterFailures(List<TrackedExecution> dispatched) {
    return dispatched.getLast().getReport().getWinning()
        && dispatched.subList(0, dispatched.size() - 1).stream()
            .allMatch(TrackedExecution::hasFailedOnWinner);
  }
}
