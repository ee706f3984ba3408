package dev.anabranch.engine.message;

import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.state.WorkflowStateOrBuilder;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;

/**
 * The messages that a workflow has sent to others.
 *
 * <p>An entry is enqueued with the event that causes it, delivered at least once, and removed when
 * its effect is confirmed (R9). A site that takes over therefore holds either the effect or the
 * entry, unless it also lacks the cause.
 */
public final class Outbox {
  private Outbox() {}

  /** Enqueues {@code message} with the current run as its sender. */
  public static void enqueueMessage(Decision decision, WorkflowMessage.Builder message) {
    if (message.getInitiatedEventId() != 0) {
      message.setCommandVersion(decision.getFailoverVersion());
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setMessageEnqueued(message.setSender(decision.getExecution())));
  }

  /** Tells the workflow the outcome of {@code message}, if it still waits for one. */
  public static void recordReply(Decision decision, WorkflowMessage message, MessageReply reply) {

    if (!decision.hasOpenRun() || !message.getSender().equals(decision.getExecution())) {
      return;
    }
    if (message.hasChildStart()) {
      ChildResults.recordStartReply(decision, message, reply);
    } else if (message.getInitiatedEventId() != 0) {
      ExternalReplies.recordReply(decision, message, reply);
    }
  }

  /**
   * Answers the cancellations of the child {@code startMessageId}, whose result has arrived. They
   * succeed against a closed run, and the Go SDK needs their replies before that result.
   */
  public static void recordCancellationReplies(Decision decision, String startMessageId) {
    for (WorkflowMessage message : decision.getState().getOutboxList()) {
      if (message.getChildOnly()
          && message.getPendingChildMessageId().equals(startMessageId)
          && MessageReceiver.isStop(message)) {
        recordReply(decision, message, MessageReply.getDefaultInstance());
      }
    }
  }

  /** Removes {@code message} without a record of its effect. */
  public static void confirmMessage(Decision decision, WorkflowMessage message) {
    confirmMessage(decision, message, TransitionIds.NONE);
  }

  /**
   * Removes {@code message}, whose effect is confirmed with the target's transition {@code
   * effectId}.
   */
  public static void confirmMessage(
      Decision decision, WorkflowMessage message, TransitionId effectId) {
    if (containsMessage(decision.getState(), message)) {
      MessageConfirmed.Builder confirmed =
          MessageConfirmed.newBuilder().setMessageId(message.getId());
      if (!TransitionIds.isNone(effectId)) {
        confirmed.setEffectId(effectId);
      }
      decision.appendRecord(TransitionRecord.newBuilder().setMessageConfirmed(confirmed));
    }
  }

  /**
   * Returns a confirmed {@code message} to the outbox, because its effect has been lost after all.
   */
  public static void repeatMessage(Decision decision, WorkflowMessage message) {
    if (findIndex(decision.getState(), message.getId()) < 0) {
      decision.appendRecord(TransitionRecord.newBuilder().setMessageEnqueued(message));
      StateSizeLimit.checkGrowth(decision);
    }
  }

  /** Removes the message that starts a child whose result has arrived, if it is still here. */
  public static void confirmChildStart(Decision decision, String startMessageId) {
    int index = findIndex(decision.getState(), startMessageId);
    if (index >= 0) {
      confirmMessage(decision, decision.getState().getOutbox(index));
    }
  }

  /** Returns the index of the message {@code messageId} in the outbox, or -1. */
  public static int findIndex(WorkflowStateOrBuilder state, String messageId) {
    return Runs.findIndex(state.getOutboxList(), message -> message.getId().equals(messageId));
  }

  private static boolean containsMessage(WorkflowState state, WorkflowMessage message) {
    int index = findIndex(state, message.getId());
    return index >= 0 && state.getOutbox(index).equals(message);
  }
}
