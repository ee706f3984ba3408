package dev.anabranch.server.api.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.SystemSockets;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.ClientListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ResourceLeakDetector;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves an {@link ApiDispatcher} over gRPC, with health checks and reflection. */
public final class GrpcListener implements ClientListener, AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2_000;
  private static final String LEAK_DETECTION_PROPERTY = "io.netty.leakDetection.level";

  private final HealthStatusManager health = new HealthStatusManager();
  private final List<ServiceDescriptor> services = new ArrayList<>();
  private final Set<GrpcConnection> connections = ConcurrentHashMap.newKeySet();
  private final OpenCalls openCalls = new OpenCalls(connections);
  private final Set<String> activeServiceNames = new HashSet<>();
  private final Channel serverChannel;
  private ServingStatus nodeStatus = ServingStatus.UNKNOWN;
  private volatile BooleanSupplier readinessCheck = () -> true;
  private volatile boolean isStopping;

  private GrpcListener(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      @Nullable SslContext sslContext,
      ApiDispatcher dispatcher,
      NodeClock clock,
      List<ServiceDescriptor> extraServices)
      throws IOException {
    services.add(WorkflowServiceGrpc.getServiceDescriptor());
    services.add(OperatorServiceGrpc.getServiceDescriptor());
    services.addAll(extraServices);
    setServing(false);
    var callFactories =
        ServiceCatalog.createCallFactories(dispatcher, services, this::bindHealthService);
    Supplier<ConnectionMemory> memoryFactory = ConnectionMemory.createFactory();
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            if (sslContext != null) {
              channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
            }
            addConnection(new GrpcConnection(channel, callFactories, memoryFactory.get(), clock));
          }
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(SystemSockets.getServerChannelClass())
            .childHandler(initializer)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot bind " + address, binding.cause());
    }
    serverChannel = binding.channel();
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
    return new GrpcListener(address, eventLoops, sslContext, dispatcher, clock, extraServices);
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Sets the result of health checks, for the whole server and for each service. */
  @Override
  public synchronized void setServing(boolean isServing) {
    ServingStatus status = isServing ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    if (status == nodeStatus) {
      return;
    }
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    services.forEach(service -> health.setStatus(service.getName(), status));
    activeServiceNames.forEach(name -> health.setStatus(name, status));
    nodeStatus = status;
  }

  /**
   * Makes a health call fail if {@code check} does. After a pause of the process, a call can run
   * before the next {@link #setServing}.
   */
  public void setReadinessCheck(BooleanSupplier check) {
    readinessCheck = check;
  }

  private ServerServiceDefinition bindHealthService() {
    return ServerInterceptors.intercept(
        health.getHealthService(),
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            if (!readinessCheck.getAsBoolean()) {
              setServing(false);
            }
            return next.startCall(call, headers);
          }
        });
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

  /** Spares a connection that has had no call, because its client would back off. */
  @Override
  public void closeConnections() {
    connections.stream()
        .filter(GrpcConnection::hasReceivedCall)
        .forEach(GrpcConnection::shutDownGracefully);
  }

  /** Tells clients to use another connection for new calls. Calls in progress continue. */
  public void stopAccepting() {
    if (!isStopping) {
      health.enterTerminalState();
    }
    isStopping = true;
    if (serverChannel.isOpen()) {
      serverChannel.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT_MILLIS);
    }
    connections.forEach(GrpcConnection::shutDownGracefully);
  }

  /** Completes when the open waits have ended that their SDKs would not repeat elsewhere. */
  public CompletableFuture<Void> drainOldWaits() {
    return openCalls.drainOldWaits();
  }

  @Override
  public void close() {
    close(Duration.ZERO);
  }

  /**
   * Waits briefly for calls in progress, then tells the clients of the rest to retry. Workers have
   * until {@code deliveryTimeout} from now to read the tasks that are in transit.
   */
  public void close(Duration deliveryTimeout) {
    long deliveryDeadlineNanos = System.nanoTime() + deliveryTimeout.toNanos();
    stopAccepting();
    awaitClosedConnections();
    openCalls.failCalls();
    awaitClosedConnections();
    awaitClosedConnections(
        connections.stream().filter(GrpcConnection::hasSentTask).toList(), deliveryDeadlineNanos);
    connections.forEach(GrpcConnection::closeNow);
    awaitClosedConnections();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
  private void addConnection(GrpcConnection connection) {
    connections.add(connection);
    connection.getChannel().closeFuture().addListener(_ -> connections.remove(connection));
    if (isStopping) {
      connection.shutDownGracefully();
    }
  }

  private void awaitClosedConnections() {
    awaitClosedConnections(
        connections, System.nanoTime() + MILLISECONDS.toNanos(SHUTDOWN_TIMEOUT_MILLIS));
  }

  private static void awaitClosedConnections(
      Collection<GrpcConnection> connections, long deadlineNanos) {
    for (GrpcConnection connection : connections) {
      connection
          .getChannel()
          .closeFuture()
          .awaitUninterruptibly(deadlineNanos - System.nanoTime(), NANOSECONDS);
    }
  }
}
