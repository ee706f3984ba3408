package dev.anabranch.simulator.invariant;

import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.simulator.ledger.StoredTransition;
import java.util.HashSet;
import java.util.Set;

/**
 * The chains that a rollback has ended: by a termination on the branch that is being read, or by a
 * replacement. A command leaves its sender unconfirmed, so a replacement counts from any branch. A
 * termination counts only if a branch has commanded it, or if no command can reach the chain.
 */
final class TerminatedOrphans {
  private final Set<String> commandedStartIds = new HashSet<>();
  private final Set<String> suspendableStartIds = new HashSet<>();
  private final Set<String> replacedStartIds = new HashSet<>();
  private final Set<String> terminatedStartIds = new HashSet<>();

  static String getStartId(RunStarted run) {
    return run.getParentMessageId().isEmpty() ? run.getRequestId() : run.getParentMessageId();
  }

  void addCommands(StoredTransition transition) {
    for (TransitionRecord record : transition.getRecords()) {
      WorkflowMessage message = record.getMessageEnqueued();
      if (message.getChildModeCommand().getMode() == ChildMode.CHILD_MODE_TERMINATED) {
        commandedStartIds.add(message.getChildMessageId());
      }
      if (message.getChildModeCommand().getIsReplaced()) {
        replacedStartIds.add(message.getChildMessageId());
      }
    }
  }

  void beginBranch() {
    terminatedStartIds.clear();
    suspendableStartIds.clear();
  }

  /** Receives each record of a branch in order, with the chain that is current at it. */
  void addRecord(TransitionRecord record, String startId) {
    if (record.getRunStarted().getIsSuspendable()) {
      suspendableStartIds.add(startId);
    }
    if (RollbackTermination.ORPHAN.matchesEvent(record.getEvent())) {
      terminatedStartIds.add(startId);
    }
  }

  boolean isTerminated(String startId) {
    return terminatedStartIds.contains(startId);
  }

  boolean hasTerminationCommand(String startId) {
    return commandedStartIds.contains(startId);
  }

  boolean containsChain(String startId) {
    return replacedStartIds.contains(startId)
        || (isTerminated(startId)
            && (hasTerminationCommand(startId) || !suspendableStartIds.contains(startId)));
  }
}
