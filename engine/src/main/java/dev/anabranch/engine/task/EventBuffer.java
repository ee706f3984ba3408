package dev.anabranch.engine.task;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.BufferFlushed;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps events from outside out of the history while a workflow task is started, so that the task's
 * outcome directly follows its Started event.
 */
public final class EventBuffer {
  private static final int MAX_EVENT_COUNT = 100;
  private static final int MAX_BYTES = 2 << 20;

  private EventBuffer() {}

  /** Returns whether buffering {@code events} fails the started workflow task. */
  public static boolean exceedsLimits(Iterable<HistoryEvent> events) {
    int eventCount = 0;
    long byteCount = 0;
    for (HistoryEvent event : events) {
      eventCount++;
      byteCount += event.getSerializedSize();
    }
    return eventCount > MAX_EVENT_COUNT || byteCount > MAX_BYTES;
  }

  /** Returns the event that {@code record} appends or buffers, or else the default instance. */
  public static HistoryEvent getNewEvent(TransitionRecord record) {
    return record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent();
  }

  /**
   * Returns the position of the last started workflow task, which does not see an event that is
   * added now. Events with equal positions share their first task.
   */
  public static long getTaskPosition(Decision decision) {
    RunState run = decision.getRun();
    long startedEventId =
        Runs.hasStartedTask(run) && !WorkflowTaskScheduler.isQueryTask(run)
            ? run.getWorkflowTask().getStartedEventId()
            : run.getPreviousStartedEventId();
    return getTaskPosition(decision, startedEventId);
  }

  /** Orders the workflow tasks of a chain of runs. Returns 0 before format version 5. */
  public static long getTaskPosition(Decision decision, long startedEventId) {
    long runIndex = decision.getRun().getOrigin().getLineage().getRunIndex();
    return decision.getContext().formatVersion() < FormatVersions.VERSION_5
        ? 0
        : (runIndex << Integer.SIZE) + startedEventId;
  }

  /** Appends or buffers {@code event}. Returns its ID, or 0 if it was buffered. */
  public static long addEvent(Decision decision, HistoryEvent.Builder event) {
    return addEvent(decision, event, TransitionRecord.newBuilder());
  }

  /** As {@link #addEvent(Decision, HistoryEvent.Builder)}, with the receipts in {@code record}. */
  public static long addEvent(
      Decision decision, HistoryEvent.Builder event, TransitionRecord.Builder record) {
    if (!decision.hasStartedTask()) {
      return decision.appendEvent(event, record);
    }
    decision.appendRecord(record.setBufferedEvent(event));
    return 0;
  }

  /** Appends or buffers the event of an input, and schedules a workflow task for it. */
  public static void deliverInput(
      Decision decision, HistoryEvent.Builder event, InputReceipt receipt) {
    addEvent(decision, event, TransitionRecord.newBuilder().setInput(receipt));
    WorkflowTaskScheduler.notifyWorkflow(decision);
  }

  /**
   * Moves the buffered events into the history, outcomes of activities and children last. Returns
   * whether there were any.
   */
  static boolean flushEvents(Decision decision) {
    List<HistoryEvent> events = decision.getRun().getBufferedEventsList();
    if (events.isEmpty()) {
      return false;
    }
    decision.appendRecord(
        TransitionRecord.newBuilder().setBufferFlushed(BufferFlushed.getDefaultInstance()));
    Map<Long, Long> startedEventIds = new HashMap<>();
    List<HistoryEvent> outcomes = new ArrayList<>();
    for (HistoryEvent event : events) {
      if (EventReferences.isOutcome(event)) {
        outcomes.add(event);
      } else {
        long eventId = decision.appendEvent(copyEvent(decision, event));
        startedEventIds.put(EventReferences.getInitiatingEventId(event), eventId);
      }
    }
    for (HistoryEvent outcome : outcomes) {
      HistoryEvent.Builder event = copyEvent(decision, outcome);
      long initiatingEventId = EventReferences.getInitiatingEventId(outcome);
      Long startedEventId = startedEventIds.get(initiatingEventId);
      if (startedEventId != null) {
        EventReferences.setReferences(event, initiatingEventId, startedEventId);
      }
      decision.appendEvent(event);
    }
    return true;
  }

  /** An event takes the version under which it enters the history, so versions never decrease. */
  private static HistoryEvent.Builder copyEvent(Decision decision, HistoryEvent event) {
    return event.toBuilder().setVersion(decision.getFailoverVersion());
  }
}
