package dev.anabranch.testkit.link;

import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.testkit.link.NetworkConfig.Balancer;
import dev.anabranch.testkit.link.NetworkConfig.Route;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Listens on the ports of a {@link NetworkConfig} and relays connections as it specifies. */
public final class LinkEmulator implements AutoCloseable {
  private static final int CLEANUP_INTERVAL_SECONDS = 5;

  private final EventLoopGroup loops;

  /** Each list is confined to its loop. */
  private final Map<EventExecutor, List<Relay>> relaysByLoop = new HashMap<>();

  private final Map<List<String>, SharedBandwidth> bandwidthBySites = new ConcurrentHashMap<>();
  private final Set<Integer> boundPorts = new HashSet<>();
  private volatile NetworkConfig config =
      new NetworkConfig(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  public LinkEmulator(int threadCount) {
    loops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (EventExecutor loop : loops) {
      List<Relay> relays = new ArrayList<>();
      relaysByLoop.put(loop, relays);
      NettyFutures.logFailure(
          loop.scheduleAtFixedRate(
              () -> relays.removeIf(Relay::isFinished),
              0,
              CLEANUP_INTERVAL_SECONDS,
              TimeUnit.SECONDS));
    }
  }

  /** Binds the new ports of {@code newConfig}, and returns when every connection follows it. */
  public synchronized void applyConfig(NetworkConfig newConfig) throws IOException {
    config = newConfig;
    for (Route route : newConfig.routes()) {
      SharedBandwidth requestBandwidth = getBandwidth(route.source(), route.destination());
      SharedBandwidth responseBandwidth = getBandwidth(route.destination(), route.source());
      bindPort(
          route.listenAddress(),
          client -> new PeerRelay(client, route, requestBandwidth, responseBandwidth));
    }
    for (Balancer balancer : newConfig.balancers()) {
      AtomicInteger connectionCount = new AtomicInteger();
      bindPort(
          NetworkConfig.getLoopbackAddress(balancer.listenPort()),
          client ->
              new ClientRelay(client, balancer.listenPort(), connectionCount.getAndIncrement()));
    }
    relaysByLoop.forEach(
        (loop, relays) ->
            loop.submit(() -> relays.forEach(relay -> relay.applyConfig(newConfig)))
                .syncUninterruptibly());
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private SharedBandwidth getBandwidth(Endpoint sender, Endpoint receiver) {
    return bandwidthBySites.computeIfAbsent(
        List.of(sender.site(), receiver.site()), _ -> new SharedBandwidth());
  }

  private void bindPort(InetSocketAddress address, Function<Channel, Relay> relayFactory)
      throws IOException {
    int port = address.getPort();
    if (boundPorts.contains(port)) {
      return;
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    startRelay(client.eventLoop(), relayFactory.apply(client));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on port " + port, binding.cause());
    }
    boundPorts.add(port);
  }

  private void startRelay(EventLoop loop, Relay relay) {
    Objects.requireNonNull(relaysByLoop.get(loop)).add(relay);
    relay.startRelaying();
    relay.applyConfig(config);
  }
}
