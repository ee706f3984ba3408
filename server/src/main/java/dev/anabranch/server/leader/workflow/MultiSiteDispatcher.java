package dev.anabranch.server.leader.workflow;

import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Holds a multi-site step back until its start is confirmed (R9). Confined to the partition's loop.
 *
 * <p>An attempt that cannot be confirmed must not use up the step's timeouts or retries. So none
 * starts while no second site is current, and one that is not confirmed in time is released.
 */
final class MultiSiteDispatcher {
  private static final Duration RESUME_CHECK_INTERVAL = Duration.ofMillis(100);

  private final Partition partition;
  private final WriteLease lease;
  private final TaskBacklog backlog;
  private final AtomicInteger nodeWaitingCount;
  private final Map<String, ScheduledTask> resumeChecksByNamespace = new HashMap<>();

  /** {@code nodeWaitingCount} counts each namespace and partition in which steps are deferred. */
  MultiSiteDispatcher(Partition partition, TaskBacklog backlog, AtomicInteger nodeWaitingCount) {
    this.partition = partition;
    this.lease = partition.getWriteLease();
    this.backlog = backlog;
    this.nodeWaitingCount = nodeWaitingCount;
    // The backlog offers all tasks again at this event, which includes a change of settings.
    lease.addWritableListener(this::endWait);
  }

  static boolean isMultiSite(WorkflowTransaction update, DispatchableTask task) {
    return task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY
        && MultiSiteSteps.isMultiSite(update.getDecision(), task.scheduledEventId());
  }

  boolean mustWait(WorkflowTransaction update, DispatchableTask task) {
    return isMultiSite(update, task)
        && !partition.getConfirmations().canConfirmWrites(update.getKey().namespaceId());
  }

  /** Withdraws a task that {@link #mustWait}, so that the tasks behind it in its queue proceed. */
  void deferTask(QueueKey queue, TaskHint hint) {
    backlog.skipTask(queue, hint);
    if (!resumeChecksByNamespace.containsKey(queue.namespaceId())) {
      nodeWaitingCount.incrementAndGet();
      scheduleResumeCheck(queue.namespaceId());
    }
  }

  /**
   * Completes with the committed attempt {@code task} once its start is confirmed, or with no task
   * if it has been released.
   */
  CompletableFuture<StartedTask> dispatchAttempt(
      String claimId, PollActivityTaskQueueResponse task) {
    TaskToken token = TaskTokens.parseToken(task.getTaskToken());
    return partition
        .getConfirmations()
        .awaitConfirmed(token.getNamespaceId(), token.getStartTransitionId(), getTimeout(task))
        .thenApply(
            _ -> {
              lease.requireLease(
                  token.getNamespaceId(), token.getStartTransitionId().getFailoverVersion());
              return StartedTasks.forActivity(claimId, task);
            })
        .exceptionallyCompose(_ -> dispatchOrRelease(claimId, task, token));
  }

  /** Like {@link #dispatchAttempt}, if an earlier wait can release the attempt during this one. */
  CompletableFuture<StartedTask> redispatchAttempt(
      String claimId, PollActivityTaskQueueResponse task) {
    TaskToken token = TaskTokens.parseToken(task.getTaskToken());
    return partition
        .getConfirmations()
        .awaitConfirmed(token.getNamespaceId(), token.getStartTransitionId(), getTimeout(task))
        .exceptionally(_ -> null)
        .thenCompose(_ -> dispatchOrRelease(claimId, task, token));
  }

  void close() {
    nodeWaitingCount.addAndGet(-resumeChecksByNamespace.size());
  }

  /** Releases the attempt unless its start is confirmed by now. */
  private CompletableFuture<StartedTask> dispatchOrRelease(
      String claimId, PollActivityTaskQueueResponse task, TaskToken token) {
    return partition.updateWorkflow(
        new WorkflowKey(token.getNamespaceId(), token.getWorkflowId()),
        update -> {
          PendingActivity activity =
              Activities.findActivity(update.getDecision().getRun(), token.getScheduledEventId());
          if (activity == null
              || !activity.getStartTransitionId().equals(token.getStartTransitionId())) {
            return StartedTasks.NONE;
          }
          if (partition
              .getConfirmations()
              .isConfirmed(token.getNamespaceId(), token.getStartTransitionId())) {
            return StartedTasks.forActivity(claimId, task);
          }
          ActivityTaskHandler.releaseAttempt(update.getDecision(), token);
          return StartedTasks.NONE;
        });
  }

  /** Leaves the attempt at least half of each of its timeouts. */
  private static Duration getTimeout(PollActivityTaskQueueResponse task) {
    long timeoutMillis =
        Stream.of(task.getStartToCloseTimeout(), task.getHeartbeatTimeout())
            .mapToLong(timeout -> Durations.toMillis(timeout) / 2)
            .filter(millis -> millis > 0)
            .reduce(Confirmations.MAX_CONFIRMATION_LAG.toMillis(), Math::min);
    return Duration.ofMillis(timeoutMillis);
  }

  private void scheduleResumeCheck(String namespaceId) {
    EventLoop loop = partition.getSession().getLoop();
    resumeChecksByNamespace.put(
        namespaceId, loop.schedule(RESUME_CHECK_INTERVAL, () -> resumeIfPossible(namespaceId)));
  }

  private void resumeIfPossible(String namespaceId) {
    if (lease.isWritable(namespaceId)
        && !partition.getConfirmations().canConfirmWrites(namespaceId)) {
      scheduleResumeCheck(namespaceId);
      return;
    }
    endWait(namespaceId);
    backlog.reloadNamespace(namespaceId);
  }

  private void endWait(String namespaceId) {
    ScheduledTask resumeCheck = resumeChecksByNamespace.remove(namespaceId);
    if (resumeCheck != null) {
      resumeCheck.cancel();
      nodeWaitingCount.decrementAndGet();
    }
  }
}
