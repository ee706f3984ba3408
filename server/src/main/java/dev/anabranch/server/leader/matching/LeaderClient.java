package dev.anabranch.server.leader.matching;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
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
import dev.anabranch.server.partition.store.WorkflowKey;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, finds and releases tasks at partition leaders for this node's polls. Thread-safe. */
final class LeaderClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderClient.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** After the last attempt, the task's own timeout recovers it. */
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final MatchingContext context;
  private final GroupRouter router;
  private final BacklogWaits backlogWaits;
  private final String claimIdPrefix;
  private final AtomicLong claimCount = new AtomicLong();
  private final Counter releasedTasks;
  private final CacheEvictions evictions;

  LeaderClient(MatchingContext context, GroupRouter router, BacklogWaits backlogWaits) {
    this.context = context;
    this.router = router;
    this.backlogWaits = backlogWaits;
    long processId = context.runtime().getRandom().nextLong();
    this.claimIdPrefix = Long.toUnsignedString(processId, Character.MAX_RADIX) + "-";
    this.releasedTasks =
        context.runtime().getMeterRegistry().counter("anabranch.matching.released");
    this.evictions = new CacheEvictions(context, (claim, hint) -> startTask(claim, hint, () -> {}));
  }

  CacheEvictions getEvictions() {
    return evictions;
  }

  String createClaimId() {
    return claimIdPrefix + Long.toString(claimCount.incrementAndGet(), Character.MAX_RADIX);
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
        callLeader(workflow, MatchingMethods.START_TASK, request),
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
    Poller poller = claim.getPoller();
    var request = FindTaskRequest.newBuilder().setPoller(poller).setWorkflowId(workflowId).build();
    WorkflowKey workflow = new WorkflowKey(poller.getQueue().getNamespaceId(), workflowId);
    new RepeatedCall<>(workflow, MatchingMethods.FIND_TASK, request, claim::deliverTask)
        .sendRequest();
  }

  void releaseTask(String namespaceId, StartedTask task) {
    if (task.getKind() == TaskKind.TASK_KIND_QUERY) {
      // The leader offers an unanswered query again by itself.
      return;
    }
    ByteString token = task.getTaskToken();
    var request =
        ReleaseTaskRequest.newBuilder()
            .setTaskToken(token)
            .setIsActivity(task.getKind() == TaskKind.TASK_KIND_ACTIVITY);
    WorkflowKey workflow =
        new WorkflowKey(namespaceId, TaskTokens.parseToken(token).getWorkflowId());
    new RepeatedCall<>(
            workflow,
            MatchingMethods.RELEASE_TASK,
            request.build(),
            response -> releasedTasks.increment())
        .sendRequest();
  }

  private static boolean isRetryable(Throwable failure) {
    Code code = ApiException.fromFailure(failure).getCode();
    return code == Code.UNAVAILABLE || code == Code.RESOURCE_EXHAUSTED;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      WorkflowKey workflow, PeerMethod<Q, R> method, Q request) {
    GroupId group = workflow.getGroupId(context.topology().getPartitionCount());
    String site = context.topology().getLocalNode().site();
    return router.callLeader(site, group, method, request, CALL_TIMEOUT);
  }

  /** An idempotent call that is repeated while it is refused or its outcome is unknown. */
  private final class RepeatedCall<Q extends MessageLite, R extends MessageLite> {
    private final WorkflowKey workflow;
    private final PeerMethod<Q, R> method;
    private final Q request;
    private final Consumer<R> responseHandler;
    private int attemptCount;

    RepeatedCall(
        WorkflowKey workflow, PeerMethod<Q, R> method, Q request, Consumer<R> responseHandler) {
      this.workflow = workflow;
      this.method = method;
      this.request = request;
      this.responseHandler = responseHandler;
    }

    void sendRequest() {
      attemptCount++;
      Futures.handleOutcome(
          callLeader(workflow, method, request),
          (response, failure) -> {
            if (failure == null) {
              responseHandler.accept(response);
            } else if (isRetryable(failure) && attemptCount < MAX_ATTEMPT_COUNT) {
              EventLoop loop = context.runtime().getDataLoops().getFirst();
              loop.schedule(RETRY_DELAY, this::sendRequest);
            } else {
              LOGGER.debug("{} failed for workflow {}", method.name(), workflow, failure);
            }
          });
    }
  }
}
