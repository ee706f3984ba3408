package dev.anabranch.engine.timer;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_FIRED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_TIMER_STARTED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_START_TIMER_DUPLICATE_ID;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.TimerCanceledEventAttributes;
import io.temporal.api.history.v1.TimerFiredEventAttributes;
import io.temporal.api.history.v1.TimerStartedEventAttributes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts, cancels and fires timers. */
public final class TimerHandler {
  private TimerHandler() {}

  /**
   * Returns the Started event of each timer ID in use, as a map that {@link #startTimer} and {@link
   * #cancelTimer} update. One map serves all commands of a task, which can be tens of thousands. A
   * timer whose Fired event is only buffered is still pending for the workflow.
   */
  public static Map<String, Long> collectStartedEventIds(RunState run) {
    Map<String, Long> startedEventIds = new HashMap<>();
    run.getTimersList()
        .forEach(timer -> startedEventIds.put(timer.getTimerId(), timer.getStartedEventId()));
    run.getBufferedEventsList().stream()
        .filter(HistoryEvent::hasTimerFiredEventAttributes)
        .map(HistoryEvent::getTimerFiredEventAttributes)
        .forEach(fired -> startedEventIds.put(fired.getTimerId(), fired.getStartedEventId()));
    return startedEventIds;
  }

  public static void startTimer(CommandContext context, Map<String, Long> startedEventIds) {
    Decision decision = context.decision();
    var command = context.command().getStartTimerCommandAttributes();
    decision.getLimits().checkRequiredId("TimerId", command.getTimerId());
    Times.checkNotNegative("StartToFireTimeout", command.getStartToFireTimeout());
    if (startedEventIds.putIfAbsent(command.getTimerId(), decision.getNextEventId()) != null) {
      throw new CommandException(
          WORKFLOW_TASK_FAILED_CAUSE_START_TIMER_DUPLICATE_ID,
          "TimerId %s is in use".formatted(command.getTimerId()));
    }
    decision.appendEvent(
        context
            .createEvent(EVENT_TYPE_TIMER_STARTED)
            .setTimerStartedEventAttributes(
                TimerStartedEventAttributes.newBuilder()
                    .setTimerId(command.getTimerId())
                    .setStartToFireTimeout(command.getStartToFireTimeout())
                    .setWorkflowTaskCompletedEventId(context.completedEventId())));
  }

  public static void cancelTimer(CommandContext context, Map<String, Long> startedEventIds) {
    Decision decision = context.decision();
    String timerId = context.command().getCancelTimerCommandAttributes().getTimerId();
    decision.getLimits().checkRequiredId("TimerId", timerId);
    Long startedEventId = startedEventIds.remove(timerId);
    if (startedEventId == null) {
      throw Errors.createInvalidArgument("TimerId %s is not pending.", timerId);
    }
    decision.appendEvent(
        context
            .createEvent(EVENT_TYPE_TIMER_CANCELED)
            .setTimerCanceledEventAttributes(
                TimerCanceledEventAttributes.newBuilder()
                    .setTimerId(timerId)
                    .setStartedEventId(startedEventId)
                    .setWorkflowTaskCompletedEventId(context.completedEventId())
                    .setIdentity(context.identity())));
  }

  /** Fires the timers that are due, earliest first. Returns whether there were any. */
  public static boolean fireDueTimers(Decision decision) {
    return fireTimersDueBy(decision, decision.getTimeMillis());
  }

  /** Like {@link #fireDueTimers}, for those that were also due at {@code timeMillis}. */
  public static boolean fireTimersDueBy(Decision decision, long timeMillis) {
    long maxFireTimeMillis = Math.min(timeMillis, decision.getTimeMillis());
    List<PendingTimer> dueTimers =
        decision.getRun().getTimersList().stream()
            .filter(timer -> timer.getFireTimeMillis() <= maxFireTimeMillis)
            .sorted(Comparator.comparingLong(PendingTimer::getFireTimeMillis))
            .toList();
    for (PendingTimer timer : dueTimers) {
      EventBuffer.addEvent(
          decision,
          decision
              .createEvent(EVENT_TYPE_TIMER_FIRED)
              .setTimerFiredEventAttributes(
                  TimerFiredEventAttributes.newBuilder()
                      .setTimerId(timer.getTimerId())
                      .setStartedEventId(timer.getStartedEventId())));
    }
    return !dueTimers.isEmpty();
  }
}
