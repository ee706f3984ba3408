package dev.anabranch.server.leader.outbox;

import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the lost messages in the transitions of a sender, which it visits in order.
 *
 * <p>Only the last record of each message counts, so a repeated scan finds none that was sent
 * again. The modes of children are omitted, because a later mode replaces an earlier one.
 *
 * <p>A confirmation names no effect if the message failed, or before release 0.3.0. Such a message
 * is selected only if its sender has recorded a success or expects no reply. A target that has it
 * ignores the repeat.
 */
final class LostMessageFinder {
  /**
   * A message, by the transition that has enqueued it or by the purge boundary, without its
   * payload.
   */
  record LostMessage(String messageId, TransitionId enqueuedId, WorkflowKey target) {}

  private final String namespaceId;
  private final LostEffects effects;
  private final Map<String, LostMessage> candidatesById = new LinkedHashMap<>();
  private final Set<String> enqueuedIds = new HashSet<>();
  private final Set<String> uncertainIds = new HashSet<>();
  private final Set<String> idsWithoutSuccess = new HashSet<>();
  private final Map<Long, String> idsByInitiatedEventId = new HashMap<>();

  LostMessageFinder(String namespaceId, LostEffects effects) {
    this.namespaceId = namespaceId;
    this.effects = effects;
  }

  /** Returns whether the target of {@code message} can have it after all. */
  boolean isLossUncertain(LostMessage message) {
    return uncertainIds.contains(message.messageId());
  }

  List<LostMessage> listLostMessages() {
    return candidatesById.values().stream()
        .filter(message -> !enqueuedIds.contains(message.messageId()))
        .toList();
  }

  void visitTransition(Transition transition) {
    for (TransitionRecord record : transition.getRecordsList()) {
      // A child whose result has arrived must not start again.
      candidatesById.remove(record.getInput().getChildMessageId());
      if (record.hasMessageEnqueued()) {
        visitMessage(transition.getId(), record.getMessageEnqueued());
      } else if (record.hasMessageConfirmed()) {
        visitConfirmation(transition, record.getMessageConfirmed());
      } else {
        idsWithoutSuccess.remove(
            idsByInitiatedEventId.remove(getSucceededEventId(Transitions.getAddedEvent(record))));
      }
    }
  }

  void visitMessage(TransitionId transitionId, WorkflowMessage message) {
    String messageId = message.getId();
    uncertainIds.remove(messageId);
    candidatesById.remove(messageId);
    if (message.hasChildModeCommand() || message.hasChildModeReport()) {
      return;
    }
    WorkflowKey target = new WorkflowKey(namespaceId, message.getTarget().getWorkflowId());
    candidatesById.put(messageId, new LostMessage(messageId, transitionId, target));
    enqueuedIds.add(messageId);
    if (message.getInitiatedEventId() != 0 && !message.hasChildResultEvent()) {
      idsWithoutSuccess.add(messageId);
      idsByInitiatedEventId.put(message.getInitiatedEventId(), messageId);
    }
  }

  private void visitConfirmation(Transition transition, MessageConfirmed confirmed) {
    String messageId = confirmed.getMessageId();
    enqueuedIds.remove(messageId);
    boolean lacksSuccess = idsWithoutSuccess.remove(messageId);
    LostMessage candidate = candidatesById.get(messageId);
    boolean isLost =
        candidate != null
            && (confirmed.hasEffectId()
                ? effects.isLost(candidate.target(), confirmed.getEffectId())
                : !lacksSuccess && effects.mayBeLost(transition, confirmed));
    if (!isLost) {
      candidatesById.remove(messageId);
    } else if (!confirmed.hasEffectId()) {
      uncertainIds.add(messageId);
    }
  }

  /** Returns the Initiated event of the message whose success {@code event} reports, or else 0. */
  private static long getSucceededEventId(HistoryEvent event) {
    return switch (event.getAttributesCase()) {
      case EXTERNAL_WORKFLOW_EXECUTION_SIGNALED_EVENT_ATTRIBUTES ->
          event.getExternalWorkflowExecutionSignaledEventAttributes().getInitiatedEventId();
      case EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED_EVENT_ATTRIBUTES ->
          event.getExternalWorkflowExecutionCancelRequestedEventAttributes().getInitiatedEventId();
      case CHILD_WORKFLOW_EXECUTION_STARTED_EVENT_ATTRIBUTES ->
          event.getChildWorkflowExecutionStartedEventAttributes().getInitiatedEventId();
      default -> 0;
    };
  }
}
