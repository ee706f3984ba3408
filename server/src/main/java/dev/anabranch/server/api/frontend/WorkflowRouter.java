package dev.anabranch.server.api.frontend;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.ClockReading;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RefusalCheckpoint;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.PollClaim;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.LocalRequests;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.namespace.NamespaceAuthority;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.history.HistoryTokens;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Sends a client call to the leader of its workflow's partition, and repeats it through leader
 * changes and failovers for as long as the client waits. Thread-safe.
 *
 * <p>A call carries claims on this node's idle polls for the tasks that it is expected to create,
 * so that the leader can start those tasks in the same commit.
 */
public final class WorkflowRouter {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration MAX_RETRY_TIME = Duration.ofSeconds(10);
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));

  /** A Core client retries for 10 s, and each retry waits anew. This lets it survive two cuts. */
  private static final Duration MAX_CORE_WAIT = Duration.ofSeconds(4);

  /** Go and Java retry for 60 s. After three cuts, over 20 s of an update's deadline remain. */
  private static final Duration MAX_CLIENT_WAIT = Duration.ofSeconds(10);

  private static final Duration MIN_CLIENT_WAIT = Duration.ofSeconds(1);

  /** A live site answers within this time, also while it hands a namespace over. */
  private static final Duration MIN_RELAY_TIME = Duration.ofSeconds(1);

  /**
   * A slower reply, as after a pause of this node, is passed on only under this node's lease (R1).
   */
  private static final Duration MAX_LEASE_CHECK_AGE = Duration.ofMillis(250);

  /**
   * A larger request creates a large task. In the call's reply, that task would delay the
   * acknowledgement by more than the extra commit delays the task.
   */
  private static final int MAX_CLAIMING_REQUEST_BYTES = 512 << 10;

  /** A read with a larger response is repeated once memory is reserved for it. */
  private static final int UNRESERVED_RESPONSE_BYTES = 128 << 10;

  /** Half of a leader's send queue to this node, which those responses therefore never fill. */
  private static final long RESERVED_RESPONSE_BYTES = 16 << 20;

  private final MemoryBudget responseBudget = new MemoryBudget(RESERVED_RESPONSE_BYTES);
  private final NodeRuntime runtime;
  private final Topology topology;
  private final GroupRouter groupRouter;
  private final NamespaceDirectory directory;
  private final SiteSelector siteSelector;
  private final Matcher matcher;
  private final AdmissionController admission;
  private final CallDurations durations;
  private final RefusalCheckpoints checkpoints;

  public WorkflowRouter(
      NodeRuntime runtime,
      Topology topology,
      GroupRouter groupRouter,
      NamespaceDirectory directory,
      NamespaceAuthority authority,
      Matcher matcher,
      DoubleSupplier writePressure,
      DoubleConsumer delayListener) {
    this.runtime = runtime;
    this.topology = topology;
    this.groupRouter = groupRouter;
    this.directory = directory;
    this.siteSelector = new SiteSelector(topology.getLocalNode().site(), directory, authority);
    this.matcher = matcher;
    this.checkpoints = new RefusalCheckpoints(runtime.getClock());
    this.durations = new CallDurations(runtime);
    this.admission =
        new AdmissionController(
            runtime.getClock(),
            runtime.getHeapBytes(),
            new OverloadDetector(
                runtime.getClock(),
                runtime.getRandom(),
                matcher::getExpectedWaitMillis,
                matcher.getBacklogWaits()::getSignaledWaitMillis,
                writePressure,
                delayListener));
  }

  /** Validates the names that a request gives for its workflow, and returns the workflow's key. */
  public WorkflowKey resolveWorkflow(String namespace, String workflowId) {
    String namespaceId = directory.getByName(namespace).getId();
    if (workflowId.isEmpty()) {
      throw Errors.createInvalidArgument("WorkflowId is not set on request.");
    }
    WorkflowLimits.DEFAULTS.checkIdLength("WorkflowId", workflowId);
    return new WorkflowKey(namespaceId, workflowId);
  }

  /**
   * Returns the key of the workflow that a task token names. {@code namespace}, on which the call
   * was authorized, must be the token's namespace; old SDKs leave it empty.
   */
  WorkflowKey resolveToken(String namespace, String namespaceId, String workflowId) {
    if (!namespace.isEmpty() && !directory.getByName(namespace).getId().equals(namespaceId)) {
      throw Errors.createInvalidArgument(
          "The task token does not belong to namespace %s", namespace);
    }
    WorkflowLimits.DEFAULTS.checkIdLength("The task token's workflow ID", workflowId);
    return new WorkflowKey(namespaceId, workflowId);
  }

  /** Returns {@code requestId} or, if it is empty, a new ID that makes repeated attempts safe. */
  public String ensureRequestId(String requestId) {
    return requestId.isEmpty() ? matcher.createClaimId() : requestId;
  }

  public <Q extends Message, R extends Message> CompletableFuture<R> callWorkflow(
      WorkflowMethod<Q, R> method, WorkflowKey key, Q request, CallContext context) {
    return callWorkflow(method, key, request, context, List.of());
  }

  /** {@code expectedQueues} names the queue of each task that the call is likely to create. */
  <Q extends Message, R extends Message> CompletableFuture<R> callWorkflow(
      WorkflowMethod<Q, R> method,
      WorkflowKey key,
      Q request,
      CallContext context,
      List<QueueKey> expectedQueues) {
    return callWithoutParsing(method, key, request, context, expectedQueues)
        .thenApply(method::parseResponse);
  }

  /**
   * Sends a start that a backlog of {@code queue} can refuse. It reserves no poll, because a
   * claimed task is delivered with the reply, and the reply to an update waits for that task.
   */
  public <Q extends Message, R extends Message> CompletableFuture<R> sendStart(
      WorkflowMethod<Q, R> method,
      WorkflowKey key,
      Q request,
      CallContext context,
      QueueKey queue) {
    return routeCall(method, key, request, context, List.of(queue), /* canClaimPolls= */ false)
        .thenApply(method::parseResponse);
  }

  /**
   * Serves the {@code FORWARDED_READ} {@code method}. A site in a minority uses its replica,
   * because it can be the last one. It cannot tell that something is missing.
   */
  public <Q extends Message, R extends Message> CompletableFuture<R> readDescription(
      WorkflowMethod<Q, R> method, WorkflowKey key, Q request, CallContext context) {
    if (!forwardsWrites(key, context) || !siteSelector.isInMinority(key.namespaceId())) {
      return callWorkflow(method, key, request, context);
    }
    return callWorkflow(method.withKind(CallKind.READ), key, request, context)
        .exceptionallyCompose(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              throw error.getCode() == Code.NOT_FOUND
                  ? new ApiException(
                      Code.UNAVAILABLE,
                      "This site has no lease, and its replica lacks " + key.workflowId())
                  : error;
            });
  }

  /** Returns whether this site can have relayed the caller's writes, now or before a failover. */
  boolean forwardsWrites(WorkflowKey key, CallContext context) {
    return siteSelector.forwardsWrites(key.namespaceId(), context.getHeaders());
  }

  /** Like {@link #callWorkflow}, and returns the serialized response. */
  <Q extends Message> CompletableFuture<ByteString> callWithoutParsing(
      WorkflowMethod<Q, ?> method,
      WorkflowKey key,
      Q request,
      CallContext context,
      List<QueueKey> expectedQueues) {
    return routeCall(method, key, request, context, expectedQueues, /* canClaimPolls= */ true);
  }

  private <Q extends Message> CompletableFuture<ByteString> routeCall(
      WorkflowMethod<Q, ?> method,
      WorkflowKey key,
      Q request,
      CallContext context,
      List<QueueKey> expectedQueues,
      boolean canClaimPolls) {
    NamespaceRecord namespace = siteSelector.getNamespace(key.namespaceId());
    ByteString requestBytes = context.serializeRequest(request);
    int byteCount = requestBytes.size();
    int heldBytes = byteCount + context.getHeaders().getExcessByteCount();
    Runnable endCall;
    try {
      admission.checkDeadline(method, context.getReplyTime());
      endCall =
          admission.admitCall(
              namespace, key, method, heldBytes, expectedQueues, context.isServerCall());
    } catch (ApiException refusal) {
      return admission.withholdRefusal(
          refusal, byteCount, context, runtime.getDataLoops().getFirst());
    }
    if (method.isLongPoll()) {
      context.markLongPoll();
    }
    RoutedCall call = new RoutedCall(method, key, requestBytes, context);
    Futures.handleOutcome(call.result, (reply, failure) -> endCall.run());
    boolean claimsPolls =
        canClaimPolls && matcher.canClaimPolls(key) && byteCount <= MAX_CLAIMING_REQUEST_BYTES;
    int responseBytes = HistoryTokens.estimateResponseBytes(request);
    if (responseBytes > UNRESERVED_RESPONSE_BYTES) {
      call.sendWithMemory(responseBytes);
    } else {
      List<QueueKey> queues = claimsPolls ? expectedQueues : List.of();
      Futures.logUnexpectedFailure(
          LocalRequests.runWithRequest(request, requestBytes, () -> call.sendAttempt(queues)));
    }
    return call.result.thenApply(WorkflowReply::getResponse);
  }

  /** The attempts of one call. They run one after another. */
  private final class RoutedCall {
    private final WorkflowMethod<?, ?> method;
    private final WorkflowKey key;
    private final GroupId group;
    private final CallContext context;
    private final WorkflowCall.Builder envelope;
    private final long startNanos = runtime.getClock().getMonotonicNanos();
    private final CompletableFuture<WorkflowReply> result = new CompletableFuture<>();
    private final AttemptEffects effects = new AttemptEffects();
    private Duration retryDelay = RETRY_BACKOFF.minDelay();

    RoutedCall(
        WorkflowMethod<?, ?> method, WorkflowKey key, ByteString request, CallContext context) {
      this.method = method;
      this.key = key;
      this.group = key.getGroupId(topology.getPartitionCount());
      this.context = context;
      this.envelope =
          WorkflowCall.newBuilder()
              .setNamespaceId(key.namespaceId())
              .setWorkflowId(key.workflowId())
              .setRequiresWritable(
                  method.kind() == CallKind.FORWARDED_READ && forwardsWrites(key, context))
              .setCallId(ensureRequestId(context.getServerOptions().callId()))
              .setExpectedChainToken(context.getServerOptions().expectedChainToken())
              .setProbedRefusalId(0)
              .setCheckpoint(findCheckpoint())
              .setArrivalFailoverVersion(
                  siteSelector.getNamespace(key.namespaceId()).getFailoverVersion())
              .setIsServerCall(context.isServerCall())
              .setMaxResponseBytes(method.kind().isRead() ? UNRESERVED_RESPONSE_BYTES : 0)
              .setRequest(request);
    }

    /** The result completes once the outcome of this one attempt has been handled. */
    CompletableFuture<WorkflowReply> sendAttempt(List<QueueKey> expectedQueues) {
      String site;
      try {
        site = siteSelector.selectSite(key.namespaceId(), method.kind(), context.getHeaders());
      } catch (ApiException refusal) {
        result.completeExceptionally(refusal);
        return result;
      }
      boolean isLocal = siteSelector.isLocal(site);
      List<PollClaim> claims = isLocal ? reservePolls(expectedQueues) : List.of();
      Duration waitTime = getWaitTime();
      envelope.setIsRelayed(!isLocal).setWaitMillis(waitTime.toMillis()).clearPollers();
      claims.forEach(claim -> envelope.addPollers(claim.getPoller()));
      Duration timeout = Comparators.min(waitTime.plus(ATTEMPT_TIMEOUT), context.getReplyTime());
      envelope.setTimeoutMillis(Math.max(1, timeout.toMillis()));
      ClockReading attemptTime = ClockReading.readClock(runtime.getClock());
      CompletableFuture<WorkflowReply> attempt =
          groupRouter.callLeader(site, group, method.peerMethod(), envelope.build(), timeout);
      if (!isLocal) {
        attempt = attempt.copy();
        watchRelay(site, attempt, MIN_RELAY_TIME);
      }
      return attempt.whenComplete(
          (reply, failure) -> {
            if (failure != null) {
              handleFailure(claims, ApiException.fromFailure(failure));
            } else if (reply.getWithheldResponseBytes() > 0) {
              envelope.setWithheldResponseId(reply.getWithheldResponseId());
              sendWithMemory(reply.getWithheldResponseBytes());
            } else if (reply.getRefusalId() != 0) {
              claims.forEach(PollClaim::releasePoll);
              repeatIfClientWaits(reply);
            } else if (isLocal) {
              handleLocalReply(claims, reply, attemptTime);
            } else {
              result.complete(reply);
            }
          });
    }

    private RefusalCheckpoint findCheckpoint() {
      OptionalLong minSendNanos = context.getMinSendNanos();
      return minSendNanos.isPresent() && method.kind() == CallKind.CLIENT_WRITE
          ? checkpoints.findCheckpoint(getCheckpointSource(), minSendNanos.getAsLong())
          : RefusalCheckpoint.getDefaultInstance();
    }

    private RefusalCheckpoints.Source getCheckpointSource() {
      return new RefusalCheckpoints.Source(key.namespaceId(), group.index());
    }

    /** A client that got the refusal had abandoned its earlier attempts before. */
    private void repeatIfClientWaits(WorkflowReply reply) {
      checkpoints.recordCheckpoint(
          getCheckpointSource(), envelope.getCheckpoint(), reply.getCheckpoint());
      Futures.handleOutcome(
          context.probeClient(),
          (_, failure) -> {
            if (failure == null && !context.isCancelled() && !context.getReplyTime().isZero()) {
              envelope.setProbedRefusalId(reply.getRefusalId());
              Futures.logUnexpectedFailure(sendAttempt(List.of()));
            } else {
              result.completeExceptionally(
                  new ApiException(
                      Code.UNAVAILABLE,
                      "Another attempt of this request was refused, and the client did not answer a probe."));
            }
          });
    }

    void sendWithMemory(int responseBytes) {
      // The response can exceed its estimate, or grow between the attempts.
      int byteCount = responseBytes + responseBytes / 8;
      envelope.setMaxResponseBytes(byteCount);
      Supplier<CompletableFuture<Boolean>> attempt =
          () -> sendAttempt(List.of()).handle((_, _) -> true);
      context
          .runWithResponseMemory(
              byteCount,
              () -> context.runWithReservation(responseBudget.reserveBytes(byteCount), attempt))
          .exceptionally(result::completeExceptionally);
    }

    /** Abandons an attempt at {@code site}, which can be dead, once another site has taken over. */
    private void watchRelay(String site, CompletableFuture<WorkflowReply> attempt, Duration delay) {
      getLoop()
          .schedule(
              delay,
              () -> {
                if (!siteSelector.isActiveSite(key.namespaceId(), site)) {
                  attempt.completeExceptionally(
                      new ApiException(Code.UNAVAILABLE, "Site " + site + " is no longer active."));
                } else if (!attempt.isDone()) {
                  watchRelay(site, attempt, RETRY_BACKOFF.maxDelay());
                }
              });
    }

    /** An SDK repeats a wait that ends without a result, except that of a query. */
    private Duration getWaitTime() {
      Duration waitTime = context.limitWaitTime(method.maxWait());
      // An update fails at a shorter deadline, and a repeated wait would restart that deadline.
      if (context.isServerCall()
          || method.equals(WorkflowMethods.QUERY)
          || (!method.kind().isRead()
              && context.getRemainingTime().compareTo(method.maxWait()) <= 0)) {
        return waitTime;
      }
      Duration maxWait = context.getHeaders().hasCoreClient() ? MAX_CORE_WAIT : MAX_CLIENT_WAIT;
      Duration remainingTime =
          maxWait.minusNanos(runtime.getClock().getMonotonicNanos() - startNanos);
      return Comparators.min(waitTime, Comparators.max(remainingTime, MIN_CLIENT_WAIT));
    }

    private EventLoop getLoop() {
      List<EventLoop> loops = runtime.getDataLoops();
      return loops.get(group.index() % loops.size());
    }

    private void handleLocalReply(
        List<PollClaim> claims, WorkflowReply reply, ClockReading attemptTime) {
      ClockReading replyTime = ClockReading.readClock(runtime.getClock());
      long latencyNanos = replyTime.bootTimeNanos() - attemptTime.bootTimeNanos();
      if (replyTime.getNanosSince(attemptTime) > MAX_LEASE_CHECK_AGE.toNanos()
          && !method.kind().isRead()
          && !siteSelector.holdsLease(key.namespaceId())) {
        handleFailure(
            claims, new ApiException(Code.UNAVAILABLE, "The site's lease ended during the call."));
        return;
      }
      admission.recordLatency(method, latencyNanos - reply.getConfirmationWaitNanos());
      durations.recordReply(method, key, reply, context.getElapsedNanos(), latencyNanos);
      deliverTasks(claims, reply);
      result.complete(reply);
    }

    private List<PollClaim> reservePolls(List<QueueKey> expectedQueues) {
      List<PollClaim> claims = new ArrayList<>();
      for (QueueKey queue : expectedQueues) {
        PollClaim claim = matcher.reservePoll(queue);
        if (claim != null) {
          claims.add(claim);
        }
      }
      return claims;
    }

    private static void deliverTasks(List<PollClaim> claims, WorkflowReply reply) {
      for (PollClaim claim : claims) {
        String claimId = claim.getPoller().getClaimId();
        StartedTask task =
            Runs.findFirst(reply.getTasksList(), each -> each.getClaimId().equals(claimId));
        if (task == null) {
          claim.releasePoll();
        } else {
          claim.deliverTask(task);
        }
      }
    }

    private void handleFailure(List<PollClaim> claims, ApiException attemptError) {
      ApiException error = effects.recordFailure(attemptError);
      if (error.getCode() == Code.UNAVAILABLE || error.getCode() == Code.INTERNAL) {
        claims.forEach(claim -> claim.recoverTask(key.workflowId()));
        envelope.setIsRetry(true);
      } else {
        claims.forEach(PollClaim::releasePoll);
      }
      if (!siteSelector.canRetry(key.namespaceId(), method.kind(), context.getHeaders(), error)) {
        boolean isRefusal =
            error.hasDetail(NamespaceNotActiveFailure.class)
                || error.getCode() == Code.RESOURCE_EXHAUSTED
                || (error.getCode() == Code.NOT_FOUND && canRemoveTarget());
        // A refusal would tell the client that nothing was stored, which is unknown after a retry.
        ApiException reply = siteSelector.replaceUnconfirmedRedirect(key.namespaceId(), error);
        result.completeExceptionally(
            isRefusal && envelope.getIsRetry() ? createUnavailableError(reply) : reply);
      } else if (hasTimeForRetry()) {
        getLoop().schedule(retryDelay, () -> Futures.logUnexpectedFailure(sendAttempt(List.of())));
        retryDelay = RETRY_BACKOFF.getNextDelay(retryDelay);
      } else {
        result.completeExceptionally(createUnavailableError(error));
      }
    }

    /** Returns whether a stored attempt can be the cause of a later attempt's {@code NOT_FOUND}. */
    private boolean canRemoveTarget() {
      return method.isTaskResult() || method.equals(WorkflowMethods.DELETE);
    }

    private boolean hasTimeForRetry() {
      long elapsedNanos = runtime.getClock().getMonotonicNanos() - startNanos;
      return !context.isCancelled()
          && elapsedNanos < MAX_RETRY_TIME.plus(method.maxWait()).toNanos()
          && context.getReplyTime().compareTo(retryDelay.plus(RETRY_BACKOFF.maxDelay())) > 0;
    }

    private static ApiException createUnavailableError(ApiException cause) {
      return new ApiException(Code.UNAVAILABLE, cause.getStatus().getMessage());
    }
  }
}
