package dev.anabranch.testkit.link;

import dev.anabranch.cluster.runtime.NettyFutures;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;

/** An accepted connection and its connection to a target. Confined to one event loop. */
abstract class Relay {
  protected final Channel client;
  protected final Pipe requestPipe;
  protected final Pipe responsePipe;

  /** The port of the current connection or connection attempt, or 0 before the first. */
  protected int targetPort;

  private boolean targetClosed;

  Relay(Channel client, SharedBandwidth requestBandwidth, SharedBandwidth responseBandwidth) {
    this.client = client;
    SplittableRandom random = new SplittableRandom();
    requestPipe = new Pipe(client.eventLoop(), new TcpModel(requestBandwidth, random));
    responsePipe = new Pipe(client.eventLoop(), new TcpModel(responseBandwidth, random));
  }

  /** Called on the event loop after {@link #startRelaying}, and after each change. */
  abstract void applyConfig(NetworkConfig config);

  void startRelaying() {
    requestPipe.setSender(client);
    responsePipe.setReceiver(client);
    client.pipeline().addLast(new PipeHandler(requestPipe, responsePipe));
    client
        .closeFuture()
        .addListener(
            _ -> {
              if (targetPort == 0) {
                requestPipe.discardChunks();
                targetClosed = true;
              }
            });
  }

  /** Returns whether both connections are closed. */
  final boolean isFinished() {
    return targetClosed && !client.isOpen();
  }

  /** Connects to the first of {@code addresses} that accepts, or else closes the client. */
  protected final void connectTarget(List<InetSocketAddress> addresses) {
    if (addresses.isEmpty()) {
      targetClosed = true;
      requestPipe.discardChunks();
      responsePipe.endStream();
      return;
    }
    targetPort = addresses.getFirst().getPort();
    ChannelFuture connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NioSocketChannel.class)
            .handler(new PipeHandler(responsePipe, requestPipe))
            .connect(addresses.getFirst());
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            responsePipe.setSender(connection.channel());
            requestPipe.setReceiver(connection.channel());
            connection.channel().closeFuture().addListener(_ -> targetClosed = true);
          } else {
            connectTarget(addresses.subList(1, addresses.size()));
          }
        });
  }

  /** Connects a channel to the pipe that it feeds and the pipe that feeds it. */
  private static final class PipeHandler extends ChannelInboundHandlerAdapter {
    private final Pipe outgoing;
    private final Pipe incoming;

    PipeHandler(Pipe outgoing, Pipe incoming) {
      this.outgoing = outgoing;
      this.incoming = incoming;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      outgoing.enqueueBytes((ByteBuf) message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      outgoing.deliverArrivedChunks();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        context.executor().execute(incoming::deliverArrivedChunks);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      outgoing.endStream();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      NettyFutures.logFailure(context.close());
    }
  }
}
