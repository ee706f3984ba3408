package dev.anabranch.engine.reconciliation;

import static java.util.stream.Collectors.toSet;

import dev.anabranch.engine.activity.ReportedOutcomes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lost steps that preceded a pending signal on its branch, and that the winner has yet to
 * reach. It can also have passed them before their outcomes arrived.
 *
 * @param unscheduledCount of those steps, how many are not pending on the winner
 * @param awaitsResult whether one of them is pending, and its result is not in memory
 * @param lastOutcomeId the last of their outcomes that preceded the signal, if any
 */
public record PrecedingSteps(
    int unscheduledCount, boolean awaitsResult, @Nullable TransitionId lastOutcomeId) {

  /** {@code lostSteps} can include those that {@code decision} has salvaged. */
  public static PrecedingSteps findSteps(
      Decision decision, SalvageHandler.RolledBackSteps lostSteps, WorkflowInput signal) {
    Set<Long> pendingKeys =
        decision.getParentState().getRun().getActivitiesList().stream()
            .map(PendingActivity::getStepKey)
            .collect(toSet());
    int unscheduledCount = 0;
    TransitionId lastOutcomeId = null;
    for (CompletedStep step : lostSteps.stepsByKey().values()) {
      if (pendingKeys.contains(step.getReceipt().getStepKey())) {
        continue;
      }
      if (endedBefore(step, signal)) {
        unscheduledCount++;
        TransitionId outcomeId = SalvageHandler.getOutcomeId(step);
        if (lastOutcomeId == null || TransitionIds.isAfter(outcomeId, lastOutcomeId)) {
          lastOutcomeId = outcomeId;
        }
      } else if (wasScheduledBefore(step, signal, decision.getRun().getRunId())) {
        unscheduledCount++;
      }
    }
    boolean awaitsResult =
        SalvageHandler.listAwaitedResults(decision.getState(), lostSteps).stream()
            .anyMatch(step -> endedBefore(step, signal));
    return new PrecedingSteps(unscheduledCount, awaitsResult, lastOutcomeId);
  }

  private static boolean endedBefore(CompletedStep step, WorkflowInput signal) {
    return TransitionIds.isAfter(
        signal.getReceipt().getOriginId(), SalvageHandler.getOutcomeId(step));
  }

  /** A buffered signal has no event ID, and its sender cannot have seen that task's steps. */
  private static boolean wasScheduledBefore(
      CompletedStep step, WorkflowInput signal, String runId) {
    return step.getRunId().equals(runId)
        && step.getFailoverVersion() == signal.getEvent().getVersion()
        && ReportedOutcomes.getScheduledEventId(step) < signal.getEvent().getEventId();
  }
}
