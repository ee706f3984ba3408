package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;

/** Maintains the rows through which reports find repeated steps and dropped inputs. */
public final class ReportIndexer {
  private final WorkflowStore store;
  private final LeaderSession session;

  ReportIndexer(WorkflowStore store) {
    this.store = store;
    this.session = store.getSession();
  }

  /** Call it for each transition of any branch, in the loop task that stages it. */
  void indexTransition(WorkflowKey key, Transition transition) {
    boolean hasRefusal = false;
    for (TransitionRecord record : transition.getRecordsList()) {
      hasRefusal |= record.hasUndeliveredEvent();
      if (record.hasActivityAttemptFailed()
          && record.getActivityAttemptFailed().getFailure().hasTimeoutFailureInfo()) {
        new RepetitionRisk(
                key, RepetitionRisk.Cause.TIMEOUT, store.getContext().getWallClockMillis())
            .writeRow(session);
      }
    }
    if (hasRefusal) {
      Transitions.getInputs(transition).forEach(input -> indexInput(key, input));
    }
  }

  public static boolean isDropped(WorkflowInput input) {
    InputReceipt receipt = input.getReceipt();
    return receipt.getDisposition() == InputDisposition.INPUT_DISPOSITION_REFUSED
        && !receipt.getFoundClosedRun()
        && !InputIds.isBetweenWorkflows(receipt.getInputId());
  }

  public static void writeInputRow(LeaderSession session, WorkflowKey key, WorkflowInput input) {
    session.put(
        WorkflowRows.getLateSignalKey(key, input.getReceipt().getInputId()), input.toByteArray());
  }

  private void indexInput(WorkflowKey key, WorkflowInput input) {
    if (isDropped(input)) {
      writeInputRow(session, key, input);
      if (store.getWriteLease().isWritable(key.namespaceId())) {
        store.getContext().getRollbackCounters(key).droppedInputs().increment();
      }
    }
  }
}
