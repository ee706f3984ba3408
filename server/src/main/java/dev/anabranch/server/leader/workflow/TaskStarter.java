package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.activity.ActivityPollResponses;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.QueueId;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.server.leader.matching.AttemptSlots;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.PollClaim;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.leader.matching.TaskBacklog;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.query.v1.WorkflowQuery;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks inside decisions and builds what their workers receive. Confined to the partition's
 * loop.
 *
 * <p>Every future here follows {@link WorkflowTransaction#getCommit}, so no task leaves before its
 * start has committed under the lease (R1, R4).
 */
final class TaskStarter {
  /** Bounds the work of each decision of a workflow with many pending activities. */
  private static final int MAX_DIRECT_START_COUNT = 128;

  private final Partition partition;
  private final Matcher matcher;
  private final AttemptSlots slots;
  private final QueryRegistry queries;
  private final WorkerCachePolicy cachePolicy;
  private final MultiSiteDispatcher multiSiteDispatcher;
  private final LagLimiter lagLimiter;
  private final DispatchBarrier barrier;
  private final TailBarrier tailBarrier;
  private final ClaimSettlement claims;
  private final AncestorGate ancestorGate;
  private final TaskHistoryReads historyReads;
  private final StickyMissPredictor missPredictor = new StickyMissPredictor();

  TaskStarter(
      Partition partition,
      Matcher matcher,
      AttemptSlots slots,
      QueryRegistry queries,
      WorkerCachePolicy cachePolicy,
      LagLimiter lagLimiter,
      DispatchBarrier barrier,
      AncestorGate ancestorGate,
      MultiSiteDispatcher multiSiteDispatcher,
      TaskHistoryReads historyReads) {
    this.historyReads = historyReads;
    this.partition = partition;
    this.matcher = matcher;
    this.slots = slots;
    this.queries = queries;
    this.cachePolicy = cachePolicy;
    this.lagLimiter = lagLimiter;
    this.barrier = barrier;
    this.tailBarrier = new TailBarrier(partition, barrier.backlog());
    this.claims = new ClaimSettlement(partition, matcher.getOpenClaims());
    this.ancestorGate = ancestorGate;
    this.multiSiteDispatcher = multiSiteDispatcher;
  }

  LagLimiter getLagLimiter() {
    return lagLimiter;
  }

  AncestorGate getAncestorGate() {
    return ancestorGate;
  }

  boolean hasLimit(QueueKey queue) {
    return matcher.hasLimit(queue);
  }

  ClaimSettlement getClaims() {
    return claims;
  }

  WorkerCachePolicy getCachePolicy() {
    return cachePolicy;
  }

  StickyMissPredictor getMissPredictor() {
    return missPredictor;
  }

  /** Starts the decision's dispatchable tasks for polls that are idle on this node. */
  void startTasksForLocalPolls(WorkflowTransaction update) {
    WorkflowKey key = update.getKey();
    DispatchableTask unmatchedTask = null;
    for (DispatchableTask task : listTasks(update)) {
      if ((unmatchedTask != null && task.hasSameQueue(unmatchedTask))
          || lagLimiter.holdsTasks(key.namespaceId())
          || multiSiteDispatcher.mustWait(update, task)
          || ancestorGate.requiresPermit(update.getDecision())
          || DispatchBarrier.findAwaitedId(update, task) != null) {
        continue;
      }
      PollClaim claim = reservePoll(update, task, selectQueue(update, task));
      if (claim == null) {
        unmatchedTask = task;
        continue;
      }
      matcher.getBacklogWaits().recordImmediateStart(key.namespaceId(), task.taskQueue());
      Futures.handleOutcome(
          startTask(update, task, claim.getPoller(), /* hint= */ null),
          (startedTask, failure) -> {
            if (failure == null) {
              claim.deliverTask(startedTask);
            } else {
              claim.recoverTask(key.workflowId());
            }
          });
    }
  }

  /** Prefers the normal queue for a run that its sticky worker has probably evicted. */
  private @Nullable PollClaim reservePoll(
      WorkflowTransaction update, DispatchableTask task, QueueKey queue) {
    PollClaim claim = null;
    if (!task.stickyQueue().isEmpty()) {
      QueueKey normalQueue = QueueKey.forWorkflowTasks(queue.namespaceId(), task.taskQueue());
      long eventCount = update.getDecision().getRun().getNextEventId() - 1;
      if (missPredictor.predictMiss(
          update.getKey(), normalQueue, update.getIdleMillis(), eventCount)) {
        claim = matcher.reservePoll(normalQueue.withVersion(selectVersion(update, task)));
      }
    }
    return claim != null ? claim : matcher.reservePoll(queue);
  }

  /** Starts one dispatchable task for each of {@code pollers} whose queue has one. */
  List<CompletableFuture<StartedTask>> startTasks(
      WorkflowTransaction update, List<Poller> pollers) {
    update.salvageSteps();
    List<CompletableFuture<StartedTask>> startedTasks = new ArrayList<>();
    List<DispatchableTask> tasks = listTasks(update);
    // These tasks travel in the call's reply, which must not wait for a second site.
    tasks.removeIf(
        task ->
            lagLimiter.holdsTasks(update.getKey().namespaceId())
                || MultiSiteDispatcher.isMultiSite(update, task)
                || ancestorGate.requiresPermit(update.getDecision())
                || DispatchBarrier.findAwaitedId(update, task) != null);
    for (Poller poller : pollers) {
      QueueKey queue = QueueKey.fromProto(poller.getQueue());
      int index = Runs.findIndex(tasks, task -> selectQueue(update, task).equals(queue));
      if (index >= 0 && !matcher.hasLimit(queue)) {
        matcher
            .getBacklogWaits()
            .recordImmediateStart(queue.namespaceId(), tasks.get(index).taskQueue());
        startedTasks.add(startTask(update, tasks.remove(index), poller, /* hint= */ null));
      }
    }
    return startedTasks;
  }

  /** Starts the task that {@code hint} names, if it still waits for a poll of this queue. */
  CompletableFuture<StartedTask> startHintedTask(
      WorkflowTransaction update, TaskHint hint, Poller poller) {
    if (!ancestorGate.requiresPermit(update.getDecision())) {
      return startPermittedTask(update, hint, poller);
    }
    WorkflowKey key = update.getKey();
    return update
        .getCommit()
        .thenCompose(
            snapshot ->
                ancestorGate.requestPermit(snapshot, QueueKey.fromProto(poller.getQueue()), hint))
        .thenCompose(
            isPermitted ->
                isPermitted
                    ? partition.updateWorkflowAndAwait(
                        key, next -> startPermittedTask(next, hint, poller))
                    : completedFuture(StartedTasks.NONE));
  }

  private CompletableFuture<StartedTask> startPermittedTask(
      WorkflowTransaction update, TaskHint hint, Poller poller) {
    QueueId queue = poller.getQueue();
    Decision decision = update.getDecision();
    String workflowQueueName = decision.getRun().getStart().getTaskQueue().getName();
    matcher
        .getBacklogPacer()
        .recordTaskStart(
            QueueKey.forWorkflowTasks(queue.getNamespaceId(), workflowQueueName), hint);
    PendingActivity activity =
        Activities.findActivity(decision.getRun(), hint.getScheduledEventId());
    DispatchableTask task =
        Runs.findFirst(
            DispatchableTasks.getTasks(
                decision.getState(),
                decision.getFailoverVersion(),
                activity == null ? List.of() : List.of(activity)),
            candidate ->
                candidate.type() == queue.getType()
                    && candidate.scheduledEventId() == hint.getScheduledEventId()
                    && candidate.taskQueue().equals(hint.getNormalQueue()));
    if (task != null && tailBarrier.holdsTasks(update)) {
      tailBarrier.deferTask(update.getKey(), QueueKey.fromProto(queue), hint);
      return completedFuture(StartedTasks.NONE);
    }
    TransitionId awaitedId = task == null ? null : DispatchBarrier.findAwaitedId(update, task);
    if (task != null && awaitedId != null) {
      barrier.deferTask(update, task, awaitedId);
      return completedFuture(StartedTasks.NONE);
    }
    if (task != null && multiSiteDispatcher.mustWait(update, task)) {
      multiSiteDispatcher.deferTask(QueueKey.fromProto(queue), hint);
      return completedFuture(StartedTasks.NONE);
    }
    return task != null && matchesPermit(update, task, hint)
        ? startTask(update, task, poller, hint)
        : completedFuture(StartedTasks.NONE);
  }

  /**
   * A hint of an earlier run can have another fairness key, under which the limits have counted it.
   */
  private boolean matchesPermit(WorkflowTransaction update, DispatchableTask task, TaskHint hint) {
    QueueKey queue = QueueKey.forTask(update.getKey().namespaceId(), task);
    return !queue.isActivityQueue()
        || (slots.acceptsHint(queue, hint, update.getDecision().getFailoverVersion())
            && (!matcher.hasLimit(queue)
                || hint.getFairnessKey().equals(task.priority().getFairnessKey())));
  }

  /**
   * Starts the scheduled workflow task. Only a worker that has the run cached is {@code isSticky}.
   */
  CompletableFuture<Optional<WorkflowTaskResponse>> startWorkflowTask(
      WorkflowTransaction update, String identity, String requestId, boolean isSticky) {
    return WorkflowTaskHandler.startTask(update.getDecision(), identity, requestId, isSticky)
        .map(task -> buildWorkflowTask(update, task, listCarriedQueries(update.getKey(), task)))
        .orElseGet(() -> completedFuture(Optional.empty()));
  }

  /**
   * A retry carries none, because their results can have made the first attempt too large. Nor does
   * the task of a withdrawn update, if Core would replay it as part of the previous one.
   */
  private Map<String, WorkflowQuery> listCarriedQueries(WorkflowKey key, StartedWorkflowTask task) {
    return task.response().getAttempt() > 1 || QueryTasks.resemblesHeartbeat(task)
        ? Map.of()
        : queries.listWaitingQueries(key, task.runId());
  }

  /** Starts the task that answers a heartbeat of its worker's previous task. */
  CompletableFuture<Optional<WorkflowTaskResponse>> startHeartbeatTask(
      WorkflowTransaction update, String identity, String requestId) {
    return WorkflowTaskHandler.startTask(
            update.getDecision(), identity, requestId, /* fromStickyQueue= */ true)
        .map(
            task ->
                buildWorkflowTask(
                    update,
                    describeHeartbeatTask(update),
                    queries.listWaitingQueries(update.getKey(), task.runId())))
        .orElseGet(() -> completedFuture(Optional.empty()));
  }

  /** Like {@link #findWorkflowTask}, for a task of {@link #startHeartbeatTask}. */
  CompletableFuture<Optional<WorkflowTaskResponse>> findHeartbeatTask(
      WorkflowTransaction update, String requestId) {
    return hasWorkflowTask(update.getDecision(), requestId)
        ? buildWorkflowTask(update, describeHeartbeatTask(update), Map.of())
        : completedFuture(Optional.empty());
  }

  private static StartedWorkflowTask describeHeartbeatTask(WorkflowTransaction update) {
    return StartedWorkflowTask.forHeartbeat(
        update.getKey().namespaceId(), update.getDecision().getState());
  }

  /**
   * Returns the running workflow task again if it was started under {@code requestId}. It carries
   * no queries, because it lacks the signals that were acknowledged since its start.
   */
  CompletableFuture<Optional<WorkflowTaskResponse>> findWorkflowTask(
      WorkflowTransaction update, String requestId) {
    Decision decision = update.getDecision();
    if (!hasWorkflowTask(decision, requestId)) {
      return completedFuture(Optional.empty());
    }
    String namespaceId = update.getKey().namespaceId();
    return buildWorkflowTask(
        update, StartedWorkflowTask.fromState(namespaceId, decision.getState()), Map.of());
  }

  static boolean hasWorkflowTask(Decision decision, String requestId) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    return task.getRequestId().equals(requestId)
        && isCurrentVersion(decision, task.getStartTransitionId());
  }

  /** Returns the running activity again if it was started for the poll {@code claimId}. */
  CompletableFuture<StartedTask> findActivity(WorkflowTransaction update, String claimId) {
    List<PollActivityTaskQueueResponse> activities = findActivities(update.getDecision(), claimId);
    if (activities.isEmpty()) {
      // No worker may get an attempt of an earlier failover version (R4).
      ActivityTaskHandler.releaseAttempts(update.getDecision(), claimId);
      return completedFuture(StartedTasks.NONE);
    }
    PollActivityTaskQueueResponse activity = activities.getFirst();
    return MultiSiteSteps.isMultiSite(
            update.getDecision().getContext().settings(), activity.getActivityType())
        ? update
            .getCommit()
            .thenCompose(_ -> multiSiteDispatcher.redispatchAttempt(claimId, activity))
        : completedFuture(StartedTasks.forActivity(claimId, activity));
  }

  /** Returns the running activities that were started under {@code requestId}. */
  static List<PollActivityTaskQueueResponse> findActivities(Decision decision, String requestId) {
    return decision.getRun().getActivitiesList().stream()
        .filter(activity -> activity.getRequestId().equals(requestId))
        .filter(activity -> isCurrentVersion(decision, activity.getStartTransitionId()))
        .map(
            activity ->
                ActivityPollResponses.buildResponse(decision, activity.getScheduledEventId()))
        .toList();
  }

  /** A start under an earlier version can be on a branch that loses later (R4). */
  private static boolean isCurrentVersion(Decision decision, TransitionId startId) {
    return startId.getFailoverVersion() == decision.getFailoverVersion();
  }

  /** Returns the tasks that can start for an idle poll. The others start from the backlog. */
  private List<DispatchableTask> listTasks(WorkflowTransaction update) {
    if (tailBarrier.holdsTasks(update)) {
      return new ArrayList<>();
    }
    Decision decision = update.getDecision();
    List<PendingActivity> activities = decision.getRun().getActivitiesList();
    if (activities.size() > MAX_DIRECT_START_COUNT) {
      activities = selectFirstActivities(activities);
    }
    List<DispatchableTask> tasks =
        new ArrayList<>(
            DispatchableTasks.getTasks(
                decision.getState(), decision.getFailoverVersion(), activities));
    tasks.sort(Comparator.comparingInt(TaskBacklog::getPriority));
    return tasks;
  }

  /** Keeps each activity with a priority of its own, because it can precede the first ones. */
  private static List<PendingActivity> selectFirstActivities(List<PendingActivity> activities) {
    List<PendingActivity> selected = new ArrayList<>();
    for (PendingActivity activity : activities) {
      if (Activities.isDispatchable(activity)
          && (selected.size() < MAX_DIRECT_START_COUNT
              || activity.getAttributes().getPriority().getPriorityKey() != 0)) {
        selected.add(activity);
      }
    }
    return selected;
  }

  /** Returns the queue to which {@code task} goes first. */
  private static QueueKey selectQueue(WorkflowTransaction update, DispatchableTask task) {
    QueueKey queue = QueueKey.forTask(update.getKey().namespaceId(), task);
    return task.stickyQueue().isEmpty() ? queue.withVersion(selectVersion(update, task)) : queue;
  }

  private static String selectVersion(WorkflowTransaction update, DispatchableTask task) {
    return VersionRouter.selectTarget(
        update.getDecision(), task.type(), task.taskQueue(), task.versionDirective());
  }

  /** Starts nothing for a poller of another version. A sticky task moves to its normal queue. */
  private static CompletableFuture<StartedTask> refusePoller(
      WorkflowTransaction update, DispatchableTask task) {
    if (!task.stickyQueue().isEmpty()) {
      WorkflowTaskHandler.resetStickyQueue(update.getDecision(), "");
    }
    return update.getCommit().thenApply(_ -> StartedTasks.NONE);
  }

  private CompletableFuture<StartedTask> startTask(
      WorkflowTransaction update, DispatchableTask task, Poller poller, @Nullable TaskHint hint) {
    return StartedTasks.addPriority(decideStart(update, task, poller, hint), task);
  }

  private CompletableFuture<StartedTask> decideStart(
      WorkflowTransaction update, DispatchableTask task, Poller poller, @Nullable TaskHint hint) {
    if (claims.isClosed(poller.getClaimId())) {
      return completedFuture(StartedTasks.NONE);
    }
    if (!selectVersion(update, task).equals(poller.getVersionId())) {
      return refusePoller(update, task);
    }
    Decision decision = update.getDecision();
    String claimId = poller.getClaimId();
    if (task.type() == TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY) {
      partition.getStepMetrics().recordTaskStart(update.getKey(), task);
      long permitId = hint == null ? 0 : hint.getPermitId();
      Optional<PollActivityTaskQueueResponse> activity =
          ActivityTaskHandler.startAttempt(
              decision, task.scheduledEventId(), poller.getIdentity(), claimId, permitId);
      if (activity.isPresent() && MultiSiteDispatcher.isMultiSite(update, task)) {
        return update
            .getCommit()
            .thenCompose(_ -> multiSiteDispatcher.dispatchAttempt(claimId, activity.get()));
      }
      // Until it is serialized, the response shares its input with the workflow's state.
      return update
          .getCommit()
          .thenApply(
              _ ->
                  activity
                      .map(response -> StartedTasks.forActivity(claimId, response))
                      .orElse(StartedTasks.NONE));
    }
    boolean isSticky = task.stickyQueue().equals(poller.getQueue().getName());
    CompletableFuture<StartedTask> evictionTask =
        isSticky ? null : cachePolicy.findEvictionTask(poller, update, decision.getRun());
    return evictionTask != null
        ? evictionTask
        : historyReads.startWithPermit(
            update,
            isSticky,
            poller,
            hint,
            () -> {
              partition.getStepMetrics().recordTaskStart(update.getKey(), task);
              return wrapWorkflowTask(
                  claimId, startWorkflowTask(update, poller.getIdentity(), claimId, isSticky));
            });
  }

  static CompletableFuture<StartedTask> wrapWorkflowTask(
      String claimId, CompletableFuture<Optional<WorkflowTaskResponse>> task) {
    return task.thenApply(
        response ->
            response.isPresent() ? response.get().toStartedTask(claimId) : StartedTasks.NONE);
  }

  private CompletableFuture<Optional<WorkflowTaskResponse>> buildWorkflowTask(
      WorkflowTransaction update,
      StartedWorkflowTask task,
      Map<String, WorkflowQuery> waitingQueries) {
    PollWorkflowTaskQueueResponse response =
        waitingQueries.isEmpty()
            ? task.response()
            : QueryTasks.addQueries(task.response(), waitingQueries);
    return update
        .getCommit()
        .thenCompose(snapshot -> historyReads.readHistory(snapshot, task))
        .thenApply(page -> Optional.of(new WorkflowTaskResponse(response, page)));
  }
}
