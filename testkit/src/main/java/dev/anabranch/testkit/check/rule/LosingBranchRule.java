package dev.anabranch.testkit.check.rule;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.rule.ActivePeriods.ActivePeriod;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Each dispatched step is scheduled in the final history, or else its branch was still winning at
 * the time: the dispatching site reports a later branch switch that loses transitions of the
 * failover version under which it dispatched. The history of an orphan counts only if the rollback
 * that orphaned it is reported.
 */
final class LosingBranchRule implements Rule {
  private record ScheduledStep(String runId, String input, long scheduledMillis) {}

  @Override
  public List<String> findViolations(CheckRecord record) {
    List<ActivePeriod> periods = ActivePeriods.listActivePeriods(record);
    List<FinalRun> runs =
        record.getFinalRuns().stream()
            .filter(run -> !run.isOrphan() || Rollbacks.isReportedOrphan(record, run))
            .toList();
    return findLostDispatches(record, runs)
        .filter(step -> periods.stream().noneMatch(period -> hasLostLater(record, step, period)))
        .map(step -> "dispatched from a branch that had already lost: " + step)
        .toList();
  }

  /** Returns the dispatched steps that none of {@code runs} schedules. */
  static Stream<StepDispatch> findLostDispatches(CheckRecord record, Iterable<FinalRun> runs) {
    Set<ScheduledStep> winningSteps = new HashSet<>();
    for (FinalRun run : runs) {
      addScheduledSteps(run, winningSteps);
    }
    return record.getObservations(StepDispatch.class).stream()
        .filter(
            step ->
                !winningSteps.contains(
                    new ScheduledStep(step.runId(), step.input(), step.scheduledMillis())));
  }

  private static void addScheduledSteps(FinalRun run, Set<ScheduledStep> steps) {
    String lastInput = "";
    for (HistoryEvent event : run.events()) {
      boolean isScheduled = event.hasActivityTaskScheduledEventAttributes();
      if (isScheduled) {
        lastInput =
            SdkPayloads.decodeText(event.getActivityTaskScheduledEventAttributes().getInput());
      } else if (event.hasActivityTaskCompletedEventAttributes()) {
        lastInput = "";
      }
      // A reset schedules the pending step of the copied history again, without a new event.
      if (isScheduled || InputDeliveryRule.isReset(event)) {
        steps.add(
            new ScheduledStep(run.runId(), lastInput, Timestamps.toMillis(event.getEventTime())));
      }
    }
  }

  private static boolean hasLostLater(CheckRecord record, StepDispatch step, ActivePeriod period) {
    String site = step.call().site();
    return period.site().equals(site)
        && period.overlaps(step.startedMillis(), step.startedMillis())
        && Rollbacks.findSwitches(
                record, site, step.workflowId(), step.startedMillis(), Long.MAX_VALUE)
            .flatMap(rollback -> rollback.getLostRangesList().stream())
            .anyMatch(range -> range.getFailoverVersion() == period.version());
  }
}
