package dev.anabranch.testkit.check.rule;

import com.google.common.math.LongMath;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.List;
import java.util.stream.Stream;

/** Queries over the published rollback records. */
final class Rollbacks {
  private Rollbacks() {}

  /** Returns the switches of winning branch that {@code site} reports within the interval. */
  static Stream<RollbackRecord> findSwitches(
      CheckRecord record, String site, String workflowId, long fromMillis, long toMillis) {
    long toleranceMillis = record.clockTolerance().toMillis();
    long endMillis = LongMath.saturatedAdd(toMillis, toleranceMillis);
    return findSwitches(
        record.getRollbacks(workflowId), site, fromMillis - toleranceMillis, endMillis);
  }

  static Stream<RollbackRecord> findSwitches(
      List<SiteRollback> rollbacks, String site, long fromMillis, long toMillis) {
    return rollbacks.stream()
        .filter(reported -> reported.site().equals(site))
        .map(SiteRollback::rollback)
        .filter(rollback -> rollback.getKind() == RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH)
        .filter(
            rollback -> {
              long recordMillis = Timestamps.toMillis(rollback.getRecordTime());
              return fromMillis <= recordMillis && recordMillis <= toMillis;
            });
  }

  static boolean containsEvent(RollbackRecord rollback, String runId, long eventId) {
    return rollback.getRunsList().stream()
        .anyMatch(
            range ->
                range.getRunId().equals(runId)
                    && range.getFirstEventId() <= eventId
                    && eventId <= range.getLastEventId());
  }

  /** Returns whether any site reports that the completion of {@code step} rolled back. */
  static boolean isStepRolledBack(CheckRecord record, StepDispatch step) {
    return record.getRollbacks(step.workflowId()).stream()
        .flatMap(reported -> reported.rollback().getStepsList().stream())
        .anyMatch(
            lost ->
                lost.getRunId().equals(step.runId())
                    && lost.getActivityId().equals(step.activityId()));
  }

  /**
   * Returns whether {@code run} ended as an orphan, and a site reports a rollback of its schedule
   * or of one of its ancestors.
   */
  static boolean isReportedOrphan(CheckRecord record, FinalRun run) {
    return run.isOrphan() && hasInitiatorRolledBack(record, run);
  }

  private static boolean hasInitiatorRolledBack(CheckRecord record, FinalRun run) {
    if (run.isScheduled()) {
      return record.reports().rollbacksByWorkflowId().keySet().stream()
          .anyMatch(workflowId -> workflowId.endsWith(run.getScheduleId()));
    }
    WorkflowExecution parent =
        run.events()
            .getFirst()
            .getWorkflowExecutionStartedEventAttributes()
            .getParentWorkflowExecution();
    return !record.getRollbacks(parent.getWorkflowId()).isEmpty()
        || record.getFinalRuns().stream()
            .filter(parentRun -> parentRun.runId().equals(parent.getRunId()))
            .anyMatch(parentRun -> hasInitiatorRolledBack(record, parentRun));
  }

  /** Returns whether any site reports that the start of the run rolled back. */
  static boolean isRunRolledBack(CheckRecord record, String workflowId, String runId) {
    return record.getRollbacks(workflowId).stream()
        .anyMatch(reported -> containsEvent(reported.rollback(), runId, 1));
  }
}
