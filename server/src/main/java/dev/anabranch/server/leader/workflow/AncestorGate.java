package dev.anabranch.server.leader.workflow;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.leader.orphan.AncestorClient;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import java.util.concurrent.CompletableFuture;

/**
 * Withholds the tasks of orphans from release 0.1.0, which stored no suspension. A run that can be
 * one asks its ancestors before each task. Confined to the partition's loop.
 */
record AncestorGate(Partition partition, TaskBacklog backlog, AncestorClient ancestors) {
  /** Returns whether each task of the current run needs {@link #requestPermit}. */
  boolean requiresPermit(Decision decision) {
    return ancestors.mayLackCommand(decision.getContext().namespaceId(), decision.getRun());
  }

  /**
   * Completes with whether the task can start. Otherwise it is withdrawn, and offered again later.
   */
  CompletableFuture<Boolean> requestPermit(
      WorkflowSnapshot snapshot, QueueKey queue, TaskHint hint) {
    return ancestors
        .enforceMode(partition, snapshot.key(), snapshot.state().getRun())
        .handle(
            (mode, _) -> {
              boolean isPermitted = mode == ChildMode.CHILD_MODE_RUNNING;
              if (!isPermitted && partition.getSession().isOpen()) {
                backlog.skipTask(queue, hint);
                backlog.scheduleReload(queue.namespaceId());
              }
              return isPermitted;
            });
  }
}
