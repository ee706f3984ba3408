package dev.anabranch.engine.reconciliation;

import static java.util.stream.Collectors.toSet;

import dev.anabranch.engine.activity.ReportedOutcomes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.InputReceipt;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Relates lost steps to a pending signal of their branch. Their receipts tell which workflow task
 * saw them first.
 */
public final class PrecedingSteps {
  /** Precedes every outcome. */
  public static final TransitionId MIN_ID = TransitionIds.createId(0, 1);

  private PrecedingSteps() {}

  /**
   * Returns the keys of the steps that were scheduled before {@code signal}, and that the winner
   * has yet to schedule. It can also have passed them before their outcomes arrived. {@code
   * lostSteps} can include those that {@code decision} has salvaged.
   */
  static List<Long> listUnscheduledKeys(
      Decision decision, Collection<CompletedStep> lostSteps, InputReceipt signal) {
    RunState run = decision.getParentState().getRun();
    long reachedEventId = findReachedEventId(run, lostSteps);
    return lostSteps.stream()
        .filter(step -> endedBefore(step, signal) || wasScheduledBefore(step, signal))
        .filter(step -> !isInRun(step, run) || getScheduledEventId(step) > reachedEventId)
        .map(step -> step.getReceipt().getStepKey())
        .toList();
  }

  /**
   * Returns the last outcome before {@code signal} up to {@code maxPosition}, or {@link #MIN_ID}.
   */
  static TransitionId findLastOutcomeBefore(
      Collection<CompletedStep> lostSteps, InputReceipt signal, long maxPosition) {
    return findLastOutcome(
        lostSteps.stream()
            .filter(
                step ->
                    endedBefore(step, signal)
                        && step.getReceipt().getTaskPosition() <= maxPosition));
  }

  /** Returns the last outcome that shared the task of {@code signal}, or {@link #MIN_ID}. */
  public static TransitionId findLastSharedOutcome(
      Collection<CompletedStep> lostSteps, InputReceipt signal) {
    return findLastOutcome(
        lostSteps.stream()
            .filter(
                step ->
                    signal.getTaskPosition() != 0
                        && step.getReceipt().getTaskPosition() == signal.getTaskPosition()
                        && hasSameOrigin(step, signal)));
  }

  private static TransitionId findLastOutcome(Stream<CompletedStep> steps) {
    return steps.map(SalvageHandler::getOutcomeId).max(TransitionIds.ORDER).orElse(MIN_ID);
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

  private static boolean endedBefore(CompletedStep step, InputReceipt signal) {
    return TransitionIds.isAfter(signal.getOriginId(), SalvageHandler.getOutcomeId(step));
  }

  /** That includes the steps of a task during which the signal was buffered. */
  private static boolean wasScheduledBefore(CompletedStep step, InputReceipt signal) {
    long position = step.getReceipt().getSchedulingTaskPosition();
    return position != 0 && position <= signal.getTaskPosition() && hasSameOrigin(step, signal);
  }

  /** The positions of different branches are unrelated. */
  private static boolean hasSameOrigin(CompletedStep step, InputReceipt signal) {
    return SalvageHandler.getOutcomeId(step).getFailoverVersion()
        == signal.getOriginId().getFailoverVersion();
  }

  private static boolean isInRun(CompletedStep step, RunState run) {
    return step.getRunId().equals(run.getRunId());
  }

  private static long getScheduledEventId(CompletedStep step) {
    return ReportedOutcomes.getScheduledEventId(step);
  }
}
