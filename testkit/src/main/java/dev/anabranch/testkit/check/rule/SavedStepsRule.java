package dev.anabranch.testkit.check.rule;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.SavedStep;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.rule.ActivePeriods.ActivePeriod;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The result of each acknowledged completion is in the final history, and no site dispatches the
 * step afterwards. The only exception is a step that a rollback record lists, and even then the
 * site that saved it must not dispatch it again, not even after a failback.
 */
final class SavedStepsRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    for (SavedStep lost : findLostSteps(record)) {
      if (!Rollbacks.isStepRolledBack(record, lost.dispatch())) {
        violations.add("neither in the final history nor in a rollback record: " + lost);
      }
    }
    ImmutableListMultimap<String, StepDispatch> dispatchesByStep =
        Multimaps.index(record.getObservations(StepDispatch.class), SavedStepsRule::getStepKey);
    for (SavedStep saved : record.getObservations(SavedStep.class)) {
      for (StepDispatch dispatch : dispatchesByStep.get(getStepKey(saved.dispatch()))) {
        if (isRepetition(saved, dispatch) && !isExplainedByFailover(record, saved, dispatch)) {
          violations.add(saved + " ran again as " + dispatch);
        }
      }
    }
    return violations;
  }

  /** Returns the saved steps whose result is in no final history. */
  static List<SavedStep> findLostSteps(CheckRecord record) {
    Set<String> finalResults =
        record.getFinalRuns().stream()
            .flatMap(run -> run.events().stream())
            .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
            .map(event -> event.getActivityTaskCompletedEventAttributes().getResult())
            .map(SdkPayloads::decodeText)
            .collect(Collectors.toSet());
    return record.getObservations(SavedStep.class).stream()
        .filter(saved -> !finalResults.contains(saved.result()))
        .toList();
  }

  static String getStepKey(StepDispatch dispatch) {
    return dispatch.runId() + "/" + dispatch.input();
  }

  /** An earlier attempt that was delayed on its way to the worker is not a repetition. */
  static boolean isRepetition(SavedStep saved, StepDispatch dispatch) {
    return dispatch.call().endMillis() > saved.call().endMillis()
        && dispatch.startedMillis() >= saved.dispatch().startedMillis();
  }

  /**
   * A standby relays a completion, so the site that saved a step can differ from the called one.
   */
  private static boolean isExplainedByFailover(
      CheckRecord record, SavedStep saved, StepDispatch repetition) {
    List<ActivePeriod> savingPeriods =
        ActivePeriods.listActivePeriods(record).stream()
            .filter(period -> period.overlaps(saved.call().startMillis(), saved.call().endMillis()))
            .toList();
    long latestFailoverMillis =
        repetition.call().endMillis() + 2 * record.clockTolerance().toMillis();
    return Rollbacks.isStepRolledBack(record, saved.dispatch())
        && savingPeriods.stream()
            .filter(period -> !period.site().equals(repetition.call().site()))
            .anyMatch(period -> period.endMillis() <= latestFailoverMillis);
  }
}
