package dev.anabranch.tools.simulation.invariant;

import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.tools.simulation.ledger.StoredTransition;
import java.util.HashSet;
import java.util.Set;

/** The chains whose termination as an orphan any branch has commanded. */
final class TerminatedOrphans {
  private final Set<String> startIds = new HashSet<>();

  static String getStartId(RunStarted run) {
    return run.getParentMessageId().isEmpty() ? run.getRequestId() : run.getParentMessageId();
  }

  void addCommands(StoredTransition transition) {
    for (TransitionRecord record : transition.getRecords()) {
      WorkflowMessage message = record.getMessageEnqueued();
      if (message.getChildModeCommand().getMode() == ChildMode.CHILD_MODE_TERMINATED) {
        startIds.add(message.getChildMessageId());
      }
    }
  }

  boolean containsChain(String startId) {
    return startIds.contains(startId);
  }
}
