package dev.anabranch.cluster.transport.tcp;

import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.cluster.transport.tcp.Handshake.Preamble;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the preamble of an accepted connection, then moves the connection to the loop that the
 * preamble selects and installs the frame handlers there.
 */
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
    Preamble preamble = Handshake.decodePreamble(input.readSlice(Handshake.PREAMBLE_BYTES));
    byte[] followingBytes = new byte[input.readableBytes()];
    input.readBytes(followingBytes);
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    context.pipeline().remove(timeoutHandler).remove(this);
    EventLoop loop = network.selectLoop(preamble.trafficClass(), preamble.stripeIndex());
    channel
        .deregister()
        .addListener(
            _ ->
                loop.register(channel)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                    .addListener(_ -> resumeReading(channel, preamble, followingBytes)));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    network.logFailure(context.channel().remoteAddress(), cause);
    internalBuffer().skipBytes(actualReadableBytes());
    NettyFutures.logFailure(context.close());
  }

  private void resumeReading(Channel channel, Preamble preamble, byte[] followingBytes) {
    if (!channel.isActive()) {
      return;
    }
    if (tlsContext != null) {
      channel.pipeline().addLast(network.createTlsHandler(tlsContext, channel));
    }
    channel
        .pipeline()
        .addLast(new PeerConnection(channel.eventLoop(), preamble.trafficClass(), network, null))
        .fireChannelRead(Unpooled.wrappedBuffer(followingBytes))
        .fireChannelReadComplete();
    channel.config().setAutoRead(true);
  }
}
