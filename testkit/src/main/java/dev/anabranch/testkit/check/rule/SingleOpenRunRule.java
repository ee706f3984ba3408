package dev.anabranch.testkit.check.rule;

import com.google.common.collect.Multimaps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.OpenRun;
import dev.anabranch.testkit.check.record.Observation.OpenRunList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No list shows two open runs of an ID. No site describes run A as open, then run B, then A again,
 * unless it reports a branch switch in between: a closed run reopens in no other way.
 */
final class SingleOpenRunRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    for (OpenRunList list : record.getObservations(OpenRunList.class)) {
      if (list.runIds().size() > 1) {
        violations.add("several open runs in one list: " + list);
      }
    }
    Multimaps.index(
            record.getObservations(OpenRun.class),
            view -> List.of(view.call().site(), view.workflowId()))
        .asMap()
        .values()
        .forEach(views -> findAlternations(record, new ArrayList<>(views), violations));
    return violations;
  }

  private static void findAlternations(
      CheckRecord record, List<OpenRun> views, List<String> violations) {
    views.sort(Comparator.comparingLong(view -> view.call().startMillis()));
    Map<String, Integer> lastIndexByRunId = new HashMap<>();
    for (int index = 0; index < views.size(); index++) {
      OpenRun last = views.get(index);
      Integer firstIndex = lastIndexByRunId.put(last.runId(), index);
      if (firstIndex == null) {
        continue;
      }
      OpenRun first = views.get(firstIndex);
      views.subList(firstIndex + 1, index).stream()
          .filter(other -> first.call().endsBefore(other.call()))
          .filter(other -> other.call().endsBefore(last.call()))
          .findFirst()
          .filter(_ -> !hasSwitchBetween(record, first, last))
          .ifPresent(other -> violations.add(other + " between " + first + " and " + last));
    }
  }

  private static boolean hasSwitchBetween(CheckRecord record, OpenRun first, OpenRun last) {
    return Rollbacks.findSwitches(
            record,
            first.call().site(),
            first.workflowId(),
            first.call().startMillis(),
            last.call().endMillis())
        .findAny()
        .isPresent();
  }
}
