package dev.anabranch.tools.simulation.invariant;

import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.tools.simulation.ledger.RunEvent;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.List;

/** Recognizes the events of a workflow task that workers see before they are stored, if ever. */
final class TransientEvents {
  private TransientEvents() {}

  /**
   * Removes trailing events that follow {@code lastStoredEvent} as transient ones on some branch.
   */
  static List<HistoryEvent> removeTransientSuffix(
      RunEvent lastStoredEvent, List<HistoryEvent> events, boolean isQueryTask) {
    int eventCount = events.size();
    while (eventCount > 0
        && isTransient(lastStoredEvent, events.get(eventCount - 1), isQueryTask)) {
      eventCount--;
    }
    return events.subList(0, eventCount);
  }

  /** A transient first attempt without updates only carries queries. */
  static boolean isQueryTask(PollWorkflowTaskQueueResponse task) {
    return task.getAttempt() == 1 && task.getMessagesCount() == 0;
  }

  private static boolean isTransient(
      RunEvent lastStoredEvent, HistoryEvent event, boolean isQueryTask) {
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
        .map(recorded -> isQueryTask ? backdate(lastStoredEvent, recorded) : recorded)
        .anyMatch(event::equals);
  }

  /** A query task that directly follows a completed task has the values of that task's start. */
  private static HistoryEvent backdate(RunEvent lastStoredEvent, HistoryEvent recorded) {
    boolean isStart = recorded.hasWorkflowTaskStartedEventAttributes();
    long completedId = recorded.getEventId() - (isStart ? 2 : 1);
    if (completedId < 2 || completedId > lastStoredEvent.getEvent().getEventId()) {
      return recorded;
    }
    HistoryEvent completed = lastStoredEvent.getEventById(completedId).getEvent();
    if (!completed.hasWorkflowTaskCompletedEventAttributes()) {
      return recorded;
    }
    HistoryEvent previous = lastStoredEvent.getEventById(completedId - 1).getEvent();
    HistoryEvent.Builder expected = recorded.toBuilder().setEventTime(previous.getEventTime());
    if (isStart) {
      var start = recorded.getWorkflowTaskStartedEventAttributes();
      expected.setWorkflowTaskStartedEventAttributes(
          previous.getWorkflowTaskStartedEventAttributes().toBuilder()
              .setScheduledEventId(start.getScheduledEventId())
              .setIdentity(start.getIdentity())
              .setRequestId(start.getRequestId()));
    }
    return expected.build();
  }
}
