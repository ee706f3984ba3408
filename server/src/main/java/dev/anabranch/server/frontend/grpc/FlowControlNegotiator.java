package dev.anabranch.server.frontend.grpc;

import dev.anabranch.cluster.runtime.MemoryBudget;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Gives each connection a {@link RequestFlowController}. grpc-java exposes the HTTP/2 handler of a
 * connection only to a protocol negotiator.
 */
final class FlowControlNegotiator implements ProtocolNegotiator {
  private final ProtocolNegotiator delegate;
  private final MemoryBudget nodeBudget;

  FlowControlNegotiator(@Nullable SslContext sslContext, MemoryBudget nodeBudget) {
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
    return delegate.newHandler(handler);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
