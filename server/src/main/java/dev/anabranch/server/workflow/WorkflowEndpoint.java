package dev.anabranch.server.workflow;

import com.google.protobuf.Message;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.MessageElements;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.matching.Matcher;
import dev.anabranch.server.matching.MatchingMethods;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.WriteLease;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Serves workflow calls and task starts on every partition that this node leads. */
public final class WorkflowEndpoint {
  /** Each node bounds its own clients' requests, but all nodes can call the same leader. */
  private static final long MAX_LARGE_REQUEST_BYTES = 48 << 20;

  private static final int MAX_SMALL_REQUEST_BYTES = 8 << 10;

  private final AtomicLong largeRequestBytes = new AtomicLong();
  private final AtomicLong largeLongPollBytes = new AtomicLong();
  private final LeaderEndpoint<WorkflowLeader> endpoint;
  private final LagWindowErrors lagWindowErrors;
  private final BranchVerifier branchVerifier;
  private final StoredRequests storedRequests;

  public WorkflowEndpoint(
      PartitionHost partitionHost,
      Matcher matcher,
      NamespaceDirectory directory,
      NodeRuntime runtime,
      GroupRouter groupRouter,
      Topology topology) {
    branchVerifier = new BranchVerifier(groupRouter, directory);
    storedRequests = new StoredRequests(topology.getLocalNode().site(), directory);
    lagWindowErrors = new LagWindowErrors(directory, runtime.getClock());
    WorkerCachePolicy cachePolicy = new WorkerCachePolicy(directory);
    AtomicInteger waitingPartitionCount = new AtomicInteger();
    runtime
        .getMeterRegistry()
        .gauge("anabranch.multisite.waiting.partitions", waitingPartitionCount);
    var gateServices =
        new AncestorGate.NodeServices(topology, groupRouter, directory, runtime.getClock());
    endpoint =
        partitionHost.attachService(
            partition ->
                WorkflowLeader.attachTo(
                    partition,
                    matcher,
                    cachePolicy,
                    directory,
                    runtime,
                    waitingPartitionCount,
                    gateServices));
    endpoint.register(MatchingMethods.START_TASK, MatchingHandlers::startTask);
    endpoint.register(MatchingMethods.FIND_TASK, MatchingHandlers::findTask);
    endpoint.register(MatchingMethods.RELEASE_TASK, MatchingHandlers::releaseTask);
    endpoint.register(BranchVerifier.VERIFY_BRANCH, BranchVerifier::verifyBranch);
    endpoint.register(
        ChildCheck.METHOD,
        (leader, request) -> new ChildCheck(leader.partition(), request).checkChild());
    endpoint.register(
        StrandedStartCheck.METHOD,
        (leader, request) -> StrandedStartCheck.checkStart(leader.partition(), request));
    ExecutionHandlers.registerHandlers(this);
    WorkflowTaskHandlers.registerHandlers(this);
    ActivityHandlers.registerHandlers(this);
    register(WorkflowMethods.QUERY, (call, request) -> call.getQueries().runQuery(call, request));
    register(
        WorkflowMethods.COMPLETE_QUERY,
        (call, request) -> call.getQueries().completeQueryTask(call, request));
  }

  /** Serves the checks of the workflows that a schedule started under format version 1. */
  public void registerScheduleCheck(ChildModeReader reader) {
    endpoint.register(
        ChildCheck.SCHEDULE_METHOD,
        (leader, request) -> new ChildCheck(leader.partition(), request).checkChild(reader));
  }

  /** Serves {@code method}. The handler runs on the partition's loop. Call it before the start. */
  public <Q extends Message, R extends Message> void register(
      WorkflowMethod<Q, R> method, BiFunction<LeaderCall, Q, CompletableFuture<R>> handler) {
    endpoint.register(
        method.peerMethod(),
        (leader, envelope) -> {
          LeaderCall call = new LeaderCall(leader, envelope);
          CompletableFuture<R> response =
              admitCall(call, method, envelope, () -> serveCall(call, method, envelope, handler));
          if (!method.isTaskResult()) {
            response =
                response.exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            lagWindowErrors.addLagWindow(call, failure)));
          }
          return response.thenCompose(call::buildReply).exceptionallyCompose(call::handleFailure);
        });
  }

  private <R> CompletableFuture<R> admitCall(
      LeaderCall call,
      WorkflowMethod<?, ?> method,
      WorkflowCall envelope,
      Supplier<CompletableFuture<R>> handler) {
    long elementCount =
        MessageElements.countRequestElements(method.requestParser(), envelope.getRequest());
    long requestBytes =
        envelope.getRequest().size() + elementCount * MessageElements.HEAP_BYTES_PER_ELEMENT;
    boolean isLarge = requestBytes > MAX_SMALL_REQUEST_BYTES;
    AtomicLong totalBytes = method.isLongPoll() ? largeLongPollBytes : largeRequestBytes;
    if (isLarge) {
      Errors.requireBelowLimit(
          "bytes of requests at this node's partitions", totalBytes.get(), MAX_LARGE_REQUEST_BYTES);
    }
    CompletableFuture<R> response =
        call.getPartition()
            .getLoadQueue()
            .submitCall(
                call.getKey(),
                method.kind() == CallKind.CLIENT_WRITE,
                envelope.getTimeoutMillis(),
                handler);
    if (isLarge) {
      totalBytes.addAndGet(requestBytes);
      Futures.handleOutcome(response, (_, _) -> totalBytes.addAndGet(-requestBytes));
    }
    return response;
  }

  private <Q extends Message, R extends Message> CompletableFuture<R> serveCall(
      LeaderCall call,
      WorkflowMethod<Q, R> method,
      WorkflowCall envelope,
      BiFunction<LeaderCall, Q, CompletableFuture<R>> handler) {
    Q request = method.parseRequest(envelope);
    WriteLease lease = call.getPartition().getWriteLease();
    Supplier<CompletableFuture<R>> operation =
        () ->
            envelope.getRequiresWritable()
                ? lease
                    .awaitWritable(envelope.getNamespaceId())
                    .thenCompose(_ -> handler.apply(call, request))
                : handler.apply(call, request);
    CompletableFuture<R> response =
        method.kind() == CallKind.CLIENT_WRITE
            ? call.runWrite(request, operation)
                .exceptionallyCompose(
                    failure -> storedRequests.checkRefusal(call, request, failure))
                .exceptionallyCompose(
                    failure ->
                        new StrandedRequest(call, request, lagWindowErrors).checkRefusal(failure))
            : operation.get();
    if (request instanceof PollWorkflowExecutionUpdateRequest) {
      response =
          response.exceptionallyCompose(
              failure -> new StrandedRequest(call, request, lagWindowErrors).checkPoll(failure));
    }
    return response.thenCompose(result -> branchVerifier.verifyResponse(call, result));
  }

  LagWindowErrors getLagWindowErrors() {
    return lagWindowErrors;
  }
}
