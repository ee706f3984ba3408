package dev.anabranch.server.workflow;

import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.store.WorkflowRows;

/** Derives the mode of a chain from the history tree of its parent or schedule. */
@FunctionalInterface
public interface ChildModeReader {
  /** Blocking. {@code startId} is the message or request that started the chain. */
  ChildMode readMode(WorkflowRows rows, WorkflowSnapshot parent, String startId);
}
