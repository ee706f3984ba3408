package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Histories agree with the runs that they name. A child that a parent records as started exists and
 * names that parent, and one that it records as completed has completed, unless a rollback record
 * lists that run. A reset's run begins with the events of its base run.
 */
final class RelatedRunsRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    Map<String, FinalRun> runsById = new HashMap<>();
    record.getFinalRuns().forEach(run -> runsById.put(run.runId(), run));
    List<String> violations = new ArrayList<>();
    for (FinalRun run : record.getFinalRuns()) {
      for (HistoryEvent event : run.events()) {
        if (!agreesWithNamedRun(record, runsById, run, event)) {
          violations.add(
              "event %d of %s, %s, contradicts the run that it names"
                  .formatted(
                      event.getEventId(), ConvergenceRule.describeRun(run), event.getEventType()));
        }
      }
    }
    return violations;
  }

  private static boolean agreesWithNamedRun(
      CheckRecord record, Map<String, FinalRun> runsById, FinalRun run, HistoryEvent event) {
    if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
      WorkflowExecution child =
          event.getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution();
      FinalRun childRun = runsById.get(child.getRunId());
      return childRun == null
          ? Rollbacks.isRunRolledBack(record, child.getWorkflowId(), child.getRunId())
          : getParentId(childRun).equals(run.workflowId());
    }
    if (event.hasChildWorkflowExecutionCompletedEventAttributes()) {
      WorkflowExecution child =
          event.getChildWorkflowExecutionCompletedEventAttributes().getWorkflowExecution();
      FinalRun childRun = runsById.get(child.getRunId());
      return (childRun != null
              && childRun.events().getLast().hasWorkflowExecutionCompletedEventAttributes())
          || hasRolledBackEvents(record, child);
    }
    if (InputDeliveryRule.isReset(event)) {
      FinalRun baseRun = runsById.get(event.getWorkflowTaskFailedEventAttributes().getBaseRunId());
      int copiedCount = (int) event.getEventId() - 1;
      return baseRun != null
          && summarizeEvents(baseRun, copiedCount).equals(summarizeEvents(run, copiedCount));
    }
    return true;
  }

  private static String getParentId(FinalRun run) {
    return run.events()
        .getFirst()
        .getWorkflowExecutionStartedEventAttributes()
        .getParentWorkflowExecution()
        .getWorkflowId();
  }

  private static boolean hasRolledBackEvents(CheckRecord record, WorkflowExecution run) {
    return record.getRollbacks(run.getWorkflowId()).stream()
        .flatMap(reported -> reported.rollback().getRunsList().stream())
        .anyMatch(range -> range.getRunId().equals(run.getRunId()));
  }

  /** Returns what determines the workflow's state in each of the first {@code count} events. */
  private static List<List<?>> summarizeEvents(FinalRun run, int count) {
    return run.events().stream()
        .limit(count)
        .<List<?>>map(
            event ->
                List.of(
                    event.getEventType(),
                    event.getEventTime(),
                    event.getActivityTaskCompletedEventAttributes().getResult(),
                    event.getWorkflowExecutionSignaledEventAttributes().getInput()))
        .toList();
  }
}
