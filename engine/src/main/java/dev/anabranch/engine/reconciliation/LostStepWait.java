package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an update or cancellation that followed a lost step pending during the workflow task that
 * can schedule it.
 *
 * <p>If that task leads to a salvage, {@link HeldInputs} continues the wait. Otherwise the winner
 * has taken another path, and the input follows. An outcome waits only for earlier inputs, and an
 * input only for a workflow task, so there is no cycle. The wait is not stored: after a load it
 * begins again, which costs a further task.
 *
 * @param outcomeId the origin of the last outcome before the input that the winner lacks
 * @param eventBound the wait ends with the first task that starts after this event ID
 */
public record LostStepWait(
    TransitionId outcomeId, String runId, long failoverVersion, long eventBound) {
  /** Returns the wait of {@code input}, which is {@code previous} if that is for the same step. */
  public static @Nullable LostStepWait findWait(
      WorkflowState state,
      WorkflowInput input,
      Collection<CompletedStep> lostSteps,
      @Nullable LostStepWait previous) {
    RunState run = state.getRun();
    if (!run.hasWorkflowTask() || !HeldInputs.isUpdateOrCancel(input)) {
      return null;
    }
    TransitionId outcomeId =
        lostSteps.stream()
            .filter(
                step -> step.getRunId().equals(run.getRunId()) || step.getReceipt().hasInputKey())
            .map(SalvageHandler::getOutcomeId)
            .filter(id -> TransitionIds.isAfter(input.getReceipt().getOriginId(), id))
            .max(TransitionIds.ORDER)
            .orElse(null);
    if (outcomeId == null) {
      return null;
    }
    long failoverVersion = state.getTipId().getFailoverVersion();
    if (previous != null
        && previous.outcomeId.equals(outcomeId)
        && previous.runId.equals(run.getRunId())
        && previous.failoverVersion == failoverVersion) {
      return previous;
    }
    long eventBound =
        Runs.hasStartedTask(run)
            ? run.getWorkflowTask().getStartedEventId()
            : run.getNextEventId() - 1;
    return new LostStepWait(outcomeId, run.getRunId(), failoverVersion, eventBound);
  }

  public boolean isPending(RunState run) {
    return HeldInputs.hasUnhandledEvent(run, eventBound);
  }
}
