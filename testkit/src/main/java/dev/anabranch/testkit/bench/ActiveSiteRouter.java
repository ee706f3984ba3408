package dev.anabranch.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends each call to a random node of the active site, which it finds with the health checks of a
 * load balancer. A call blocks while no node is active. Thread-safe.
 */
final class ActiveSiteRouter implements ClientInterceptor, AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final int FAILED_CHECKS_BEFORE_REMOVAL = 2;
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  private record Node(String address, ManagedChannel channel) {}

  private final List<Node> nodes;
  private final Set<Node> activeNodeSet = ConcurrentHashMap.newKeySet();
  private volatile List<Node> activeNodes = List.of();
  private volatile boolean toleratesStrandedStarts = true;
  private volatile boolean isClosed;

  /** {@code addresses} are the client addresses of the nodes of all sites. */
  ActiveSiteRouter(List<String> addresses, String namespace) {
    nodes = addresses.stream().map(ActiveSiteRouter::connectNode).toList();
    var request = HealthCheckRequest.newBuilder().setService("active/" + namespace).build();
    nodes.forEach(node -> Thread.startVirtualThread(() -> runHealthChecks(node, request)));
  }

  int getActiveNodeCount() {
    return activeNodes.size();
  }

  List<String> awaitActiveAddresses() {
    return awaitActiveNodes().stream().map(Node::address).toList();
  }

  /** From now on, a signal or a read for an unknown workflow fails. */
  void requireAllWorkflows() {
    toleratesStrandedStarts = false;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    List<Node> candidates = awaitActiveNodes();
    Channel channel =
        candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())).channel();
    ClientCall<Q, R> call = channel.newCall(method, options);
    return toleratesStrandedStarts && needsStartedWorkflow(method)
        ? new SiteSwitch.SignalCall<>(call)
        : call;
  }

  @Override
  public void close() {
    isClosed = true;
    nodes.forEach(node -> node.channel().shutdownNow());
  }

  /**
   * Returns an interceptor that makes a standby's refusal retryable, and delays such failures so
   * that {@link CallRetries} outlasts a failover. Its listener must run in the caller's thread.
   */
  static ClientInterceptor createBackoffInterceptor() {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new BackoffCall<>(next.newCall(method, options));
      }
    };
  }

  /** Compares names, because {@link SingleWakeUpInterceptor} replaces a call's descriptor. */
  static boolean needsStartedWorkflow(MethodDescriptor<?, ?> method) {
    String name = method.getFullMethodName();
    return name.equals(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod().getFullMethodName())
        || name.equals(
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod().getFullMethodName());
  }

  private static Node connectNode(String address) {
    return new Node(
        address,
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
            .maxInboundMessageSize(MAX_RESPONSE_BYTES)
            .directExecutor()
            .build());
  }

  private List<Node> awaitActiveNodes() {
    List<Node> current = activeNodes;
    while (current.isEmpty()) {
      if (isClosed) {
        throw Status.CANCELLED.withDescription("the router is closed").asRuntimeException();
      }
      Uninterruptibles.sleepUninterruptibly(CallRetries.RETRY_DELAY);
      current = activeNodes;
    }
    return current;
  }

  private void runHealthChecks(Node node, HealthCheckRequest request) {
    int failureCount = FAILED_CHECKS_BEFORE_REMOVAL;
    while (!isClosed) {
      failureCount = isServing(node, request) ? 0 : failureCount + 1;
      setActive(node, failureCount < FAILED_CHECKS_BEFORE_REMOVAL);
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }

  private static boolean isServing(Node node, HealthCheckRequest request) {
    try {
      var service = HealthGrpc.newBlockingStub(node.channel()).withDeadlineAfter(CHECK_TIMEOUT);
      return service.check(request).getStatus() == ServingStatus.SERVING;
    } catch (StatusRuntimeException _) {
      node.channel().resetConnectBackoff();
      return false;
    }
  }

  private synchronized void setActive(Node node, boolean isActive) {
    if (isActive ? activeNodeSet.add(node) : activeNodeSet.remove(node)) {
      activeNodes = List.copyOf(activeNodeSet);
    }
  }

  private static final class BackoffCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    BackoffCall(ClientCall<Q, R> call) {
      super(call);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onClose(Status status, Metadata trailers) {
              // gRPC reports a write to a connection that has just closed as UNKNOWN.
              if (status.getCode() != Status.Code.FAILED_PRECONDITION
                  && status.getCode() != Status.Code.UNAVAILABLE
                  && !(status.getCause() instanceof ClosedChannelException)) {
                super.onClose(status, trailers);
                return;
              }
              Uninterruptibles.sleepUninterruptibly(
                  Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS)));
              super.onClose(Status.UNAVAILABLE.withDescription(status.getDescription()), trailers);
            }
          },
          headers);
    }
  }
}
