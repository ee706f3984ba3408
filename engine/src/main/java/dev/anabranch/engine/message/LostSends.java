package dev.anabranch.engine.message;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.state.LostSend;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;

/**
 * The signals that only a losing branch has sent. The winner can issue the same command in another
 * run of the chain, where {@link MessageIds} derives another ID, so it takes the lost one instead.
 */
public final class LostSends {
  private static final int MAX_COUNT = 2_000;

  private LostSends() {}

  /** Returns the ID of the next signal with {@code fingerprint}. */
  static String getNextId(RunState run, long fingerprint) {
    String derivedId = MessageIds.getNextId(run, fingerprint);
    LostSend lost =
        Runs.findFirst(run.getLostSendsList(), each -> each.getFingerprint() == fingerprint);
    return lost == null || findIndex(run, derivedId) >= 0 ? derivedId : lost.getMessageId();
  }

  /** Call it before the event of {@code record}, which has a receipt, is applied. */
  public static void applyReceipt(WorkflowState.Builder state, TransitionRecord record) {
    String messageId = InputIds.findSentMessageId(record.getInput().getInputId());
    if (messageId == null || !InputIds.isForRun(record.getInput(), state.getRunOrBuilder())) {
      return;
    }
    RunState.Builder run = state.getRunBuilder();
    long fingerprint = MessageIds.getFingerprint(Transitions.getEvent(record));
    int index = findIndex(run, messageId);
    if (record.hasUndeliveredEvent()) {
      if (run.getLostSendsCount() >= MAX_COUNT) {
        run.removeLostSends(0);
      }
      run.addLostSends(LostSend.newBuilder().setMessageId(messageId).setFingerprint(fingerprint));
    } else if (index >= 0) {
      run.removeLostSends(index);
      if (!messageId.equals(MessageIds.getNextId(run, fingerprint))) {
        // A later command can derive this ID, and is another signal.
        run.addTerminatedOrphanIds(messageId);
      }
    }
  }

  private static int findIndex(RunStateOrBuilder run, String messageId) {
    return Runs.findIndex(run.getLostSendsList(), each -> each.getMessageId().equals(messageId));
  }
}
