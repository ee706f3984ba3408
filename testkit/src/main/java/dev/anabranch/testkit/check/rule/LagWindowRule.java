package dev.anabranch.testkit.check.rule;

import com.google.protobuf.TextFormat;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackRange;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.FailedCompletion;
import dev.anabranch.testkit.check.record.Observation.SavedStep;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import dev.anabranch.testkit.check.record.SdkPayloads;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Each range that a rollback record lists is above the watermark at which a later version activated
 * in its partition. Independently of those records, each saved step that was lost was acknowledged
 * inside the time window of a forced or automatic failover. A site can also acknowledge the repeat
 * of an attempt inside that window, while the winning branch can still use its result.
 */
final class LagWindowRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    for (SiteRollback reported : record.reports().rollbacksByWorkflowId().values()) {
      RollbackRecord rollback = reported.rollback();
      for (RolledBackRange range : rollback.getLostRangesList()) {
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
      Call call = getAcknowledgedAttempts(record, lost);
      if (ActivePeriods.getCompletedFailovers(record).stream()
          .noneMatch(failover -> isInsideTimeWindow(record, failover, call))) {
        violations.add("rolled back outside the time window of every failover: " + lost);
      }
    }
    return violations;
  }

  /** Returns the time of the attempts whose storage the acknowledgement of {@code step} reports. */
  private static Call getAcknowledgedAttempts(CheckRecord record, SavedStep step) {
    Call call = step.call();
    long startMillis =
        record.getObservations(FailedCompletion.class).stream()
            .filter(attempt -> attempt.result().equals(step.result()))
            .mapToLong(attempt -> attempt.call().startMillis())
            .reduce(call.startMillis(), Math::min);
    return startMillis == call.startMillis() || hadWinnerPassedStep(record, step)
        ? call
        : new Call(call.site(), startMillis, call.endMillis());
  }

  /** Returns whether the run had closed, or completed the step, before the acknowledged attempt. */
  private static boolean hadWinnerPassedStep(CheckRecord record, SavedStep step) {
    long attemptMillis = step.call().startMillis() - record.clockTolerance().toMillis();
    List<HistoryEvent> events =
        record.getFinalRuns().stream()
            .filter(run -> run.runId().equals(step.dispatch().runId()))
            .flatMap(run -> run.events().stream())
            .toList();
    Stream<HistoryEvent> completions =
        events.stream()
            .dropWhile(
                event ->
                    !SdkPayloads.decodeText(
                            event.getActivityTaskScheduledEventAttributes().getInput())
                        .equals(step.dispatch().input()))
            .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes);
    return Stream.concat(completions, events.reversed().stream().limit(1))
        .anyMatch(event -> Timestamps.toMillis(event.getEventTime()) < attemptMillis);
  }

  private static boolean isAboveActivationWatermark(
      CheckRecord record, RollbackRecord rollback, RolledBackRange range) {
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
