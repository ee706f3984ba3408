package dev.anabranch.testkit.check.rule;

import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackRange;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.Confirmation;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * No rollback record lists a transition that any site has reported as confirmed, and no later
 * version has activated without it (R9).
 */
final class ConfirmedHistoryRule implements Rule {
  private record LogId(int partitionIndex, long failoverVersion) {}

  @Override
  public List<String> findViolations(CheckRecord record) {
    Map<LogId, Confirmation> confirmations = new LinkedHashMap<>();
    for (Confirmation confirmation : record.getObservations(Confirmation.class)) {
      confirmations.merge(
          new LogId(confirmation.partitionIndex(), confirmation.failoverVersion()),
          confirmation,
          BinaryOperator.maxBy(Comparator.comparingLong(Confirmation::sequence)));
    }
    List<String> violations = new ArrayList<>();
    for (SiteRollback reported : record.reports().rollbacksByWorkflowId().values()) {
      RollbackRecord rollback = reported.rollback();
      for (RolledBackRange range : rollback.getLostRangesList()) {
        Confirmation confirmation =
            confirmations.get(new LogId(rollback.getPartitionIndex(), range.getFailoverVersion()));
        if (confirmation != null && range.getFirstSequence() <= confirmation.sequence()) {
          violations.add(
              "%s, but %s rolled back %s from sequence %d"
                  .formatted(
                      formatConfirmation(confirmation),
                      reported.site(),
                      rollback.getWorkflowId(),
                      range.getFirstSequence()));
        }
      }
    }
    for (Confirmation confirmation : confirmations.values()) {
      listVersionsWithout(record, confirmation)
          .forEach(
              version ->
                  violations.add(
                      "%s, but version %d activated without it"
                          .formatted(formatConfirmation(confirmation), version)));
    }
    return violations;
  }

  private static List<Long> listVersionsWithout(CheckRecord record, Confirmation confirmation) {
    return record.reports().namespace().getPartitionsList().stream()
        .filter(partition -> partition.getPartitionIndex() == confirmation.partitionIndex())
        .flatMap(partition -> partition.getLogsList().stream())
        .filter(
            log ->
                LagWindowRule.getWatermark(log.getActivation(), confirmation.failoverVersion())
                    < confirmation.sequence())
        .map(log -> log.getWatermark().getFailoverVersion())
        .filter(version -> version > confirmation.failoverVersion())
        .toList();
  }

  private static String formatConfirmation(Confirmation confirmation) {
    return "%s reported transition %d:%d of partition %d as confirmed"
        .formatted(
            confirmation.call(),
            confirmation.failoverVersion(),
            confirmation.sequence(),
            confirmation.partitionIndex());
  }
}
