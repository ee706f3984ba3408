package dev.anabranch.cluster.transport.tcp;

import dev.anabranch.cluster.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the preamble of an accepted connection, then replaces itself with the frame handlers. */
final class PreambleDecoder extends ByteToMessageDecoder {
  private static final int TIMEOUT_SECONDS = 5;

  private final TcpPeerNetwork network;
  private final @Nullable SslContext tlsContext;
  private final ReadTimeoutHandler timeoutHandler = new ReadTimeoutHandler(TIMEOUT_SECONDS);

  PreambleDecoder(TcpPeerNetwork network, @Nullable SslContext tlsContext) {
    this.network = network;
    this.tlsContext = tlsContext;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(timeoutHandler);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws RefusedPeerException {
    if (input.readableBytes() < Handshake.PREAMBLE_BYTES) {
      return;
    }
    TrafficClass trafficClass = Handshake.decodePreamble(input.readSlice(Handshake.PREAMBLE_BYTES));
    if (tlsContext != null) {
      context.pipeline().addLast(tlsContext.newHandler(context.alloc()));
    }
    context
        .pipeline()
        .addLast(new PeerConnection(context.channel().eventLoop(), trafficClass, network, null));
    context.pipeline().remove(timeoutHandler).remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    network.logFailure(context.channel().remoteAddress(), cause);
    internalBuffer().skipBytes(actualReadableBytes());
    context.close();
  }
}
