package dev.anabranch.engine.reconciliation;

import static java.util.stream.Collectors.toSet;

import dev.anabranch.engine.activity.ReportedOutcomes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The lost steps that were scheduled before a pending signal on its branch, and that the winner has
 * yet to schedule. It can also have passed them before their outcomes arrived.
 *
 * <p>The task that scheduled the last of them had not seen the signal, so the winner can get the
 * outcomes that it had seen. Any later outcome can have shared the signal's task, and must wait.
 *
 * @param lastStepKey the key of the last of those steps
 * @param seenOutcomeId the last outcome that its task is known to have seen, or {@link #MIN_ID}
 * @param bufferedOutcomeIds the later outcomes that it can have seen, in their order
 */
public record PrecedingSteps(
    int stepCount,
    long lastStepKey,
    TransitionId seenOutcomeId,
    List<TransitionId> bufferedOutcomeIds) {

  /** Precedes every outcome. */
  public static final TransitionId MIN_ID = TransitionIds.createId(0, 1);

  /** {@code lostSteps} can include those that {@code decision} has salvaged. */
  public static Optional<PrecedingSteps> findSteps(
      Decision decision, Collection<CompletedStep> lostSteps, WorkflowInput signal) {
    RunState run = decision.getParentState().getRun();
    long reachedEventId = findReachedEventId(run, lostSteps);
    List<CompletedStep> steps =
        lostSteps.stream()
            .filter(step -> endedBefore(step, signal) || wasScheduledBefore(step, signal, run))
            .filter(step -> !isInRun(step, run) || getScheduledEventId(step) > reachedEventId)
            .toList();
    if (steps.isEmpty()) {
      return Optional.empty();
    }
    CompletedStep lastStep = findLastScheduled(steps);
    List<CompletedStep> endedSteps =
        lostSteps.stream().filter(step -> endedBefore(step, signal)).toList();
    TransitionId seenOutcomeId =
        endedSteps.stream()
            .filter(step -> wasSeenBefore(step, lastStep))
            .map(SalvageHandler::getOutcomeId)
            .max(TransitionIds.ORDER)
            .orElse(MIN_ID);
    List<TransitionId> bufferedOutcomeIds =
        endedSteps.stream()
            .filter(step -> getEndEventId(step) == 0)
            .map(SalvageHandler::getOutcomeId)
            .filter(id -> TransitionIds.isAfter(id, seenOutcomeId))
            .sorted(TransitionIds.ORDER)
            .toList();
    return Optional.of(
        new PrecedingSteps(
            steps.size(), lastStep.getReceipt().getStepKey(), seenOutcomeId, bufferedOutcomeIds));
  }

  /** A step key covers all earlier steps of the run, so the winner has scheduled those too. */
  private static long findReachedEventId(RunState run, Collection<CompletedStep> lostSteps) {
    Set<Long> pendingKeys =
        run.getActivitiesList().stream().map(PendingActivity::getStepKey).collect(toSet());
    return lostSteps.stream()
        .filter(step -> isInRun(step, run))
        .filter(
            step ->
                pendingKeys.contains(step.getReceipt().getStepKey())
                    || step.getReceipt().getStepKey() == run.getLastStepKey())
        .mapToLong(PrecedingSteps::getScheduledEventId)
        .max()
        .orElse(0);
  }

  private static CompletedStep findLastScheduled(List<CompletedStep> steps) {
    String lastRunId =
        Collections.max(
                steps, Comparator.comparing(SalvageHandler::getOutcomeId, TransitionIds.ORDER))
            .getRunId();
    return steps.stream()
        .filter(step -> step.getRunId().equals(lastRunId))
        .max(Comparator.comparingLong(PrecedingSteps::getScheduledEventId))
        .orElseThrow();
  }

  private static boolean wasSeenBefore(CompletedStep step, CompletedStep laterStep) {
    if (!step.getRunId().equals(laterStep.getRunId())) {
      return TransitionIds.isAfter(
          SalvageHandler.getOutcomeId(laterStep), SalvageHandler.getOutcomeId(step));
    }
    return getEndEventId(step) != 0 && getEndEventId(step) < getScheduledEventId(laterStep);
  }

  /** Returns the ID of the outcome's event or of the one before it, or 0 if it was buffered. */
  private static long getEndEventId(CompletedStep step) {
    return step.hasFailureEvent()
        ? step.getFailureEvent().getEventId()
        : step.getCompletion().getStartedEventId();
  }

  private static boolean endedBefore(CompletedStep step, WorkflowInput signal) {
    return TransitionIds.isAfter(
        signal.getReceipt().getOriginId(), SalvageHandler.getOutcomeId(step));
  }

  /** A buffered signal has no event ID, and its sender cannot have seen that task's steps. */
  private static boolean wasScheduledBefore(
      CompletedStep step, WorkflowInput signal, RunState run) {
    return isInRun(step, run)
        && step.getFailoverVersion() == signal.getEvent().getVersion()
        && getScheduledEventId(step) < signal.getEvent().getEventId();
  }

  private static boolean isInRun(CompletedStep step, RunState run) {
    return step.getRunId().equals(run.getRunId());
  }

  private static long getScheduledEventId(CompletedStep step) {
    return ReportedOutcomes.getScheduledEventId(step);
  }
}
