package dev.anabranch.testkit.check.rule;

import dev.anabranch.testkit.check.record.Call;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.check.record.Observation;
import dev.anabranch.testkit.check.rule.ActivePeriods.ActivePeriod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Each client write and each dispatch falls in an active period of its site, and these periods
 * never go backwards: once a successor has acknowledged a write, no call that starts later succeeds
 * under an earlier version. An isolated site acknowledges nothing once its lease must have ended.
 */
final class ActiveSiteRule implements Rule {
  /** The lease of 5 s, plus a renewal that was in flight when the isolation began. */
  private static final long MAX_LEASE_MILLIS = 6_000;

  private record Action(Call call, Observation observation) {}

  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    List<Action> actions = new ArrayList<>();
    for (Observation observation : record.observations()) {
      Call call = observation.call();
      switch (observation) {
        case Observation.Write _ -> actions.add(new Action(call, observation));
        case Observation.WorkflowTask task ->
            actions.add(new Action(narrowPoll(record, call, task.startedMillis()), task));
        case Observation.StepDispatch step ->
            actions.add(new Action(narrowPoll(record, call, step.startedMillis()), step));
        // A standby site may relay a completion, but an isolated site cannot.
        case Observation.SavedStep _ ->
            checkIsolation(record, new Action(call, observation), violations);
        case Observation.HistoryView _,
            Observation.OpenRun _,
            Observation.OpenRunList _,
            Observation.FailedCompletion _,
            Observation.Confirmation _ -> {}
      }
    }
    actions.forEach(action -> checkIsolation(record, action, violations));
    checkOrderOfPeriods(ActivePeriods.listActivePeriods(record), actions, violations);
    return violations;
  }

  /** A poll can be much older than its task. */
  private static Call narrowPoll(CheckRecord record, Call poll, long taskStartedMillis) {
    long earliestMillis = taskStartedMillis - record.clockTolerance().toMillis();
    return new Call(
        poll.site(),
        Math.clamp(earliestMillis, poll.startMillis(), poll.endMillis()),
        poll.endMillis());
  }

  private static void checkIsolation(CheckRecord record, Action action, List<String> violations) {
    Call call = action.call();
    for (Isolation isolation : record.isolations()) {
      if (isolation.site().equals(call.site())
          && call.startMillis() > isolation.startMillis() + MAX_LEASE_MILLIS
          && call.endMillis() < isolation.endMillis()) {
        violations.add(action.observation() + " during " + isolation);
      }
    }
  }

  /** Assigns each action the earliest period that the actions which ended before it permit. */
  private static void checkOrderOfPeriods(
      List<ActivePeriod> periods, List<Action> actions, List<String> violations) {
    actions.sort(Comparator.comparingLong(action -> action.call().startMillis()));
    long[] firstEndMillis = new long[periods.size()];
    Arrays.fill(firstEndMillis, Long.MAX_VALUE);
    for (Action action : actions) {
      Call call = action.call();
      int index = periods.size() - 1;
      while (index > 0 && firstEndMillis[index] >= call.startMillis()) {
        index--;
      }
      while (index < periods.size() && !permits(periods.get(index), call)) {
        index++;
      }
      if (index == periods.size()) {
        violations.add("the site was not active, or a successor was: " + action.observation());
      } else {
        firstEndMillis[index] = Math.min(firstEndMillis[index], call.endMillis());
      }
    }
  }

  private static boolean permits(ActivePeriod period, Call call) {
    return period.site().equals(call.site())
        && period.overlaps(call.startMillis(), call.endMillis());
  }
}
