package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Multimaps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.RetentionRecord.RunView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A run that a site has shown disappears there only after its retention has passed or its start has
 * rolled back, and returns only by a reported branch switch. In the end no site has it.
 */
final class RetentionRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    Multimaps.index(record.retention().views(), view -> List.of(view.call().site(), view.runId()))
        .asMap()
        .values()
        .forEach(views -> checkViewsOfRun(record, new ArrayList<>(views), violations));
    return violations;
  }

  private static void checkViewsOfRun(
      CheckRecord record, List<RunView> views, List<String> violations) {
    views.sort(Comparator.comparingLong(view -> view.call().endMillis()));
    RunView firstPresence = null;
    RunView absence = null;
    for (RunView view : views) {
      if (view.exists()) {
        if (absence != null && absence.call().endsBefore(view.call())) {
          if (!hasSwitchBetween(record, absence, view)) {
            violations.add("a deleted run returned between " + absence + " and " + view);
          }
          absence = null;
        }
        firstPresence = firstPresence == null ? view : firstPresence;
      } else if (absence == null
          && firstPresence != null
          && firstPresence.call().endsBefore(view.call())) {
        absence = view;
        if (!hasExpired(record, view) && !isStartRolledBack(record, view)) {
          violations.add("a run disappeared before its retention had passed: " + view);
        }
      }
    }
    if (views.getLast().exists()) {
      violations.add("a run outlasts its retention: " + views.getLast());
    }
  }

  private static boolean hasExpired(CheckRecord record, RunView view) {
    Long closeMillis = record.retention().closeMillisByRunId().get(view.runId());
    long minAgeMillis = record.retention().retention().minus(record.clockTolerance()).toMillis();
    return closeMillis != null && view.call().endMillis() - closeMillis >= minAgeMillis;
  }

  private static boolean isStartRolledBack(CheckRecord record, RunView view) {
    return record.retention().rollbacksByWorkflowId().get(view.workflowId()).stream()
        .anyMatch(reported -> Rollbacks.containsEvent(reported.rollback(), view.runId(), 1));
  }

  private static boolean hasSwitchBetween(CheckRecord record, RunView first, RunView last) {
    return Rollbacks.findSwitches(
            record.retention().rollbacksByWorkflowId().get(first.workflowId()),
            first.call().site(),
            first.call().startMillis() - record.clockTolerance().toMillis(),
            last.call().endMillis() + record.clockTolerance().toMillis())
        .findAny()
        .isPresent();
  }
}
