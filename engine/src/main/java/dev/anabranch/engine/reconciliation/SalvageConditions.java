package dev.anabranch.engine.reconciliation;

import com.google.common.primitives.Longs;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepTriggers;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Collection;

/**
 * Decides whether the outcomes of a losing branch can lead the winner along the same path. A later
 * lost step can be the compensation of an earlier one, whose result is then no longer valid.
 */
public final class SalvageConditions {
  private SalvageConditions() {}

  /** Folds what the decision depends on. */
  public static void applyRecord(WorkflowState.Builder state, TransitionRecord record) {
    long version = state.getTipId().getFailoverVersion();
    if (record.getStep().getSalvaged() || record.getFailedStep().getSalvaged()) {
      state.getRunBuilder().setLastSalvageVersion(version);
    }
    HistoryEvent event = record.getEvent();
    if (event.hasTimerFiredEventAttributes()) {
      state.getRunBuilder().getStepTriggersBuilder().setTimerEventId(event.getEventId());
    } else if (StepTracker.isLocalActivity(record)) {
      state.getRunBuilder().getStepTriggersBuilder().setLocalActivityEventId(event.getEventId());
    } else if (isNewInput(record)) {
      state.getRunBuilder().setLastInputVersion(version);
    }
  }

  /** Returns whether {@code step} is the outcome of a step of {@code run} that the run may take. */
  static boolean isSalvageable(
      RunState run, CompletedStep step, Collection<CompletedStep> lostSteps) {
    return step.getRunId().equals(run.getRunId()) && !canMissLaterStep(run, step, lostSteps);
  }

  /**
   * Returns whether the branch of {@code step} chose one of its steps after another by an event
   * that can differ on the branch of {@code run}: a local activity, which runs again, or a timer,
   * which a new input can precede.
   */
  static boolean canMissLaterStep(
      RunState run, CompletedStep step, Collection<CompletedStep> lostSteps) {
    boolean hasNewInput = run.getLastInputVersion() > step.getFailoverVersion();
    long firstScheduledEventId = Long.MAX_VALUE;
    long lastTriggerEventId = 0;
    for (CompletedStep lost : lostSteps) {
      if (lost.getRunId().equals(step.getRunId())
          && lost.getFailoverVersion() == step.getFailoverVersion()) {
        StepTriggers triggers = lost.getReceipt().getTriggers();
        firstScheduledEventId = Math.min(firstScheduledEventId, getScheduledEventId(lost));
        lastTriggerEventId =
            Longs.max(
                lastTriggerEventId,
                triggers.getLocalActivityEventId(),
                hasNewInput ? triggers.getTimerEventId() : 0);
      }
    }
    return firstScheduledEventId < lastTriggerEventId;
  }

  /** An attempt that the winner has started decides itself: no lost compensation has undone it. */
  static boolean appliesFailure(PendingActivity activity, CompletedStep failure) {
    return activity.getStartTransitionId().getFailoverVersion() <= failure.getFailoverVersion();
  }

  private static long getScheduledEventId(CompletedStep step) {
    return step.hasFailureEvent()
        ? EventReferences.getInitiatingEventId(step.getFailureEvent())
        : step.getCompletion().getScheduledEventId();
  }

  private static boolean isNewInput(TransitionRecord record) {
    if (!record.hasInput() || record.getInput().hasOriginId()) {
      return false;
    }
    HistoryEvent event = record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent();
    return event.hasWorkflowExecutionSignaledEventAttributes()
        || event.hasWorkflowExecutionCancelRequestedEventAttributes()
        || event.hasWorkflowExecutionUpdateAcceptedEventAttributes();
  }
}
