package dev.anabranch.server.leader.workflow;

import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Withdraws the tasks of a workflow while it has only a part of its tail, so that the tasks behind
 * them proceed. Confined to the partition's loop.
 */
final class TailBarrier {
  private static final Backoff CHECK_BACKOFF =
      new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));

  private final Partition partition;
  private final TaskBacklog backlog;
  private final Set<WorkflowKey> waitingKeys = new HashSet<>();

  TailBarrier(Partition partition, TaskBacklog backlog) {
    this.partition = partition;
    this.backlog = backlog;
  }

  boolean holdsTasks(WorkflowTransaction update) {
    return update.awaitsOwnTail() || partition.hasIncompleteTask(update.getKey());
  }

  void deferTask(WorkflowKey key, QueueKey queue, TaskHint hint) {
    backlog.skipTask(queue, hint);
    if (waitingKeys.add(key)) {
      scheduleCheck(key, CHECK_BACKOFF.minDelay());
    }
  }

  private void scheduleCheck(WorkflowKey key, Duration delay) {
    partition
        .getSession()
        .getLoop()
        .schedule(
            delay,
            () ->
                Futures.handleOutcome(
                    partition.updateWorkflow(key, this::tryRestoreTasks),
                    (isRestored, failure) -> {
                      if (failure != null) {
                        waitingKeys.remove(key);
                        backlog.scheduleReload(key.namespaceId());
                      } else if (!isRestored) {
                        scheduleCheck(key, CHECK_BACKOFF.getNextDelay(delay));
                      }
                    }));
  }

  /** Also ends the wait of a workflow without a task, whose next one is deferred again. */
  private boolean tryRestoreTasks(WorkflowTransaction update) {
    WorkflowState state = update.getDecision().getParentState();
    var tasks = TaskBacklog.listTasks(state);
    if (!tasks.isEmpty() && holdsTasks(update)) {
      return false;
    }
    waitingKeys.remove(update.getKey());
    tasks.forEach(task -> backlog.restoreTask(update.getKey(), state, task));
    return true;
  }
}
