package dev.anabranch.engine.timer;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.PendingTimer;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.history.v1.HistoryEvent;

/** Applies the events of timers. */
public final class TimerApplier {
  private TimerApplier() {}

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

  public static void applyFired(RunState.Builder run, HistoryEvent event) {
    removeTimer(run, event.getTimerFiredEventAttributes().getStartedEventId());
  }

  /** Also removes the timer's Fired event from the buffer: the workflow has not seen it. */
  public static void applyCanceled(RunState.Builder run, HistoryEvent event) {
    long startedEventId = event.getTimerCanceledEventAttributes().getStartedEventId();
    removeTimer(run, startedEventId);
    int index =
        Runs.findIndex(
            run.getBufferedEventsList(),
            buffered ->
                buffered.getTimerFiredEventAttributes().getStartedEventId() == startedEventId);
    if (index >= 0) {
      run.removeBufferedEvents(index);
    }
  }

  private static void removeTimer(RunState.Builder run, long startedEventId) {
    int index =
        Runs.findIndex(run.getTimersList(), timer -> timer.getStartedEventId() == startedEventId);
    if (index >= 0) {
      run.removeTimers(index);
    }
  }
}
