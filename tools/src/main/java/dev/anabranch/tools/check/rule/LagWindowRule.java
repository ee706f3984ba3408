package dev.anabranch.tools.check.rule;

import com.google.protobuf.TextFormat;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.reconciliation.LostRange;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.tools.check.record.Call;
import dev.anabranch.tools.check.record.CheckRecord;
import dev.anabranch.tools.check.record.Observation.SavedStep;
import dev.anabranch.tools.check.record.PublishedReports.SiteRollback;
import java.util.ArrayList;
import java.util.List;

/**
 * Each range that a rollback record lists is above the watermark at which a later version activated
 * in its partition. Independently of those records, each saved step that was lost was acknowledged
 * inside the time window of a forced or automatic failover.
 */
final class LagWindowRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    for (SiteRollback reported : record.reports().rollbacksByWorkflowId().values()) {
      RollbackRecord rollback = reported.rollback();
      for (LostRange range : rollback.getLostRangesList()) {
        if (!isAboveActivationWatermark(record, rollback, range)) {
          violations.add(
              "%s rolled back {%s} of %s, which is outside every window of partition %d"
                  .formatted(
                      reported.site(),
                      TextFormat.shortDebugString(range),
                      rollback.getWorkflowId(),
                      rollback.getPartitionIndex()));
        }
      }
    }
    for (SavedStep lost : SavedStepsRule.findLostSteps(record)) {
      if (ActivePeriods.getCompletedFailovers(record).stream()
          .noneMatch(failover -> isInsideTimeWindow(record, failover, lost.call()))) {
        violations.add("rolled back outside the time window of every failover: " + lost);
      }
    }
    return violations;
  }

  private static boolean isAboveActivationWatermark(
      CheckRecord record, RollbackRecord rollback, LostRange range) {
    return record.reports().namespace().getPartitionsList().stream()
        .filter(partition -> partition.getPartitionIndex() == rollback.getPartitionIndex())
        .flatMap(partition -> partition.getLogsList().stream())
        .filter(LogStatus::hasActivation)
        .filter(log -> log.getWatermark().getFailoverVersion() > range.getFailoverVersion())
        .filter(
            log ->
                log.getWatermark().getFailoverVersion()
                    <= rollback.getWinningTipId().getFailoverVersion())
        .anyMatch(
            log ->
                getWatermark(log.getActivation(), range.getFailoverVersion())
                    < range.getFirstSequence());
  }

  static long getWatermark(Activation activation, long failoverVersion) {
    return activation.getWatermarksList().stream()
        .filter(watermark -> watermark.getFailoverVersion() == failoverVersion)
        .mapToLong(Watermark::getSequence)
        .findFirst()
        .orElse(0);
  }

  private static boolean isInsideTimeWindow(
      CheckRecord record, FailoverRecord failover, Call call) {
    long toleranceMillis = record.clockTolerance().toMillis();
    if (failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
        || Timestamps.toMillis(failover.getEndTime()) + toleranceMillis < call.startMillis()) {
      return false;
    }
    for (LagWindow window : record.reports().namespace().getWindowsList()) {
      if (window.getTargetVersion() == failover.getTargetVersion()) {
        return Timestamps.toMillis(window.getStartTime()) - toleranceMillis <= call.endMillis();
      }
    }
    return false;
  }
}
