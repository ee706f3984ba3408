package dev.anabranch.testkit.check.rule;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.Observation.SavedStep;
import dev.anabranch.testkit.check.record.Observation.StepDispatch;
import dev.anabranch.testkit.check.record.Observation.Write;
import dev.anabranch.testkit.check.record.PublishedReports.SiteRollback;
import dev.anabranch.testkit.check.record.StepText;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * A multi-site step starts only on the winning branch, and once acknowledged it neither rolls back
 * nor runs again, at any site. In a multi-site namespace no acknowledged write rolls back either.
 */
final class MultiSiteRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    NamespaceSettings settings = record.reports().namespace().getNamespace().getSettings();
    boolean coversEveryWrite = settings.getDurability() == Durability.DURABILITY_MULTI_SITE;
    List<String> violations = new ArrayList<>();
    if (coversEveryWrite
        || settings.getMultiSiteActivityTypesList().contains(StepText.ACTIVITY_TYPE)) {
      SavedStepsRule.findLostSteps(record).forEach(step -> violations.add(step + " rolled back"));
      violations.addAll(findWrongDispatches(record));
    }
    if (coversEveryWrite) {
      record.getObservations(Write.class).stream()
          .filter(write -> isRolledBack(record, write))
          .forEach(write -> violations.add(write + " rolled back"));
    }
    return violations;
  }

  private static List<String> findWrongDispatches(CheckRecord record) {
    ImmutableListMultimap<String, SavedStep> savedSteps =
        Multimaps.index(
            record.getObservations(SavedStep.class),
            saved -> SavedStepsRule.getStepKey(saved.dispatch()));
    List<String> violations = new ArrayList<>();
    LosingBranchRule.findLostDispatches(
            record, Iterables.filter(record.getFinalRuns(), run -> !run.isOrphan()))
        .forEach(dispatch -> violations.add(dispatch + " started on a branch that lost"));
    for (StepDispatch dispatch : record.getObservations(StepDispatch.class)) {
      savedSteps.get(SavedStepsRule.getStepKey(dispatch)).stream()
          .filter(saved -> SavedStepsRule.isRepetition(saved, dispatch))
          .forEach(saved -> violations.add(saved + " ran again as " + dispatch));
    }
    return violations;
  }

  /**
   * An attempt that was never acknowledged can roll back. Its retry is then accepted by the winning
   * branch itself, or is acknowledged as a duplicate after a site has recorded that rollback.
   */
  private static boolean isRolledBack(CheckRecord record, Write write) {
    if (write.inputId().isEmpty()) {
      return Rollbacks.isRunRolledBack(record, write.workflowId(), write.runId());
    }
    Predicate<RolledBackInput> isLostInput =
        input ->
            input.getInputId().endsWith("/" + write.inputId())
                && input.getOutcome() != InputOutcome.INPUT_OUTCOME_ACCEPTED;
    OptionalLong firstRecordMillis =
        record.getRollbacks(write.workflowId()).stream()
            .map(SiteRollback::rollback)
            .filter(rollback -> rollback.getInputsList().stream().anyMatch(isLostInput))
            .mapToLong(rollback -> Timestamps.toMillis(rollback.getRecordTime()))
            .min();
    return firstRecordMillis.orElse(0)
        > write.call().endMillis() + record.clockTolerance().toMillis();
  }
}
