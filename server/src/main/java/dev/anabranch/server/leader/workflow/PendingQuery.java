package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.engine.run.PauseHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.errordetails.v1.QueryFailedFailure;
import io.temporal.api.query.v1.QueryRejected;
import io.temporal.api.query.v1.WorkflowQuery;
import io.temporal.api.query.v1.WorkflowQueryResult;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One query, from its arrival at the partition leader to its answer. Confined to the loop.
 *
 * <p>The answer must reflect every write that was acknowledged before the query arrived. While the
 * run has a workflow task, the query therefore waits and travels with the next task that starts.
 * Once the run has none, the query is offered as a task of its own. If its worker needs confirmed
 * history and replication is slow, a speculative workflow task carries it instead, provided that
 * the run's last task had a command.
 */
final class PendingQuery {
  private static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);

  /** After this many intervals without an answer, the query goes to any worker again. */
  private static final int INTERVALS_PER_WORKER = 5;

  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofMillis(100);

  /** Longer than a replication batch and its round trip. */
  private static final Duration MAX_CONFIRMATION_WAIT = Duration.ofMillis(400);

  private final String id;
  private final WorkflowKey key;
  private final QueryWorkflowRequest request;
  private final Partition partition;
  private final Matcher matcher;
  private final NamespaceDirectory directory;
  private final NodeClock clock;
  private final Duration timeout;
  private final CompletableFuture<QueryWorkflowResponse> result = new CompletableFuture<>();

  private Phase phase = Phase.READING;
  private RunState run = RunState.getDefaultInstance();
  private OptionalLong failoverVersion = OptionalLong.empty();
  private TransitionId confirmedId = TransitionId.getDefaultInstance();
  private @Nullable Runnable runRelease;
  private int intervalCount;
  private @Nullable ScheduledTask offerTimer;

  PendingQuery(
      String id,
      LeaderCall call,
      QueryWorkflowRequest request,
      Matcher matcher,
      NamespaceDirectory directory,
      NodeClock clock) {
    this.id = id;
    this.key = call.getKey();
    this.request = request;
    this.partition = call.getPartition();
    this.matcher = matcher;
    this.directory = directory;
    this.clock = clock;
    this.timeout = call.getWaitTime();
  }

  WorkflowQuery getQuery() {
    return request.getQuery();
  }

  CompletableFuture<QueryWorkflowResponse> startQuery() {
    ScheduledTask expiry = partition.getSession().getLoop().schedule(timeout, this::expireQuery);
    Futures.handleOutcome(
        result,
        (response, failure) -> {
          expiry.cancel();
          releaseRun();
        });
    continueAfter(
        partition.getWriteLease().awaitWritable(key.namespaceId()),
        _ -> {
          failoverVersion = partition.getWriteLease().findWritableVersion(key.namespaceId());
          watchLease();
          readRun();
        });
    return result;
  }

  /** Ends the query when the site stops writing, so that its node repeats it at the next site. */
  private void watchLease() {
    if (!result.isDone() && checkLease()) {
      partition.getSession().getLoop().schedule(LEASE_CHECK_INTERVAL, this::watchLease);
    }
  }

  /** Returns whether the query's failover version is still writable, and fails the query if not. */
  private boolean checkLease() {
    OptionalLong currentVersion = partition.getWriteLease().findWritableVersion(key.namespaceId());
    boolean isWritable = currentVersion.isPresent() && currentVersion.equals(failoverVersion);
    if (!isWritable) {
      failQuery(
          new ApiException(Code.UNAVAILABLE, "The site stopped being active during the query."));
    }
    return isWritable;
  }

  /**
   * Returns whether a workflow task of {@code runId} that starts now must carry this query. Such a
   * task outdates what the query has read, and a workflow can start tasks faster than it can wait.
   */
  boolean awaitsWorkflowTask(String runId) {
    return switch (phase) {
      case AWAITING_WORKFLOW_TASK, AWAITING_CONFIRMATION, OFFERED ->
          namesCurrentRun() || run.getRunId().equals(runId);
      case READING, DISPATCHED, ANSWERED -> false;
    };
  }

  private boolean namesCurrentRun() {
    return request.getExecution().getRunId().isEmpty();
  }

  /** Returns whether the query is for the current run, which is no longer the one that it read. */
  private boolean isSupersededBy(String currentRunId) {
    return namesCurrentRun() && !run.getRunId().equals(currentRunId);
  }

  /** Answers with {@code queryResult} if the workflow task completion that holds it commits. */
  void answerAfterCommit(WorkflowQueryResult queryResult, CompletableFuture<?> commit) {
    phase = Phase.ANSWERED;
    continueAfter(commit, committed -> answerQuery(queryResult));
  }

  private void answerQuery(WorkflowQueryResult queryResult) {
    if (!checkLease()) {
      return;
    }
    if (isAnswered(queryResult)) {
      result.complete(
          QueryWorkflowResponse.newBuilder().setQueryResult(queryResult.getAnswer()).build());
      return;
    }
    QueryFailedFailure.Builder detail = QueryFailedFailure.newBuilder();
    if (queryResult.hasFailure()) {
      detail.setFailure(queryResult.getFailure());
    }
    failQuery(
        new ApiException(Code.INVALID_ARGUMENT, queryResult.getErrorMessage(), detail.build()));
  }

  void failQuery(Throwable failure) {
    result.completeExceptionally(failure);
  }

  /** Builds the query's own task for {@code poller}, unless another worker has it. */
  CompletableFuture<StartedTask> startTask(Poller poller, WorkerCachePolicy cachePolicy) {
    return partition.updateWorkflowAndAwait(key, update -> decideTask(update, poller, cachePolicy));
  }

  /**
   * Takes a worker's reply to the task of {@code token}. Completes with false if the worker must
   * drop the run, as {@link QueryTasks} describes.
   */
  CompletableFuture<Boolean> handleReply(QueryToken token, WorkflowQueryResult reply) {
    if (!token.getHasHistory()) {
      answerQuery(reply);
      return completedFuture(checkLease());
    }
    return partition
        .readWorkflow(key)
        .thenApply(
            snapshot -> {
              boolean isOnBranch = !QueryTasks.isRolledBack(token, snapshot);
              boolean isCurrent = isOnBranch && !QueryTasks.hasLaterWorkflowTask(token, snapshot);
              // An outdated history is still newer than the query, but Core can refuse to use it.
              answerOrRestart(reply, isCurrent || (isOnBranch && isAnswered(reply)));
              return isCurrent;
            });
  }

  private void answerOrRestart(WorkflowQueryResult reply, boolean isValid) {
    if (isValid) {
      answerQuery(reply);
    } else if (phase == Phase.DISPATCHED) {
      readRun();
    }
  }

  private static boolean isAnswered(WorkflowQueryResult reply) {
    return reply.getResultType() == QueryResultType.QUERY_RESULT_TYPE_ANSWERED;
  }

  private CompletableFuture<StartedTask> decideTask(
      WorkflowTransaction update, Poller poller, WorkerCachePolicy cachePolicy) {
    if (phase != Phase.OFFERED) {
      return completedFuture(StartedTasks.NONE);
    }
    if (!QueryTasks.isRunUnchanged(update, run)
        || isSupersededBy(update.getDecision().getRun().getRunId())) {
      phase = Phase.READING;
      continueAfter(update.getCommit(), committed -> readRun());
      return completedFuture(StartedTasks.NONE);
    }
    if (!selectTargetVersion().equals(poller.getVersionId())) {
      continueAfter(update.getCommit(), _ -> offerTask(""));
      return completedFuture(StartedTasks.NONE);
    }
    Confirmations confirmations = partition.getConfirmations();
    TransitionId lastId = run.getLastEventTransitionId();
    boolean isConfirmed =
        lastId.equals(confirmedId)
            || confirmations.isConfirmed(key.namespaceId(), lastId)
            || confirmations.isSettled(key.namespaceId(), lastId);
    if (QueryTasks.ignoresRefusals(poller) && !isConfirmed) {
      phase = Phase.AWAITING_CONFIRMATION;
      continueAfter(update.getCommit(), this::awaitConfirmation);
      return completedFuture(StartedTasks.NONE);
    }
    boolean isSticky = QueryTasks.isStickyWorker(update.getDecision(), run, poller);
    CompletableFuture<StartedTask> evictionTask =
        isSticky ? null : cachePolicy.findEvictionTask(poller, update, run);
    if (evictionTask != null) {
      return evictionTask;
    }
    phase = Phase.DISPATCHED;
    intervalCount = 0;
    RunState taskRun = run;
    // A sticky worker that lacks the run fetches its history, possibly at a site that lags.
    boolean hasHistory = !isSticky || QueryTasks.ignoresRefusals(poller) || canSiteLack(lastId);
    QueryToken token = QueryTokens.createToken(key, id, taskRun, hasHistory);
    return update
        .getCommit()
        .thenCompose(
            snapshot ->
                QueryTasks.buildTask(
                    partition.getHistoryReader(), snapshot, taskRun, token, request.getQuery()))
        .thenApply(task -> StartedTasks.forWorkflow(poller.getClaimId(), task));
  }

  /** The log's position can trail the commit of {@code id}, also in a namespace of one site. */
  private boolean canSiteLack(TransitionId id) {
    NamespaceRecord namespace = directory.findById(key.namespaceId());
    return (namespace == null || namespace.getReplicated())
        && !partition.getConfirmations().isStoredAtAllSites(key.namespaceId(), id);
  }

  /** Waits for the snapshot's tip, whose confirmation covers the run's last event. */
  private void awaitConfirmation(WorkflowSnapshot snapshot) {
    CompletableFuture<Void> confirmation =
        partition
            .getConfirmations()
            .awaitConfirmed(key.namespaceId(), snapshot.state().getTipId(), MAX_CONFIRMATION_WAIT);
    partition.getConfirmations().prioritizeShipping(key.namespaceId(), confirmation);
    continueAfter(confirmation.handle((_, failure) -> failure == null), this::endConfirmationWait);
  }

  private void endConfirmationWait(boolean isConfirmed) {
    if (isConfirmed) {
      confirmedId = run.getLastEventTransitionId();
      readRun();
    } else {
      continueAfter(partition.updateWorkflow(key, this::extendUnconfirmedRun), Runnable::run);
    }
  }

  /** Returns the step that follows the commit. */
  private Runnable extendUnconfirmedRun(WorkflowTransaction update) {
    if (!QueryTasks.isRunUnchanged(update, run)) {
      return this::readRun;
    }
    Decision decision = update.getDecision();
    // Core replays a task that directly follows a completion as part of the previous task, whose
    // code would then read another time and history length.
    boolean endsWithCompletion = run.getNextEventId() == run.getPreviousStartedEventId() + 2;
    if (Runs.isOpen(run) && !endsWithCompletion && !update.awaitsOwnTail()) {
      // Every SDK evicts the run if the completion of a workflow task is refused.
      WorkflowTaskScheduler.scheduleSpeculativeTask(decision);
      phase = Phase.AWAITING_WORKFLOW_TASK;
      return this::awaitWorkflowTask;
    }
    // A tip that arrived after its version was fenced is confirmed only through a descendant.
    decision.claimVersion();
    return this::readRun;
  }

  private void awaitWorkflowTask() {
    continueAfter(partition.awaitWorkflow(key, this::isWaitOver, timeout), this::endWait);
  }

  /** Resolves the run again, because after a switch the earlier one can have closed long ago. */
  private void readRun() {
    phase = Phase.READING;
    continueAfter(partition.readRun(key, request.getExecution().getRunId()), this::dispatchQuery);
  }

  private void dispatchQuery(RunState currentRun) {
    releaseRun();
    runRelease = partition.chargeQueriedRun(key, currentRun);
    run = currentRun;
    if (QueryChecks.isRejected(run, request.getQueryRejectCondition())) {
      QueryRejected rejection =
          QueryRejected.newBuilder().setStatus(PauseHandler.getVisibleStatus(run)).build();
      result.complete(QueryWorkflowResponse.newBuilder().setQueryRejected(rejection).build());
      return;
    }
    QueryChecks.requireReady(run, clock.getWallClockMillis() + timeout.toMillis());
    if (QueryChecks.needsWorkflowTask(run)) {
      phase = Phase.AWAITING_WORKFLOW_TASK;
      awaitWorkflowTask();
    } else {
      phase = Phase.OFFERED;
      intervalCount = 0;
      offerTask(run.getStickyQueue().getName());
    }
  }

  private void releaseRun() {
    if (runRelease != null) {
      runRelease.run();
      runRelease = null;
    }
  }

  private boolean isWaitOver(WorkflowSnapshot snapshot) {
    RunState currentRun = snapshot.state().getRun();
    return phase != Phase.AWAITING_WORKFLOW_TASK
        || !run.getRunId().equals(currentRun.getRunId())
        || !QueryChecks.needsWorkflowTask(currentRun)
        || currentRun.hasPause()
        || QueryChecks.isTaskFailing(currentRun);
  }

  private void endWait(WorkflowSnapshot snapshot) {
    if (phase != Phase.AWAITING_WORKFLOW_TASK) {
      return;
    }
    RunState currentRun = snapshot.state().getRun();
    if (currentRun.getRunId().equals(run.getRunId())) {
      dispatchQuery(currentRun);
    } else {
      readRun();
    }
  }

  private void offerTask(String stickyQueue) {
    if (phase == Phase.OFFERED) {
      String normalQueue = run.getStart().getTaskQueue().getName();
      TaskHint hint =
          TaskHint.newBuilder()
              .setWorkflowId(key.workflowId())
              .setQueryId(id)
              .setNormalQueue(normalQueue)
              .setStickyQueue(stickyQueue)
              .setTargetVersionId(selectTargetVersion())
              .build();
      QueueKey queue =
          stickyQueue.isEmpty()
              ? QueueKey.forWorkflowTasks(key.namespaceId(), normalQueue)
                  .withVersion(hint.getTargetVersionId())
              : QueueKey.forWorkflowTasks(key.namespaceId(), stickyQueue);
      matcher.offerTask(queue, hint);
    }
    if (offerTimer != null) {
      offerTimer.cancel();
    }
    offerTimer =
        partition.getSession().getLoop().schedule(OFFER_INTERVAL, () -> repeatOffer(stickyQueue));
  }

  private String selectTargetVersion() {
    return VersionRouter.selectWorkflowTarget(
        directory.getTaskRouting(key.namespaceId()), key.workflowId(), run);
  }

  private void repeatOffer(String stickyQueue) {
    if (result.isDone() || (phase != Phase.OFFERED && phase != Phase.DISPATCHED)) {
      return;
    }
    if (++intervalCount < INTERVALS_PER_WORKER) {
      offerTask(stickyQueue);
    } else {
      phase = Phase.OFFERED;
      offerTask("");
    }
  }

  private void expireQuery() {
    String versionId = selectTargetVersion();
    String versionSuffix = versionId.isEmpty() ? "" : " of version '" + versionId + "'";
    String cause =
        phase == Phase.AWAITING_CONFIRMATION
            ? "No second site confirmed the history of the queried run"
            : "No worker%s on task queue '%s' answered the query"
                .formatted(versionSuffix, run.getStart().getTaskQueue().getName());
    phase = Phase.ANSWERED;
    failQuery(
        new ApiException(
            Code.DEADLINE_EXCEEDED, "%s within %d ms".formatted(cause, timeout.toMillis())));
  }

  /** Runs {@code step} if the query is still open. A failure of either ends the query. */
  private <T> void continueAfter(CompletableFuture<T> future, Consumer<T> step) {
    future
        .thenAccept(
            value -> {
              if (!result.isDone()) {
                step.accept(value);
              }
            })
        .exceptionally(
            failure -> {
              failQuery(failure);
              return null;
            });
  }

  private enum Phase {
    READING,
    AWAITING_WORKFLOW_TASK,
    AWAITING_CONFIRMATION,
    OFFERED,
    DISPATCHED,
    ANSWERED
  }
}
