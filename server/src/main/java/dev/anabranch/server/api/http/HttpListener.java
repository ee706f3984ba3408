package dev.anabranch.server.api.http;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.SystemSockets;
import dev.anabranch.server.api.security.NodeSecurity;
import dev.anabranch.server.config.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves HTTP routes within the bounds of {@link HttpCapacity}.
 *
 * <p>Every route but a public one needs a credential if the node requires them, and is closed to
 * pages of other origins.
 */
public final class HttpListener implements Closeable {
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;

  private final HttpRouter router;
  private final HttpCapacity capacity;
  private final ChannelGroup channels;
  private final Channel serverChannel;

  private HttpListener(Address address, NodeSecurity security, EventLoop loop, NodeClock clock)
      throws IOException {
    InetSocketAddress socketAddress = address.resolveHost();
    SslContext tlsContext = security.createHttpContext();
    router = new HttpRouter(security, socketAddress.getAddress().isLoopbackAddress());
    capacity = new HttpCapacity(loop);
    channels = new DefaultChannelGroup(loop, /* stayClosed= */ true);
    var initializer =
        new ChannelInitializer<SocketChannel>() {
          @Override
          protected void initChannel(SocketChannel channel) {
            channels.add(channel);
            if (tlsContext != null) {
              channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
            }
            var connection =
                new HttpConnection(channel, router, capacity, new TcpProbe(channel, clock));
            channel.pipeline().addLast(HttpMessages.createDecoder(), connection);
          }
        };
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(SystemSockets.getServerChannelClass())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(initializer)
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Throwable cause = binding.cause();
      throw new IOException(
          "cannot listen for HTTP on " + address + ": " + cause.getMessage(), cause);
    }
    serverChannel = binding.channel();
    channels.add(serverChannel);
  }

  /** {@code loop} answers the health checks, so it must serve nothing but this listener. */
  public static HttpListener start(
      Address address, NodeSecurity security, EventLoop loop, NodeClock clock) throws IOException {
    return new HttpListener(address, security, loop, clock);
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /**
   * Serves {@code method} on {@code path}. A path that ends in a slash also covers the paths below
   * it that have no route of their own. The handler checks the principal's roles. A {@code GET}
   * handler must not change anything.
   */
  public void addRoute(String method, String path, HttpRoute handler) {
    router.addRoute(method, path, handler);
  }

  /** Serves {@code path} to anyone. The handler runs on the listener's loop. */
  void addPublicRoute(String path, Supplier<HttpReply> handler) {
    router.addPublicRoute(path, _ -> handler.get());
  }

  /** Serves the paths that start with {@code /segment/} to anyone. The handler gets the rest. */
  void addPublicPrefix(String segment, Function<String, HttpReply> handler) {
    router.addPublicRoute("/" + segment + "/", handler);
  }

  @Override
  public void close() {
    channels.close().awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
    capacity.close();
  }
}
