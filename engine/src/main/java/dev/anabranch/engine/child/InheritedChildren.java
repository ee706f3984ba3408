package dev.anabranch.engine.child;

import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildReplaced;
import dev.anabranch.protocol.transition.ChildStart;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reconnects a reset run to the children that were pending at the reset point. */
public final class InheritedChildren {
  /** Bounds the outbox. Further recorded results enter the history without asking the child. */
  private static final int MAX_ENQUEUED_RESULT_BYTES = 4 << 20;

  private InheritedChildren() {}

  /**
   * Identifies the children whose Initiated event the reset has copied, but not their Started
   * event, with those of {@code baseRun}. Each would otherwise be started a second time.
   *
   * @param baseEvents all events of the base run, followed by its buffered events
   */
  public static void identifyChildren(
      Decision decision, RunState baseRun, List<HistoryEvent> baseEvents) {
    Map<Long, HistoryEvent> startedEvents = new HashMap<>();
    baseEvents.stream()
        .filter(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes)
        .forEach(event -> startedEvents.put(EventReferences.getInitiatingEventId(event), event));
    for (PendingChild child : decision.getRun().getChildrenList()) {
      if (!child.getRunId().isEmpty()) {
        continue;
      }
      HistoryEvent started = startedEvents.get(child.getInitiatedEventId());
      if (started != null) {
        EventBuffer.addEvent(decision, decision.stampEvent(started.toBuilder().clearEventId()));
      } else {
        inheritPendingStart(decision, baseRun, child);
      }
    }
  }

  /** Gives {@code child} the ID of its start by {@code baseRun}, if that has had no reply. */
  private static void inheritPendingStart(Decision decision, RunState baseRun, PendingChild child) {
    PendingChild original = findUnansweredStart(baseRun, child);
    if (original != null) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildReplaced(
                  ChildReplaced.newBuilder()
                      .setMessageId(child.getMessageId())
                      .setNewMessageId(original.getMessageId())));
    }
  }

  private static @Nullable PendingChild findUnansweredStart(RunState baseRun, PendingChild child) {
    return Runs.findFirst(
        Runs.isOpen(baseRun) ? baseRun.getChildrenList() : baseRun.getUnstartedChildrenList(),
        each -> each.getInitiatedEventId() == child.getInitiatedEventId());
  }

  /**
   * Starts or adopts each pending child. The reply brings the result of a child that has closed
   * since. If the child no longer exists, the result that the base run received is used.
   *
   * @param baseEvents all events of the base run, followed by its buffered events
   */
  public static void reconnectChildren(
      Decision decision, RunState baseRun, List<HistoryEvent> baseEvents) {
    Map<Long, HistoryEvent> outcomes = indexOutcomes(baseEvents);
    long resultBytes = 0;
    for (PendingChild child : decision.getRun().getChildrenList()) {
      String messageId = child.getMessageId();
      HistoryEvent initiated = baseEvents.get((int) child.getInitiatedEventId() - 1);
      HistoryEvent result = outcomes.get(child.getInitiatedEventId());
      ChildStart.Builder start = ChildStart.newBuilder();
      if (child.getRunId().isEmpty()) {
        if (findUnansweredStart(baseRun, child) == null) {
          // This is a new child, which is an orphan if the reset rolls back.
          decision.appendRecord(
              TransitionRecord.newBuilder()
                  .setUndeliveredEvent(initiated)
                  .setInput(Orphans.createInitiationReceipt(decision.getRun(), messageId)));
        }
      } else if (result == null) {
        start.setAdoptOnly(isStartConfirmed(decision.getState(), messageId));
      } else {
        resultBytes += result.getSerializedSize();
        if (resultBytes > MAX_ENQUEUED_RESULT_BYTES) {
          ChildResults.addResult(decision, child, result);
          continue;
        }
        start.setAdoptOnly(true).setRecordedResultEvent(result);
      }
      ChildCommandHandler.enqueueStart(decision, messageId, initiated, start);
    }
  }

  private static boolean isStartConfirmed(WorkflowState state, String messageId) {
    int index = Outbox.findIndex(state, messageId);
    return index < 0 || state.getOutbox(index).getChildStart().getAdoptOnly();
  }

  /** Returns the last event that refers to each initiating event, except the start of a child. */
  private static Map<Long, HistoryEvent> indexOutcomes(List<HistoryEvent> events) {
    Map<Long, HistoryEvent> outcomes = new HashMap<>();
    for (HistoryEvent event : events) {
      if (!event.hasChildWorkflowExecutionStartedEventAttributes()) {
        outcomes.put(EventReferences.getInitiatingEventId(event), event);
      }
    }
    return outcomes;
  }
}
