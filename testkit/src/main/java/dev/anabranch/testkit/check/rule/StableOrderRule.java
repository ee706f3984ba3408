package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Multimaps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.HistoryView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * If a site shows an event and later shows a different one in its position, or a history that ends
 * before it, then that site reports a branch switch, between the two reads, that contains it.
 */
final class StableOrderRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    Multimaps.index(
            record.getObservations(HistoryView.class),
            view -> List.of(view.call().site(), view.runId()))
        .asMap()
        .values()
        .forEach(views -> checkViewsOfRun(record, new ArrayList<>(views), violations));
    return violations;
  }

  private static void checkViewsOfRun(
      CheckRecord record, List<HistoryView> views, List<String> violations) {
    views.sort(Comparator.comparingLong(view -> view.call().endMillis()));
    NavigableMap<Long, HistoryView> lastViewByEventId = new TreeMap<>();
    for (HistoryView view : views) {
      long endEventId = view.firstEventId() + view.eventHashes().length();
      boolean changeFound = false;
      for (long eventId = view.firstEventId(); eventId < endEventId; eventId++) {
        HistoryView earlier = lastViewByEventId.put(eventId, view);
        if (!changeFound
            && earlier != null
            && getHash(earlier, eventId) != getHash(view, eventId)
            && !isReported(record, earlier, view, eventId)) {
          changeFound = true;
          violations.add(describeChange("changed", eventId, earlier, view));
        }
      }
      HistoryView longer = lastViewByEventId.get(endEventId);
      if (view.reachesEnd() && longer != null && longer.call().endsBefore(view.call())) {
        if (!isReported(record, longer, view, endEventId)) {
          violations.add(describeChange("disappeared", endEventId, longer, view));
        }
        lastViewByEventId.tailMap(endEventId).clear();
      }
    }
  }

  private static int getHash(HistoryView view, long eventId) {
    return view.eventHashes().get((int) (eventId - view.firstEventId()));
  }

  private static boolean isReported(
      CheckRecord record, HistoryView earlier, HistoryView later, long eventId) {
    long fromMillis = Math.min(earlier.call().startMillis(), later.call().startMillis());
    return Rollbacks.findSwitches(
            record, later.call().site(), later.workflowId(), fromMillis, later.call().endMillis())
        .anyMatch(rollback -> Rollbacks.containsEvent(rollback, later.runId(), eventId));
  }

  private static String describeChange(
      String change, long eventId, HistoryView earlier, HistoryView later) {
    return "event %d of %s run %s %s between %s and %s, and no rollback record contains it"
        .formatted(
            eventId, later.workflowId(), later.runId(), change, earlier.call(), later.call());
  }
}
