package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.MessageElements;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.MatchingMethods;
import dev.anabranch.server.leader.orphan.AncestorClient;
import dev.anabranch.server.leader.request.RequestDurability;
import dev.anabranch.server.leader.request.RequestPolicy;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.metrics.CallTimer;
import dev.anabranch.server.partition.metrics.PhaseMetrics;
import dev.anabranch.server.partition.metrics.StepPhase;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves workflow calls and task starts on every partition that this node leads. */
public final class WorkflowEndpoint {
  /** Each node bounds its own clients' requests, but all nodes can call the same leader. */
  private static final long MAX_LARGE_REQUEST_BYTES = 48 << 20;

  private static final int MAX_SMALL_REQUEST_BYTES = 8 << 10;

  private final NamespaceShares largeRequestBytes = createByteShares();
  private final NamespaceShares largeLongPollBytes = createByteShares();
  private final LeaderEndpoint<WorkflowLeader> endpoint;
  private final NodeClock clock;
  private final PhaseMetrics phases;
  private final BranchVerifier branchVerifier;
  private final StoredRequests storedRequests;
  private final WithheldResponses withheldResponses;

  public WorkflowEndpoint(
      PartitionHost partitionHost,
      Matcher matcher,
      NamespaceDirectory directory,
      NodeRuntime runtime,
      GroupRouter groupRouter,
      Topology topology) {
    branchVerifier = new BranchVerifier(groupRouter, directory);
    storedRequests = new StoredRequests(topology.getLocalNode().site(), directory);
    withheldResponses = new WithheldResponses(runtime);
    clock = runtime.getClock();
    phases = new PhaseMetrics(runtime.getMeterRegistry());
    WorkerCachePolicy cachePolicy = new WorkerCachePolicy(directory);
    var ancestors = new AncestorClient(topology, groupRouter, directory);
    AtomicInteger waitingPartitionCount = new AtomicInteger();
    runtime
        .getMeterRegistry()
        .gauge("anabranch.multisite.waiting.partitions", waitingPartitionCount);
    var unusedPermits = new TaskHistoryReads.UnusedPermits(clock.getMonotonicNanos());
    endpoint =
        partitionHost.attachService(
            partition ->
                WorkflowLeader.attachTo(
                    partition,
                    matcher,
                    cachePolicy,
                    directory,
                    runtime,
                    ancestors,
                    topology,
                    waitingPartitionCount,
                    unusedPermits));
    endpoint.register(MatchingMethods.START_TASK, MatchingHandlers::startTask);
    endpoint.register(MatchingMethods.FIND_TASK, MatchingHandlers::findTask);
    endpoint.register(MatchingMethods.RELEASE_TASK, MatchingHandlers::releaseTask);
    endpoint.register(
        MatchingMethods.SYNC_SLOTS, (leader, request) -> leader.slots().syncSlots(request));
    endpoint.register(BranchVerifier.VERIFY_BRANCH, BranchVerifier::verifyBranch);
    ExecutionHandlers.registerHandlers(this);
    WorkflowTaskHandlers.registerHandlers(this);
    ActivityHandlers.registerHandlers(this);
    register(WorkflowMethods.QUERY, (call, request) -> call.getQueries().runQuery(call, request));
    register(
        WorkflowMethods.COMPLETE_QUERY,
        (call, request) -> call.getQueries().completeQueryTask(call, request));
  }

  /** Serves {@code method}. The handler runs on the partition's loop. Call it before the start. */
  public <Q extends Message, R extends Message> void register(
      WorkflowMethod<Q, R> method, BiFunction<LeaderCall, Q, CompletableFuture<R>> handler) {
    endpoint.registerFactory(
        method.peerMethod(),
        envelope -> {
          Message localRequest = LocalRequests.findRequest(envelope.getRequest());
          CallTimer timer = new CallTimer(clock);
          return leader -> {
            timer.endPhase(StepPhase.LOOP_QUEUE);
            requireWaitingCaller(method, envelope, timer);
            WorkflowReply retained = withheldResponses.takeReply(envelope.getWithheldResponseId());
            if (retained != null) {
              return CompletableFuture.completedFuture(retained);
            }
            return admitCall(
                leader,
                method,
                envelope,
                () -> serveCall(leader, method, envelope, localRequest, handler, timer));
          };
        });
  }

  /** Drops a call that has expired in the loop's queue. A task's result still ends work. */
  private static void requireWaitingCaller(
      WorkflowMethod<?, ?> method, WorkflowCall envelope, CallTimer timer) {
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(timer.getTotalNanos());
    long timeoutMillis = envelope.getTimeoutMillis();
    if (timeoutMillis > 0 && waitMillis > timeoutMillis && !method.isTaskResult()) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The call waited %d ms for its event loop, and its timeout is %d ms."
              .formatted(waitMillis, timeoutMillis));
    }
  }

  private static NamespaceShares createByteShares() {
    return new NamespaceShares(
        "bytes of requests of this namespace at this node's partitions",
        NamespaceShares.toCapacity(MAX_LARGE_REQUEST_BYTES));
  }

  private CompletableFuture<WorkflowReply> admitCall(
      WorkflowLeader leader,
      WorkflowMethod<?, ?> method,
      WorkflowCall envelope,
      Supplier<CompletableFuture<WorkflowReply>> handler) {
    long elementCount =
        MessageElements.countRequestElements(method.requestParser(), envelope.getRequest());
    long requestBytes =
        envelope.getRequest().size() + elementCount * MessageElements.HEAP_BYTES_PER_ELEMENT;
    boolean isLarge = requestBytes > MAX_SMALL_REQUEST_BYTES;
    NamespaceShares.Account heldBytes =
        (method.isLongPoll() ? largeLongPollBytes : largeRequestBytes)
            .getAccount(envelope.getNamespaceId());
    if (isLarge) {
      heldBytes.requireCapacity();
    }
    CompletableFuture<WorkflowReply> response =
        leader
            .partition()
            .getLoadQueue()
            .submitCall(
                new WorkflowKey(envelope.getNamespaceId(), envelope.getWorkflowId()),
                method.kind() == CallKind.CLIENT_WRITE,
                envelope.getTimeoutMillis(),
                handler);
    if (isLarge) {
      heldBytes.addAmount(requestBytes);
      Futures.handleOutcome(response, (_, _) -> heldBytes.addAmount(-requestBytes));
    }
    return response;
  }

  private <Q extends Message, R extends Message> CompletableFuture<WorkflowReply> serveCall(
      WorkflowLeader leader,
      WorkflowMethod<Q, R> method,
      WorkflowCall envelope,
      @Nullable Message localRequest,
      BiFunction<LeaderCall, Q, CompletableFuture<R>> handler,
      CallTimer timer) {
    timer.endPhase(StepPhase.LOAD);
    Q request = method.parseRequest(envelope, localRequest);
    RequestPolicy policy = method.policySelector().apply(request);
    boolean canTargetBeStranded = policy.canTargetBeStranded();
    boolean isWrite = method.kind() == CallKind.CLIENT_WRITE;
    if (isWrite && envelope.getIsServerCall()) {
      // A job records the reply, and never repeats the call.
      policy = policy.withDurability(RequestDurability.CONFIRMED);
    }
    LeaderCall call = new LeaderCall(leader, method, envelope, policy, clock, timer);
    Supplier<CompletableFuture<R>> handlerCall =
        () -> returnFailureToLoop(leader, handler.apply(call, request));
    Supplier<CompletableFuture<R>> operation =
        () ->
            envelope.getRequiresWritable()
                ? leader
                    .partition()
                    .getWriteLease()
                    .awaitWritable(envelope.getNamespaceId())
                    .thenCompose(_ -> handlerCall.get())
                : handlerCall.get();
    CompletableFuture<R> response;
    if (isWrite) {
      response =
          call.serveWrite(request, operation, () -> method.parseResponse(ByteString.EMPTY))
              .exceptionallyCompose(failure -> storedRequests.checkRefusal(call, request, failure));
    } else if (policy.durability() == RequestDurability.CONFIRMED) {
      response = call.serveConfirmedRead(operation);
    } else if (method.isTaskResult()) {
      response = operation.get();
    } else {
      response =
          operation
              .get()
              .exceptionallyCompose(
                  failure ->
                      canTargetBeStranded
                          ? LagWindowErrors.explainReadFailure(call, failure)
                          : CompletableFuture.failedFuture(failure))
              .thenCompose(result -> branchVerifier.verifyResponse(call, result));
    }
    if (method.awaitsUpdate()) {
      leader.awaitedTasks().addWait(call.getKey(), response);
    }
    CompletableFuture<WorkflowReply> reply =
        response.thenCompose(result -> call.buildReply(result, withheldResponses));
    if (isStepRequest(request)) {
      reply = reply.thenApply(built -> recordPhases(method, timer, built));
    }
    return isWrite ? reply.exceptionallyCompose(call::handleFailure) : reply;
  }

  /** A handler that calls another partition fails in the thread that receives the error. */
  private static <R> CompletableFuture<R> returnFailureToLoop(
      WorkflowLeader leader, CompletableFuture<R> result) {
    EventLoop loop = leader.partition().getSession().getLoop();
    return result.exceptionallyCompose(
        failure ->
            loop.isCurrent()
                ? CompletableFuture.failedFuture(failure)
                : Futures.callOnLoop(loop, () -> CompletableFuture.failedFuture(failure)));
  }

  private static boolean isStepRequest(Message request) {
    return request instanceof SignalWorkflowExecutionRequest
        || request instanceof RespondWorkflowTaskCompletedRequest
        || request instanceof RespondActivityTaskCompletedRequest
        || (request instanceof GetWorkflowExecutionHistoryRequest read && !read.getWaitNewEvent());
  }

  private WorkflowReply recordPhases(
      WorkflowMethod<?, ?> method, CallTimer timer, WorkflowReply reply) {
    timer.endPhase(StepPhase.HISTORY_READ);
    phases.recordLeaderCall(method.getBareName(), timer);
    return reply.toBuilder().setLeaderNanos(timer.getTotalNanos()).build();
  }
}
