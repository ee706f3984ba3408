package dev.anabranch.cluster.transport.tcp;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.NettyFutures;
import dev.anabranch.cluster.runtime.SystemSockets;
import dev.anabranch.cluster.runtime.ThreadedRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerAdmission;
import dev.anabranch.cluster.transport.PeerNetwork;
import dev.anabranch.cluster.transport.TrafficClass;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link PeerNetwork}. Connections open on first use. Frames of one traffic class
 * and stripe stay in order while their connection lasts. Only data frames use the sender's stripe;
 * replication frames take turns on several connections, and the other classes have one.
 */
public final class TcpPeerNetwork implements PeerNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(TcpPeerNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int CLOSE_TIMEOUT_MILLIS = 1_000;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private final TcpOptions options;
  private final Handshake handshake;
  private final PeerLoops loops;
  private final Executor handshakeExecutor;

  /** A blocked lookup would keep the carrier of a virtual thread from the dials of other peers. */
  private final Executor resolverExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("peer-dial-", 0).daemon().factory());

  private final ChannelGroup channels =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  private final Map<NodeId, String> configuredAddresses;
  private final Map<NodeId, String> learnedAddresses = new ConcurrentHashMap<>();
  private final Map<LinkKey, PeerLink> links = new ConcurrentHashMap<>();
  private final Map<NodeId, AtomicInteger> replicationFrameCounts = new ConcurrentHashMap<>();
  private final Map<TrafficClass, TrafficMeters> meters = new EnumMap<>(TrafficClass.class);
  private final RateLimiter warningLimiter = RateLimiter.create(1);
  private final Channel serverChannel;
  private volatile @Nullable Receiver receiver;
  private volatile boolean isClosed;

  /**
   * Binds the listen address. Connections are accepted from {@link #start} on.
   *
   * @param transferThreadCount the threads for replication and state transfers
   */
  public TcpPeerNetwork(TcpOptions options, ThreadedRuntime runtime, int transferThreadCount)
      throws IOException {
    this.options = options;
    configuredAddresses = new ConcurrentHashMap<>(options.peerAddresses());
    this.handshake = new Handshake(options);
    this.loops = new PeerLoops(runtime, transferThreadCount);
    this.handshakeExecutor = runtime.getBackgroundExecutor();
    for (TrafficClass trafficClass : TrafficClass.values()) {
      meters.put(
          trafficClass, TrafficMeters.registerMeters(runtime.getMeterRegistry(), trafficClass));
    }
    ChannelFuture binding =
        createServerBootstrap().bind(options.listenAddress()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on "
              + options.listenAddress()
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    this.serverChannel = binding.channel();
    channels.add(serverChannel);
  }

  /** Serves this node's end of its forwarding stripes on {@code clientLoops}. */
  public void setClientLoops(EventLoopGroup clientLoops) {
    loops.setClientLoops(clientLoops);
  }

  public InetSocketAddress getListenAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  @Override
  public void start(Receiver frameReceiver) {
    receiver = frameReceiver;
    serverChannel.config().setAutoRead(true);
  }

  @Override
  public boolean send(NodeId target, TrafficClass trafficClass, int stripeIndex, ByteString frame) {
    checkArgument(
        !frame.isEmpty() && frame.size() <= MAX_FRAME_BYTES,
        "frame size %s is out of range",
        frame.size());
    try {
      if (receiver != null
          && !isClosed
          && getLink(target, trafficClass, selectStripe(target, trafficClass, stripeIndex))
              .sendFrame(frame)) {
        return true;
      }
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a frame to {} after the network was closed", target);
    }
    getMeters(trafficClass).droppedFrames().increment();
    return false;
  }

  @Override
  public void learnAddress(NodeId peer, String address) {
    String previous = learnedAddresses.put(peer, address);
    // Any other configured address, such as a proxy's, is a route that the peer does not know.
    if (previous != null && !previous.equals(address)) {
      configuredAddresses.remove(peer, previous);
    }
  }

  @Override
  public void requireFormatVersion(IntSupplier formatVersion) {
    handshake.setDeploymentFormat(formatVersion);
  }

  @Override
  public void requireAdmission(PeerAdmission admission) {
    handshake.setAdmission(admission);
  }

  @Override
  public void close() {
    isClosed = true;
    channels.close().awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS);
  }

  Handshake getHandshake() {
    return handshake;
  }

  Receiver getReceiver() {
    return requireNonNull(receiver);
  }

  PeerLink getLink(NodeId peer, TrafficClass trafficClass, int stripeIndex) {
    LinkKey key = new LinkKey(peer, trafficClass, stripeIndex);
    PeerLink link = links.get(key);
    return link != null
        ? link
        : links.computeIfAbsent(key, _ -> new PeerLink(peer, trafficClass, stripeIndex, this));
  }

  EventLoop selectLoop(TrafficClass trafficClass, int stripeIndex) {
    return loops.selectLoop(trafficClass, stripeIndex);
  }

  /** The signatures of a handshake take milliseconds, so they are computed off the loop. */
  SslHandler createTlsHandler(SslContext context, Channel channel) {
    return context.newHandler(channel.alloc(), handshakeExecutor);
  }

  void deliverFrame(PeerLink link, ByteString frame) {
    TrafficClass trafficClass = link.getTrafficClass();
    getMeters(trafficClass).receivedBytes().increment(Integer.BYTES + frame.size());
    getReceiver().receiveFrame(link.getPeer(), trafficClass, link.getStripeIndex(), frame);
  }

  void countSentBytes(TrafficClass trafficClass, int byteCount) {
    getMeters(trafficClass).sentBytes().increment(byteCount);
  }

  /** Returns a connection that is being dialed, or null if the peer's address is unknown. */
  @Nullable PeerConnection dialPeer(PeerLink link) {
    String address =
        configuredAddresses.getOrDefault(link.getPeer(), learnedAddresses.get(link.getPeer()));
    if (address == null) {
      return null;
    }
    EventLoop loop = loops.selectDialingLoop(link.getTrafficClass(), link.getStripeIndex());
    PeerConnection connection = new PeerConnection(loop, link.getTrafficClass(), this, link);
    // Name resolution blocks, so it runs neither on the sender's loop nor on Netty's.
    resolverExecutor.execute(
        () -> {
          SocketAddress resolved = resolveAddress(address);
          if (!loop.isShuttingDown()) {
            createBootstrap(loop)
                .connect(resolved)
                .addListener((ChannelFuture attempt) -> finishDial(attempt, link, connection));
          }
        });
    return connection;
  }

  /** A refusal needs an operator. A lost connection is routine, and liveness reports its effect. */
  void logFailure(Object peer, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    if (cause instanceof RefusedPeerException || cause instanceof SSLException) {
      if (warningLimiter.tryAcquire()) {
        LOG.warn("Connection with {} refused: {}", peer, cause.getMessage());
      }
    } else if (cause instanceof IOException || cause instanceof ReadTimeoutException || isClosed) {
      LOG.debug("Connection with {} ended: {}", peer, cause.toString());
    } else {
      LOG.error("Connection with {} failed", peer, cause);
    }
  }

  private int selectStripe(NodeId target, TrafficClass trafficClass, int requestedIndex) {
    return switch (trafficClass) {
      case CONTROL, BULK -> 0;
      case DATA -> requestedIndex % Handshake.MAX_STRIPES;
      case REPLICATION -> selectReplicationStripe(target);
    };
  }

  private int selectReplicationStripe(NodeId target) {
    int frameIndex =
        replicationFrameCounts.computeIfAbsent(target, _ -> new AtomicInteger()).getAndIncrement();
    return Math.floorMod(frameIndex, options.replicationConnections());
  }

  private static SocketAddress resolveAddress(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  private void finishDial(ChannelFuture attempt, PeerLink link, PeerConnection connection) {
    if (!attempt.isSuccess()) {
      connection.closeConnection(attempt.cause());
      return;
    }
    Channel channel = attempt.channel();
    NettyFutures.logFailure(
        channel.write(Handshake.encodePreamble(link.getTrafficClass(), link.getStripeIndex())));
    if (options.tls() != null) {
      channel.pipeline().addLast(createTlsHandler(options.tls().clientContext(), channel));
    }
    channel.pipeline().addLast(connection);
    channels.add(channel);
  }

  private Bootstrap createBootstrap(EventLoop loop) {
    return new Bootstrap()
        .group(loop)
        .channel(SystemSockets.getChannelClass())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
        .handler(new ChannelInboundHandlerAdapter());
  }

  private ServerBootstrap createServerBootstrap() {
    SslContext tlsContext = options.tls() == null ? null : options.tls().serverContext();
    return new ServerBootstrap()
        .group(loops.getAcceptLoops())
        .channel(SystemSockets.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.AUTO_READ, false)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new PreambleDecoder(TcpPeerNetwork.this, tlsContext));
                channels.add(channel);
              }
            });
  }

  private TrafficMeters getMeters(TrafficClass trafficClass) {
    return requireNonNull(meters.get(trafficClass));
  }

  private record LinkKey(NodeId peer, TrafficClass trafficClass, int stripeIndex) {}

  private record TrafficMeters(Counter sentBytes, Counter receivedBytes, Counter droppedFrames) {
    static TrafficMeters registerMeters(MeterRegistry registry, TrafficClass trafficClass) {
      String tag = trafficClass.name().toLowerCase(Locale.ROOT);
      return new TrafficMeters(
          registry.counter("anabranch.peer.sent.bytes", "class", tag),
          registry.counter("anabranch.peer.received.bytes", "class", tag),
          registry.counter("anabranch.peer.frames.dropped", "class", tag));
    }
  }
}
