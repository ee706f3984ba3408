package dev.anabranch.server.leader.workflow;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.TaskQueueType;
import org.jspecify.annotations.Nullable;

/**
 * Holds an activity back until the control operations before it are confirmed, so that none that
 * rolls back has caused a step. Confined to the partition's loop.
 *
 * <p>The barrier is fixed when the attempt becomes dispatchable, so later operations cannot starve
 * it. A waiting attempt has not started: it occupies no poll, and uses no start-to-close time.
 */
record DispatchBarrier(Partition partition, TaskBacklog backlog) {
  /** Returns the transition that {@code task} awaits, or null if it can start. */
  static @Nullable TransitionId findAwaitedId(WorkflowTransaction update, DispatchableTask task) {
    return task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY
        ? findAwaitedId(update, task.scheduledEventId())
        : null;
  }

  static @Nullable TransitionId findAwaitedId(WorkflowTransaction update, long scheduledEventId) {
    WorkflowState state = update.getDecision().getState();
    if (update.findAwaitedId(state.getLastControlId()) == null) {
      return null;
    }
    PendingActivity activity = Activities.findActivity(state.getRun(), scheduledEventId);
    return activity == null ? null : update.findAwaitedId(activity.getBarrierId());
  }

  /**
   * Withdraws {@code task} until {@code awaitedId} is confirmed, so that the tasks behind it
   * proceed.
   */
  void deferTask(WorkflowTransaction update, DispatchableTask task, TransitionId awaitedId) {
    WorkflowKey key = update.getKey();
    update.getDecision().claimVersion();
    backlog.withdrawTask(key, task);
    Futures.handleOutcome(
        partition
            .getConfirmations()
            .awaitConfirmed(key.namespaceId(), awaitedId, Confirmations.TIMEOUT),
        (_, _) -> restoreTask(key, task));
  }

  /** After a timeout, the task's next start defers it again. */
  private void restoreTask(WorkflowKey key, DispatchableTask task) {
    Futures.handleOutcome(
        partition.updateWorkflow(
            key,
            update -> {
              backlog.restoreTask(key, update.getDecision().getParentState(), task);
              return true;
            }),
        (_, failure) -> {
          if (failure != null && partition.getSession().isOpen()) {
            backlog.scheduleReload(key.namespaceId());
          }
        });
  }
}
