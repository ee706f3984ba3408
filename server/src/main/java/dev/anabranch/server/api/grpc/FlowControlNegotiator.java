package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.MemoryBudget;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.netty.channel.ChannelHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.net.SocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each connection a {@link RequestFlowController} and a {@link ConnectionProbe}. grpc-java
 * exposes the HTTP/2 handler of a connection only to a protocol negotiator.
 */
final class FlowControlNegotiator implements ProtocolNegotiator {
  private final ProtocolNegotiator delegate;
  private final MemoryBudget nodeBudget;
  private final ChannelGroup connections;
  private final Map<SocketAddress, ConnectionProbe> probesByClient;

  /**
   * Each connection is added to {@code connections} and {@code probesByClient} at its first call.
   */
  FlowControlNegotiator(
      @Nullable SslContext sslContext,
      MemoryBudget nodeBudget,
      ChannelGroup connections,
      Map<SocketAddress, ConnectionProbe> probesByClient) {
    this.probesByClient = probesByClient;
    this.connections = connections;
    this.nodeBudget = nodeBudget;
    this.delegate =
        sslContext == null
            ? InternalProtocolNegotiators.serverPlaintext()
            : InternalProtocolNegotiators.serverTls(sslContext);
  }

  @Override
  public AsciiString scheme() {
    return delegate.scheme();
  }

  @Override
  public ChannelHandler newHandler(GrpcHttp2ConnectionHandler handler) {
    RequestFlowController.installController(handler, nodeBudget);
    // A connection that is closed before its first call would make its client back off.
    handler
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              private boolean isAdded;

              @Override
              public void onStreamActive(Http2Stream stream) {
                if (!isAdded) {
                  isAdded = true;
                  addConnection(handler);
                }
              }
            });
    return delegate.newHandler(handler);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private void addConnection(GrpcHttp2ConnectionHandler handler) {
    var channel = handler.encoder().flowController().channelHandlerContext().channel();
    connections.add(channel);
    SocketAddress clientAddress = channel.remoteAddress();
    ConnectionProbe probe = ConnectionProbe.installProbe(handler);
    probesByClient.put(clientAddress, probe);
    channel.closeFuture().addListener(_ -> probesByClient.remove(clientAddress, probe));
  }
}
