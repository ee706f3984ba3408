package dev.anabranch.server.leader.matching;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.matching.FindTaskRequest;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.ReleaseTaskRequest;
import dev.anabranch.protocol.matching.StartTaskRequest;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.micrometer.core.instrument.Counter;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, finds and releases tasks at partition leaders for this node's polls. Thread-safe. */
final class LeaderClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderClient.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(1));

  /** With this many repeated calls to one partition, requests to it carry no further claims. */
  private static final int MAX_REPEATED_CALL_COUNT = 16;

  private final MatchingContext context;
  private final GroupRouter router;
  private final BacklogWaits backlogWaits;
  private final OpenClaims openClaims;
  private final Multiset<Destination> repeatedCalls = ConcurrentHashMultiset.create();
  private final Counter releasedTasks;
  private final CacheEvictions evictions;

  private record Destination(String namespaceId, GroupId group) {}

  LeaderClient(MatchingContext context, BacklogWaits backlogWaits) {
    this.context = context;
    this.router = context.router();
    this.backlogWaits = backlogWaits;
    this.openClaims = new OpenClaims(context);
    this.releasedTasks =
        context.runtime().getMeterRegistry().counter("anabranch.matching.released");
    this.evictions = new CacheEvictions(context, (claim, hint) -> startTask(claim, hint, () -> {}));
  }

  CacheEvictions getEvictions() {
    return evictions;
  }

  OpenClaims getOpenClaims() {
    return openClaims;
  }

  String openClaim(QueueKey queue) {
    String claimId = openClaims.createClaimId();
    if (queue.isActivityQueue()) {
      openClaims.openClaim(claimId);
    }
    return claimId;
  }

  /** Returns {@code task} for its delivery, or no task if a leader has revoked its claim. */
  StartedTask closeClaim(String namespaceId, StartedTask task) {
    if (task.getKind() != TaskKind.TASK_KIND_ACTIVITY
        || openClaims.closeForDelivery(task.getClaimId())) {
      return task;
    }
    releaseTask(namespaceId, task);
    return StartedTasks.NONE;
  }

  boolean canClaimPolls(WorkflowKey workflow) {
    return repeatedCalls.isEmpty()
        || repeatedCalls.count(getDestination(workflow)) < MAX_REPEATED_CALL_COUNT;
  }

  /** Runs {@code obsolescenceListener} if the leader starts no task for {@code hint}. */
  void startTask(PollClaim claim, TaskHint hint, Runnable obsolescenceListener) {
    String epoch = evictions.getEvictionEpoch(claim.getPoller(), hint);
    Poller poller = claim.getPoller().toBuilder().setEvictionEpoch(epoch).build();
    var request =
        StartTaskRequest.newBuilder()
            .setPoller(poller)
            .setHint(hint)
            .setIsSenderSaturated(context.isSaturated())
            .build();
    backlogWaits.recordWaitForLocalPoll(request);
    WorkflowKey workflow =
        new WorkflowKey(poller.getQueue().getNamespaceId(), hint.getWorkflowId());
    Futures.handleOutcome(
        router.callLeader(
            getLocalSite(),
            getDestination(workflow).group(),
            MatchingMethods.START_TASK,
            request,
            CALL_TIMEOUT),
        (task, failure) -> {
          if (failure != null) {
            claim.recoverTask(hint.getWorkflowId());
          } else if (task.getKind() == TaskKind.TASK_KIND_EVICTION) {
            evictions.beginEviction(claim, hint, task);
          } else {
            if (task.getKind() == TaskKind.TASK_KIND_NONE) {
              obsolescenceListener.run();
            }
            claim.deliverTask(task);
          }
        });
  }

  void findTask(PollClaim claim, String workflowId) {
    sendSearch(claim, FindTaskRequest.newBuilder().setWorkflowId(workflowId), found -> found);
  }

  /**
   * Delivers {@code task} if the leader confirms that it still runs. A query needs no check. The
   * history of a workflow task is not read again.
   */
  void redeliverTask(PollClaim claim, StartedTask task) {
    if (task.getKind() == TaskKind.TASK_KIND_QUERY) {
      claim.deliverTask(task);
      return;
    }
    boolean isWorkflowTask = task.getKind() == TaskKind.TASK_KIND_WORKFLOW;
    sendSearch(
        claim,
        FindTaskRequest.newBuilder()
            .setWorkflowId(TaskTokens.parseToken(task.getTaskToken()).getWorkflowId())
            .setHasTask(isWorkflowTask),
        found -> isWorkflowTask && found.getKind() == task.getKind() ? task : found);
  }

  private void sendSearch(
      PollClaim claim, FindTaskRequest.Builder request, UnaryOperator<StartedTask> selectTask) {
    Poller poller = claim.getPoller();
    var workflow = new WorkflowKey(poller.getQueue().getNamespaceId(), request.getWorkflowId());
    Futures.handleOutcome(
        callUntilAnswered(workflow, MatchingMethods.FIND_TASK, request.setPoller(poller).build()),
        (task, failure) ->
            claim.deliverTask(failure == null ? selectTask.apply(task) : StartedTasks.NONE));
  }

  void releaseTask(String namespaceId, StartedTask task) {
    if (task.getKind() == TaskKind.TASK_KIND_QUERY) {
      // The leader offers an unanswered query again by itself.
      return;
    }
    String workflowId = TaskTokens.parseToken(task.getTaskToken()).getWorkflowId();
    releaseTasks(
        new WorkflowKey(namespaceId, workflowId), task.getClaimId(), List.of(task.getKind()));
  }

  void releaseTasks(WorkflowKey workflow, String claimId, List<TaskKind> kinds) {
    boolean hasActivities = kinds.contains(TaskKind.TASK_KIND_ACTIVITY);
    if (hasActivities) {
      openClaims.markRevoked(claimId);
    }
    var request =
        ReleaseTaskRequest.newBuilder()
            .setNamespaceId(workflow.namespaceId())
            .setWorkflowId(workflow.workflowId())
            .setClaimId(claimId)
            .addAllKinds(kinds);
    Futures.handleOutcome(
        callUntilAnswered(workflow, MatchingMethods.RELEASE_TASK, request.build()),
        (_, failure) -> {
          if (hasActivities) {
            openClaims.closeClaim(claimId);
          }
          if (failure == null) {
            releasedTasks.increment();
          }
        });
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callUntilAnswered(
      WorkflowKey workflow, PeerMethod<Q, R> method, Q request) {
    RepeatedCall<Q, R> call = new RepeatedCall<>(getDestination(workflow), method, request);
    call.sendRequest();
    return call.result;
  }

  private static boolean isRetryable(ApiException error) {
    return error.getCode() == Code.UNAVAILABLE
        || error.getCode() == Code.RESOURCE_EXHAUSTED
        || error.hasDetail(NamespaceNotActiveFailure.class);
  }

  private Destination getDestination(WorkflowKey workflow) {
    return new Destination(
        workflow.namespaceId(), workflow.getGroupId(context.topology().getPartitionCount()));
  }

  private String getLocalSite() {
    return context.topology().getLocalNode().site();
  }

  /**
   * An idempotent call to the active site, repeated while it is refused or its outcome is unknown.
   */
  private final class RepeatedCall<Q extends MessageLite, R extends MessageLite> {
    private final Destination destination;
    private final PeerMethod<Q, R> method;
    private final Q request;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private int failureCount;

    RepeatedCall(Destination destination, PeerMethod<Q, R> method, Q request) {
      this.destination = destination;
      this.method = method;
      this.request = request;
    }

    void sendRequest() {
      String site =
          context.authority().getAuthority(destination.namespaceId())
                  instanceof Authority.Standby standby
              ? standby.activeSite()
              : getLocalSite();
      Futures.handleOutcome(
          router.callLeader(site, destination.group(), method, request, CALL_TIMEOUT),
          (response, failure) -> {
            if (failure == null) {
              result.complete(response);
            } else {
              handleFailure(ApiException.fromFailure(failure));
            }
          });
    }

    private void handleFailure(ApiException error) {
      NamespaceRecord namespace = context.directory().findById(destination.namespaceId());
      if (!isRetryable(error) || namespace == null || namespace.getDeleted()) {
        LOGGER.debug("{} failed for {}", method.name(), destination, error);
        result.completeExceptionally(error);
        return;
      }
      if (++failureCount == 1) {
        repeatedCalls.add(destination);
        Futures.handleOutcome(result, (_, _) -> repeatedCalls.remove(destination));
      }
      EventLoop loop = context.runtime().getDataLoops().getFirst();
      loop.schedule(RETRY_BACKOFF.getDelay(failureCount), this::sendRequest);
    }
  }
}
