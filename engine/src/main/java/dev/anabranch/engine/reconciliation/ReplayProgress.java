package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells whether a pending signal must wait for a workflow task of the winner. It must if that task
 * can schedule a lost step that preceded it, or if the task would otherwise get a signal and an
 * outcome that different tasks of the losing branch saw.
 */
public final class ReplayProgress {
  private static final long NO_POSITION = Long.MAX_VALUE;

  private String runId = "";
  private long stepKeySum;

  /** A task that starts at or after this event can schedule the preceding steps. */
  private long stepTaskEventId;

  /** A task that starts at or after this event sees all that has been carried over. */
  private long inputTaskEventId;

  // The lowest task positions among the outcomes and signals that no completed task has seen.
  private long outcomePosition = NO_POSITION;
  private long signalPosition = NO_POSITION;

  /** The position of the last re-injected signal. The other signals of its task do not wait. */
  private long lastSignalPosition;

  /** Returns whether {@code decision} has salvaged an outcome. It can be passed repeatedly. */
  public boolean recordDecision(Decision decision) {
    RunState run = decision.getRun();
    if (!run.getRunId().equals(runId)) {
      runId = run.getRunId();
      stepKeySum = 0;
      stepTaskEventId = 0;
      inputTaskEventId = 0;
    }
    if (!run.hasWorkflowTask() || run.getPreviousStartedEventId() >= inputTaskEventId) {
      outcomePosition = NO_POSITION;
      signalPosition = NO_POSITION;
    }
    if (!decision.hasRecords() || !run.hasWorkflowTask()) {
      return false;
    }
    Transition transition = decision.toTransition();
    long firstEventId =
        transition.getRunId().equals(runId)
            ? decision.getParentState().getRun().getNextEventId()
            : 1;
    boolean hasSalvaged = false;
    for (CompletedStep step : Transitions.getCompletedSteps(transition)) {
      if (step.getReceipt().getSalvaged()) {
        outcomePosition = Math.min(outcomePosition, step.getReceipt().getTaskPosition());
        inputTaskEventId = firstEventId;
        hasSalvaged = true;
      }
    }
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      InputReceipt receipt = input.getReceipt();
      if (ReinjectionHandler.isClientSignal(input)
          && !receipt.getOriginId().equals(transition.getId())) {
        signalPosition = Math.min(signalPosition, receipt.getTaskPosition());
        lastSignalPosition = receipt.getTaskPosition();
        inputTaskEventId = firstEventId;
      } else if (isReinjectedResult(input, transition)) {
        outcomePosition = Math.min(outcomePosition, receipt.getTaskPosition());
        inputTaskEventId = firstEventId;
      }
    }
    return hasSalvaged;
  }

  /** Returns whether {@code decision} has re-injected a child's result, which is an outcome too. */
  public static boolean hasReinjectedResult(Decision decision) {
    if (!decision.hasRecords() || !hasClosedChild(decision)) {
      return false;
    }
    Transition transition = decision.toTransition();
    return Transitions.getInputs(transition).stream()
        .anyMatch(input -> isReinjectedResult(input, transition));
  }

  private static boolean hasClosedChild(Decision decision) {
    return decision.getRun().getChildrenCount()
        < decision.getParentState().getRun().getChildrenCount();
  }

  private static boolean isReinjectedResult(WorkflowInput input, Transition transition) {
    InputReceipt receipt = input.getReceipt();
    return EventReferences.isChildOutcome(input.getEvent())
        && receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED
        && !receipt.getOriginId().equals(transition.getId());
  }

  /** Returns the last outcome that may be salvaged while {@code signal} is pending. */
  public TransitionId findSalvageBound(
      Decision decision, Map<Long, CompletedStep> lostSteps, InputReceipt signal) {
    long maxPosition =
        hasOutcomeAfterUnseenSignal(decision, lostSteps, signal)
            ? signalPosition
            : signal.getTaskPosition() - 1;
    return PrecedingSteps.findLastOutcomeBefore(lostSteps.values(), signal, maxPosition);
  }

  /** Another set of unscheduled steps begins the wait for a further task. */
  public boolean awaitsTask(
      Decision decision, Map<Long, CompletedStep> lostSteps, InputReceipt signal) {
    recordDecision(decision);
    if (lastSignalPosition != 0 && signal.getTaskPosition() == lastSignalPosition) {
      return false;
    }
    RunState run = decision.getRun();
    List<Long> stepKeys = PrecedingSteps.listUnscheduledKeys(decision, lostSteps.values(), signal);
    long keySum = stepKeys.stream().mapToLong(Long::longValue).sum();
    if (stepKeys.isEmpty() || !run.hasWorkflowTask()) {
      stepTaskEventId = 0;
    } else if (keySum != stepKeySum) {
      stepTaskEventId = run.getNextEventId();
    }
    stepKeySum = keySum;
    return run.getPreviousStartedEventId() < stepTaskEventId
        || outcomePosition < signal.getTaskPosition()
        || hasOutcomeAfterUnseenSignal(decision, lostSteps, signal);
  }

  /** Considers the outcomes of pending activities, up to those of the task of {@code signal}. */
  private boolean hasOutcomeAfterUnseenSignal(
      Decision decision, Map<Long, CompletedStep> lostSteps, InputReceipt signal) {
    return decision.getRun().getActivitiesList().stream()
        .map(activity -> lostSteps.get(activity.getStepKey()))
        .filter(Objects::nonNull)
        .mapToLong(step -> step.getReceipt().getTaskPosition())
        .anyMatch(position -> position > signalPosition && position <= signal.getTaskPosition());
  }
}
