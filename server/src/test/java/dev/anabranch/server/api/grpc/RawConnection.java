package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.NettyFutures;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;

/** An HTTP/2 connection to a local listener, for requests that no gRPC client sends. */
final class RawConnection implements AutoCloseable {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel connection;

  RawConnection(int port) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(),
                    new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
          }
        };
    connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .handler(initializer)
            .connect(InetAddress.getLoopbackAddress(), port)
            .syncUninterruptibly()
            .channel();
  }

  /**
   * Starts a call and sends {@code body}, without ending the request. Returns once the body is sent
   * or the call has ended. The result completes with the call's trailers.
   */
  CompletableFuture<Http2Headers> sendBody(String methodName, ByteBuf body) {
    CompletableFuture<Http2Headers> trailers = new CompletableFuture<>();
    var handler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object frame) {
            if (frame instanceof Http2HeadersFrame headers && headers.isEndStream()) {
              trailers.complete(headers.headers());
            }
            ReferenceCountUtil.release(frame);
          }
        };
    Channel stream =
        new Http2StreamChannelBootstrap(connection)
            .handler(handler)
            .open()
            .syncUninterruptibly()
            .getNow();
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .path("/" + methodName)
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    NettyFutures.logFailure(stream.write(new DefaultHttp2HeadersFrame(headers)));
    CompletableFuture<Void> written = new CompletableFuture<>();
    stream.writeAndFlush(new DefaultHttp2DataFrame(body)).addListener(_ -> written.complete(null));
    CompletableFuture.anyOf(written, trailers).join();
    return trailers;
  }

  /** Returns a gRPC message of {@code size} zeros without its last byte. */
  static ByteBuf createIncompleteMessage(int size) {
    return Unpooled.buffer().writeByte(0).writeInt(size).writeZero(size - 1);
  }

  @Override
  public void close() {
    connection.close().syncUninterruptibly();
    NettyFutures.logFailure(eventLoop.shutdownGracefully());
  }
}
