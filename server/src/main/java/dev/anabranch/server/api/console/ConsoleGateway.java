package dev.anabranch.server.api.console;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.console.ConsoleCall;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the console's API calls at any site, with the user's credential. Thread-safe. */
public final class ConsoleGateway {
  private static final MethodDescriptor<?, ?> FAILOVER_METHOD =
      AdminServiceGrpc.getFailoverNamespaceMethod();
  private static final ImmutableList<MethodDescriptor<?, ?>> METHODS =
      ImmutableList.of(
          AdminServiceGrpc.getListNamespacesMethod(),
          AdminServiceGrpc.getDescribeNamespaceMethod(),
          AdminServiceGrpc.getDescribeBranchesMethod(),
          AdminServiceGrpc.getReadBranchMethod(),
          AdminServiceGrpc.getListRollbacksMethod(),
          AdminServiceGrpc.getListRepeatedStepsMethod(),
          AdminServiceGrpc.getListTaskQueuesMethod(),
          NodeServiceGrpc.getListNodesMethod(),
          WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(),
          WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
          WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
          WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
          FAILOVER_METHOD);
  private static final PeerMethod<ConsoleCall, BytesValue> RELAY =
      new PeerMethod<>(
          "console.Relay", TrafficClass.DATA, ConsoleCall.parser(), BytesValue.parser());
  private static final PeerMethod<Empty, Empty> PROBE =
      new PeerMethod<>("console.Probe", TrafficClass.DATA, Empty.parser(), Empty.parser());
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RELAY_MARGIN = Duration.ofSeconds(1);

  record NodeProbe(String name, boolean answers) {}

  private final NodeClock clock;
  private final Transport transport;
  private final Topology topology;
  private final ApiDispatcher api;

  public ConsoleGateway(
      NodeClock clock, Transport transport, Topology topology, ApiDispatcher api) {
    this.clock = clock;
    this.transport = transport;
    this.topology = topology;
    this.api = api;
    transport.register(RELAY, (_, call) -> serveCall(call));
    transport.register(PROBE, (_, request) -> CompletableFuture.completedFuture(request));
  }

  /** Returns the method that the console calls {@code name}, or throws {@code NOT_FOUND}. */
  @SuppressWarnings("unchecked") // Generated services have only protobuf messages.
  static MethodDescriptor<Message, Message> getMethod(String name) {
    return (MethodDescriptor<Message, Message>)
        METHODS.stream()
            .filter(method -> name.equals(method.getBareMethodName()))
            .findFirst()
            .orElseThrow(
                () -> new ApiException(Code.NOT_FOUND, "the console has no method " + name));
  }

  /** Returns which nodes of {@code site} answer. Unlike the site's own list, it needs no quorum. */
  CompletableFuture<List<NodeProbe>> probeNodes(String site) {
    requireSite(site);
    return Futures.collectAll(topology.getNodes(site).stream().map(this::probeNode).toList());
  }

  /** A node of an earlier release answers that it does not know the method. */
  private CompletableFuture<NodeProbe> probeNode(NodeId node) {
    return transport
        .call(node, PROBE, Empty.getDefaultInstance(), PROBE_TIMEOUT)
        .handle(
            (_, failure) ->
                new NodeProbe(
                    node.name(),
                    failure == null
                        || ApiException.fromFailure(failure).getCode() == Code.UNIMPLEMENTED));
  }

  private void requireSite(String site) {
    if (!topology.getSites().contains(site)) {
      throw new ApiException(Code.NOT_FOUND, "unknown site " + site);
    }
  }

  /** Returns the serialized response. */
  CompletableFuture<BytesValue> callSite(String site, ConsoleCall call) {
    requireSite(site);
    NodeId localNode = topology.getLocalNode();
    CompletableFuture<NodeId> relayNode =
        site.equals(localNode.site())
            ? CompletableFuture.completedFuture(localNode)
            : findAnsweringNode(site);
    return relayNode.thenCompose(
        node -> transport.call(node, RELAY, call, getTimeout(call).plus(RELAY_MARGIN)));
  }

  /** Returns the first node to answer a probe. A paused node would accept a call and hold it. */
  private CompletableFuture<NodeId> findAnsweringNode(String site) {
    CompletableFuture<NodeId> firstNode = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> probes =
        topology.getNodes(site).stream()
            .map(
                node ->
                    probeNode(node).thenApply(probe -> probe.answers() && firstNode.complete(node)))
            .toList();
    Futures.logUnexpectedFailure(
        Futures.collectAll(probes)
            .thenRun(
                () ->
                    firstNode.completeExceptionally(
                        new ApiException(
                            Code.UNAVAILABLE, "no node of site " + site + " is reachable"))));
    return firstNode;
  }

  private CompletableFuture<BytesValue> serveCall(ConsoleCall call) {
    MethodDescriptor<Message, Message> method = getMethod(call.getMethod());
    CallContext context =
        new CallContext(
            clock,
            getTimeout(call),
            new CallHeaders("anabranch-console", false, call.getAuthorization(), false));
    Message request = method.parseRequest(call.getRequest().newInput());
    return api.callSerialized(method, request, call.getRequest(), context)
        .thenApply(BytesValue::of);
  }

  private static Duration getTimeout(ConsoleCall call) {
    return call.getMethod().equals(FAILOVER_METHOD.getBareMethodName())
        ? FAILOVER_TIMEOUT
        : READ_TIMEOUT;
  }
}
