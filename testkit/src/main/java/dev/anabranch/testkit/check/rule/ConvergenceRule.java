package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Sets;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** After the faults, every run has closed, and all sites have the same runs and events. */
final class ConvergenceRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    Set<FinalRun> referenceRuns = new HashSet<>(record.getFinalRuns());
    for (String site : record.finalRunsBySite().keySet()) {
      Set<FinalRun> runs = new HashSet<>(record.finalRunsBySite().get(site));
      Sets.symmetricDifference(referenceRuns, runs).stream()
          .map(run -> describeRun(run) + " differs between " + site + " and the first site")
          .distinct()
          .forEach(violations::add);
    }
    for (FinalRun run : record.getFinalRuns()) {
      HistoryEvent last = run.events().getLast();
      if (!last.hasWorkflowExecutionCompletedEventAttributes()
          && !last.hasWorkflowExecutionContinuedAsNewEventAttributes()
          && !last.hasWorkflowExecutionTerminatedEventAttributes()) {
        violations.add(
            "%s ends with event %d, %s"
                .formatted(describeRun(run), last.getEventId(), last.getEventType()));
      }
    }
    return violations;
  }

  static String describeRun(FinalRun run) {
    return run.workflowId() + " run " + run.runId();
  }
}
