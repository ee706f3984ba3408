package dev.anabranch.server.partition;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds the children whose start had no reply when their parent closed. The state of a run that an
 * earlier release has closed does not list them, and its reset would start each a second time.
 */
final class UnstartedChildren {
  private UnstartedChildren() {}

  /**
   * Returns {@code run} with the children that {@code events} initiate and never answer. Blocking.
   */
  static RunState completeRun(
      RunState run, List<HistoryEvent> events, Consumer<Predicate<Transition>> transitionScan) {
    Set<Long> eventIds = new HashSet<>();
    for (HistoryEvent event : events) {
      if (event.hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
        eventIds.add(event.getEventId());
      }
      eventIds.remove(
          event.getChildWorkflowExecutionStartedEventAttributes().getInitiatedEventId());
    }
    if (Runs.isOpen(run) || run.getUnstartedChildrenCount() > 0 || eventIds.isEmpty()) {
      return run;
    }
    Map<Long, PendingChild> children = new TreeMap<>();
    transitionScan.accept(
        transition -> {
          Transitions.visitRecords(
              transition,
              (runId, record) -> {
                if (runId.equals(run.getRunId())) {
                  visitRecord(record, eventIds, children);
                }
              });
          return TransitionIds.isAfter(run.getLastEventTransitionId(), transition.getId());
        });
    return run.toBuilder().addAllUnstartedChildren(children.values()).build();
  }

  private static void visitRecord(
      TransitionRecord record, Set<Long> eventIds, Map<Long, PendingChild> children) {
    WorkflowMessage message = record.getMessageEnqueued();
    long eventId = message.getInitiatedEventId();
    if (message.hasChildStart() && eventIds.contains(eventId)) {
      children.put(
          eventId,
          PendingChild.newBuilder()
              .setInitiatedEventId(eventId)
              .setMessageId(message.getId())
              .build());
    }
    children.remove(
        Transitions.getAddedEvent(record)
            .getStartChildWorkflowExecutionFailedEventAttributes()
            .getInitiatedEventId());
  }
}
