package dev.anabranch.server.api.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.SystemSockets;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.frontend.ClientListener;
import io.grpc.DecompressorRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Serves an {@link ApiDispatcher} over gRPC, with health checks and reflection. */
public final class GrpcListener implements ClientListener, AutoCloseable {
  /** Above the request limit, so that {@link RequestFrame} words the refusal and not grpc-java. */
  private static final int MAX_FRAME_BYTES = 8 * RequestFrame.MAX_REQUEST_BYTES;

  private static final int MAX_OTHER_HEADER_BYTES = 8 << 10;
  private static final int MAX_CALLS_PER_CONNECTION = 10_000;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2_000;
  private static final String LEAK_DETECTION_PROPERTY = "io.netty.leakDetection.level";

  private final HealthStatusManager health = new HealthStatusManager();
  private final List<ServiceDescriptor> services = new ArrayList<>();
  private final Map<SocketAddress, ConnectionProbe> probesByClient = new ConcurrentHashMap<>();
  private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final OpenCalls openCalls = new OpenCalls();
  private final EventLoopGroup eventLoops;
  private final Server server;
  private final Set<String> activeServiceNames = new HashSet<>();
  private ServingStatus nodeStatus = ServingStatus.NOT_SERVING;

  private GrpcListener(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      @Nullable SslContext sslContext,
      ApiDispatcher dispatcher,
      NodeClock clock,
      List<ServiceDescriptor> extraServices) {
    this.eventLoops = eventLoops;
    services.add(WorkflowServiceGrpc.getServiceDescriptor());
    services.add(OperatorServiceGrpc.getServiceDescriptor());
    services.addAll(extraServices);
    NettyServerBuilder builder = createBuilder(address, eventLoops, sslContext);
    for (ServiceDescriptor service : services) {
      builder.addService(bindService(service, dispatcher, clock));
    }
    server = builder.build();
    setServing(false);
  }

  /**
   * Binds {@code address}. Health checks report {@code NOT_SERVING} until {@link #setServing}.
   *
   * @param eventLoops the loops that serve the connections. They must outlive the listener.
   * @param sslContext a server context that negotiates HTTP/2, or null for plaintext
   * @param extraServices services to serve besides Temporal's workflow and operator services
   */
  public static GrpcListener start(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      @Nullable SslContext sslContext,
      ApiDispatcher dispatcher,
      NodeClock clock,
      List<ServiceDescriptor> extraServices)
      throws IOException {
    if (System.getProperty(LEAK_DETECTION_PROPERTY) == null) {
      // Sampling buffers for leaks costs 1% of a node's CPU. Set the property to debug a leak.
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
    GrpcListener listener =
        new GrpcListener(address, eventLoops, sslContext, dispatcher, clock, extraServices);
    try {
      listener.server.start();
    } catch (IOException failure) {
      listener.close();
      throw failure;
    }
    return listener;
  }

  public int getPort() {
    return server.getPort();
  }

  /** Sets the result of health checks, for the whole server and for each service. */
  @Override
  public synchronized void setServing(boolean isServing) {
    ServingStatus status = isServing ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    services.forEach(service -> health.setStatus(service.getName(), status));
    activeServiceNames.forEach(name -> health.setStatus(name, status));
    nodeStatus = status;
  }

  /** Lets the health check of the service {@code active/NAMESPACE} pass while the node serves. */
  public synchronized void setNamespaceActive(String namespace, boolean isActive) {
    String serviceName = "active/" + namespace;
    if (isActive) {
      activeServiceNames.add(serviceName);
    } else {
      activeServiceNames.remove(serviceName);
    }
    health.setStatus(serviceName, isActive ? nodeStatus : ServingStatus.NOT_SERVING);
  }

  /** The HTTP/2 handler turns a close into a GOAWAY frame, and waits for the open calls. */
  @Override
  public void closeConnections() {
    NettyFutures.logFailure(connections.close());
  }

  /** Tells clients to use another connection for new calls. Calls in progress continue. */
  public void stopAccepting() {
    health.enterTerminalState();
    server.shutdown();
  }

  /** Completes when the open waits have ended that their SDKs would not repeat elsewhere. */
  public CompletableFuture<Void> drainOldWaits() {
    return openCalls.drainOldWaits();
  }

  /** Waits briefly for calls in progress, then tells the clients of the rest to retry. */
  @Override
  public void close() {
    stopAccepting();
    try {
      server.awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, MILLISECONDS);
      openCalls.failCalls();
      server.awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, MILLISECONDS);
      server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private NettyServerBuilder createBuilder(
      InetSocketAddress address, EventLoopGroup eventLoops, @Nullable SslContext sslContext) {
    MemoryBudget receivingBudget = new MemoryBudget(ConnectionMemory.NODE_RECEIVING_BYTES);
    return NettyServerBuilder.forAddress(address)
        .protocolNegotiator(
            new FlowControlNegotiator(sslContext, receivingBudget, connections, probesByClient))
        .flowControlWindow(RequestFlowController.STREAM_WINDOW_BYTES)
        .bossEventLoopGroup(eventLoops)
        .workerEventLoopGroup(eventLoops)
        .channelType(SystemSockets.getServerChannelClass())
        .directExecutor()
        .decompressorRegistry(
            DecompressorRegistry.getDefaultInstance()
                .with(new GzipDecompressor(), /* advertised= */ true))
        .addTransportFilter(ConnectionMemory.createTransportFilter(receivingBudget))
        .addStreamTracerFactory(RequestMeter.FACTORY)
        .maxInboundMessageSize(MAX_FRAME_BYTES)
        .maxInboundMetadataSize(CallHeaders.MAX_AUTHORIZATION_LENGTH + MAX_OTHER_HEADER_BYTES)
        .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
        // SDKs ping as often as every 10 s, also with no call open.
        .permitKeepAliveTime(5, SECONDS)
        .permitKeepAliveWithoutCalls(true)
        .keepAliveTime(1, MINUTES)
        .keepAliveTimeout(10, SECONDS)
        // Reconnecting spreads clients over restarted and added nodes. The grace outlasts a poll.
        .maxConnectionAge(5, MINUTES)
        .maxConnectionAgeGrace(70, SECONDS)
        .addService(health.getHealthService())
        .addService(ProtoReflectionServiceV1.newInstance())
        .addService(ProtoReflectionService.newInstance());
  }

  @SuppressWarnings("unchecked") // Generated services have only protobuf messages.
  private ServerServiceDefinition bindService(
      ServiceDescriptor service, ApiDispatcher dispatcher, NodeClock clock) {
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getName())
            .setSchemaDescriptor(service.getSchemaDescriptor());
    List<ServerMethodDefinition<RequestFrame, ByteString>> definitions = new ArrayList<>();
    for (MethodDescriptor<?, ?> untypedMethod : service.getMethods()) {
      var method = (MethodDescriptor<Message, Message>) untypedMethod;
      MethodDescriptor<RequestFrame, ByteString> frameMethod =
          method.toBuilder(RequestFrame.MARSHALLER, ResponseStream.MARSHALLER)
              // grpc-java would buffer the request of a unary call until the client ends its
              // stream.
              .setType(MethodDescriptor.MethodType.CLIENT_STREAMING)
              .build();
      descriptor.addMethod(frameMethod);
      definitions.add(
          ServerMethodDefinition.create(
              frameMethod,
              new UnaryCallHandler<>(
                  method, dispatcher, clock, eventLoops, openCalls, probesByClient)));
    }
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(descriptor.build());
    definitions.forEach(definition::addMethod);
    return definition.build();
  }
}
