package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.ActivityTimeouts;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.matching.OpenClaims;
import dev.anabranch.server.partition.DeadlineGuard;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Releases the started tasks that reached no worker, so that they use up no attempt. Confined to
 * the partition's loop.
 */
final class ClaimSettlement implements DeadlineGuard {
  /** A claim's request is overtaken only while it waits for a load, which takes seconds at most. */
  private static final int MAX_CLOSED_CLAIM_COUNT = 16_384;

  /** An attempt with a shorter timeout could be released before each of its deliveries. */
  private static final long MIN_TIMEOUT_MILLIS = 250;

  /** Covers the attempts that fall due between the check and the decision. */
  private static final long LOOKAHEAD_MILLIS = 50;

  /** A live node that is still unreachable this long after a deadline counts as failed. */
  private static final long MAX_DELAY_MILLIS = 30_000;

  private final Partition partition;
  private final OpenClaims openClaims;
  private final Set<String> closedClaimIds =
      Collections.newSetFromMap(BoundedMap.createFifoMap(MAX_CLOSED_CLAIM_COUNT));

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

  @Override
  public @Nullable CompletableFuture<?> checkDueAttempts(
      WorkflowKey key, RunState run, long nowMillis, Set<String> checkedClaimIds) {
    List<CompletableFuture<Empty>> checks = new ArrayList<>();
    for (PendingActivity activity : run.getActivitiesList()) {
      long deadlineMillis = ActivityTimeouts.getDeadlineMillis(activity);
      if (Activities.isRunning(activity)
          && activity.getHeartbeatTimeMillis() < activity.getStartedTimeMillis()
          && deadlineMillis <= nowMillis + LOOKAHEAD_MILLIS
          && deadlineMillis - activity.getStartedTimeMillis() >= MIN_TIMEOUT_MILLIS
          && checkedClaimIds.add(activity.getRequestId())) {
        checks.add(releaseIfUndelivered(key, activity.getRequestId(), nowMillis - deadlineMillis));
      }
    }
    return checks.isEmpty() ? null : Futures.collectAll(checks);
  }

  private CompletableFuture<Empty> releaseIfUndelivered(
      WorkflowKey key, String claimId, long delayMillis) {
    CompletableFuture<Empty> result = new CompletableFuture<>();
    Futures.handleOutcome(
        openClaims.revokeClaim(claimId),
        partition.getSession().getLoop(),
        (isRevoked, failure) -> {
          if (failure == null && isRevoked) {
            Futures.forwardResult(
                releaseTasks(key, claimId, List.of(TaskKind.TASK_KIND_ACTIVITY)), result);
          } else if (failure == null || delayMillis > MAX_DELAY_MILLIS) {
            result.complete(Empty.getDefaultInstance());
          } else {
            result.completeExceptionally(failure);
          }
        });
    return result;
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
