package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.activity.StandaloneActivityHandler;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ActivityModified;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a pending activity with the result, failure or timeout that a losing branch saved for the
 * same step.
 *
 * <p>Equal step keys mean the same run and the same sequence of activity types, inputs and task
 * queues up to this step. A key occurs once per run, so a result is salvaged by position at most
 * once on a branch. For the types that the namespace names, equal input keys suffice.
 */
public final class SalvageHandler {
  private static final long MIN_POSTPONEMENT_MILLIS = 500;
  private static final long MAX_POSTPONEMENT_MILLIS = 30_000;

  private static final Comparator<CompletedStep> OUTCOME_ORDER =
      Comparator.comparing(SalvageHandler::getOutcomeId, TransitionIds.ORDER);

  /**
   * The outcomes of losing branches, by step key.
   *
   * @param areUnused whether the winning branch is known to have used none of the results
   * @param tree has the winning branch and the transitions that saved the outcomes
   */
  public record RolledBackSteps(
      Map<Long, CompletedStep> stepsByKey, boolean areUnused, HistoryTree tree) {}

  private record Match(PendingActivity activity, CompletedStep step) {}

  private SalvageHandler() {}

  /** Returns whether {@code steps} has a result for a pending activity of {@code state}. */
  public static boolean hasSalvageableActivity(WorkflowState state, RolledBackSteps steps) {
    return state.getRun().getActivitiesList().stream()
        .anyMatch(
            activity ->
                findByPosition(state.getRun(), activity, steps) != null
                    || findByInput(state, activity, steps).isPresent());
  }

  /** Returns the steps of pending activities whose results are omitted, in their order of use. */
  public static List<CompletedStep> listAwaitedResults(WorkflowState state, RolledBackSteps steps) {
    List<CompletedStep> awaitedSteps = new ArrayList<>();
    for (PendingActivity activity : state.getRun().getActivitiesList()) {
      Optional.ofNullable(findByPosition(state.getRun(), activity, steps))
          .or(() -> findByInput(state, activity, steps))
          .filter(CompletedStep::getResultOmitted)
          .ifPresent(awaitedSteps::add);
    }
    awaitedSteps.sort(OUTCOME_ORDER);
    return awaitedSteps;
  }

  /** Salvages without regard to pending inputs. */
  public static void salvageSteps(Decision decision, RolledBackSteps steps) {
    salvageSteps(decision, steps, null);
  }

  /**
   * Ends each pending activity for which {@code steps} has an outcome, in the order of the
   * outcomes. One that followed a pending input waits for it while the activity's timeouts allow,
   * because the run could otherwise take another path, or close before it has all inputs. It also
   * waits for an omitted result, its own or an earlier one.
   *
   * @param minPendingOriginId a lower bound on the origins of the pending inputs, if there are any
   */
  public static void salvageSteps(
      Decision decision, RolledBackSteps steps, @Nullable TransitionId minPendingOriginId) {
    List<Match> matches = new ArrayList<>();
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      CompletedStep step = findByPosition(decision.getRun(), activity, steps);
      if (step != null) {
        matches.add(new Match(activity, step));
      }
    }
    matches.sort(Comparator.comparing(Match::step, OUTCOME_ORDER));
    boolean awaitsResult = false;
    for (Match match : matches) {
      awaitsResult |= match.step().getResultOmitted();
      if (!awaitsResult || !tryKeepPending(decision, match.activity())) {
        salvageOrWait(decision, match, steps.tree(), minPendingOriginId);
      }
    }
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      if (Activities.isSalvagedByInput(decision, activity)
          && findByPosition(decision.getRun(), activity, steps) == null) {
        findByInput(decision.getState(), activity, steps)
            .ifPresent(
                step ->
                    salvageOrWait(
                        decision, new Match(activity, step), steps.tree(), minPendingOriginId));
      }
    }
  }

  /** Like an input, an outcome that is salvaged and lost again keeps its original position. */
  static TransitionId getOutcomeId(CompletedStep step) {
    TransitionId originId = CompletedInputs.getResultOriginId(step);
    return TransitionIds.isNone(originId)
        ? TransitionIds.createId(step.getFailoverVersion(), step.getOriginSequence())
        : originId;
  }

  private static void salvageOrWait(
      Decision decision, Match match, HistoryTree tree, @Nullable TransitionId minPendingOriginId) {
    if (match.step().getResultOmitted()) {
      tryKeepPending(decision, match.activity());
    } else if (minPendingOriginId == null
        || !TransitionIds.isAfter(getOutcomeId(match.step()), minPendingOriginId)
        || StandaloneActivityHandler.isStandalone(decision.getRun())
        || hasOwnAttempt(match.activity(), match.step(), tree)
        || !tryKeepPending(decision, match.activity())) {
      boolean isRetried =
          match.step().hasFailureEvent()
              && hasOwnChange(match.activity(), match.step(), tree)
              && Activities.tryRetryLostFailure(decision, match.activity(), match.step());
      if (!isRetried) {
        completeActivity(decision, match.activity(), match.step());
      }
    }
  }

  /** Returns whether {@code activity} is neither dispatched nor timed out by this decision. */
  private static boolean tryKeepPending(Decision decision, PendingActivity activity) {
    return !ActivityTimeouts.isTimeoutDue(decision, activity)
        && (!Activities.isDispatchable(activity) || tryPostponeStep(decision, activity));
  }

  /**
   * Delays the dispatch of activities whose outcomes can still arrive. The signals of a stranded
   * tail precede the results of the steps that they caused, and a result precedes the failure and
   * the compensation that followed it. An activity that this failover version has scheduled keeps
   * half of its schedule-to-close timeout for its attempts. The outage can have used that half of
   * an earlier one.
   *
   * @param canOutcomeArrive also gets the last version under which the run has followed a losing
   *     branch, or 0. A step that is salvaged by input always follows one.
   */
  public static void postponeSteps(
      Decision decision, BiPredicate<PendingActivity, Long> canOutcomeArrive) {
    for (PendingActivity activity : decision.getRun().getActivitiesList()) {
      if (!Activities.isDispatchable(activity)) {
        continue;
      }
      long followedVersion =
          Activities.isSalvagedByInput(decision, activity)
              ? decision.getFailoverVersion()
              : decision.getRun().getLastSalvageVersion();
      if (canOutcomeArrive.test(activity, followedVersion)) {
        tryPostponeStep(decision, activity);
      }
    }
  }

  private static boolean tryPostponeStep(Decision decision, PendingActivity activity) {
    // The first postponement is short, however long the activity has waited for a worker.
    long ageMillis = activity.getAttemptTimeMillis() - activity.getScheduledTimeMillis();
    long remainingMillis =
        ActivityTimeouts.getExpirationMillis(activity) - decision.getTimeMillis();
    long retryMillis =
        decision.getTimeMillis()
            + Math.clamp(
                Math.min(ageMillis, remainingMillis) / 4,
                MIN_POSTPONEMENT_MILLIS,
                MAX_POSTPONEMENT_MILLIS);
    if (activity.getScheduledVersion() == decision.getFailoverVersion()
        && retryMillis - activity.getScheduledTimeMillis()
            >= ActivityTimeouts.getExpirationMillis(activity) - retryMillis) {
      return false;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setActivityModified(
                ActivityModified.newBuilder()
                    .setScheduledEventId(activity.getScheduledEventId())
                    .setRetryTimeMillis(retryMillis)));
    return true;
  }

  /** Returns the lost steps that are no longer needed once the winner has {@code step}. */
  public static List<CompletedStep> listReplacedSteps(
      Map<Long, CompletedStep> stepsByKey, CompletedStep step) {
    StepReceipt receipt = step.getReceipt();
    Stream<CompletedStep> copies =
        receipt.getSalvaged() && receipt.hasInputKey()
            ? stepsByKey.values().stream().filter(lost -> CompletedInputs.isSameResult(step, lost))
            : Stream.empty();
    return Stream.concat(Stream.ofNullable(stepsByKey.get(receipt.getStepKey())), copies).toList();
  }

  /**
   * Returns whether {@code step} replaces {@code known}, another branch's outcome of the same step.
   * A result counts before a failure, because the step has had its effect. Of two failures the
   * later one counts, because only it can end an attempt that started between them.
   */
  public static boolean supersedesStep(CompletedStep step, CompletedStep known) {
    return known.hasFailureEvent()
        && (!step.hasFailureEvent() || step.getFailoverVersion() > known.getFailoverVersion());
  }

  private static @Nullable CompletedStep findByPosition(
      RunState run, PendingActivity activity, RolledBackSteps steps) {
    CompletedStep step = steps.stepsByKey().get(activity.getStepKey());
    if (step == null || !step.getRunId().equals(run.getRunId())) {
      return null;
    }
    return !step.hasFailureEvent() || canUseFailure(activity, step, steps.tree()) ? step : null;
  }

  private static boolean canUseFailure(
      PendingActivity activity, CompletedStep step, HistoryTree tree) {
    // An attempt that the winner has started decides itself: no lost compensation has undone it.
    if (hasOwnAttempt(activity, step, tree)) {
      return false;
    }
    // The losing branch gave up under other options. Its failure still ends a shared attempt.
    return !hasOwnChange(activity, step, tree)
        || (Activities.isRunning(activity)
            && step.getFailureEvent().hasActivityTaskFailedEventAttributes());
  }

  /**
   * Returns whether an operator has changed the activity, and the branch of {@code step} lacks it.
   */
  private static boolean hasOwnChange(
      PendingActivity activity, CompletedStep step, HistoryTree tree) {
    return !getLosingBranch(step, tree).contains(activity.getLastChangeId());
  }

  /**
   * Returns whether the winner has started an attempt that the branch of {@code step} lacks. After
   * a failback, that attempt can have the lower version.
   */
  private static boolean hasOwnAttempt(
      PendingActivity activity, CompletedStep step, HistoryTree tree) {
    Branch loser = getLosingBranch(step, tree);
    if (Activities.isRunning(activity)) {
      return !loser.contains(activity.getStartTransitionId());
    }
    long failedVersion = activity.getFailedAttemptVersion();
    if (failedVersion == 0) {
      return false;
    }
    if (activity.getFailedAttemptStartId().getFailoverVersion() == failedVersion) {
      return !loser.contains(activity.getFailedAttemptStartId());
    }
    // An earlier release stored only the version, so that version's last ID stands for the start.
    return tree.getWinningBranch().ranges().stream()
        .filter(range -> range.failoverVersion() == failedVersion)
        .map(TransitionRange::getLastId)
        .noneMatch(loser::contains);
  }

  /**
   * Returns the empty branch if the transition that saved {@code step} has been purged. If it has
   * not arrived, its last stored ancestor has the same transitions in common with the winner.
   */
  private static Branch getLosingBranch(CompletedStep step, HistoryTree tree) {
    long version = step.getFailoverVersion();
    TransitionId id =
        TransitionIds.createId(
            version, Math.min(step.getOriginSequence(), tree.getLastSequence(version)));
    return tree.contains(id) ? tree.getBranch(id) : Branch.EMPTY;
  }

  private static Optional<CompletedStep> findByInput(
      WorkflowState state, PendingActivity activity, RolledBackSteps steps) {
    List<CompletedStep> candidates =
        steps.stepsByKey().values().stream()
            .filter(step -> step.getReceipt().hasInputKey())
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    long inputKey = Fingerprints.getInputKey(activity.getAttributes());
    return candidates.stream()
        .filter(step -> step.getReceipt().getInputKey() == inputKey)
        .filter(step -> !CompletedInputs.precedesDeletion(state, step))
        .filter(
            step ->
                steps.areUnused()
                    ? !CompletedInputs.hasRecentInput(state, step)
                    : !CompletedInputs.canHaveUsed(state, step))
        .findFirst();
  }

  private static void completeActivity(
      Decision decision, PendingActivity activity, CompletedStep step) {
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(decision, step.getFailoverVersion());
    PendingActivity salvaged =
        activity.toBuilder()
            .clearStartTransitionId()
            .setAttempt(step.getReceipt().getAttempt())
            .setWorkerIdentity(
                step.hasFailureEvent()
                    ? step.getFailureEvent().getActivityTaskFailedEventAttributes().getIdentity()
                    : step.getCompletion().getIdentity())
            .build();
    if (step.hasFailureEvent()) {
      Activities.salvageFailure(decision, salvaged, step);
    } else {
      Activities.completeActivity(decision, salvaged, step.getCompletion(), step);
    }
  }
}
