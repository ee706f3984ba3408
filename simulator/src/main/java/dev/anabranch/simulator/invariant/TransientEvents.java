package dev.anabranch.simulator.invariant;

import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/** Recognizes the events of a workflow task that workers see before they are stored, if ever. */
final class TransientEvents {
  private TransientEvents() {}

  /**
   * Removes trailing events that follow {@code lastStoredEvent} as transient ones on some branch.
   */
  static List<HistoryEvent> removeTransientSuffix(
      RunEvent lastStoredEvent, List<HistoryEvent> events) {
    int eventCount = events.size();
    while (eventCount > 0 && isTransient(lastStoredEvent, events.get(eventCount - 1))) {
      eventCount--;
    }
    return events.subList(0, eventCount);
  }

  private static boolean isTransient(RunEvent lastStoredEvent, HistoryEvent event) {
    boolean isTaskEvent =
        event.hasWorkflowTaskScheduledEventAttributes()
            || event.hasWorkflowTaskStartedEventAttributes();
    if (!isTaskEvent
        || (event.getEventId() <= lastStoredEvent.getEvent().getEventId()
            && lastStoredEvent.getEventById(event.getEventId()).getEvent().equals(event))) {
      return false;
    }
    return lastStoredEvent.getTransition().getTree().getTransitions().stream()
        .flatMap(transition -> transition.getRecords().stream())
        .filter(TransitionRecord::hasTransientEvent)
        .map(TransitionRecord::getTransientEvent)
        .filter(recorded -> recorded.getEventId() == event.getEventId())
        .anyMatch(event::equals);
  }
}
