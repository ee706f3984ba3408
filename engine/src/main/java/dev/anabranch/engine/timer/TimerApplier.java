package dev.anabranch.engine.timer;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies the events of timers. One transition can end tens of thousands, so they are collected and
 * removed in one pass, by {@link #removeEndedTimers}.
 */
public final class TimerApplier {
  /** By the ID of the Started event: whether the timer was canceled. */
  private final Map<Long, Boolean> endedTimers = new HashMap<>();

  public static void applyStarted(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getTimerStartedEventAttributes();
    run.addTimers(
        PendingTimer.newBuilder()
            .setTimerId(attributes.getTimerId())
            .setStartedEventId(event.getEventId())
            .setFireTimeMillis(
                Times.toMillis(event.getEventTime())
                    + Times.toMillis(attributes.getStartToFireTimeout())));
  }

  public void applyFired(HistoryEvent event) {
    endedTimers.putIfAbsent(event.getTimerFiredEventAttributes().getStartedEventId(), false);
  }

  /** Also removes the timer's Fired event from the buffer: the workflow has not seen it. */
  public void applyCanceled(HistoryEvent event) {
    endedTimers.put(event.getTimerCanceledEventAttributes().getStartedEventId(), true);
  }

  /** Call it before the run of {@code state} is read or replaced. */
  public void removeEndedTimers(WorkflowState.Builder state) {
    if (endedTimers.isEmpty()) {
      return;
    }
    if (Runs.isOpen(state.getRunOrBuilder())) {
      RunState.Builder run = state.getRunBuilder();
      List<PendingTimer> timers = new ArrayList<>(run.getTimersList());
      timers.removeIf(timer -> endedTimers.containsKey(timer.getStartedEventId()));
      List<HistoryEvent> events = new ArrayList<>(run.getBufferedEventsList());
      events.removeIf(this::firesCanceledTimer);
      run.clearTimers().addAllTimers(timers).clearBufferedEvents().addAllBufferedEvents(events);
    }
    endedTimers.clear();
  }

  private boolean firesCanceledTimer(HistoryEvent event) {
    return endedTimers.getOrDefault(
        event.getTimerFiredEventAttributes().getStartedEventId(), false);
  }
}
