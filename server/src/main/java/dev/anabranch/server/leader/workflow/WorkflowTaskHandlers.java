package dev.anabranch.server.leader.workflow;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.task.WorkflowTaskCompletion;
import dev.anabranch.engine.task.WorkflowTaskCompletionHandler;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.partition.PendingInputDrainer;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueRequest;
import io.temporal.api.workflowservice.v1.ResetStickyTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves workers' reports on workflow tasks. */
final class WorkflowTaskHandlers {
  /** The response must stay well below the 4 MB that SDKs accept by default. */
  private static final int MAX_EAGER_ACTIVITY_BYTES = 2 << 20;

  private WorkflowTaskHandlers() {}

  static void registerHandlers(WorkflowEndpoint endpoint) {
    endpoint.register(
        WorkflowMethods.COMPLETE_WORKFLOW_TASK,
        (call, request) -> call.getRefusals().runAfterLoad(() -> completeTask(call, request)));
    endpoint.register(WorkflowMethods.FAIL_WORKFLOW_TASK, WorkflowTaskHandlers::failTask);
    endpoint.register(WorkflowMethods.RESET_STICKY_QUEUE, WorkflowTaskHandlers::resetStickyQueue);
  }

  private static CompletableFuture<RespondWorkflowTaskCompletedResponse> completeTask(
      LeaderCall call, RespondWorkflowTaskCompletedRequest request) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    return call.updateWorkflowAndAwait(
        update ->
            call.isRetry() && hasTasksOfCall(call, update.getDecision())
                ? repeatResponse(call, update, token, request)
                : completeAfterPendingInputs(call, update, token, request));
  }

  /**
   * A chain does not close while inputs are pending: they are buffered first, which refuses the
   * close. A failure to buffer them leaves them pending, and must not block the run.
   */
  private static CompletableFuture<RespondWorkflowTaskCompletedResponse> completeAfterPendingInputs(
      LeaderCall call,
      WorkflowTransaction update,
      TaskToken token,
      RespondWorkflowTaskCompletedRequest request) {
    if (!update.mayHavePendingInputs()
        || !ReinjectionHandler.closesChain(update.getDecision(), token, request)) {
      return decideCompletion(call, update, token, request);
    }
    // Each of the two decisions could otherwise start a task for the same poll.
    call.ignorePollers();
    PendingInputDrainer drainer = call.getPartition().getPendingInputDrainer();
    return update
        .getCommit()
        .thenCompose(snapshot -> drainer.drainBeforeClose(snapshot).exceptionally(_ -> null))
        .thenCompose(
            _ -> call.updateWorkflowAndAwait(next -> decideCompletion(call, next, token, request)));
  }

  private static CompletableFuture<RespondWorkflowTaskCompletedResponse> decideCompletion(
      LeaderCall call,
      WorkflowTransaction update,
      TaskToken token,
      RespondWorkflowTaskCompletedRequest request) {
    TaskStarter starter = call.getTaskStarter();
    starter.getClaims().requireOpen(call.getCallId());
    if (starter.getCachePolicy().canHaveFetchedOtherBranch(token, update.getDecision())) {
      return repeatTask(call, update, token);
    }
    starter.getMissPredictor().recordTaskCompletion(call.getKey());
    if (cancelsActivity(request)) {
      update.salvageWaitingSteps();
    }
    // A worker at another site keeps the run only to finish a local activity.
    boolean keepsRun = !call.isRelayed() || request.getForceCreateNewWorkflowTask();
    // Core replays such a task and the previous one as one, and must not continue from that state.
    boolean mustEvict =
        WorkflowTaskCompletionHandler.resemblesHeartbeat(update.getDecision().getRun(), request);
    WorkflowTaskCompletion completion =
        WorkflowTaskCompletionHandler.handleCompletion(
            update.getDecision(),
            token,
            keepsRun && !mustEvict ? request : request.toBuilder().clearStickyAttributes().build());
    ApiException rejection = completion.rejection();
    if (rejection != null) {
      call.ignorePollers();
      return CompletableFuture.failedFuture(rejection);
    }
    call.getRefusals().recordRejections(call.getKey(), update.getDecision(), call.getCallId());
    call.getQueries().answerQueries(update, request.getQueryResultsMap());
    if (mustEvict) {
      call.ignorePollers();
      return CompletableFuture.failedFuture(
          Errors.createNotFound(
              "Workflow task not found: it carried no event and no update, and it is discarded."));
    }
    var response =
        RespondWorkflowTaskCompletedResponse.newBuilder()
            .setResetHistoryEventId(completion.resetHistoryEventId());
    String versionId = VersionIds.fromOptions(request.getDeploymentOptions());
    boolean mustUseBacklog =
        call.getTaskStarter().getAncestorGate().requiresPermit(update.getDecision())
            || call.getTaskStarter().getLagLimiter().holdsTasks(call.getKey().namespaceId());
    if (!mustUseBacklog
        && !call.isRelayed()
        && request.getSerializedSize() <= MAX_EAGER_ACTIVITY_BYTES) {
      update.salvageSteps();
      for (long eventId : completion.eagerActivityEventIds()) {
        if (DispatchBarrier.findAwaitedId(update, eventId) == null
            && canStartEagerly(call, update.getDecision(), eventId, versionId)) {
          ActivityTaskHandler.startAttempt(
                  update.getDecision(), eventId, request.getIdentity(), call.getCallId())
              .ifPresent(response::addActivityTasks);
        }
      }
    }
    boolean isSameRun = update.getDecision().getRun().getRunId().equals(token.getRunId());
    if (!keepsRun
        || !isSameRun
        // A forced task continues a local activity, which a refusal would repeat.
        || (mustUseBacklog && !request.getForceCreateNewWorkflowTask())
        || !request.getReturnNewWorkflowTask()
        || !isNextTaskRoutedTo(update.getDecision(), request, versionId)) {
      return completedFuture(response.build());
    }
    // A worker that is running a local activity has the run, and fetches nothing.
    var nextTask =
        request.getForceCreateNewWorkflowTask()
            ? starter.startHeartbeatTask(update, request.getIdentity(), call.getCallId())
            : starter.startWorkflowTask(update, request.getIdentity(), call.getCallId(), true);
    return nextTask.thenApply(task -> addWorkflowTask(response, task));
  }

  private static boolean cancelsActivity(RespondWorkflowTaskCompletedRequest request) {
    return Runs.findIndex(
            request.getCommandsList(), Command::hasRequestCancelActivityTaskCommandAttributes)
        >= 0;
  }

  private static boolean canStartEagerly(
      LeaderCall call, Decision decision, long scheduledEventId, String versionId) {
    RunState run = decision.getRun();
    PendingActivity activity = Activities.findActivity(run, scheduledEventId);
    if (activity == null) {
      return false;
    }
    String queueName = activity.getAttributes().getTaskQueue().getName();
    QueueKey queue = QueueKey.forActivities(call.getKey().namespaceId(), queueName);
    return !call.getTaskStarter().hasLimit(queue)
        && !call.getOverdueQueues().isOverdue(queue.withVersion(versionId))
        && versionId.equals(
            VersionRouter.selectTarget(
                decision, TASK_QUEUE_TYPE_ACTIVITY, queueName, VersionRouter.getDirective(run)));
  }

  /**
   * An unpinned run stays with a worker that is running a local activity, which a move would
   * repeat.
   */
  private static boolean isNextTaskRoutedTo(
      Decision decision, RespondWorkflowTaskCompletedRequest request, String versionId) {
    return versionId.equals(VersionRouter.selectWorkflowTarget(decision))
        || (request.getForceCreateNewWorkflowTask()
            && VersionRouter.getDirective(decision.getRun()).equals(VersionRouter.UNPINNED));
  }

  /** Fails the task, so that it runs again with the full history. */
  private static CompletableFuture<RespondWorkflowTaskCompletedResponse> repeatTask(
      LeaderCall call, WorkflowTransaction update, TaskToken token) {
    String message = "The sticky task started before a forced failover.";
    var failure =
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setCause(WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_STICKY_TASK_QUEUE)
            .setFailure(Errors.createServerFailure(message, /* nonRetryable= */ false));
    WorkflowTaskHandler.handleFailure(update.getDecision(), token, failure.build());
    call.ignorePollers();
    return CompletableFuture.failedFuture(Errors.createNotFound(message));
  }

  private static boolean hasTasksOfCall(LeaderCall call, Decision decision) {
    return TaskStarter.hasWorkflowTask(decision, call.getCallId())
        || !TaskStarter.findActivities(decision, call.getCallId()).isEmpty();
  }

  /** Rebuilds the lost response of an earlier attempt, whose tasks would otherwise time out. */
  private static CompletableFuture<RespondWorkflowTaskCompletedResponse> repeatResponse(
      LeaderCall call,
      WorkflowTransaction update,
      TaskToken token,
      RespondWorkflowTaskCompletedRequest request) {
    var response =
        RespondWorkflowTaskCompletedResponse.newBuilder()
            .addAllActivityTasks(
                TaskStarter.findActivities(update.getDecision(), call.getCallId()));
    TaskStarter starter = call.getTaskStarter();
    RunState run = update.getDecision().getRun();
    // The completed task was discarded unless it is now the last one in the history.
    if (run.getRunId().equals(token.getRunId())
        && run.getPreviousStartedEventId() < token.getScheduledEventId()) {
      response.setResetHistoryEventId(run.getPreviousStartedEventId());
    }
    var nextTask =
        request.getForceCreateNewWorkflowTask()
            ? starter.findHeartbeatTask(update, call.getCallId())
            : starter.findWorkflowTask(update, call.getCallId());
    return nextTask.thenApply(task -> addWorkflowTask(response, task));
  }

  private static RespondWorkflowTaskCompletedResponse addWorkflowTask(
      RespondWorkflowTaskCompletedResponse.Builder response, Optional<WorkflowTaskResponse> task) {
    task.map(WorkflowTaskResponse::toMessage).ifPresent(response::setWorkflowTask);
    return response.build();
  }

  private static CompletableFuture<RespondWorkflowTaskFailedResponse> failTask(
      LeaderCall call, RespondWorkflowTaskFailedRequest request) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    return call.makeDecision(
        decision -> {
          WorkflowTaskHandler.handleFailure(decision, token, request);
          return RespondWorkflowTaskFailedResponse.getDefaultInstance();
        });
  }

  private static CompletableFuture<ResetStickyTaskQueueResponse> resetStickyQueue(
      LeaderCall call, ResetStickyTaskQueueRequest request) {
    return call.makeDecision(
        decision -> {
          WorkflowTaskHandler.resetStickyQueue(decision, request.getExecution().getRunId());
          return ResetStickyTaskQueueResponse.getDefaultInstance();
        });
  }
}
