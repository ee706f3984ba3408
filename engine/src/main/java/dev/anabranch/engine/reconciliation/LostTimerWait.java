package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.run.RunTimeouts;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps an update or cancellation pending until the winner has handled the timers that its losing
 * branch had handled before it. It compares the timers of one run on both branches, from the fork.
 *
 * <p>Any other timer can be the workflow's deadline for that input, so nothing waits while the
 * winner has one, or shortly before the run times out. Nor does it once the winner has started or
 * ended a timer differently. Timers are matched by position and duration, because an SDK can derive
 * their IDs from event IDs. Each lost timer is awaited once, and the tasks that can start one are
 * counted, so the wait ends.
 *
 * <p>The winner must not run past the input meanwhile. So nothing waits while an activity, a child
 * or a request is pending, or after a marker, which can be a local activity.
 */
public final class LostTimerWait {
  /** The time that remains for the tasks that handle the last timer and the input. */
  private static final long RUN_TIMEOUT_MARGIN_MILLIS = 60_000;

  private final RunState run;
  private final BranchTimers loser = new BranchTimers();
  private final BranchTimers winner = new BranchTimers();
  private boolean hasDiverged;

  /**
   * The key of a timer is its position since the fork, or the negated ID of its Started event if
   * that precedes the fork.
   */
  private static final class BranchTimers {
    final List<Long> durationsMillis = new ArrayList<>();
    final Map<Long, Long> keysByStartedEventId = new HashMap<>();
    final Set<Long> unhandledKeys = new HashSet<>();
    final Set<Long> handledKeys = new HashSet<>();
    final Set<Long> canceledKeys = new HashSet<>();
    int completedTaskCount;

    long getKey(long startedEventId) {
      return keysByStartedEventId.getOrDefault(startedEventId, -startedEventId);
    }

    void addEvent(HistoryEvent event) {
      switch (event.getAttributesCase()) {
        case TIMER_STARTED_EVENT_ATTRIBUTES -> {
          keysByStartedEventId.put(event.getEventId(), (long) durationsMillis.size());
          durationsMillis.add(
              Times.toMillis(event.getTimerStartedEventAttributes().getStartToFireTimeout()));
        }
        case TIMER_FIRED_EVENT_ATTRIBUTES ->
            unhandledKeys.add(getKey(event.getTimerFiredEventAttributes().getStartedEventId()));
        case TIMER_CANCELED_EVENT_ATTRIBUTES ->
            canceledKeys.add(getKey(event.getTimerCanceledEventAttributes().getStartedEventId()));
        case WORKFLOW_TASK_COMPLETED_EVENT_ATTRIBUTES -> {
          handledKeys.addAll(unhandledKeys);
          unhandledKeys.clear();
          completedTaskCount++;
        }
        default -> {}
      }
    }
  }

  /** {@code run} is the winner's current run. */
  public LostTimerWait(RunState run) {
    this.run = run;
  }

  /** Returns false if {@code input} awaits no timer, whatever the branches contain. */
  public static boolean canBePending(RunState run, WorkflowInput input) {
    return HeldInputs.isUpdateOrCancel(input)
        && Runs.isOpen(run)
        && InputIds.isForRun(input.getReceipt(), run)
        && run.getActivitiesCount() + run.getChildrenCount() + run.getExternalRequestsCount() == 0
        && (run.hasWorkflowTask() || run.getTimersCount() > 0);
  }

  /** Takes the transitions between the fork and the one that accepted the input, exclusive. */
  public void addLostTransition(Transition transition) {
    Transitions.getEvents(transition, run.getRunId()).forEach(loser::addEvent);
  }

  /** Takes the winner's transitions after the fork, once all lost ones have been added. */
  public void addWinningTransition(Transition transition) {
    for (HistoryEvent event : Transitions.getEvents(transition, run.getRunId())) {
      winner.addEvent(event);
      hasDiverged |= isDivergence(event);
    }
  }

  /** Returns false if no further transition of the winner can make the input wait. */
  public boolean hasRemainingTimers() {
    return !hasDiverged && !winner.handledKeys.containsAll(loser.handledKeys);
  }

  /** Call it after the winner's last transition. */
  public boolean isPending() {
    Set<Long> firedKeys = new HashSet<>(winner.unhandledKeys);
    run.getBufferedEventsList().stream()
        .filter(HistoryEvent::hasTimerFiredEventAttributes)
        .map(event -> event.getTimerFiredEventAttributes().getStartedEventId())
        .forEach(startedEventId -> firedKeys.add(winner.getKey(startedEventId)));
    if (!hasRemainingTimers()
        || !loser.handledKeys.containsAll(firedKeys)
        || !run.getTimersList().stream().allMatch(this::canAwaitTimer)) {
      return false;
    }
    boolean canStartTimer =
        winner.completedTaskCount < loser.completedTaskCount
            || HeldInputs.hasUnhandledEvent(run, run.getReinjectedEventBound());
    return run.getTimersCount() > 0
        || (run.hasWorkflowTask() && (!firedKeys.isEmpty() || canStartTimer));
  }

  private boolean canAwaitTimer(PendingTimer timer) {
    return isAwaited(timer.getStartedEventId())
        && timer.getFireTimeMillis()
            < RunTimeouts.getDeadlineMillis(run) - RUN_TIMEOUT_MARGIN_MILLIS;
  }

  private boolean isAwaited(long startedEventId) {
    return loser.handledKeys.contains(winner.getKey(startedEventId));
  }

  private boolean isDivergence(HistoryEvent event) {
    int index = winner.durationsMillis.size() - 1;
    return switch (event.getAttributesCase()) {
      case TIMER_STARTED_EVENT_ATTRIBUTES ->
          index >= loser.durationsMillis.size()
              || !loser.durationsMillis.get(index).equals(winner.durationsMillis.get(index));
      case TIMER_FIRED_EVENT_ATTRIBUTES ->
          loser.canceledKeys.contains(
              winner.getKey(event.getTimerFiredEventAttributes().getStartedEventId()));
      case TIMER_CANCELED_EVENT_ATTRIBUTES ->
          isAwaited(event.getTimerCanceledEventAttributes().getStartedEventId());
      case MARKER_RECORDED_EVENT_ATTRIBUTES -> true;
      default -> false;
    };
  }
}
