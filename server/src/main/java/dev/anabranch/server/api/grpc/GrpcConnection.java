package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.api.http2.Http2ServerConnection;
import dev.anabranch.server.api.http2.RequestHeaders;
import dev.anabranch.server.api.http2.ServerStream;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Assigns the streams of one client connection to gRPC methods. */
final class GrpcConnection extends Http2ServerConnection {
  private static final int MAX_HEADER_BYTES = CallHeaders.MAX_AUTHORIZATION_LENGTH + (8 << 10);

  private final Map<String, Function<GrpcConnection, GrpcStream>> callFactoriesByPath;
  private final ConnectionMemory memory;
  private final NodeClock clock;
  private final SocketAddress clientAddress;
  private final Supplier<CompletableFuture<Void>> clientProbe = this::probeClient;

  /** The client has sent no call before this time that has yet to arrive. */
  private volatile OptionalLong lastProbeNanos = OptionalLong.empty();

  private volatile boolean hasReceivedCall;
  private volatile boolean hasSentTask;

  GrpcConnection(
      Channel channel,
      Map<String, Function<GrpcConnection, GrpcStream>> callFactoriesByPath,
      ConnectionMemory memory,
      NodeClock clock) {
    super(channel, MAX_HEADER_BYTES);
    this.callFactoriesByPath = callFactoriesByPath;
    this.memory = memory;
    this.clock = clock;
    this.clientAddress = channel.remoteAddress();
  }

  ConnectionMemory getMemory() {
    return memory;
  }

  boolean hasReceivedCall() {
    return hasReceivedCall;
  }

  boolean hasSentTask() {
    return hasSentTask;
  }

  void recordTask() {
    if (!hasSentTask) {
      hasSentTask = true;
    }
  }

  @Override
  protected ServerStream createStream(RequestHeaders headers) {
    if (!hasReceivedCall) {
      hasReceivedCall = true;
    }
    return callFactoriesByPath
        .getOrDefault(headers.getValue(":path"), UnknownCall::new)
        .apply(this);
  }

  /** Call it when {@code headers} arrives. */
  CallContext createContext(RequestHeaders headers, Duration timeout) {
    CallHeaders callHeaders = CallHeaders.parseHeaders(headers::getValue);
    var context = new CallContext(clock, timeout, callHeaders, clientAddress, memory.responses());
    context.setClientProbe(clientProbe, lastProbeNanos);
    return context;
  }

  private CompletableFuture<Void> probeClient() {
    long startNanos = clock.getMonotonicNanos();
    return awaitRoundTrip().thenRun(() -> lastProbeNanos = OptionalLong.of(startNanos));
  }
}
