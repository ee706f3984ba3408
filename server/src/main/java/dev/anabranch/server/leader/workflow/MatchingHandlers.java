package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.matching.FindTaskRequest;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.ReleaseTaskRequest;
import dev.anabranch.protocol.matching.StartTaskRequest;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the calls that nodes make for their polls. */
final class MatchingHandlers {
  /**
   * Below the caller's timeout, after which it looks for the task and must not miss a later start.
   */
  private static final long MAX_LOAD_WAIT_MILLIS = 2_000;

  private MatchingHandlers() {}

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  static CompletableFuture<StartedTask> startTask(WorkflowLeader leader, StartTaskRequest request) {
    Poller poller = request.getPoller();
    TaskHint hint = request.getHint();
    WorkflowKey key = new WorkflowKey(poller.getQueue().getNamespaceId(), hint.getWorkflowId());
    if (!leader.partition().getWriteLease().isWritable(key.namespaceId())) {
      // Waiting would hold the poll. The task is offered again when the partition can write.
      return completedFuture(StartedTasks.NONE);
    }
    if (!hint.getQueryId().isEmpty()) {
      return leader.queries().startQueryTask(key, hint.getQueryId(), poller);
    }
    if (leader.taskStarter().getLagLimiter().holdsTasks(key.namespaceId())
        || (poller.getQueue().getType() == TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW
            && leader.historyReads().awaitsPermit(key, poller, hint))) {
      return completedFuture(StartedTasks.NONE);
    }
    leader.matcher().getBacklogWaits().recordWait(request);
    Partition partition = leader.partition();
    Function<WorkflowTransaction, CompletableFuture<StartedTask>> start =
        update -> leader.taskStarter().startHintedTask(update, hint, poller);
    return partition
        .getLoadQueue()
        .submitCall(
            key,
            /* addsWork= */ false,
            MAX_LOAD_WAIT_MILLIS,
            () -> partition.updateWorkflow(key, start))
        .thenCompose(Function.identity())
        .whenComplete(
            (task, failure) -> {
              if (failure != null && isPermanent(ApiException.fromFailure(failure))) {
                leader.backlog().skipTask(QueueKey.fromProto(poller.getQueue()), hint);
                // The end of a quarantine reloads the namespace. Nothing reports the end of another
                // error.
                if (ApiException.fromFailure(failure).getCode() != Code.FAILED_PRECONDITION) {
                  leader.backlog().scheduleReload(key.namespaceId());
                }
              }
            });
  }

  static CompletableFuture<StartedTask> findTask(WorkflowLeader leader, FindTaskRequest request) {
    QueueKey queue = QueueKey.fromProto(request.getPoller().getQueue());
    String claimId = request.getPoller().getClaimId();
    WorkflowKey key = new WorkflowKey(queue.namespaceId(), request.getWorkflowId());
    Partition partition = leader.partition();
    leader.taskStarter().getClaims().closeClaim(claimId);
    if (queue.isActivityQueue()) {
      return findActivity(leader, key, claimId);
    }
    if (request.getHasTask()) {
      return partition.updateWorkflow(
          key,
          update ->
              TaskStarter.hasWorkflowTask(update.getDecision(), claimId)
                  ? StartedTask.newBuilder().setKind(TaskKind.TASK_KIND_WORKFLOW).build()
                  : StartedTasks.NONE);
    }
    return partition.updateWorkflowAndAwait(
        key,
        update ->
            TaskStarter.wrapWorkflowTask(
                claimId, leader.taskStarter().findWorkflowTask(update, claimId)));
  }

  static CompletableFuture<Empty> releaseTask(WorkflowLeader leader, ReleaseTaskRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return leader
        .taskStarter()
        .getClaims()
        .releaseTasks(key, request.getClaimId(), request.getKindsList());
  }

  /** Returns whether {@code error} concerns the workflow itself, as a quarantine does. */
  private static boolean isPermanent(ApiException error) {
    return error.getCode() != Code.UNAVAILABLE
        && error.getCode() != Code.RESOURCE_EXHAUSTED
        && !error.hasDetail(NamespaceNotActiveFailure.class);
  }

  private static CompletableFuture<StartedTask> findActivity(
      WorkflowLeader leader, WorkflowKey key, String claimId) {
    return leader
        .partition()
        .updateWorkflowAndAwait(key, update -> leader.taskStarter().findActivity(update, claimId));
  }
}
