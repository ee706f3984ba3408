package dev.anabranch.testkit.check.rule;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.testkit.check.record.CheckRecord;
import java.util.ArrayList;
import java.util.List;

/** The periods during which each site can have been active, from the failover records. */
final class ActivePeriods {
  /**
   * From the start of the failover to {@code site} until the end of the failover from it.
   * Consecutive periods therefore overlap.
   */
  record ActivePeriod(String site, long version, long startMillis, long endMillis) {
    boolean overlaps(long fromMillis, long toMillis) {
      return startMillis <= toMillis && fromMillis <= endMillis;
    }
  }

  private ActivePeriods() {}

  static List<FailoverRecord> getCompletedFailovers(CheckRecord record) {
    return record.reports().namespace().getNamespace().getFailoversList().stream()
        .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
        .toList();
  }

  /** Returns the periods in the order of their versions, widened by the clock tolerance. */
  static List<ActivePeriod> listActivePeriods(CheckRecord record) {
    long toleranceMillis = record.clockTolerance().toMillis();
    List<ActivePeriod> periods = new ArrayList<>();
    long startMillis = Long.MIN_VALUE;
    for (FailoverRecord failover : getCompletedFailovers(record)) {
      long endMillis = Timestamps.toMillis(failover.getEndTime()) + toleranceMillis;
      periods.add(
          new ActivePeriod(
              failover.getSourceSite(), failover.getSourceVersion(), startMillis, endMillis));
      startMillis = Timestamps.toMillis(failover.getStartTime()) - toleranceMillis;
    }
    NamespaceRecord namespace = record.reports().namespace().getNamespace();
    periods.add(
        new ActivePeriod(
            namespace.getActiveSite(),
            namespace.getFailoverVersion(),
            startMillis,
            Long.MAX_VALUE));
    return periods;
  }
}
