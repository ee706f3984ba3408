package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Iterables;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * From its first run to its last, the schedule starts each second exactly once, and not before that
 * time. A run whose start a reported rollback has undone does not count.
 */
final class ScheduleRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    NavigableMap<Instant, FinalRun> runsByTime = new TreeMap<>();
    for (FinalRun run : Iterables.filter(record.getFinalRuns(), FinalRun::isScheduled)) {
      Instant time = run.getScheduledTime();
      if (!Rollbacks.isReportedOrphan(record, run) && runsByTime.put(time, run) != null) {
        violations.add("the schedule started " + run.workflowId() + " twice");
      }
      if (Timestamps.toMillis(run.events().getFirst().getEventTime())
          < time.minus(record.clockTolerance()).toEpochMilli()) {
        violations.add("the schedule started " + run.workflowId() + " early");
      }
    }
    runsByTime.forEach(
        (time, run) -> {
          Instant nextTime = runsByTime.higherKey(time);
          if (nextTime != null && !nextTime.equals(time.plusSeconds(1))) {
            violations.add(
                "the schedule started nothing between " + run.workflowId() + " and " + nextTime);
          }
        });
    return violations;
  }
}
