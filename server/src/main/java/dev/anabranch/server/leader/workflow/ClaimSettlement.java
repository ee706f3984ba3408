package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.state.DeadlineHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.server.leader.matching.OpenClaims;
import dev.anabranch.server.leader.matching.OpenClaims.Revocation;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Releases the started tasks that reached no worker, so that they use up no attempt. Confined to
 * the partition's loop.
 */
final class ClaimSettlement {
  /** A claim's request is overtaken only while it waits for a load, which takes seconds at most. */
  private static final int MAX_CLOSED_CLAIM_COUNT = 16_384;

  /** An attempt with a shorter timeout could be released before each of its deliveries. */
  private static final long MIN_TIMEOUT_MILLIS = 250;

  private final Partition partition;
  private final OpenClaims openClaims;
  private final Set<String> closedClaimIds =
      Collections.newSetFromMap(BoundedMap.createFifoMap(MAX_CLOSED_CLAIM_COUNT));
  private final Set<WorkflowKey> workflowsInCheck = new HashSet<>();

  ClaimSettlement(Partition partition, OpenClaims openClaims) {
    this.partition = partition;
    this.openClaims = openClaims;
  }

  /** Prevents later starts under {@code claimId}, for whose replies its node no longer waits. */
  void closeClaim(String claimId) {
    closedClaimIds.add(claimId);
  }

  boolean isClosed(String claimId) {
    return closedClaimIds.contains(claimId);
  }

  /** Refuses a call that its own release has overtaken, because nobody would get its tasks. */
  void requireOpen(String claimId) {
    if (isClosed(claimId)) {
      throw Errors.createNotFound("The tasks of this call have been released.");
    }
  }

  CompletableFuture<Empty> releaseTasks(WorkflowKey key, String claimId, List<TaskKind> kinds) {
    closeClaim(claimId);
    return partition.updateWorkflow(
        key,
        update -> {
          if (kinds.contains(TaskKind.TASK_KIND_ACTIVITY)) {
            ActivityTaskHandler.releaseAttempts(update.getDecision(), claimId);
          }
          if (kinds.contains(TaskKind.TASK_KIND_WORKFLOW)) {
            releaseWorkflowTask(update, claimId);
          }
          return Empty.getDefaultInstance();
        });
  }

  /**
   * Fires the due deadlines. If an attempt that can be undelivered is among them, they fire in a
   * later decision, after one call to the node of its claim. Without an answer from that node, only
   * the attempt's own timeout stays due, and its next visit repeats the call.
   */
  void fireDeadlines(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    WorkflowKey key = update.getKey();
    List<String> claimIds =
        decision.getRun().getActivitiesList().stream()
            .filter(activity -> needsCheck(decision, activity))
            .map(PendingActivity::getRequestId)
            .distinct()
            .toList();
    if (claimIds.isEmpty()) {
      DeadlineHandler.fireDueDeadlines(decision);
    } else if (workflowsInCheck.add(key)) {
      Futures.handleOutcome(
          Futures.collectAll(claimIds.stream().map(openClaims::revokeClaim).toList()),
          partition.getSession().getLoop(),
          (revocations, _) -> {
            workflowsInCheck.remove(key);
            // After a failure the deadlines are still due, and the timer service visits them again.
            Futures.handleOutcome(
                partition.updateWorkflow(
                    key, next -> settleClaims(next.getDecision(), claimIds, revocations)),
                (_, _) -> {});
          });
    }
  }

  private Empty settleClaims(
      Decision decision, List<String> claimIds, List<Revocation> revocations) {
    Set<String> expiredClaimIds = new HashSet<>();
    for (int index = 0; index < claimIds.size(); index++) {
      String claimId = claimIds.get(index);
      switch (revocations.get(index)) {
        case REVOKED -> {
          closeClaim(claimId);
          ActivityTaskHandler.releaseAttempts(decision, claimId);
        }
        case POSSIBLY_DELIVERED -> expiredClaimIds.add(claimId);
        case UNANSWERED -> {}
      }
    }
    DeadlineHandler.fireDueDeadlines(
        decision,
        activity ->
            expiredClaimIds.contains(activity.getRequestId()) || !needsCheck(decision, activity));
    return Empty.getDefaultInstance();
  }

  /** A heartbeat proves the delivery, and a release cannot undo a schedule-to-close timeout. */
  private static boolean needsCheck(Decision decision, PendingActivity activity) {
    long deadlineMillis = ActivityTimeouts.getDeadlineMillis(activity);
    return decision.hasOpenRun()
        && Activities.isRunning(activity)
        && deadlineMillis <= decision.getTimeMillis()
        && activity.getHeartbeatTimeMillis() < activity.getStartedTimeMillis()
        && deadlineMillis - activity.getStartedTimeMillis() >= MIN_TIMEOUT_MILLIS
        && ActivityTimeouts.getExpirationMillis(activity) > decision.getTimeMillis();
  }

  private static void releaseWorkflowTask(WorkflowTransaction update, String claimId) {
    Decision decision = update.getDecision();
    if (!decision.hasOpenRun() || !TaskStarter.hasWorkflowTask(decision, claimId)) {
      return;
    }
    StartedWorkflowTask task =
        StartedWorkflowTask.fromState(update.getKey().namespaceId(), decision.getState());
    String message = "The poll ended before the workflow task could be delivered.";
    WorkflowTaskHandler.handleFailure(
        decision,
        TaskTokens.parseToken(task.response().getTaskToken()),
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_STICKY_TASK_QUEUE)
            .setFailure(Errors.createServerFailure(message, /* nonRetryable= */ false))
            .build());
  }
}
